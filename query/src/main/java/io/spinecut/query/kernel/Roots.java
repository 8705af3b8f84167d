package io.spinecut.query.kernel;

import io.spinecut.tree.bits.Bits;
import java.util.Arrays;

/**
 * Finds the rows at the top of a tile, and pairs up only the words of parentheses that have one.
 */
final class Roots {
  /** For 16 parentheses, how far below their start the depth gets before any of them. */
  private static final byte[] DIPS = new byte[1 << 16];

  static {
    for (int length = 1; length < 16; length++) {
      // In place: an entry of one token more depends on a lower one.
      for (int bits = (1 << length) - 1; bits >= 0; bits--) {
        DIPS[bits] = (byte) Math.max(0, DIPS[bits >>> 1] + 1 - 2 * (bits & 1));
      }
    }
    System.arraycopy(DIPS, 0, DIPS, 1 << 15, 1 << 15);
  }

  private Roots() {}

  static long[] of(long[] tokens, int rows, Scratch scratch) {
    long[] roots = scratch.mask();
    Arrays.fill(roots, 0, Bits.words(rows) + 1, 0);
    for (int word = 0, row = 0, words = Bits.words(2 * rows); word < words; word++) {
      long bits = tokens[word];
      int depth = 2 * row - 64 * word;
      if (depth < 64 && depth <= dip(bits)) {
        long found = Long.compress(topOpens(bits, depth), bits);
        roots[row >>> 6] |= found << row;
        roots[(row >>> 6) + 1] |= found >>> 1 >>> ~row;
      }
      row += Long.bitCount(bits);
    }
    return roots;
  }

  private static int dip(long bits) {
    int first = DIPS[(int) bits & 0xFFFF];
    int second = DIPS[(int) bits >>> 16] + 16 - 2 * Long.bitCount(bits << 48);
    int third = DIPS[(int) (bits >>> 32) & 0xFFFF] + 32 - 2 * Long.bitCount(bits << 32);
    int fourth = DIPS[(int) (bits >>> 48)] + 48 - 2 * Long.bitCount(bits << 16);
    return Math.max(Math.max(first, second), Math.max(third, fourth));
  }

  /**
   * The opens at depth 0 of a word that starts at this depth and gets there, and stray closes. It
   * pairs in rounds as {@link Spans} does, which would pair every word of the tile.
   */
  private static long topOpens(long bits, int depth) {
    long unpaired = -1L;
    long inner = 0;
    for (long pairs = Spans.leafOpens(bits); pairs != 0; ) {
      long span = Long.expand(pairs << 1, unpaired) - Long.expand(pairs, unpaired) << 1;
      inner |= span;
      unpaired &= ~(span | span >>> 1);
      pairs = Long.compress(bits, unpaired) & Long.compress(~bits, unpaired) >>> 1;
    }
    long firstOpen = Long.lowestOneBit(unpaired & bits);
    long from = depth == 0 ? -1L : -Long.expand(1L << depth - 1, unpaired);
    return from & (firstOpen ^ firstOpen - 1) & ~inner;
  }
}
