package io.spinecut.bench.designs;

import java.util.Arrays;

/**
 * Packs one value for each level of a run, from 1 up, in as few bits as each block's range needs. A
 * block is its base, a word with its width and whether 0 stands for none, and its values.
 */
final class RunCodec {
  private static final int BLOCK = 4096;

  private long[] buffer = {};

  long[] pack(long[] values, int levels) {
    int room = levels + 3 * (levels / BLOCK + 1);
    if (buffer.length < room) {
      buffer = new long[room];
    }
    int size = 0;
    for (int from = 1; from <= levels; from += BLOCK) {
      size = packBlock(values, from, Math.min(from + BLOCK, levels + 1), buffer, size);
    }
    return Arrays.copyOf(buffer, size);
  }

  private static int packBlock(long[] values, int from, int to, long[] into, int start) {
    long least = Long.MAX_VALUE;
    long most = RunQuery.NONE;
    for (int level = from; level < to; level++) {
      least = Math.min(least, values[level]);
      most = Math.max(most, values[level]);
    }
    boolean hasNone = least == RunQuery.NONE && most != RunQuery.NONE;
    long base = hasNone ? leastPresent(values, from, to) - 1 : least;
    int width = Long.SIZE - Long.numberOfLeadingZeros(most - base);
    int size = start;
    into[size++] = base;
    into[size++] = hasNone ? -width : width;
    for (int level = from, perWord = width == 0 ? 0 : 64 / width;
        width > 0 && level < to;
        level += perWord) {
      long word = 0;
      for (int at = Math.min(level + perWord, to) - 1; at >= level; at--) {
        word = word << width | (values[at] == RunQuery.NONE ? 0 : values[at] - base);
      }
      into[size++] = word;
    }
    return size;
  }

  private static long leastPresent(long[] values, int from, int to) {
    long least = Long.MAX_VALUE;
    for (int level = from; level < to; level++) {
      least = values[level] == RunQuery.NONE ? least : Math.min(least, values[level]);
    }
    return least;
  }

  static void unpack(long[] packed, int levels, long[] into) {
    for (int from = 1, at = 0; from <= levels; from += BLOCK) {
      at = unpackBlock(packed, at, into, from, Math.min(from + BLOCK, levels + 1));
    }
  }

  private static int unpackBlock(long[] packed, int start, long[] into, int from, int to) {
    int at = start;
    long base = packed[at++];
    boolean hasNone = packed[at] < 0;
    int width = Math.abs((int) packed[at++]);
    if (width == 0) {
      Arrays.fill(into, from, to, base);
      return at;
    }
    long mask = (1L << width) - 1;
    for (int level = from, perWord = 64 / width; level < to; ) {
      long word = packed[at++];
      for (int end = Math.min(level + perWord, to); level < end; level++, word >>>= width) {
        into[level] = base + (word & mask);
      }
    }
    for (int level = from; hasNone && level < to; level++) {
      into[level] = into[level] == base ? RunQuery.NONE : into[level];
    }
    return at;
  }
}
