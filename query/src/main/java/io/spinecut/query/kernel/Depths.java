package io.spinecut.query.kernel;

import jdk.incubator.vector.ShortVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorShuffle;
import jdk.incubator.vector.VectorSpecies;

/** Vector kernels on a column of depths, which is followed by at least 64 zeros. */
final class Depths {
  private static final VectorSpecies<Short> SHORTS = ShortVector.SPECIES_PREFERRED;
  private static final VectorSpecies<Short> EIGHT = ShortVector.SPECIES_128;
  private static final int STEP = SHORTS.length();

  /** For each byte of parentheses, the depths of its opens relative to the byte's start. */
  private static final short[] OPEN_DEPTHS = new short[256 * 8];

  private static final VectorShuffle<Short> FIRST_LANE = VectorShuffle.fromOp(SHORTS, _ -> 0);
  private static final VectorShuffle<Short> NEXT_1 = later(1);
  private static final VectorShuffle<Short> NEXT_2 = later(2);
  private static final VectorShuffle<Short> NEXT_4 = later(4);
  private static final VectorShuffle<Short> NEXT_8 = later(8);
  private static final VectorShuffle<Short> NEXT_16 = later(16);

  static {
    for (int bits = 0; bits < 256; bits++) {
      for (int at = 0, opens = 0; at < 8; at++) {
        if ((bits >>> at & 1) != 0) {
          OPEN_DEPTHS[bits * 8 + opens] = (short) (2 * opens - at);
          opens++;
        }
      }
    }
  }

  private Depths() {}

  private static VectorShuffle<Short> later(int lanes) {
    return VectorShuffle.fromOp(SHORTS, lane -> Math.min(lane + lanes, STEP - 1));
  }

  /**
   * Writes each row's depth, which is twice its number less the place of its open, and returns a
   * bound on them.
   */
  static int decode(long[] parentheses, int rows, char[] depths) {
    int row = 0;
    int height = 0;
    for (int word = 0, words = Bits.words(2 * rows); word < words; word++) {
      long bits = parentheses[word];
      height = Math.max(height, 2 * row - 64 * word + 64);
      if (Processor.COMPRESSES_SHORTS) {
        ShortVector lanes = ShortVector.zero(SHORTS).addIndex(1);
        for (int at = 0; at < 64; at += 32) {
          ShortVector places = lanes.compress(VectorMask.fromLong(SHORTS, bits >>> at));
          lanes
              .add(lanes)
              .sub(places)
              .add((short) (2 * row - 64 * word - at))
              .intoCharArray(depths, row);
          row += Integer.bitCount((int) (bits >>> at));
        }
      } else {
        for (int at = 0; at < 64; at += 8) {
          int eight = (int) (bits >>> at) & 255;
          ShortVector.fromArray(EIGHT, OPEN_DEPTHS, eight * 8)
              .add((short) (2 * row - 64 * word - at))
              .intoCharArray(depths, row);
          row += Integer.bitCount(eight);
        }
      }
    }
    return Math.min(height, rows);
  }

  /**
   * The first row from {@code from} on whose depth is at most {@code limit}; past the last, 0 is.
   */
  static int nextAtMost(char[] depths, int limit, int from) {
    for (int row = from; ; row += STEP) {
      long bits = atMost(depths, row, limit);
      if (bits != 0) {
        return row + Long.numberOfTrailingZeros(bits);
      }
    }
  }

  /** The last row before {@code to} whose depth is at most {@code limit}, or -1. */
  static int previousAtMost(char[] depths, int limit, int to) {
    for (int row = to; row > 0; row -= STEP) {
      int from = Math.max(row - STEP, 0);
      long bits = atMost(depths, from, limit) & (1L << row - from) - 1;
      if (bits != 0) {
        return from + 63 - Long.numberOfLeadingZeros(bits);
      }
    }
    return -1;
  }

  /**
   * Clears from the mask the rows between {@code from} and {@code to} that are deeper than the
   * limit.
   */
  static void retainAtMost(char[] depths, int limit, long[] mask, int from, int to) {
    for (int word = from >>> 6, words = Bits.words(to); word < words; word++) {
      long bits = 0;
      for (int lane = 0; lane < 64; lane += STEP) {
        bits |= atMost(depths, word * 64 + lane, limit) << lane;
      }
      mask[word] &= bits;
    }
  }

  private static long atMost(char[] depths, int from, int limit) {
    return signed(depths, from)
        .compare(VectorOperators.LE, (short) (limit ^ Short.MIN_VALUE))
        .toLong();
  }

  /** Depths shifted into the signed range, in which every processor compares. */
  private static ShortVector signed(char[] depths, int from) {
    return ShortVector.fromCharArray(SHORTS, depths, from)
        .lanewise(VectorOperators.XOR, Short.MIN_VALUE);
  }

  /**
   * Writes the ancestors of the marked rows. A row is one if every row after it, up to and
   * including the next mark, is deeper; so this is a running minimum, backward, that starts afresh
   * at each mark.
   */
  static void ancestors(char[] depths, long[] marks, long[] into, int last) {
    ShortVector carried = ShortVector.broadcast(SHORTS, Short.MIN_VALUE);
    for (int word = last >>> 6; word >= 0; word--) {
      // Lane r starts from the depth of row r + 1, and looks no further if that row is marked.
      long stops = marks[word] >>> 1 | (word < last >>> 6 ? marks[word + 1] << 63 : 0);
      long bits = 0;
      for (int lane = 64 - STEP; lane >= 0; lane -= STEP) {
        int row = word * 64 + lane;
        long open = ~(stops >>> lane) | -1L << STEP;
        ShortVector least = signed(depths, row + 1);
        least = reach(least, NEXT_1, open);
        open &= open >> 1;
        least = reach(least, NEXT_2, open);
        open &= open >> 2;
        least = reach(least, NEXT_4, open);
        open &= open >> 4;
        if (STEP > 8) {
          least = reach(least, NEXT_8, open);
          open &= open >> 8;
        }
        if (STEP > 16) {
          least = reach(least, NEXT_16, open);
          open &= open >> 16;
        }
        least = least.blend(least.min(carried), VectorMask.fromLong(SHORTS, open));
        carried = least.rearrange(FIRST_LANE);
        bits |= signed(depths, row).lt(least).toLong() << lane;
      }
      into[word] = bits;
    }
  }

  private static ShortVector reach(ShortVector least, VectorShuffle<Short> later, long open) {
    return least.lanewise(
        VectorOperators.MIN, least.rearrange(later), VectorMask.fromLong(SHORTS, open));
  }
}
