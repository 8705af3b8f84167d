package io.spinecut.query.operator.item;

import io.spinecut.query.column.Cells;
import io.spinecut.query.kernel.Axis;
import io.spinecut.query.kernel.Shape;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Totals over an axis, with what they are made of, so that a question about them needn't make them.
 *
 * @param outside what rows may see around the tile
 * @param inside what they may see in its hole
 */
public record ScannedCells<V>(
    Shape shape,
    Axis axis,
    Cells<V> given,
    @Nullable V outside,
    @Nullable V inside,
    IntFunction<V> totals)
    implements IntFunction<V> {
  @Override
  public V apply(int row) {
    return totals.apply(row);
  }
}
