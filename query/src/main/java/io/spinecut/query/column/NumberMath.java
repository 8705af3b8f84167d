package io.spinecut.query.column;

import io.spinecut.query.kernel.Integers;
import io.spinecut.query.kernel.Relation;
import io.spinecut.query.kernel.Scratch;
import io.spinecut.query.kernel.Selection;
import io.spinecut.tree.SpinecutException;
import io.spinecut.tree.bits.Bits;
import io.spinecut.tree.memory.Heap;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/** Exact row-by-row arithmetic. A result is valid where all of its operands are. */
public final class NumberMath {
  /** The most digits that a product may have. */
  public static final int MAX_DIGITS = 10_000;

  /** A quotient has this many places, or more if it would have too few significant digits. */
  private static final int PLACES = 18;

  private static final MathContext SIGNIFICANT = new MathContext(15, RoundingMode.HALF_EVEN);

  private NumberMath() {}

  /** {@code left + sign * right}, for a sign of 1 or -1. */
  public static Numbers add(Numbers left, int sign, Numbers right) {
    Scratch scratch = left.scratch;
    long[] valid = scratch.and(left.valid, right.valid);
    if (scratch.isEmpty(valid)) {
      return Numbers.none(scratch);
    }
    if (align(left, right) instanceof Aligned(Narrow a, Narrow b)
        && a.hasRoomFor(2)
        && b.hasRoomFor(2)) {
      if (b.isConstant()) {
        return a.where(valid).affine(1, sign * b.constantValue(), a.scale());
      }
      if (a.isConstant()) {
        return b.where(valid).affine(sign, a.constantValue(), a.scale());
      }
      return a.where(valid).plus(sign, b);
    }
    return Wide.of(left, right, valid, sign > 0 ? BigDecimal::add : BigDecimal::subtract);
  }

  public static Numbers multiply(Numbers left, Numbers right) {
    Scratch scratch = left.scratch;
    long[] valid = scratch.and(left.valid, right.valid);
    if (scratch.isEmpty(valid)) {
      return Numbers.none(scratch);
    }
    if (left instanceof Narrow a
        && right instanceof Narrow b
        && a.scale() + b.scale() <= 36
        && (a.hasRoomFor(b.bound()) || b.hasRoomFor(a.bound()))) {
      int scale = a.scale() + b.scale();
      if (b.isConstant()) {
        return a.where(valid).affine(b.constantValue(), 0, scale);
      }
      if (a.isConstant()) {
        return b.where(valid).affine(a.constantValue(), 0, scale);
      }
      return Narrow.derived(
          valid, scale, a.bound() * b.bound(), a, b, rows -> a.values(rows).times(b.values(rows)));
    }
    return Wide.of(left, right, valid, (a, b) -> limited(a.multiply(b)));
  }

  /** The remainder with the dividend's sign, or with {@code quotient} the truncated quotient. */
  public static Numbers divideWhole(Numbers left, Numbers right, boolean quotient) {
    Scratch scratch = left.scratch;
    long[] valid = scratch.and(left.valid, nonZero(right));
    if (align(left, right) instanceof Aligned(Narrow a, Narrow b)) {
      long[] values = scratch.longs();
      for (int row = scratch.next(valid, 0); row >= 0; row = scratch.next(valid, row + 1)) {
        long dividend = a.unscaled(row);
        values[row] = quotient ? dividend / b.unscaled(row) : dividend % b.unscaled(row);
      }
      return Narrow.of(scratch, valid, values, quotient ? 0 : a.scale(), a.bound());
    }
    return new Wide(
        scratch,
        valid,
        row ->
            quotient
                ? left.get(row).divide(right.get(row), 0, RoundingMode.DOWN)
                : left.get(row).remainder(right.get(row)));
  }

  /** The rounded quotient. It isn't valid where the divisor is 0. */
  public static Numbers divide(Numbers left, Numbers right) {
    return Wide.of(
        left, right, left.scratch.and(left.valid, nonZero(right)), (a, b) -> limited(divide(a, b)));
  }

  private static BigDecimal divide(BigDecimal dividend, BigDecimal divisor) {
    BigDecimal quotient = dividend.divide(divisor, PLACES, RoundingMode.HALF_EVEN);
    return quotient.precision() > SIGNIFICANT.getPrecision()
        ? quotient
        : dividend.divide(divisor, SIGNIFICANT);
  }

  /** The square root of a number that isn't negative, cut off where a quotient is rounded. */
  public static BigDecimal root(BigDecimal number) {
    int wholeDigits = Math.ceilDiv(number.precision() - number.scale(), 2);
    int places = Math.max(PLACES, SIGNIFICANT.getPrecision() - wholeDigits);
    return new BigDecimal(number.movePointRight(2 * places).toBigInteger().sqrt(), places);
  }

