package io.spinecut.tree;

import java.util.Arrays;

/**
 * Halves text made only of the 16 bytes from '*' to '9', which spell plain numbers. A compressor
 * finds few repeats in those, and is slow to find that out. Each pair of words becomes one, with
 * the second in the high half of each byte; the last pair is filled with zeros.
 */
final class Digits {
  private static final int PAIR_BYTES = 16;
  private static final long FIRST = 0x0101010101010101L * '*';
  private static final long LOW_HALVES = 0x0F0F0F0F0F0F0F0FL;

  private Digits() {}

  /** Halves the text in place; false, changing nothing, if it has any other byte. */
  static boolean squeeze(ByteWriter text) {
    int size = text.size();
    text.reserve(PAIR_BYTES);
    byte[] bytes = text.array();
    Arrays.fill(bytes, size, size + PAIR_BYTES, (byte) '0');
    for (int at = 0; at < size; at += 8) {
      if (((Bytes.getLong(bytes, at) - FIRST) & ~LOW_HALVES) != 0) {
        return false;
      }
    }
    int at = 0;
    for (; at < size; at += PAIR_BYTES) {
      long first = Bytes.getLong(bytes, at) - FIRST;
      long second = Bytes.getLong(bytes, at + 8) - FIRST;
      Bytes.setLong(bytes, at / 2, first | second << 4);
    }
    text.resize(at / 2);
    return true;
  }

  /** Writes twice as many bytes to the start of an array, and returns it. */
  static byte[] expand(byte[] squeezed, int start, int end, byte[] into) {
    for (int at = start; at < end; at += 8) {
      long pair = Bytes.getLong(squeezed, at);
      Bytes.setLong(into, 2 * (at - start), (pair & LOW_HALVES) + FIRST);
      Bytes.setLong(into, 2 * (at - start) + 8, (pair >>> 4 & LOW_HALVES) + FIRST);
    }
    return into;
  }
}
