package io.spinecut.query.column;

import io.spinecut.query.kernel.Scratch;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;

/** A column as digits in base 2^LIMB_BITS, the most significant first, with 0 on other rows. */
record Limbs(List<long[]> limbs, int scale) {
  /** A limb leaves room to add up 2^26 rows. */
  private static final int LIMB_BITS = 36;

  private static final long LIMB_MASK = (1L << LIMB_BITS) - 1;

  static Limbs of(Numbers numbers) {
    Scratch scratch = numbers.scratch;
    int rows = scratch.rows();
    if (numbers instanceof Narrow narrow) {
      long[] values = narrow.filled(scratch.everyRow(), 0, scratch.all()).longs();
      long[] high = scratch.longs();
      long[] low = scratch.longs();
      for (int row = 0; row < rows; row++) {
        high[row] = values[row] >> LIMB_BITS;
        low[row] = values[row] & LIMB_MASK;
      }
      return new Limbs(new ArrayList<>(List.of(high, low)), narrow.scale());
    }
    int[] valid = numbers.validRows().toArray();
    List<BigDecimal> values = IntStream.of(valid).mapToObj(numbers::get).toList();
    int scale = values.stream().mapToInt(BigDecimal::scale).max().orElse(0);
    List<long[]> limbs = new ArrayList<>();
    for (int at = 0; at < valid.length; at++) {
      BigInteger unscaled = values.get(at).setScale(scale).unscaledValue();
      BigInteger rest = unscaled.abs();
      for (int limb = 0; rest.signum() != 0; limb++, rest = rest.shiftRight(LIMB_BITS)) {
        if (limb == limbs.size()) {
          limbs.add(new long[rows + 128]);
        }
        limbs.get(limb)[valid[at]] = unscaled.signum() * (rest.longValue() & LIMB_MASK);
      }
    }
    return new Limbs(new ArrayList<>(limbs.reversed()), scale);
  }

  BigDecimal join(ToLongFunction<long[]> digit) {
    BigInteger unscaled = BigInteger.ZERO;
    for (long[] limb : limbs) {
      unscaled = unscaled.shiftLeft(LIMB_BITS).add(BigInteger.valueOf(digit.applyAsLong(limb)));
    }
    return new BigDecimal(unscaled, scale);
  }
}
