package io.spinecut.tree;

/**
 * Codes for the ways in which programs write numbers, so that a number and its code give back its
 * text: {@code 1.50}, {@code 1.5e-07} or {@code 1.5E7}, but not {@code 007} or {@code +1}.
 */
public final class Spellings {
  /** The text has to be kept. */
  public static final int NONE = 0;

  /** One more than the count of decimals, or 0 for as few as the number needs. */
  private static final int DECIMALS = (1 << 11) - 1;

  /** No zero ends the decimals. */
  private static final int SHORTEST = 1 << 11;

  private static final int SCIENTIFIC = 1 << 12;
  private static final int CAPITAL = 1 << 13;
  private static final int PLUS = 1 << 14;

  /** Above it stands how many digits zeros have filled the exponent to, if there are any. */
  private static final int WIDTH_SHIFT = 15;

  private static final int MAX_EXPONENT_DIGITS = 4;

  public static final int INTEGER = SHORTEST | 1;

  private Spellings() {}

  /**
   * The code of a numeral without whitespace or a plus sign in front.
   *
   * @param point where its whole digits end
   * @param last where its decimals end, which is the same if it has no point
   */
  static int of(
      byte[] bytes, int first, int point, int last, int end, int exponent, boolean isZero) {
    if (point == first || last == point + 1 || (bytes[first] == '0' && point > first + 1)) {
      return NONE;
    }
    int plain = last == point ? INTEGER : (last - point) | shortestIfNoZero(bytes[last - 1]);
    if (last == end) {
      return plain;
    }
    byte sign = bytes[last + 1];
    int width = end - last - (sign < '0' ? 2 : 1);
    if (point > first + 1
        || (isZero ? exponent != 0 : bytes[first] == '0')
        || (sign == '-' && exponent == 0)
        || width > MAX_EXPONENT_DIGITS) {
      return NONE;
    }
    return plain
        | SCIENTIFIC
        | (bytes[last] == 'E' ? CAPITAL : 0)
        | (sign == '+' ? PLUS : 0)
        | (width > 1 && bytes[end - width] == '0' ? width : 0) << WIDTH_SHIFT;
  }

  /** With no branch, since a last digit is as good as random. */
  private static int shortestIfNoZero(byte lastDigit) {
    return ('0' - lastDigit) >> 31 & SHORTEST;
  }

  /** The same text, by its count of decimals. Prices share such a code. */
  public static int fixed(int spelling) {
    return spelling & ~SHORTEST;
  }

  /** The same text, if it can be, as the shortest. Doubles share such a code. */
  public static int shortest(int spelling) {
    return (spelling & SHORTEST) == 0 ? spelling : spelling & ~DECIMALS;
  }

  public static boolean isScientific(int spelling) {
    return (spelling & SCIENTIFIC) != 0;
  }

  /** How many decimals are written, or -1 for as few as the number needs. */
  public static int decimals(int spelling) {
    return (spelling & DECIMALS) - 1;
  }

  /** Writes an exponent with its letter so that it ends at {@code end}, and returns its start. */
  public static int formatExponent(int spelling, int exponent, byte[] into, int end) {
    int at = Numeral.format(Math.abs(exponent), 0, into, end);
    while (end - at < spelling >>> WIDTH_SHIFT) {
      into[--at] = '0';
    }
    if (exponent < 0 || (spelling & PLUS) != 0) {
      into[--at] = (byte) (exponent < 0 ? '-' : '+');
    }
    into[--at] = (byte) ((spelling & CAPITAL) != 0 ? 'E' : 'e');
    return at;
  }
}
