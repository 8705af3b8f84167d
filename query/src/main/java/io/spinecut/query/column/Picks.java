package io.spinecut.query.column;

import io.spinecut.tree.Slice;
import java.math.BigDecimal;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One node for each valid row, known by its position, with the values that it carries. Scans move
 * only the positions; values are looked up for the rows that need them.
 *
 * @param positions asked for only if some row is valid
 */
public record Picks(long[] valid, Supplier<Numbers> positions, LongFunction<Picked> lookup) {
  /** A node and its values. */
  public record Picked(long position, Slice text, @Nullable BigDecimal number) {}

  /** The node of a valid row. */
  public Picked get(int row) {
    return lookup.apply(positions.get().get(row).longValue());
  }
}
