package io.spinecut.formats.input;

import io.spinecut.formats.source.ValueBuffer;
import org.jspecify.annotations.Nullable;

/** Spells a cell's number as JSON does. */
final class CsvNumbers {
  private static final int GROUP_DIGITS = 3;
  private static final int EXPONENT_DIGITS = 3;

  private final char point;

  /** What may stand between groups of three digits, or 0. */
  private final char group;

  private final boolean isLenient;

  /**
   * @param decimal the decimal mark, if it was given
   * @param isLenient whether to read spellings that are more often ids, such as {@code 007}, {@code
   *     +49} and {@code 10e2}
   */
  CsvNumbers(@Nullable String decimal, boolean isLenient) {
    point = decimal == null ? '.' : decimal.charAt(0);
    group = decimal == null ? 0 : point == '.' ? ',' : '.';
    this.isLenient = isLenient;
  }

  /** Appends the number, or returns false and appends nothing. The cell isn't empty. */
  boolean write(char[] chars, int from, int to, ValueBuffer text) {
    int first = chars[from] == '-' || (isLenient && chars[from] == '+') ? from + 1 : from;
    int whole = wholeEnd(chars, first, to);
    int fraction = whole < to && chars[whole] == point ? digitsEnd(chars, whole + 1, to) : whole;
    boolean hasFraction = fraction > whole + 1;
    if ((whole == first && !hasFraction)
        || (fraction < to && !isExponent(chars, fraction, to))
        || (!isLenient && isOdd(chars, first, whole, fraction, to))) {
      return false;
    }
    text.reserve(to - from + 1);
    byte[] json = text.bytes();
    int end = text.length();
    if (chars[from] == '-') {
      json[end++] = '-';
    }
    int digits = end;
    for (int at = first; at < whole; at++) {
      if (chars[at] != group && (chars[at] != '0' || end > digits)) {
        json[end++] = (byte) chars[at];
      }
    }
    if (end == digits) {
      json[end++] = '0';
    }
    for (int at = hasFraction ? whole : fraction; at < to; at++) {
      json[end++] = (byte) (chars[at] == point ? '.' : chars[at]);
    }
    text.truncate(end);
    return true;
  }

  boolean reads(String cell) {
    return write(cell.toCharArray(), 0, cell.length(), new ValueBuffer());
  }

  private int wholeEnd(char[] chars, int from, int to) {
    int at = digitsEnd(chars, from, to);
    if (group != 0 && at > from && at <= from + GROUP_DIGITS && chars[from] != '0') {
      while (at < to
          && chars[at] == group
          && digitsEnd(chars, at + 1, to) == at + 1 + GROUP_DIGITS) {
        at += 1 + GROUP_DIGITS;
      }
    }
    return at;
  }

  /** Whether it has a needless zero, a point at its end, or an exponent as no program writes it. */
  private static boolean isOdd(char[] chars, int first, int whole, int fraction, int to) {
    return (whole > first + 1 && chars[first] == '0')
        || fraction == whole + 1
        || (fraction == whole
            && whole < to
            && isDigit(chars[whole + 1])
            && (whole > first + 1 || chars[first] == '0' || to > whole + 1 + EXPONENT_DIGITS));
  }

  /** Whether a number would be a thousand times as much if its point grouped digits. */
  static boolean mayBeGrouped(char[] chars, int from, int to) {
    int first = chars[from] == '-' || chars[from] == '+' ? from + 1 : from;
    int point = digitsEnd(chars, first, to);
    return point > first
        && point <= first + GROUP_DIGITS
        && chars[first] != '0'
        && point + 1 + GROUP_DIGITS == to
        && chars[point] == '.'
        && digitsEnd(chars, point + 1, to) == to;
  }

  /** As in 3.10. A lone zero after the point is how programs write any whole float. */
  static boolean endsInZero(char[] number, int from, int to) {
    int at = to - 1;
    while (at > from && isDigit(number[at])) {
      at--;
    }
    return number[at] == '.' && to - at > 2 && number[to - 1] == '0';
  }

  private static boolean isExponent(char[] chars, int from, int to) {
    int digits =
        from + 1 < to && (chars[from + 1] == '-' || chars[from + 1] == '+') ? from + 2 : from + 1;
    return (chars[from] | ' ') == 'e' && digits < to && digitsEnd(chars, digits, to) == to;
  }

  private static int digitsEnd(char[] chars, int from, int to) {
    int at = from;
    while (at < to && isDigit(chars[at])) {
      at++;
    }
    return at;
  }

  static boolean isDigit(char unit) {
    return unit >= '0' && unit <= '9';
  }
}
