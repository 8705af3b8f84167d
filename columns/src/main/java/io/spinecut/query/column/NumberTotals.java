package io.spinecut.query.column;

import io.spinecut.query.kernel.Axis;
import io.spinecut.query.kernel.BestScans;
import io.spinecut.query.kernel.Scratch;
import io.spinecut.query.kernel.Selection;
import io.spinecut.query.kernel.Shape;
import io.spinecut.tree.bits.Bits;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Exact sums and extremes of a column, over a set of rows or over an axis. */
public final class NumberTotals {
  private NumberTotals() {}

  public static BigDecimal sum(Numbers numbers) {
    if (numbers instanceof Narrow narrow) {
      return narrow.total();
    }
    if (Limbs.ifCheap(numbers) instanceof Limbs limbs) {
      return limbs.terms().stream().map(Narrow::total).reduce(BigDecimal.ZERO, NumberTotals::plus);
    }
    // Adding numbers of different scales takes a multiplication.
    Map<Integer, BigDecimal> byScale = new HashMap<>();
    numbers
        .validRows()
        .mapToObj(numbers::get)
        .forEach(value -> byScale.merge(value.scale(), value, BigDecimal::add));
    return byScale.values().stream().reduce(BigDecimal.ZERO, BigDecimal::add);
  }

  /** A sum in which 0 adds no places, since a huge or tiny number would get hundreds. */
  public static BigDecimal plus(BigDecimal left, BigDecimal right) {
    return right.signum() == 0 ? left : left.signum() == 0 ? right : left.add(right);
  }

  /** The largest valid number for a sign of 1, and the smallest for -1. */
  public static Optional<BigDecimal> extreme(Numbers numbers, int sign) {
    return extreme(numbers, sign, null);
  }

  /** The same, but if it doesn't beat a rival, the result may be that. */
  public static Optional<BigDecimal> extreme(
      Numbers numbers, int sign, @Nullable BigDecimal rival) {
    if (numbers.scratch.isEmpty(numbers.valid)) {
      return Optional.empty();
    }
    if (numbers instanceof Narrow narrow) {
      return Optional.of(BigDecimal.valueOf(narrow.extreme(sign), narrow.scale()));
    }
    Numbers contenders =
        numbers.estimates == null
            ? numbers
            : numbers.where(
                numbers
                    .estimates
                    .covering(numbers.scratch, numbers.valid)
                    .contenders(numbers.valid, sign));
    if (contenders instanceof Limbs limbs) {
      return Optional.of(Sieve.extreme(limbs, sign, rival));
    }
    return contenders
        .validRows()
        .mapToObj(contenders::get)
        .reduce(sign > 0 ? BigDecimal::max : BigDecimal::min);
  }

  /** False if the {@link #limit} shows that the extreme is no better than a rival. */
  public static boolean mayBeat(Numbers numbers, int sign, BigDecimal rival) {
    return !(limit(numbers, sign) instanceof BigDecimal limit)
        || sign * Integer.signum(limit.compareTo(rival)) > 0;
  }