  private static long[] nonZero(Numbers numbers) {
    long[] rows = numbers.scratch.copy(numbers.valid);
    retain(numbers, Relation.NOT_EQUAL, Numbers.constant(numbers.scratch, BigDecimal.ZERO), rows);
    return rows;
  }

  private static BigDecimal limited(BigDecimal value) {
    if (value.precision() <= MAX_DIGITS && Math.abs(value.scale()) <= MAX_DIGITS) {
      return value;
    }
    BigDecimal shortest = value.stripTrailingZeros();
    if (shortest.precision() > MAX_DIGITS || Math.abs(shortest.scale()) > MAX_DIGITS) {
      throw SpinecutException.invalid(
          "TOO_MANY_DIGITS", "a computed number has more than " + MAX_DIGITS + " digits");
    }
    return shortest;
  }

  /** {@code chosen} on the rows of the mask and {@code others} elsewhere. */
  public static Numbers choose(long[] mask, Numbers chosen, Numbers others) {
    Scratch scratch = chosen.scratch;
    Numbers first = chosen.where(mask);
    Numbers second = others.where(scratch.andNot(scratch.all(), mask));
    if (scratch.isEmpty(first.valid)) {
      return second;
    }
    if (scratch.isEmpty(second.valid)) {
      return first;
    }
    long[] valid = scratch.or(first.valid, second.valid);
    if (align(first, second) instanceof Aligned(Narrow a, Narrow b)) {
      if (b.isConstant() && b.constantValue() == 0 && a.isZeroWhereInvalid()) {
        return a.validOn(valid);
      }
      return Narrow.derived(
          valid,
          a.scale(),
          Math.max(a.bound(), b.bound()),
          a,
          b,
          rows -> choose(rows.pack(first.valid), a, b, rows));
    }
    return new Wide(scratch, valid, row -> (Bits.get(mask, row) ? chosen : others).get(row));
  }

  private static Integers choose(long[] places, Narrow chosen, Narrow others, Selection rows) {
    return others.isConstant()
        ? chosen.values(rows).where(places, others.constantValue())
        : chosen.values(rows).where(places, others.values(rows));
  }

  /** Clears from the mask each row where an operand isn't valid or the relation doesn't hold. */
  public static void retain(Numbers left, Relation relation, Numbers right, long[] rows) {
    Scratch scratch = left.scratch;
    Bits.and(rows, left.valid, rows, scratch.rows());
    Bits.and(rows, right.valid, rows, scratch.rows());
    if (scratch.isEmpty(rows)) {
      return;
    }
    if (left instanceof Narrow a && right.isConstant()) {
      retainAgainstConstant(a.where(rows), relation, right.get(0), rows);
    } else if (right instanceof Narrow b && left.isConstant()) {
      retainAgainstConstant(b.where(rows), relation.swapped(), left.get(0), rows);
    } else if (align(left.where(rows), right.where(rows)) instanceof Aligned(Narrow a, Narrow b)) {
      boolean ifEqual = relation.holds(0);
      long[] differing = scratch.none();
      if (relation.holds(-1) != ifEqual) {
        differing = a.less(b);
      }
      if (relation.holds(1) != ifEqual) {
        differing = scratch.or(differing, b.less(a));
      }
      keep(scratch, rows, differing, !ifEqual);
    } else {
      scratch.retain(rows, row -> relation.holds(left.get(row).compareTo(right.get(row))));
    }
  }

  private static void retainAgainstConstant(
      Narrow numbers, Relation relation, BigDecimal constant, long[] rows) {
    BigDecimal scaled = constant.scaleByPowerOfTen(numbers.scale());
    long floor = clamp(scaled.setScale(0, RoundingMode.FLOOR));
    long ceiling = clamp(scaled.setScale(0, RoundingMode.CEILING));
    long[] inRange =
        switch (relation) {
          case EQUAL, NOT_EQUAL -> numbers.between(ceiling, floor);
          case LESS -> numbers.between(-Narrow.LIMIT, ceiling - 1);
          case LESS_OR_EQUAL -> numbers.between(-Narrow.LIMIT, floor);
          case GREATER -> numbers.between(floor + 1, Narrow.LIMIT);
          case GREATER_OR_EQUAL -> numbers.between(ceiling, Narrow.LIMIT);
        };
    keep(numbers.scratch, rows, inRange, relation != Relation.NOT_EQUAL);
  }

