package io.spinecut.query.engine;

import io.spinecut.query.physical.Located;
import io.spinecut.query.physical.Operator;
import io.spinecut.query.wire.Wire;
import io.spinecut.tree.Layout;
import io.spinecut.tree.Lineage;
import io.spinecut.tree.bits.ByteReader;
import io.spinecut.tree.bits.ByteWriter;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;

/**
 * The scans that take no pass on one version, because its manifest gives every piece's boundary.
 *
 * @param confined those that cross no boundary between pieces, such as from a record to its fields
 * @param crowned those that follow from the labels of a piece's ancestors
 * @param lineages the lists of those labels, if any scan needs them
 * @param spines the classes of {@link Relevance} that lie above the pieces' holes
 * @param fewRows a piece with at most so many rows of a result takes part in an {@link EarlyPage}
 */
public record Shortcuts(
    BitSet confined, BitSet crowned, List<Lineage> lineages, long spines, int fewRows) {
  /** About how many rows all pieces together may list in vain. */
  private static final int EARLY_ROWS = 1024;

  static Shortcuts none() {
    return new Shortcuts(new BitSet(), new BitSet(), List.of(), Relevance.ROWS, 0);
  }

  static Shortcuts of(Graph graph, Layout layout) {
    Relevance.RimClasses rim = graph.relevance().classesOf(layout.rim(), 0);
    BitSet confined = new BitSet();
    BitSet crowned = new BitSet();
    BitSet byLineage = new BitSet();
    for (int id = 0; id < graph.size(); id++) {
      Operator<?> operator = graph.operator(id);
      byLineage.set(
          id,
          operator instanceof Located located
              && located.goesByLineage()
              && graph.inputs(id).stream().allMatch(byLineage::get));
      if (graph.isScan(id) && !graph.relevance().crosses(id, rim)) {
        confined.set(id);
      } else if (graph.isScan(id) && byLineage.get(id) && layout.crown().isComplete()) {
        crowned.set(id);
      }
    }
    return new Shortcuts(
        confined,
        crowned,
        crowned.isEmpty() ? List.of() : layout.crown().lineages(),
        rim.spines(),
        Math.clamp(Integer.highestOneBit(EARLY_ROWS / Math.max(1, layout.chunkCount())), 2, 64));
  }

  boolean covers(int scan) {
    return confined.get(scan) || crowned.get(scan);
  }

  public void write(DataOutput out) throws IOException {
    Wire.writeBytes(out, confined.toByteArray());
    Wire.writeBytes(out, crowned.toByteArray());
    ByteWriter listed = new ByteWriter();
    listed.writeVarint(lineages.size());
    lineages.forEach(lineage -> lineage.write(listed));
    Wire.writeBytes(out, listed.toArray());
    Wire.writeLong(out, spines);
    Wire.writeLong(out, fewRows);
  }

  public static Shortcuts read(DataInput in) throws IOException {
    BitSet confined = BitSet.valueOf(Wire.readBytes(in));
    BitSet crowned = BitSet.valueOf(Wire.readBytes(in));
    ByteReader listed = new ByteReader(Wire.readBytes(in), 0);
    int count = listed.readCount();
    return new Shortcuts(
        confined,
        crowned,
        Stream.generate(() -> Lineage.read(listed)).limit(count).toList(),
        Wire.readLong(in),
        Wire.readInt(in));
  }
}
