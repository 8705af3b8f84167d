package io.spinecut.tree;

/**
 * A cell's value as one word, so that most values are never copied or parsed again.
 *
 * <ul>
 *   <li>An <i>integer</i>, spelled plainly in at most seven bytes, is even: twice the number.
 *   <li>Any other value of that length is <i>short</i>, and odd: above the lowest bit stands its
 *       {@linkplain Bytes#key key}.
 *   <li>A <i>long</i> value is odd and negative. The word holds its length, and its bytes lie in
 *       {@link Rows#text}.
 * </ul>
 */
final class Cells {
  static final int LONGEST_INLINE = 7;

  private static final long ZEROS = 0x3030303030303030L;

  private Cells() {}

  /** The word for a value of at most seven bytes, given as a key. */
  static long inline(long key, int length) {
    int first = (int) key & 0xFF;
    if (first > '9') {
      return key << 1 | 1;
    }
    // No branch depends on the sign or the length, which are often random.
    int sign = ((first ^ '-') - 1) >>> 31;
    long unsigned = (key ^ ZEROS) >>> (8 * sign);
    long digits = unsigned << (8 * (sign - length));
    if ((((digits + 0x7676767676767676L) | digits) & 0x8080808080808080L) != 0
        || length == sign
        || ((unsigned & 0xFF) == 0 && length > 1)) {
      return key << 1 | 1;
    }
    return ((Numeral.eightDigits(digits) ^ -sign) + sign) << 1;
  }

  static long ofLength(int length) {
    return ~(2L * length);
  }

  static boolean isInteger(long value) {
    return (value & 1) == 0;
  }

  static long integer(long value) {
    return value >> 1;
  }

  /** How many bytes the value has in {@link Rows#text}: 0 unless it is long. */
  static int textBytes(long value) {
    return (int) (~value >> 1 & value >> 63 & -(value & 1));
  }

  /** The key of a value that isn't long. */
  static long key(long value) {
    return isInteger(value) ? spell(integer(value)) : value >> 1;
  }

  private static long spell(long number) {
    long key = 1;
    int rest = (int) Math.abs(number);
    do {
      key = key << 8 | ('0' + rest % 10);
      rest /= 10;
    } while (rest != 0);
    return number < 0 ? key << 8 | '-' : key;
  }
}
