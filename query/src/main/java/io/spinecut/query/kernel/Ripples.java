package io.spinecut.query.kernel;

import io.spinecut.tree.Bits;
import java.util.Arrays;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/**
 * Carries bits along a mask as far as the next of some stops. That is one long addition, which runs
 * on a vector of words at a time. The arrays need a vector of spare words.
 */
final class Ripples {
  private static final VectorSpecies<Long> LONGS = LongVector.SPECIES_PREFERRED;
  private static final int STEP = LONGS.length();

  private Ripples() {}

  /** Marks what follows each start, up to and including the next stop. */
  static long[] forward(long[] starts, long[] stops, long[] into, int length) {
    long carry = 0;
    for (int word = 0, words = Bits.words(length); word < words; word += STEP) {
      LongVector from = load(starts, word);
      LongVector passing = load(stops, word).not().or(from);
      LongVector sum = passing.add(from);
      long full = full(sum);
      long carried = (overflowed(sum, from) << 1 | carry) + full;
      reached(sum, passing, from, carried ^ full).intoArray(into, word);
      carry = carried >>> STEP;
    }
    Bits.trim(into, length);
    return into;
  }

  /** Marks the last stop before each start. */
  static long[] backward(long[] starts, long[] stops, long[] into, int length) {
    int words = Bits.words(length);
    Arrays.fill(starts, words, words + STEP, 0);
    long carry = 0;
    for (int word = (words - 1) & -STEP; word >= 0; word -= STEP) {
      LongVector from = mirrored(load(starts, word));
      LongVector passing = mirrored(load(stops, word)).not().or(from);
      LongVector sum = passing.add(from);
      long full = flipped(full(sum));
      long carried = (flipped(overflowed(sum, from)) << 1 | carry) + full;
      mirrored(reached(sum, passing, from, flipped(carried ^ full)))
          .and(load(stops, word))
          .intoArray(into, word);
      carry = carried >>> STEP;
    }
    return into;
  }

  private static long overflowed(LongVector sum, LongVector term) {
    return sum.compare(VectorOperators.ULT, term).toLong();
  }

  /** The lanes that would pass a carry on. */
  private static long full(LongVector sum) {
    return sum.compare(VectorOperators.EQ, -1L).toLong();
  }

  /** The bits that a carry enters, once the given lanes have had theirs. */
  private static LongVector reached(LongVector sum, LongVector left, LongVector right, long lanes) {
    return sum.add(1L, VectorMask.fromLong(LONGS, lanes))
        .lanewise(VectorOperators.XOR, left.lanewise(VectorOperators.XOR, right));
  }

  private static LongVector mirrored(LongVector words) {
    return words.lanewise(VectorOperators.REVERSE);
  }

  /** A bit for each lane, in the opposite order. */
  private static long flipped(long lanes) {
    return Long.reverse(lanes) >>> -STEP;
  }

  private static LongVector load(long[] words, int at) {
    return LongVector.fromArray(LONGS, words, at);
  }
}
