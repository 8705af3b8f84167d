package io.spinecut.query.engine;

import io.spinecut.query.kernel.Scratch;
import io.spinecut.query.physical.Boundary;
import io.spinecut.query.physical.Homomorphism;
import io.spinecut.query.physical.Origin;
import io.spinecut.tree.Extent;
import io.spinecut.tree.Label;
import io.spinecut.tree.LabelTest;
import io.spinecut.tree.Tile;
import io.spinecut.tree.ValueColumn;
import io.spinecut.tree.bits.Bits;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A piece's ancestors as a tile with nothing but labels, whose hole stands for the piece. */
record LineageTile(List<Label> ancestors) implements Tile {
  /** By operator, the piece's boundary for those scans, which go by lineage, and else null. */
  List<@Nullable Boundary<Object>> boundaries(Graph graph, BitSet scans) {
    TileFrame frame = new TileFrame(graph, Guesses.none(graph), new Object[0], new Scratch());
    frame.open(0, this, new Origin(0, 0, 0), new Extent(hole(), 0, hole()));
    List<@Nullable Boundary<Object>> boundaries = new ArrayList<>();
    for (int id = 0; id < graph.size(); id++) {
      boundaries.add(null);
      if (graph.isScan(id)) {
        Boundary<Object> alone = graph.alone(id);
        frame.learn(id, _ -> alone);
      }
      if (scans.get(id)) {
        Homomorphism<Object, ?> scan = graph.scan(id);
        boundaries.set(id, new Boundary<>(scan.summarize(frame), scan.empty()));
      }
    }
    return boundaries;
  }

  @Override
  public int rows() {
    return ancestors.size() + 1;
  }

  @Override
  public int hole() {
    return ancestors.size();
  }

  @Override
  public void parentheses(long[] into) {
    Bits.clearAll(into, 2 * rows());
    Bits.setRange(into, 0, rows());
  }

  @Override
  public void roots(long[] into) {
    Bits.clearAll(into, rows());
    Bits.set(into, 0);
  }

  @Override
  public void select(LabelTest test, long[] into) {
    Bits.clearAll(into, rows());
    for (int row = 0; row < ancestors.size(); row++) {
      if (test.matches(ancestors.get(row))) {
        Bits.set(into, row);
      }
    }
  }

  @Override
  public boolean mayHave(LabelTest test) {
    return ancestors.stream().anyMatch(test::matches);
  }

  @Override
  public Labels labels(int[] into) {
    throw onlyLabels();
  }

  @Override
  public void forEachLabel(LabelTest test, Consumer<Label> action) {
    throw onlyLabels();
  }

  @Override
  public void forEachNamespace(BiConsumer<String, String> action) {
    throw onlyLabels();
  }

  @Override
  public @Nullable ValueColumn attribute(String name) {
    throw onlyLabels();
  }

  @Override
  public @Nullable ValueColumn value(LabelTest test) {
    throw onlyLabels();
  }

  @Override
  public void ranks(long[] into) {
    throw onlyLabels();
  }

  @Override
  public long rank(int row) {
    throw onlyLabels();
  }

  @Override
  public Tile expanded() {
    throw onlyLabels();
  }

  private static IllegalStateException onlyLabels() {
    return new IllegalStateException("an operator that goes by lineage may only test labels");
  }
}
