package io.spinecut.query.group;

import io.spinecut.tree.Numeral;
import io.spinecut.tree.bits.Bytes;

/** Reads the values that are longer than a word, but spell an integer that fits in one. */
final class LongValues {
  private static final int WORD = Long.BYTES;
  private static final int PAIR = 2 * WORD;

  static final long ZEROS = 0x3030303030303030L;
  private static final long EIGHT_DIGITS = 100_000_000;

  private LongValues() {}

  /** The integer that up to 18 digits spell, or -1 if they aren't digits or start with a zero. */
  static long integer(byte[] bytes, int start, int length) {
    long first = Bytes.getLong(bytes, start) ^ ZEROS;
    long last = Bytes.getLong(bytes, start + length - WORD) ^ ZEROS;
    int before = Math.max(0, length - PAIR);
    long middle = Bytes.getLong(bytes, start + before) ^ ZEROS;
    if ((Numeral.nonDigits(first) | Numeral.nonDigits(middle) | Numeral.nonDigits(last)) != 0
        || (byte) first == 0) {
      return -1;
    }
    long high = leading(first, before) * EIGHT_DIGITS + leading(middle, length - WORD - before);
    return high * EIGHT_DIGITS + Numeral.eightDigits(last);
  }

  /** What the first few of a word's digits spell. */
  private static long leading(long digits, int count) {
    int half = Byte.SIZE / 2 * (WORD - count);
    return Numeral.eightDigits(digits << half << half);
  }
}
