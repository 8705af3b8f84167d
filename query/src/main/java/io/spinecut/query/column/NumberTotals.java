package io.spinecut.query.column;

import io.spinecut.query.kernel.Axis;
import io.spinecut.query.kernel.Forest;
import io.spinecut.query.kernel.Lanes;
import io.spinecut.query.kernel.LongScans;
import io.spinecut.query.kernel.Scratch;
import io.spinecut.query.kernel.Shape;
import io.spinecut.tree.Bits;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Exact sums and extremes of a column, over a set of rows or over an axis. Numbers too wide for
 * {@link LongScans} still use it: a sum limb by limb, and a maximum on the numbers' ranks.
 */
public final class NumberTotals {
  /** A limb leaves room to add up 2^26 rows. */
  private static final int LIMB_BITS = 36;

  private static final long LIMB_MASK = (1L << LIMB_BITS) - 1;

  private NumberTotals() {}

  public static BigDecimal sum(Numbers numbers) {
    Scratch scratch = numbers.scratch;
    if (numbers instanceof Narrow narrow && narrow.hasRoomFor(scratch.rows())) {
      return BigDecimal.valueOf(narrow.sum(), narrow.scale());
    }
    Limbs limbs = split(numbers);
    return limbs.join(limb -> Lanes.sum(limb, numbers.valid, scratch.rows()));
  }

  /** The largest valid number for a sign of 1, and the smallest for -1. */
  public static Optional<BigDecimal> extreme(Numbers numbers, int sign) {
    if (numbers.scratch.isEmpty(numbers.valid)) {
      return Optional.empty();
    }
    if (numbers instanceof Narrow narrow) {
      long unscaled = sign > 0 ? narrow.maximum() : narrow.minimum();
      return Optional.of(BigDecimal.valueOf(unscaled, narrow.scale()));
    }
    return validRows(numbers)
        .mapToObj(numbers::get)
        .reduce(sign > 0 ? BigDecimal::max : BigDecimal::min);
  }

  /**
   * Each row's sum over an axis, given the sums that it may see outside the tile and in its hole.
   */
  public static Numbers sums(
      Shape shape, Axis axis, Numbers numbers, BigDecimal outside, BigDecimal inside) {
    Scratch scratch = numbers.scratch;
    int rows = shape.rows();
    if (scratch.isEmpty(numbers.valid) && outside.signum() == 0 && inside.signum() == 0) {
      return Numbers.constant(scratch, BigDecimal.ZERO);
    }
    if (numbers instanceof Narrow narrow) {
      int scale = Math.max(narrow.scale(), Math.max(outside.scale(), inside.scale()));
      long around = Narrow.unscale(outside.abs().add(inside.abs()), scale);
      Narrow scaled = narrow.atScale(scale);
      long terms = axis == Axis.PARENT ? 1 : rows;
      if (scaled != null && around != Narrow.TOO_LARGE && scaled.hasRoomFor(2 * terms)) {
        return new NarrowScan(
                shape,
                axis,
                true,
                scaled,
                Narrow.unscale(outside, scale),
                Narrow.unscale(inside, scale),
                (axis == Axis.PARENT ? scaled.bound() : scaled.mass()) + around)
            .sums();
      }
    }
    Limbs limbs = split(numbers);
    Forest whole = shape.forest(scratch.everyRow());
    limbs.limbs.replaceAll(limb -> LongScans.scan(scratch, whole, axis, true, limb, 0, 0));
    long[] seeOutside = shape.seenFromOutside(axis.inverse());
    long[] seeInside = shape.seenFromHole(axis.inverse());
    return new Wide(
        scratch,
        scratch.all(),
        row -> {
          BigDecimal sum = limbs.join(limb -> limb[row]);
          sum = Bits.get(seeOutside, row) ? sum.add(outside) : sum;
          return Bits.get(seeInside, row) ? sum.add(inside) : sum;
        });
  }

  /** Each row's maximum (sign 1) or minimum (-1) over an axis, valid where it sees a number. */
  public static Numbers extremes(
      Shape shape,
      Axis axis,
      int sign,
      Numbers numbers,
      Optional<BigDecimal> outside,
      Optional<BigDecimal> inside) {
    Numbers real = numbers.where(shape.real());
    if (sign > 0) {
      return maxima(shape, axis, real, outside, inside);
    }
    return negate(
        maxima(
            shape,
            axis,
            negate(real),
            outside.map(BigDecimal::negate),
            inside.map(BigDecimal::negate)));
  }

  private static Numbers negate(Numbers numbers) {
    return NumberMath.add(Numbers.constant(numbers.scratch, BigDecimal.ZERO), -1, numbers);
  }

