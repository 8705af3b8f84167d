package io.spinecut.tree.bits;

import java.util.Arrays;

/** The plain twin of {@link VectorPlaneKernels}, which also finishes that one's odd words. */
final class ScalarPlaneKernels implements PlaneKernels {
  @Override
  public void between(Planes planes, long low, long high, long[] into) {
    compare(planes, low, high, into);
  }

  /**
   * From the lowest bit up, a bit that differs from the bound's decides the comparison so far, and
   * an equal one leaves it: the majority of the verdict, the bit and the bound's inverted bit.
   */
  static void compare(Planes planes, long low, long high, long[] into) {
    for (int word = 0; word < planes.words(); word++) {
      long atLeastLow = -1L;
      long aboveHigh = 0;
      for (int bit = 0; bit < planes.bits(); bit++) {
        long plane = planes.word(bit, word);
        atLeastLow = (atLeastLow & plane) | ((atLeastLow | plane) & ((low >>> bit & 1) - 1));
        aboveHigh = (aboveHigh & plane) | ((aboveHigh | plane) & ((high >>> bit & 1) - 1));
      }
      into[word] = atLeastLow & ~aboveHigh;
    }
  }

  @Override
  public long sum(Planes planes, long[] mask) {
    return sumFrom(0, planes, mask);
  }

  static long sumFrom(int firstWord, Planes planes, long[] mask) {
    long sum = 0;
    for (int bit = 0; bit < planes.bits(); bit++) {
      long ones = 0;
      for (int word = firstWord; word < planes.words(); word++) {
        ones += Long.bitCount(planes.word(bit, word) & mask[word]);
      }
      sum += ones << bit;
    }
    return sum;
  }

  @Override
  public void unpack(Planes planes, long base, long[] into) {
    int bits = planes.bits();
    int together = 64 / Math.max(bits, 1);
    long valueMask = (1L << bits) - 1;
    long[] square = new long[64];
    for (int first = 0; first < planes.words(); first += together) {
      int group = Math.min(together, planes.words() - first);
      for (int word = 0; word < group; word++) {
        for (int bit = 0; bit < bits; bit++) {
          square[word * bits + bit] = planes.word(bit, first + word);
        }
      }
      Planes.transpose(square);
      for (int word = 0; word < group; word++) {
        int start = 64 * (first + word);
        int shift = word * bits;
        for (int i = 0; i < 64; i++) {
          into[start + i] = (square[i] >>> shift & valueMask) + base;
        }
      }
    }
  }

  @Override
  public void unpack(Planes planes, int base, int[] into, Scratch.Pool pool) {
    int mark = pool.mark();
    long[] wide = pool.longs(planes.count());
    unpack(planes, base, wide);
    for (int i = 0; i < 64 * planes.words(); i++) {
      into[i] = (int) wide[i];
    }
    pool.release(mark);
  }

  @Override
  public void keep(long[] mask, int words, int[] values) {
    for (int word = 0; word < words; word++) {
      for (long absent = ~mask[word]; absent != 0; absent &= absent - 1) {
        values[word << 6 | Long.numberOfTrailingZeros(absent)] = 0;
      }
    }
  }

  @Override
  public void keep(long[] mask, int words, long[] values) {
    for (int word = 0; word < words; word++) {
      for (long absent = ~mask[word]; absent != 0; absent &= absent - 1) {
        values[word << 6 | Long.numberOfTrailingZeros(absent)] = 0;
      }
    }
  }

  @Override
  public void spread(long[] dense, long[] mask, int words, long[] into) {
    Arrays.fill(into, 0, 64 * words, 0);
    int next = 0;
    for (int word = 0; word < words; word++) {
      for (long bits = mask[word]; bits != 0; bits &= bits - 1) {
        into[word << 6 | Long.numberOfTrailingZeros(bits)] = dense[next++];
      }
    }
  }

  @Override
  public void pack(long[] values, long[] mask, int words, long[] dense) {
    int next = 0;
    for (int word = 0; word < words; word++) {
      for (long bits = mask[word]; bits != 0; bits &= bits - 1) {
        dense[next++] = values[word << 6 | Long.numberOfTrailingZeros(bits)];
      }
    }
  }

  @Override
  public void pack(int[] values, long[] mask, int words, int[] dense) {
    int next = 0;
    for (int word = 0; word < words; word++) {
      for (long bits = mask[word]; bits != 0; bits &= bits - 1) {
        dense[next++] = values[word << 6 | Long.numberOfTrailingZeros(bits)];
      }
    }
  }
}
