package io.spinecut.tree.bits;

import java.util.Arrays;

/** Operations on masks, which hold row r in bit {@code r & 63} of word {@code r >> 6}. */
public final class Bits {
  private static final long[] ZEROS = new long[1024];

  private Bits() {}

  public static int words(int rows) {
    return (rows + 63) >>> 6;
  }

  public static boolean get(long[] mask, int row) {
    return (mask[row >>> 6] >>> row & 1) != 0;
  }

  public static void set(long[] mask, int row) {
    mask[row >>> 6] |= 1L << row;
  }

  public static void clear(long[] mask, int row) {
    mask[row >>> 6] &= ~(1L << row);
  }

  /** Sets the rows from {@code from} up to but not including {@code to}. */
  public static void setRange(long[] mask, int from, int to) {
    if (from >= to) {
      return;
    }
    int first = from >>> 6;
    int last = (to - 1) >>> 6;
    if (first == last) {
      mask[first] |= -1L << from & -1L >>> -to;
    } else {
      mask[first] |= -1L << from;
      Arrays.fill(mask, first + 1, last, -1L);
      mask[last] |= -1L >>> -to;
    }
  }

  /** Clears the bits past the last row. */
  public static void trim(long[] mask, int rows) {
    if ((rows & 63) != 0) {
      mask[rows >>> 6] &= -1L >>> -rows;
    }
  }

  /** The first set row at or after {@code from}, or -1. */
  public static int next(long[] mask, int from, int rows) {
    if (from >= rows) {
      return -1;
    }
    int word = from >>> 6;
    long bits = mask[word] & -1L << from;
    for (int words = words(rows); bits == 0; bits = mask[word]) {
      if (++word == words) {
        return -1;
      }
    }
    return word << 6 | Long.numberOfTrailingZeros(bits);
  }

  /** The last set row, or -1. */
  public static int last(long[] mask, int rows) {
    for (int word = words(rows) - 1; word >= 0; word--) {
      if (mask[word] != 0) {
        return word << 6 | 63 - Long.numberOfLeadingZeros(mask[word]);
      }
    }
    return -1;
  }

  /** Writes the rows that are set, and returns how many they are. It may write 7 more. */
  public static int list(long[] mask, int rows, int[] into) {
    int count = 0;
    for (int word = 0, words = words(rows); word < words; word++) {
      long bits = mask[word];
      int end = count + Long.bitCount(bits);
      // Eight at a time, since how many a word has can't be predicted.
      for (; count < end; count += 8) {
        for (int at = 0; at < 8; at++, bits &= bits - 1) {
          into[count + at] = word << 6 | Long.numberOfTrailingZeros(bits);
        }
      }
      count = end;
    }
    return count;
  }

  public static boolean isEmpty(long[] mask, int rows) {
    int words = words(rows);
    if (words > 0 && (mask[0] | mask[words >>> 1]) != 0) {
      return false;
    }
    for (int from = 0; from < words; from += ZEROS.length) {
      int length = Math.min(ZEROS.length, words - from);
      if (!Arrays.equals(mask, from, from + length, ZEROS, 0, length)) {
        return false;
      }
    }
    return true;
  }

  public static int count(long[] mask, int rows) {
    return count(mask, 0, words(rows));
  }

  /** How many rows are set in a range of words. */
  public static int count(long[] mask, int fromWord, int toWord) {
    int count = 0;
    for (int word = fromWord; word < toWord; word++) {
      count += Long.bitCount(mask[word]);
    }
    return count;
  }

  /** How many rows before the given one are set. */
  public static int rank(long[] mask, int row) {
    return count(mask, row & -64) + Long.bitCount(mask[row >>> 6] & (1L << row) - 1);
  }

  public static long[] and(long[] left, long[] right, long[] into, int rows) {
    for (int word = 0, words = words(rows); word < words; word++) {
      into[word] = left[word] & right[word];
    }
    return into;
  }

  public static long[] andNot(long[] left, long[] right, long[] into, int rows) {
    for (int word = 0, words = words(rows); word < words; word++) {
      into[word] = left[word] & ~right[word];
    }
    return into;
  }

  public static long[] or(long[] left, long[] right, long[] into, int rows) {
    for (int word = 0, words = words(rows); word < words; word++) {
      into[word] = left[word] | right[word];
    }
    return into;
  }

  public static void clearAll(long[] mask, int rows) {
    Arrays.fill(mask, 0, words(rows), 0);
  }

  public static void fill(long[] mask, int rows) {
    Arrays.fill(mask, 0, words(rows), -1L);
    trim(mask, rows);
  }

  public static void copy(long[] mask, long[] into, int rows) {
    System.arraycopy(mask, 0, into, 0, words(rows));
  }

  public static void and(long[] mask, long[] into, int rows) {
    var _ = and(into, mask, into, rows);
  }

  public static void or(long[] mask, long[] into, int rows) {
    var _ = or(into, mask, into, rows);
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

  /** The same for so many places. Where few dense bits are set, or all, it takes fewer steps. */
  public static void deposit(long[] dense, int count, long[] places, int rows, long[] into) {
    int set = count(dense, count);
    if (set == count) {
      copy(places, into, rows);
    } else if (set > words(rows) / 8) {
      deposit(dense, places, rows, into);
    } else {
      clearAll(into, rows);
      int word = 0;
      int before = 0;
      for (int at = next(dense, 0, count); at >= 0; at = next(dense, at + 1, count)) {
        for (; before + Long.bitCount(places[word]) <= at; word++) {
          before += Long.bitCount(places[word]);
        }
        into[word] |= Long.expand(1L << at - before, places[word]);
      }
    }
  }

  /** Whether every row of the first mask is in the second. */
  public static boolean isWithin(long[] inner, long[] outer, int rows) {
    long outside = 0;
    for (int from = 0, words = words(rows); from < words && outside == 0; from += 128) {
      for (int word = from, end = Math.min(words, from + 128); word < end; word++) {
        outside |= inner[word] & ~outer[word];
      }
    }
    return outside == 0;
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
