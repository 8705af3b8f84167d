package io.spinecut.query.kernel;

import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/**
 * The steps that kernels take on vectors of longs. A vector that crosses a real call is allocated,
 * so the launcher has the JIT inline every method of a class whose name ends in {@code Vectors}.
 */
final class LongVectors {
  static final VectorSpecies<Long> LONGS = LongVector.SPECIES_PREFERRED;
  static final int STEP = LONGS.length();

  private LongVectors() {}

  static LongVector load(long[] values, int at) {
    return LongVector.fromArray(LONGS, values, at);
  }

  /** The mask of the vector that starts at a bit of a word. */
  static VectorMask<Long> lanes(long bits, int lane) {
    return VectorMask.fromLong(LONGS, bits >>> lane);
  }

  static LongVector later(LongVector tokens) {
    return tokens.add(tokens);
  }

  static LongVector earlier(LongVector tokens, int places) {
    return tokens.lanewise(VectorOperators.LSHR, places);
  }

  /** Extends each bit over the run of other bits that ends just before it. */
  static LongVector smearBack(LongVector bits, LongVector runs) {
    LongVector two = runs.and(earlier(runs, 1));
    LongVector four = two.and(earlier(two, 2));
    LongVector eight = four.and(earlier(four, 4));
    LongVector sixteen = eight.and(earlier(eight, 8));
    LongVector found = bits.or(earlier(bits, 1).and(runs));
    found = found.or(earlier(found, 2).and(two));
    found = found.or(earlier(found, 4).and(four));
    found = found.or(earlier(found, 8).and(eight));
    found = found.or(earlier(found, 16).and(sixteen));
    return found.or(earlier(found, 32).and(sixteen).and(earlier(sixteen, 16)));
  }

  /** The part of a span that belongs to marked nodes. */
  static LongVector marked(LongVector span, LongVector marks) {
    return span.and(span.add(later(marks.and(span.not())).and(span)).not());
  }

  static LongVector mirrored(LongVector words) {
    return words.lanewise(VectorOperators.REVERSE);
  }

  static long overflowed(LongVector sum, LongVector term) {
    return sum.compare(VectorOperators.ULT, term).toLong();
  }

  /** The lanes that would pass a carry on. */
  static long full(LongVector sum) {
    return sum.compare(VectorOperators.EQ, -1L).toLong();
  }

  /** The bits that a carry enters, once the given lanes have had theirs. */
  static LongVector reached(LongVector sum, LongVector left, LongVector right, long lanes) {
    return sum.add(1L, VectorMask.fromLong(LONGS, lanes))
        .lanewise(VectorOperators.XOR, left.lanewise(VectorOperators.XOR, right));
  }
}
