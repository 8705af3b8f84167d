package io.spinecut.query.kernel;

import io.spinecut.tree.Slice;

/**
 * Reads JSON numbers that have no exponent as they are spelled, since wide ones are slow to parse.
 */
public final class PlainNumerals {
  private PlainNumerals() {}

  /** Whether a JSON number has no exponent and isn't a zero with a sign. */
  public static boolean isComparable(Slice number) {
    byte[] bytes = number.bytes();
    boolean isZero = true;
    for (int at = number.start(); at < number.end(); at++) {
      if (bytes[at] > '9') {
        return false;
      }
      isZero &= bytes[at] <= '0';
    }
    return number.length() > 0 && !(isZero && isNegative(number));
  }

  /** Compares two {@linkplain #isComparable comparable} numbers by value. */
  public static int compare(Slice left, Slice right) {
    if (isNegative(left) != isNegative(right)) {
      return isNegative(left) ? -1 : 1;
    }
    int whole = wholeLength(left);
    int sign = whole - wholeLength(right);
    for (int at = 0, end = Math.max(left.length(), right.length()); sign == 0 && at < end; at++) {
      sign = at == whole ? 0 : digit(left, at) - digit(right, at);
    }
    return isNegative(left) ? -sign : sign;
  }

  private static boolean isNegative(Slice number) {
    return number.bytes()[number.start()] == '-';
  }

  private static int wholeLength(Slice number) {
    int at = number.start();
    while (at < number.end() && number.bytes()[at] != '.') {
      at++;
    }
    return at - number.start();
  }

  private static int digit(Slice number, int at) {
    return at < number.length() ? number.bytes()[number.start() + at] : '0';
  }

  /**
   * How many significant digits a number other than zero has, if it is in plain notation with no
   * plus sign and no zero to spare. For any other text, 0.
   */
  public static int precision(Slice text) {
    byte[] bytes = text.bytes();
    int end = text.end();
    int first = text.length() > 0 && bytes[text.start()] == '-' ? text.start() + 1 : text.start();
    int point = end;
    int digits = 0;
    for (int at = first; at < end; at++) {
      if (bytes[at] == '.' && point == end) {
        point = at;
      } else if (bytes[at] < '0' || bytes[at] > '9') {
        return 0;
      } else if (digits > 0 || bytes[at] != '0') {
        digits++;
      }
    }
    boolean wholeIsPlain = point > first && (bytes[first] != '0' || point == first + 1);
    return wholeIsPlain && (point == end || bytes[end - 1] > '0') ? digits : 0;
  }
}
