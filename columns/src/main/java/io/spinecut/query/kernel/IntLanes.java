package io.spinecut.query.kernel;

import static io.spinecut.query.kernel.IntVectors.INTS;
import static io.spinecut.query.kernel.IntVectors.STEP;
import static io.spinecut.query.kernel.IntVectors.count;
import static io.spinecut.query.kernel.IntVectors.lanes;
import static io.spinecut.query.kernel.IntVectors.load;

import io.spinecut.tree.bits.Bits;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorOperators;

/** {@link Lanes} for columns of ints, whose arithmetic wraps around. */
final class IntLanes {
  private IntLanes() {}

  static long[] widen(int[] values, long[] into, int rows) {
    for (int row = 0; row < rows; row++) {
      into[row] = values[row];
    }
    return into;
  }

  static int[] add(int[] left, int sign, int[] right, int[] into, int rows) {
    int flip = sign >> 1;
    for (int row = 0; row < rows; row++) {
      into[row] = left[row] + ((right[row] ^ flip) - flip);
    }
    return into;
  }

  static int[] affine(int[] values, int factor, int offset, int[] into, int rows) {
    for (int row = 0; row < rows; row++) {
      into[row] = values[row] * factor + offset;
    }
    return into;
  }

  /** As {@link LimbLanes#multiplyAdd}, which spares two columns of longs. */
  static long[] multiplyAdd(
      int[] left, long factor, int[] right, long offset, long[] into, int rows) {
    for (int row = 0; row < rows; row++) {
      into[row] = left[row] * factor + right[row] + offset;
    }
    return into;
  }

  static long[] less(int[] left, int[] right, long[] into, int rows) {
    for (int word = 0, words = Bits.words(rows); word < words; word++) {
      long bits = 0;
      for (int lane = 0; lane < 64; lane += STEP) {
        int at = word * 64 + lane;
        bits |= load(left, at).lt(load(right, at)).toLong() << lane;
      }
      into[word] = bits;
    }
    Bits.trim(into, rows);
    return into;
  }

  static long[] between(int[] values, int low, int high, long[] into, int rows) {
    for (int word = 0, words = Bits.words(rows); word < words; word++) {
      long bits = 0;
      for (int lane = 0; lane < 64; lane += STEP) {
        IntVector value = load(values, word * 64 + lane);
        bits |= value.max(low).eq(value.min(high)).toLong() << lane;
      }
      into[word] = bits;
    }
    Bits.trim(into, rows);
    return into;
  }

  static int[] choose(long[] mask, int[] chosen, int[] others, int[] into, int rows) {
    for (int word = 0, words = Bits.words(rows); word < words; word++) {
      long bits = mask[word];
      for (int lane = 0; lane < 64; lane += STEP) {
        int at = word * 64 + lane;
        load(others, at).blend(load(chosen, at), lanes(bits, lane)).intoArray(into, at);
      }
    }
    return into;
  }

  static int[] choose(long[] mask, int[] chosen, int other, int[] into, int rows) {
    IntVector others = IntVector.broadcast(INTS, other);
    for (int word = 0, words = Bits.words(rows); word < words; word++) {
      long bits = mask[word];
      for (int lane = 0; lane < 64; lane += STEP) {
        int at = word * 64 + lane;
        others.blend(load(chosen, at), lanes(bits, lane)).intoArray(into, at);
      }
    }
    return into;
  }

  static int sum(int[] values, long[] mask, int rows) {
    IntVector sum = IntVector.zero(INTS);
    for (int at = 0; at < rows; at += STEP) {
      sum = sum.add(load(values, at), lanes(mask[at >>> 6], at));
    }
    return sum.reduceLanes(VectorOperators.ADD);
  }

  /** The largest of the masked values, each with the bits of {@code flip} inverted. */
  static int maximum(int[] values, int flip, long[] mask, int rows) {
    IntVector none = IntVector.broadcast(INTS, Integer.MIN_VALUE);
    IntVector best = none;
    for (int at = 0; at < rows; at += STEP) {
      IntVector value = load(values, at).lanewise(VectorOperators.XOR, flip);
      best = best.max(none.blend(value, lanes(mask[at >>> 6], at)));
    }
    return best.reduceLanes(VectorOperators.MAX);
  }

  /** As {@link Bits#gather}. */
  static int[] gather(int[] values, long[] mask, int[] into, int rows) {
    for (int word = 0, next = 0, words = Bits.words(rows); word < words; word++) {
      long bits = mask[word];
      for (int lane = 0; lane < 64 && bits != 0; lane += STEP) {
        load(values, word * 64 + lane).compress(lanes(bits, lane)).intoArray(into, next);
        next += count(bits, lane);
      }
    }
    return into;
  }

  /** As {@link Bits#spread}. */
  static int[] spread(int[] dense, long[] mask, int[] into, int rows) {
    for (int word = 0, next = 0, words = Bits.words(rows); word < words; word++) {
      long bits = mask[word];
      for (int lane = 0; lane < 64; lane += STEP) {
        load(dense, next).expand(lanes(bits, lane)).intoArray(into, word * 64 + lane);
        next += count(bits, lane);
      }
    }
    return into;
  }
}