  private static long clamp(BigDecimal whole) {
    return whole
        .min(BigDecimal.valueOf(Narrow.LIMIT))
        .max(BigDecimal.valueOf(-Narrow.LIMIT))
        .longValue();
  }

  private static void keep(Scratch scratch, long[] rows, long[] mask, boolean inMask) {
    if (inMask) {
      Bits.and(rows, mask, rows, scratch.rows());
    } else {
      Bits.andNot(rows, mask, rows, scratch.rows());
    }
  }

  /** Computes a number, or null for none, on each row of the mask, and narrows them if they fit. */
  public static Numbers compute(
      Scratch scratch, long[] rows, IntFunction<@Nullable BigDecimal> compute) {
    if (scratch.isEmpty(rows)) {
      return Numbers.none(scratch);
    }
    Heap.expect((long) Long.BYTES * scratch.rows());
    BigDecimal[] computed = new BigDecimal[scratch.rows()];
    long[] valid = scratch.emptyMask();
    int scale = 0;
    for (int row = scratch.next(rows, 0); row >= 0; row = scratch.next(rows, row + 1)) {
      BigDecimal value = compute.apply(row);
      if (value != null) {
        Heap.expect(footprint(value));
        computed[row] = value;
        scale = Math.max(scale, value.scale());
        Bits.set(valid, row);
      }
    }
    long[] values = scratch.longs();
    long bound = 0;
    for (int row = scratch.next(valid, 0); row >= 0; row = scratch.next(valid, row + 1)) {
      values[row] = Narrow.unscale(computed[row], scale);
      if (values[row] == Narrow.TOO_LARGE) {
        return new Wide(scratch, valid, at -> computed[at]);
      }
      bound = Math.max(bound, Math.abs(values[row]));
    }
    return Narrow.of(scratch, valid, values, scale, bound);
  }

  /**
   * Gives each of the rows the number of its source, which is a row of the column or the complement
   * of an index among the others. Null if they don't fit in longs of one scale.
   */
  public static @Nullable Numbers gather(
      Numbers column, List<@Nullable BigDecimal> others, long[] rows, IntUnaryOperator sources) {
    if (!(column instanceof Narrow narrow)) {
      return null;
    }
    int scale = narrow.scale();
    for (BigDecimal other : others) {
      scale = other == null ? scale : Math.max(scale, other.scale());
    }
    Narrow own = narrow.atScale(scale);
    if (own == null) {
      return null;
    }
    long bound = own.bound();
    long[] unscaled = new long[others.size()];
    for (int at = 0; at < unscaled.length; at++) {
      unscaled[at] = others.get(at) instanceof BigDecimal other ? Narrow.unscale(other, scale) : 0;
      if (unscaled[at] == Narrow.TOO_LARGE) {
        return null;
      }
      bound = Math.max(bound, Math.abs(unscaled[at]));
    }
    Scratch scratch = column.scratch;
    long[] valid = scratch.emptyMask();
    long[] values = scratch.longs();
    for (int row = scratch.next(rows, 0); row >= 0; row = scratch.next(rows, row + 1)) {
      int source = sources.applyAsInt(row);
      if (source < 0 ? others.get(~source) != null : Bits.get(own.valid, source)) {
        values[row] = source < 0 ? unscaled[~source] : own.unscaled(source);
        Bits.set(valid, row);
      }
    }
    return Narrow.of(scratch, valid, values, scale, bound);
  }

  /** A count on each row of a mask. */
  public static Numbers counts(Scratch scratch, long[] rows, IntUnaryOperator count) {
    long[] counts = scratch.longs();
    long most = 0;
    for (int row = scratch.next(rows, 0); row >= 0; row = scratch.next(rows, row + 1)) {
      counts[row] = count.applyAsInt(row);
      most = Math.max(most, counts[row]);
    }
    return Narrow.of(scratch, rows, counts, 0, most);
  }

  /** About how much memory a number takes. */
  public static long footprint(BigDecimal number) {
    return 64L + number.precision() / 2;
  }

  /** Two narrow columns at one scale. */
  private record Aligned(Narrow left, Narrow right) {}

  private static @Nullable Aligned align(Numbers left, Numbers right) {
    if (left instanceof Narrow a && right instanceof Narrow b) {
      int scale = Math.max(a.scale(), b.scale());
      Narrow scaledLeft = a.atScale(scale);
      Narrow scaledRight = scaledLeft == null ? null : b.atScale(scale);
      if (scaledLeft != null && scaledRight != null) {
        return new Aligned(scaledLeft, scaledRight);
      }
    }
    return null;
  }
}
