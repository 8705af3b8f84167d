package io.spinecut.query.kernel;

import static io.spinecut.query.kernel.LongVectors.STEP;
import static io.spinecut.query.kernel.LongVectors.full;
import static io.spinecut.query.kernel.LongVectors.load;
import static io.spinecut.query.kernel.LongVectors.overflowed;
import static io.spinecut.query.kernel.LongVectors.reached;

import io.spinecut.tree.bits.Bits;
import jdk.incubator.vector.LongVector;

/**
 * Carries bits along a mask as far as the next of some stops. That is one long addition, which runs
 * on a vector of words at a time. The arrays need a vector of spare words.
 */
final class Ripples {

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
}
