package io.spinecut.query.column;

import static java.util.Objects.requireNonNull;

import io.spinecut.query.kernel.Cancellation;
import io.spinecut.query.kernel.Scratch;
import io.spinecut.tree.memory.Heap;
import java.math.BigDecimal;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Numbers of any size, each computed when it is first asked for. */
public final class Wide extends Numbers {
  /** For one row in so many, the operands are computed on only those rows. */
  private static final int FEW_ROWS = 16;

  private final IntFunction<BigDecimal> compute;
  private final @Nullable BigDecimal constant;

  /** If not null, gives the same function of operands that are valid only on some rows. */
  private @Nullable Function<long[], IntFunction<BigDecimal>> restricted;

  private int lastRow = -1;
  private @Nullable BigDecimal last;

  public Wide(Scratch scratch, long[] valid, IntFunction<BigDecimal> compute) {
    this(scratch, valid, compute, null);
  }

  private Wide(
      Scratch scratch,
      long[] valid,
      IntFunction<BigDecimal> compute,
      Estimates.@Nullable Source estimates) {
    super(scratch, valid, estimates);
    this.compute = compute;
    this.constant = null;
  }

  /** One number on every valid row. */
  Wide(Scratch scratch, long[] valid, BigDecimal constant) {
    super(scratch, valid, null);
    this.compute = _ -> constant;
    this.constant = constant;
  }

  /** A function of two columns, which is computed once if both are constant. */
  static Numbers of(Numbers left, Numbers right, long[] valid, BinaryOperator<BigDecimal> body) {
    int first = left.scratch.next(valid, 0);
    if (left.isConstant() && right.isConstant() && first >= 0) {
      return Numbers.constant(left.scratch, body.apply(left.get(first), right.get(first)))
          .where(valid);
    }
    Wide wide = new Wide(left.scratch, valid, row -> body.apply(left.get(row), right.get(row)));
    wide.restricted =
        rows -> {
          Numbers lefts = left instanceof Wide ? left : left.where(rows);
          Numbers rights = right instanceof Wide ? right : right.where(rows);
          return row -> body.apply(lefts.get(row), rights.get(row));
        };
    return wide;
  }

  Wide estimatedBy(Estimates.Source given) {
    Wide same = new Wide(scratch, valid, compute, given);
    same.restricted = restricted;
    return same;
  }

  @Override
  public @Nullable Narrow narrow() {
    return null;
  }

  @Override
  public boolean isConstant() {
    return constant != null;
  }

  @Override
  public BigDecimal get(int row) {
    // Remembering one row is enough to keep a shared operand from being computed once per use.
    if (last == null || row != lastRow) {
      last = compute.apply(row);
      lastRow = row;
      long bytes = NumberMath.footprint(last);
      Heap.expect(bytes);
      Cancellation.pollIfLong(bytes);
    }
    return last;
  }

  @Override
  public Numbers where(long[] rows) {
    long[] kept = scratch.and(valid, rows);
    if (constant != null) {
      return new Wide(scratch, kept, constant);
    }
    boolean areFew = restricted != null && scratch.count(kept) < scratch.count(valid) / FEW_ROWS;
    Wide some =
        new Wide(
            scratch, kept, areFew ? requireNonNull(restricted).apply(kept) : this::get, estimates);
    some.restricted = restricted;
    return some;
  }
}
