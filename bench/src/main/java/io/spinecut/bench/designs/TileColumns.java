package io.spinecut.bench.designs;

import io.spinecut.query.kernel.Scratch;
import io.spinecut.query.kernel.Shape;
import io.spinecut.tree.LabelTest;
import io.spinecut.tree.Limb;
import io.spinecut.tree.NodeKind;
import io.spinecut.tree.Tile;
import io.spinecut.tree.ValueColumn;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** One open tile, read by the engine's own vector decoders, which no query has to generate. */
final class TileColumns {
  private final Tile tile;
  private final Scratch scratch;
  private final Shape shape;
  private final @Nullable Limb weights;

  TileColumns(Tile tile, Scratch scratch) {
    scratch.reset(tile.rows());
    this.tile = tile;
    this.scratch = scratch;
    this.shape = new Shape(tile, scratch);
    ValueColumn column = tile.attribute("w");
    this.weights = column == null ? null : column.limbs().getFirst();
  }

  Shape shape() {
    return shape;
  }

  long[] named(String name) {
    long[] mask = scratch.mask();
    tile.select(LabelTest.named(NodeKind.ELEMENT, name), mask);
    return mask;
  }

  long[] heavierThan(long threshold) {
    long[] mask = scratch.emptyMask();
    if (weights != null) {
      weights.between(threshold + 1, Long.MAX_VALUE, mask);
    }
    return mask;
  }

  long[] weights() {
    long[] values = scratch.longs();
    if (weights == null) {
      Arrays.fill(values, 0, tile.rows(), 0);
    } else {
      weights.unscaled(values);
    }
    return values;
  }

  long weightOf(long[] rows) {
    return weights == null ? 0 : weights.sum(rows);
  }
}
