package io.spinecut.query.group;

import io.spinecut.tree.Numeral;
import io.spinecut.tree.bits.Bytes;

/**
 * The bytes of values that are longer than a word. Most have up to four words, and are hashed as
 * four words that overlap: a loop or a call would cost more than they do, and its end would be
 * mispredicted.
 */
final class LongValues {
  private static final int WORD = Long.BYTES;
  private static final int PAIR = 2 * WORD;
  private static final int FOUR = 4 * WORD;
  private static final long ZEROS = 0x3030303030303030L;
  private static final long EIGHT_DIGITS = 100_000_000;

  private LongValues() {}

  /** All of its bits are good, and it is the same in every process that has these seeds. */
  static long hash(byte[] bytes, int start, int length, long seed, long secondSeed) {
    long hash = secondSeed + length;
    int end = start + length;
    int at = start;
    for (; end - at > FOUR; at += PAIR) {
      hash = mix(Bytes.getLong(bytes, at) ^ seed, Bytes.getLong(bytes, at + WORD) ^ hash);
    }
    int inner = Math.min(WORD, end - at - WORD);
    hash = mix(Bytes.getLong(bytes, at) ^ seed, Bytes.getLong(bytes, at + inner) ^ hash);
    return mix(
        Bytes.getLong(bytes, end - WORD - inner) ^ secondSeed,
        Bytes.getLong(bytes, end - WORD) ^ hash);
  }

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

  private static long mix(long first, long second) {
    return Math.multiplyHigh(first, second) ^ (first * second);
  }
}
