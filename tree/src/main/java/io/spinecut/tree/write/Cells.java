package io.spinecut.tree.write;

import io.spinecut.tree.Numeral;
import io.spinecut.tree.bits.Bytes;

/**
 * A cell's value as one word, so that most values are never copied or parsed again.
 *
 * <ul>
 *   <li>An <i>integer</i>, spelled plainly in at most seven bytes, is even: twice the number.
 *   <li>Any other value of that length is <i>short</i>, and odd: above the lowest bit stands its
 *       {@linkplain Bytes#key key}.
 *   <li>A <i>long</i> value is odd and negative. The word holds its length and a hint, which spares
 *       a look at bytes that have left the cache, and its bytes lie in {@link Rows#text}.
 * </ul>
 */
final class Cells {
  static final int LONGEST_INLINE = 7;

  private static final long ZEROS = 0x3030303030303030L;

  private static final long ONES = 0x0101010101010101L;

  /** A long value's hint lies above its length. None need be given. */
  private static final int HINT_SHIFT = 33;

  private static final int SPACES = 1;
  private static final int TABS = 2;
  private static final int WORDY = 4;

  private Cells() {}

  /** The word for a value of at most seven bytes, given as a key. */
  static long inline(long key, int length) {
    return ((int) key & 0xFF) <= '9' && length > 0 && integerLength(key) == length
        ? ofInteger(key, length)
        : key << 1 | 1;
  }

  /**
   * How many of a word's first bytes are a sign and digits that make an integer, or 0. No branch
   * depends on the sign or the length, which are often random.
   */
  static int integerLength(long word) {
    int sign = sign(word);
    long digits = (word ^ ZEROS) >>> (8 * sign);
    long others = ((digits + 0x7676767676767676L) | digits) & 0x8080808080808080L;
    int length = sign + (Long.numberOfTrailingZeros(others) >>> 3);
    boolean leadingZero = (digits & 0xFF) == 0 && length > 1;
    return leadingZero || length == sign || length > LONGEST_INLINE ? 0 : length;
  }

  /** The word for an integer of a length that {@link #integerLength} has found. */
  static long ofInteger(long word, int length) {
    int sign = sign(word);
    long digits = (word ^ ZEROS) >>> (8 * sign) << (8 * (sign - length));
    return ((Numeral.eightDigits(digits) ^ -sign) + sign) << 1;
  }

  private static int sign(long word) {
    return ((((int) word & 0xFF) ^ '-') - 1) >>> 31;
  }

  /** The word for a long value. */
  static long ofLong(byte[] bytes, int start, int length) {
    int lead = bytes[start] & 0xFF;
    long hint = lead == '\n' ? indentOf(bytes, start, length) : ('9' - lead) >> 31 & WORDY;
    return ~(2L * length | hint << HINT_SHIFT);
  }

  /** The hint for a value that starts with a line feed. */
  private static int indentOf(byte[] bytes, int start, int length) {
    int filler = bytes[start + 1];
    long filled = filler * ONES;
    int last = start + length - Long.BYTES;
    long differing = (Bytes.getLong(bytes, start) ^ filled) >>> Byte.SIZE;
    for (int at = last; at > start && differing == 0; at -= Long.BYTES) {
      differing = Bytes.getLong(bytes, at) ^ filled;
    }
    return differing != 0 ? 0 : filler == ' ' ? SPACES : filler == '\t' ? TABS : 0;
  }

  /** Whether a long value's word says all of it: a line feed and then only spaces, or only tabs. */
  static boolean isIndent(long value) {
    return (~value >>> HINT_SHIFT & (SPACES | TABS)) != 0;
  }

  /** Whether a long value is known by its first byte to be neither a number nor blank. */
  static boolean isWordy(long value) {
    return (~value >>> HINT_SHIFT & WORDY) != 0;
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