  /**
   * A number that the {@link #extreme} can't pass, if the tile's synopsis gives one that is likely
   * to be close. No row's number is computed.
   */
  public static @Nullable BigDecimal limit(Numbers numbers, int sign) {
    if (numbers instanceof Wide) {
      return null;
    }
    BigDecimal limit = null;
    for (Narrow term : Limbs.of(numbers).terms()) {
      long reach = term.reach(sign);
      if (reach == Narrow.LIMIT && limit == null) {
        return null;
      }
      BigDecimal own = BigDecimal.valueOf(sign * Math.min(reach, term.bound()), term.scale());
      limit = limit == null ? own : plus(limit, own);
    }
    return limit == null ? BigDecimal.ZERO : limit;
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
      Narrow scaled = narrow.withoutPadding().atScale(scale);
      long terms = axis == Axis.PARENT ? 1 : rows;
      if (scaled != null
          && around != Narrow.TOO_LARGE
          && (scaled.hasRoomFor(2 * terms) || scaled.mass() < Limbs.TERM_LIMIT)) {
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
    return LimbScans.sums(shape, axis, numbers, outside, inside);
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
    return NumberMath.negate(
        maxima(
            shape,
            axis,
            NumberMath.negate(real),
            outside.map(BigDecimal::negate),
            inside.map(BigDecimal::negate)));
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
    if (numbers.narrow() instanceof Narrow narrow) {
      BigDecimal widest =
          outside.orElse(BigDecimal.ZERO).abs().add(inside.orElse(BigDecimal.ZERO).abs());
      int scale = Math.max(narrow.scale(), widest.scale());
      long around = Narrow.unscale(widest, scale);
      Narrow scaled = narrow.atScale(scale);
      if (scaled != null && around != Narrow.TOO_LARGE) {
        long[] valid =
            scratch.or(
                shape.seeing(axis, numbers.valid),
                shape.seeingBeyond(axis, outside.isPresent(), inside.isPresent()));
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
    return LimbScans.maxima(shape, axis, numbers, outside, inside);
  }

  /**
   * The sum (sign 0), maximum (1) or minimum (-1) of each group's valid numbers, or null for a
   * group that has none.
   */
  public static @Nullable BigDecimal[] byGroup(
      Numbers numbers, int sign, int[] groupOf, int groups) {
    @Nullable BigDecimal[] totals = new BigDecimal[groups];
    if (numbers instanceof Wide) {
      numbers
          .validRows()
          .forEach(
              row -> totals[groupOf[row]] = combine(sign, totals[groupOf[row]], numbers.get(row)));
      return totals;
    }
    if (sign == 0) {
      addSums(Limbs.of(numbers), groupOf, totals);
    } else {
      Limbs.of(numbers).apart().forEach(part -> addExtremes(part, sign, groupOf, totals));
    }
    return totals;
  }

  private static void addExtremes(
      Numbers numbers, int sign, int[] groupOf, @Nullable BigDecimal[] totals) {
    Scratch scratch = numbers.scratch;
    long[] winners = winners(numbers, sign, groupOf, totals.length);
    Numbers best = numbers.where(winners);
    for (int row = scratch.next(winners, 0); row >= 0; row = scratch.next(winners, row + 1)) {
      totals[groupOf[row]] = combine(sign, totals[groupOf[row]], best.get(row));
    }
  }

  private static void addSums(Limbs numbers, int[] groupOf, @Nullable BigDecimal[] totals) {
    Scratch scratch = numbers.scratch;
    int[] groupAt = groupsOf(numbers.valid, groupOf, scratch);
    boolean[] occurs = new boolean[totals.length];
    for (int place = 0, count = scratch.count(numbers.valid); place < count; place++) {
      occurs[groupAt[place]] = true;
    }
    Arrays.setAll(totals, group -> occurs[group] ? BigDecimal.ZERO : null);
    long[] sums = new long[totals.length];
    for (Narrow term : numbers.withMassWithin(Limbs.TERM_LIMIT).terms()) {
      Selection rows = scratch.exactly(term.withoutZeros().valid);
      int[] groups = term.isOutlying() ? groupsOf(rows.mask(), groupOf, scratch) : groupAt;
      long[] values = term.values(rows).longs();
      for (int place = 0; place < rows.count(); place++) {
        sums[groups[place]] += values[place];
      }
      for (int group = 0; group < sums.length; group++) {
        if (sums[group] != 0 && totals[group] instanceof BigDecimal total) {
          totals[group] = plus(total, BigDecimal.valueOf(sums[group], term.scale()));
          sums[group] = 0;
        }
      }
    }
  }

  /** The groups of some rows, one after another. */
  private static int[] groupsOf(long[] rows, int[] groupOf, Scratch scratch) {
    int[] groups = scratch.ints();
    for (int place = 0, count = Bits.list(rows, scratch.rows(), groups); place < count; place++) {
      groups[place] = groupOf[groups[place]];
    }
    return groups;
  }

  /** For each group with a valid number, one row that has its maximum (sign 1) or minimum (-1). */
  static long[] winners(Numbers numbers, int sign, int[] groupOf, int groups) {
    Scratch scratch = numbers.scratch;
    Selection rows = scratch.exactly(numbers.valid);
    long[] places = scratch.emptyMask();
    if (rows.count() == 0) {
      return places;
    }
    int[] groupAt = groupsOf(numbers.valid, groupOf, scratch);
    for (int best :
        bestPlaces(sign > 0 ? numbers : NumberMath.negate(numbers), rows, groupAt, groups)) {
      if (best >= 0) {
        Bits.set(places, best);
      }
    }
    return rows.unpack(places);
  }

  /** The place of each group's largest number. A key that is far below the best ends it. */
  private static int[] bestPlaces(Numbers numbers, Selection rows, int[] groupAt, int groups) {
    RowOrder order = new RowOrder(numbers, rows);
    RowOrder.Keys keys = order.keys();
    int[] best = new int[groups];
    Arrays.fill(best, -1);
    long[] marks = new long[groups];
    Arrays.fill(marks, BestScans.NONE);
    for (int place = 0; place < rows.count(); place++) {
      int group = groupAt[place];
      long lead = keys.values()[place] - marks[group];
      if (lead >= -keys.slack()
          && (lead > keys.slack() || order.applyAsInt(place, best[group]) > 0)) {
        best[group] = place;
        marks[group] = keys.values()[place];
      }
    }
    return best;
  }

  /** The sum (sign 0), maximum (1) or minimum (-1) of two totals, where null is none. */
  public static @Nullable BigDecimal combine(
      int sign, @Nullable BigDecimal left, @Nullable BigDecimal right) {
    if (left == null || right == null) {
      return left == null ? right : left;
    }
    return sign == 0 ? left.add(right) : sign > 0 ? left.max(right) : left.min(right);
  }
}
