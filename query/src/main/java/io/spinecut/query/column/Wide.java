package io.spinecut.query.column;

import io.spinecut.query.kernel.Scratch;
import io.spinecut.query.memory.Heap;
import java.math.BigDecimal;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Numbers of any size, each computed when it is first asked for. */
public final class Wide extends Numbers {
  private final IntFunction<BigDecimal> compute;
  private int lastRow = -1;
  private @Nullable BigDecimal last;

  public Wide(Scratch scratch, long[] valid, IntFunction<BigDecimal> compute) {
    super(scratch, valid);
    this.compute = compute;
  }

  @Override
  public BigDecimal get(int row) {
    // Remembering one row is enough to keep a shared operand from being computed once per use.
    if (last == null || row != lastRow) {
      last = compute.apply(row);
      lastRow = row;
      Heap.expect(NumberMath.footprint(last));
    }
    return last;
  }

  @Override
  public Numbers where(long[] rows) {
    return new Wide(scratch, scratch.and(valid, rows), this::get);
  }
}
