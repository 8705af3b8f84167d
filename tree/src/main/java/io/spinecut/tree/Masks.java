package io.spinecut.tree;

import java.util.Arrays;

/** Operations on masks of rows, laid out as {@link Tile} describes. */
public final class Masks {
  private Masks() {}

  static int words(int rows) {
    return (rows + 63) >>> 6;
  }

  static boolean get(long[] mask, int row) {
    return (mask[row >>> 6] >>> row & 1) != 0;
  }

  static void set(long[] mask, int row) {
    mask[row >>> 6] |= 1L << row;
  }

  static void unset(long[] mask, int row) {
    mask[row >>> 6] &= ~(1L << row);
  }

  static void clear(long[] mask, int rows) {
    Arrays.fill(mask, 0, words(rows), 0);
  }

  static void fill(long[] mask, int rows) {
    Arrays.fill(mask, 0, words(rows), -1L);
    trim(mask, rows);
  }

  /** Clears the bits past the last row. */
  static void trim(long[] mask, int rows) {
    if (rows > 0) {
      mask[words(rows) - 1] &= -1L >>> -rows;
    }
  }

  static void copy(long[] mask, long[] into, int rows) {
    System.arraycopy(mask, 0, into, 0, words(rows));
  }

  static void and(long[] mask, long[] into, int rows) {
    for (int word = 0, words = words(rows); word < words; word++) {
      into[word] &= mask[word];
    }
  }

  static void or(long[] mask, long[] into, int rows) {
    for (int word = 0, words = words(rows); word < words; word++) {
      into[word] |= mask[word];
    }
  }

  static int count(long[] mask, int rows) {
    int count = 0;
    for (int word = 0, words = words(rows); word < words; word++) {
      count += Long.bitCount(mask[word]);
    }
    return count;
  }

  /** Writes the rows that are set, and returns how many they are. */
  static int list(long[] mask, int rows, int[] into) {
    int count = 0;
    for (int word = 0, words = words(rows); word < words; word++) {
      for (long bits = mask[word]; bits != 0; bits &= bits - 1) {
        into[count++] = word << 6 | Long.numberOfTrailingZeros(bits);
      }
    }
    return count;
  }

  /** Gives the n-th row of {@code places} the n-th dense bit. Needs two spare dense words. */
  public static void deposit(long[] dense, long[] places, int rows, long[] into) {
    int at = 0;
    for (int word = 0, words = words(rows); word < words; word++) {
      long bits = dense[at >>> 6] >>> at | dense[(at >>> 6) + 1] << 1 << ~at;
      long place = places[word];
      into[word] = Long.expand(bits, place);
      at += Long.bitCount(place);
    }
  }

  /** The inverse of {@link #deposit}. */
  public static void extract(long[] mask, long[] places, int rows, long[] dense) {
    int at = 0;
    long pending = 0;
    for (int word = 0, words = words(rows); word < words; word++) {
      long bits = Long.compress(mask[word], places[word]);
      int next = at + Long.bitCount(places[word]);
      pending |= bits << at;
      dense[at >>> 6] = pending;
      long sameWord = ((next >>> 6) - (at >>> 6)) - 1L;
      pending = (pending & sameWord) | (bits >>> 1 >>> ~at);
      at = next;
    }
    dense[at >>> 6] = pending;
  }

  /** Gives the n-th row of a mask the n-th dense value, and other rows 0. */
  public static void spread(long[] dense, long[] mask, int rows, long[] into) {
    PlaneKernels.BEST.spread(dense, mask, words(rows), into);
  }

  /** The inverse of {@link #spread}. It may write 64 values too many. */
  public static void gather(long[] values, long[] mask, int rows, long[] dense) {
    PlaneKernels.BEST.pack(values, mask, words(rows), dense);
  }
}
