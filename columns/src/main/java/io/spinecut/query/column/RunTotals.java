package io.spinecut.query.column;

import io.spinecut.query.kernel.Axis;
import io.spinecut.query.kernel.Integers;
import io.spinecut.query.kernel.Runs;
import io.spinecut.query.kernel.Scratch;
import io.spinecut.query.kernel.Selection;
import java.math.BigDecimal;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Exact sums and extremes of the items of {@link Runs}. */
public final class RunTotals {
  private RunTotals() {}

  /** Each parent's sum, which may not be valid where it is 0. */
  public static Numbers sums(Runs runs, Numbers numbers) {
    Numbers given =
        numbers instanceof Narrow narrow
            ? narrow.withoutPadding().where(narrow.nonZero())
            : numbers;
    return totals(runs, given, 0);
  }

  /** The same for a sign of 0, or each parent's maximum for 1 and its minimum for -1. */
  public static Numbers totals(Runs runs, Numbers numbers, int sign) {
    if (runs.items.isSame(runs.firstOf(numbers.valid), numbers.valid)) {
      return Transfer.up(runs, numbers.valid).of(numbers);
    }
    long[] valid = runs.parentsOf(numbers.valid);
    if (numbers instanceof Narrow narrow && (sign != 0 || narrow.mass() < Limbs.TERM_LIMIT)) {
      return totals(runs, narrow, sign, valid);
    }
    if (sign == 0 && Limbs.ifCheap(numbers) instanceof Limbs limbs) {
      List<Narrow> terms = limbs.withMassWithin(Limbs.TERM_LIMIT).terms();
      return Limbs.sum(
          runs.parents, valid, terms.stream().map(it -> sumsOfTerm(runs, it, valid)).toList());
    }
    if (numbers instanceof Limbs) {
      long[] winners =
          NumberTotals.winners(numbers, sign, runs.parentOfItem(), runs.parents.rows());
      return Transfer.up(runs, winners).of(numbers.where(winners));
    }
    @Nullable BigDecimal[] each =
        NumberTotals.byGroup(numbers, sign, runs.parentOfItem(), runs.parents.rows());
    return NumberMath.compute(runs.parents, valid, row -> each[row]);
  }

  private static Narrow sumsOfTerm(Runs runs, Narrow term, long[] valid) {
    Narrow given = term.withoutZeros();
    return totals(runs, given, 0, term.isOutlying() ? runs.parentsOf(given.valid) : valid)
        .validOn(valid);
  }

  private static Narrow totals(Runs runs, Narrow numbers, int sign, long[] valid) {
    long bound = sign == 0 ? numbers.mass() : numbers.bound();
    Scratch parents = runs.parents;
    Store store =
        Store.ofSome(
            parents,
            valid,
            wanted -> {
              long[] items =
                  wanted == valid
                      ? numbers.valid
                      : runs.items.and(numbers.valid, runs.itemsOf(wanted));
              Selection given = runs.items.exactly(items);
              return runs.totals(numbers.values(given), given, sign, bound);
            });
    if (sign == 0) {
      store.zeroOutside(() -> valid);
      store.summer = rows -> numbers.where(runs.itemsOf(rows)).sum();
      store.mass = bound;
      if (numbers.isOutlying()) {
        store.markOutlying();
      }
    } else {
      store.reacher = numbers::reach;
    }
    return new Narrow(runs.parents, valid, numbers.scale(), bound, store);
  }

  /** On each item, how many marked ones of its run it sees on an axis of siblings. */
  public static Numbers counts(Runs runs, Axis axis, long[] marks) {
    Scratch scratch = runs.items;
    int rows = scratch.rows();
    int step = axis == Axis.PRECEDING_SIBLING ? 1 : -1;
    long[] seeing = runs.seeing(axis, marks);
    int[] counts = scratch.ints();
    for (int left = rows, row = step > 0 ? 0 : rows - 1, seen = 0; left > 0; left--, row += step) {
      seen &= -((int) (seeing[row >>> 6] >>> row) & 1);
      counts[row] = seen;
      seen += (int) (marks[row >>> 6] >>> row) & 1;
    }
    return Narrow.of(scratch, scratch.all(), Integers.of(scratch, counts, rows), 0, rows);
  }
}