  private static Numbers maxima(
      Shape shape,
      Axis axis,
      Numbers numbers,
      Optional<BigDecimal> outside,
      Optional<BigDecimal> inside) {
    Scratch scratch = numbers.scratch;
    if (scratch.isEmpty(numbers.valid) && outside.isEmpty() && inside.isEmpty()) {
      return Numbers.none(scratch);
    }
    long[] valid =
        scratch.or(
            shape.seeing(axis, numbers.valid),
            shape.seeingBeyond(axis, outside.isPresent(), inside.isPresent()));
    List<BigDecimal> known = new ArrayList<>();
    outside.ifPresent(known::add);
    inside.ifPresent(known::add);
    if (numbers instanceof Narrow narrow) {
      BigDecimal widest = BigDecimal.ZERO;
      for (BigDecimal value : known) {
        widest = widest.add(value.abs());
      }
      int scale = Math.max(narrow.scale(), widest.scale());
      long around = Narrow.unscale(widest, scale);
      Narrow scaled = narrow.atScale(scale);
      if (scaled != null && around != Narrow.TOO_LARGE) {
        return new NarrowScan(
                shape,
                axis,
                false,
                scaled,
                outside.map(value -> Narrow.unscale(value, scale)).orElse(Long.MIN_VALUE),
                inside.map(value -> Narrow.unscale(value, scale)).orElse(Long.MIN_VALUE),
                Math.max(scaled.bound(), around))
            .maxima(valid);
      }
    }
    BigDecimal[] byRow = new BigDecimal[shape.rows()];
    for (int row : validRows(numbers).toArray()) {
      byRow[row] = numbers.get(row);
      known.add(byRow[row]);
    }
    known.sort(null);
    long[] ranks = scratch.longs();
    for (int row = 0; row < byRow.length; row++) {
      ranks[row] = rank(known, Optional.ofNullable(byRow[row]));
    }
    long[] maxima =
        LongScans.scan(
            scratch,
            shape.forest(scratch.everyRow()),
            axis,
            false,
            ranks,
            rank(known, outside),
            rank(known, inside));
    return new Wide(scratch, valid, row -> known.get((int) maxima[row]));
  }

  /**
   * The sum (sign 0), maximum (1) or minimum (-1) of each group's valid numbers, or null for a
   * group that has none.
   */
  public static @Nullable BigDecimal[] byGroup(
      Numbers numbers, int sign, int[] groupOf, int groups) {
    Scratch scratch = numbers.scratch;
    long[] valid = numbers.valid;
    @Nullable BigDecimal[] totals = new BigDecimal[groups];
    if (numbers instanceof Narrow narrow && narrow.hasRoomFor(scratch.rows())) {
      long[] unscaled = new long[groups];
      Arrays.fill(unscaled, Long.MIN_VALUE);
      for (int row = scratch.next(valid, 0); row >= 0; row = scratch.next(valid, row + 1)) {
        long total = unscaled[groupOf[row]];
        long value = narrow.unscaled(row);
        unscaled[groupOf[row]] =
            sign != 0
                ? Math.max(total, sign * value)
                : total == Long.MIN_VALUE ? value : total + value;
      }
      for (int group = 0; group < groups; group++) {
        if (unscaled[group] != Long.MIN_VALUE) {
          totals[group] = BigDecimal.valueOf(unscaled[group] * (sign | 1), narrow.scale());
        }
      }
    } else {
      validRows(numbers)
          .forEach(
              row -> totals[groupOf[row]] = combine(sign, totals[groupOf[row]], numbers.get(row)));
    }
    return totals;
  }

  /** The sum (sign 0), maximum (1) or minimum (-1) of two totals, where null is none. */
  public static @Nullable BigDecimal combine(
      int sign, @Nullable BigDecimal left, @Nullable BigDecimal right) {
    if (left == null || right == null) {
      return left == null ? right : left;
    }
    return sign == 0 ? left.add(right) : sign > 0 ? left.max(right) : left.min(right);
  }

  private static long rank(List<BigDecimal> sorted, Optional<BigDecimal> value) {
    return value.isEmpty() ? Long.MIN_VALUE : Collections.binarySearch(sorted, value.get());
  }

  private static IntStream validRows(Numbers numbers) {
    return IntStream.iterate(
        numbers.scratch.next(numbers.valid, 0),
        row -> row >= 0,
        row -> numbers.scratch.next(numbers.valid, row + 1));
  }

  private static Limbs split(Numbers numbers) {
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
    int[] valid = validRows(numbers).toArray();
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

  /** A column as digits in base 2^LIMB_BITS, the most significant first, with 0 on other rows. */
  private record Limbs(List<long[]> limbs, int scale) {
    BigDecimal join(ToLongFunction<long[]> digit) {
      BigInteger unscaled = BigInteger.ZERO;
      for (long[] limb : limbs) {
        unscaled = unscaled.shiftLeft(LIMB_BITS).add(BigInteger.valueOf(digit.applyAsLong(limb)));
      }
      return new BigDecimal(unscaled, scale);
    }
  }
}
