package io.spinecut.query.column;

import io.spinecut.query.kernel.Axis;
import io.spinecut.query.kernel.Forest;
import io.spinecut.query.kernel.LongScans;
import io.spinecut.query.kernel.Scratch;
import io.spinecut.query.kernel.Shape;
import io.spinecut.tree.bits.Bits;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.Objects;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Totals over an axis of numbers too wide for {@link LongScans}, which still use it: a sum limb by
 * limb, and a maximum on the numbers' ranks. Where no row sees two, as with a field, the scan only
 * says which one it sees.
 */
final class WideScans {
  private static final long NONE = Long.MIN_VALUE;

  private final Shape shape;
  private final Axis axis;
  private final Numbers numbers;
  private final Scratch scratch;
  private final Forest whole;

  private WideScans(Shape shape, Axis axis, Numbers numbers) {
    this.shape = shape;
    this.axis = axis;
    this.numbers = numbers;
    this.scratch = numbers.scratch;
    this.whole = shape.forest(scratch.everyRow());
  }

  static Numbers sums(
      Shape shape, Axis axis, Numbers numbers, BigDecimal outside, BigDecimal inside) {
    WideScans scans = new WideScans(shape, axis, numbers);
    return scans.column(0, numbers.scratch.all(), scans.sumsWithinTile(), outside, inside);
  }

  /** {@code valid} has the rows that see a number. */
  static Numbers maxima(
      Shape shape,
      Axis axis,
      Numbers numbers,
      long[] valid,
      Optional<BigDecimal> outside,
      Optional<BigDecimal> inside) {
    WideScans scans = new WideScans(shape, axis, numbers);
    return scans.column(
        1, valid, scans.maximaWithinTile(), outside.orElse(null), inside.orElse(null));
  }

  private Numbers column(
      int sign,
      long[] valid,
      IntFunction<@Nullable BigDecimal> withinTile,
      @Nullable BigDecimal outside,
      @Nullable BigDecimal inside) {
    long[] seeOutside = shape.seenFromOutside(axis.inverse());
    long[] seeInside = shape.seenFromHole(axis.inverse());
    return new Wide(
        scratch,
        valid,
        row -> {
          BigDecimal total = withinTile.apply(row);
          total = NumberTotals.combine(sign, total, Bits.get(seeOutside, row) ? outside : null);
          total = NumberTotals.combine(sign, total, Bits.get(seeInside, row) ? inside : null);
          return Objects.requireNonNullElse(total, BigDecimal.ZERO);
        });
  }

  private IntFunction<@Nullable BigDecimal> sumsWithinTile() {
    long[] sole = soleRows();
    if (sole != null) {
      return lookUp(sole, byRow());
    }
    Limbs limbs = Limbs.of(numbers);
    limbs.limbs().replaceAll(limb -> LongScans.scan(scratch, whole, axis, true, limb, 0, 0));
    return row -> limbs.join(limb -> limb[row]);
  }

  private IntFunction<@Nullable BigDecimal> maximaWithinTile() {
    @Nullable BigDecimal[] byRow = byRow();
    long[] sole = soleRows();
    if (sole != null) {
      return lookUp(sole, byRow);
    }
    BigDecimal[] sorted =
        Arrays.stream(byRow).filter(Objects::nonNull).sorted().toArray(BigDecimal[]::new);
    return lookUp(greatestSeen(row -> Arrays.binarySearch(sorted, byRow[row])), sorted);
  }

  /** For each row, the one valid row that it sees, if any. Null if some row may see two. */
  private long @Nullable [] soleRows() {
    if (axis != Axis.CHILD && axis != Axis.PARENT) {
      return null;
    }
    long[] last = greatestSeen(row -> row);
    long[] first = greatestSeen(row -> -row);
    for (int row = 0; row < shape.rows(); row++) {
      if (last[row] != -first[row]) {
        return null;
      }
    }
    return last;
  }

  /** For each row, the greatest key among the valid rows that it sees, or {@link #NONE}. */
  private long[] greatestSeen(IntToLongFunction key) {
    long[] keys = scratch.longs();
    Arrays.fill(keys, 0, shape.rows(), NONE);
    numbers.validRows().forEach(row -> keys[row] = key.applyAsLong(row));
    return LongScans.scan(scratch, whole, axis, false, keys, NONE, NONE);
  }

  /** All are computed, so that whether one passes a limit doesn't depend on the cut. */
  private @Nullable BigDecimal[] byRow() {
    @Nullable BigDecimal[] byRow = new BigDecimal[shape.rows()];
    numbers.validRows().forEach(row -> byRow[row] = numbers.get(row));
    return byRow;
  }

  private static IntFunction<@Nullable BigDecimal> lookUp(
      long[] places, @Nullable BigDecimal[] values) {
    return row -> places[row] == NONE ? null : values[(int) places[row]];
  }
}
