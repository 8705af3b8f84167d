package io.spinecut.tree.bits;

/**
 * Non-negative integers stored bit-sliced: first a mask of every value's lowest bit, then of the
 * next, and so on. A comparison or a sum then takes a few word operations a plane for 64 values.
 */
public record Planes(byte[] bytes, int offset, int count, int bits) {
  /** With more ranges of codes than this, looking each row up is quicker than comparing. */
  private static final int MAX_RANGES = 12;

  /** The planes needed for values from 0 to the one given. */
  public static int bitsFor(long largest) {
    return Long.SIZE - Long.numberOfLeadingZeros(largest);
  }

  /** Transposes a square of 64 by 64 bits, by swapping ever smaller blocks across the diagonal. */
  static void transpose(long[] square) {
    long mask = 0xFFFFFFFFL;
    for (int span = 32; span > 0; span >>= 1, mask ^= mask << span) {
      for (int pair = 0; pair < 32; pair++) {
        int low = pair + (pair & -span);
        long swapped = (square[low] >>> span ^ square[low + span]) & mask;
        square[low] ^= swapped << span;
        square[low + span] ^= swapped;
      }
    }
  }

  int words() {
    return Bits.words(count);
  }

  /** The offset after the last plane. */
  public int end() {
    return offset + 8 * words() * bits;
  }

  public long word(int bit, int word) {
    return Bytes.getLong(bytes, offset + 8 * (bit * words() + word));
  }

  /** One value, for a reader that wants too few to unpack them all. */
  public long get(int index) {
    long value = 0;
    for (int bit = 0; bit < bits; bit++) {
      value |= (word(bit, index >>> 6) >>> index & 1) << bit;
    }
    return value;
  }

  /** Writes the mask of the values in a closed range, whose ends must fit the planes. */
  public void between(long low, long high, long[] into) {
    PlaneKernels.BEST.between(this, low, high, into);
    Bits.trim(into, count);
  }

  /** Writes the mask of the values that have a bit set. */
  public void withBit(int bit, long[] into) {
    new Planes(bytes, offset + 8 * words() * bit, count, 1).between(1, 1, into);
  }

  /**
   * The largest value of a mask for a sign of 1, or the smallest for -1. From the highest bit down,
   * it keeps the values that have the better one, if there are any. The mask isn't empty.
   */
  public long extreme(long[] mask, int sign, Scratch.Pool pool) {
    int mark = pool.mark();
    long[] left = pool.mask(count);
    long[] better = pool.mask(count);
    Bits.copy(mask, left, count);
    long value = 0;
    for (int bit = bits - 1; bit >= 0; bit--) {
      withBit(bit, better);
      var _ =
          sign > 0
              ? Bits.and(left, better, better, count)
              : Bits.andNot(left, better, better, count);
      boolean found = !Bits.isEmpty(better, count);
      if (found) {
        Bits.copy(better, left, count);
      }
      value |= (found == sign > 0 ? 1L : 0) << bit;
    }
    pool.release(mark);
    return value;
  }

  /** Writes the mask of the values whose bit is set in a mask of {@code codes} bits. */
  public void select(long[] passing, int codes, long[] into, Scratch.Pool pool) {
    int mark = pool.mark();
    int[] edges = pool.ints(2 * MAX_RANGES + 64);
    int edgeCount = 0;
    long carry = 0;
    for (int word = 0; word <= codes >>> 6 && edgeCount <= 2 * MAX_RANGES; word++) {
      long passes = word < codes >>> 6 ? passing[word] : passing[word] & ((1L << codes) - 1);
      for (long changes = passes ^ (passes << 1 | carry); changes != 0; changes &= changes - 1) {
        edges[edgeCount++] = word << 6 | Long.numberOfTrailingZeros(changes);
      }
      carry = passes >>> 63;
    }
    if (edgeCount == 0) {
      Bits.clearAll(into, count);
    } else if (edgeCount > 2 * MAX_RANGES) {
      lookUp(passing, into, pool);
    } else {
      between(edges[0], edges[1] - 1, into);
      long[] more = pool.mask(count);
      for (int edge = 2; edge < edgeCount; edge += 2) {
        between(edges[edge], edges[edge + 1] - 1, more);
        Bits.or(more, into, count);
      }
    }
    pool.release(mark);
  }

  /** Writes each value plus the base, and anything up to the next multiple of 64. */
  public void unpack(long base, long[] into) {
    PlaneKernels.BEST.unpack(this, base, into);
  }

  /** The same for values that fit in ints. */
  public void unpack(int base, int[] into, Scratch.Pool pool) {
    PlaneKernels.BEST.unpack(this, base, into, pool);
  }

  public void unpack(int[] into, Scratch.Pool pool) {
    unpack(0, into, pool);
  }

  private void lookUp(long[] passing, long[] into, Scratch.Pool pool) {
    int[] codes = pool.ints(count);
    unpack(codes, pool);
    for (int word = 0; word < words(); word++) {
      long passes = 0;
      for (int i = 0; i < 64; i++) {
        int code = codes[64 * word + i];
        passes |= (passing[code >>> 6] >>> code & 1) << i;
      }
      into[word] = passes;
    }
    Bits.trim(into, count);
  }
}
