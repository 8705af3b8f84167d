package io.spinecut.tree.write;

import io.spinecut.tree.JsonType;
import io.spinecut.tree.NodeKind;
import io.spinecut.tree.Slice;
import io.spinecut.tree.Tags;
import io.spinecut.tree.TileLimits;
import io.spinecut.tree.census.Census;
import io.spinecut.tree.format.v2.RowVisitor;
import io.spinecut.tree.spine.ChunkReport;
import java.io.OutputStream;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;

/**
 * Writes a chunk of any format anew: the same pieces, each cut into tiles as an ingest would cut
 * it.
 */
public final class ChunkConverter implements RowVisitor {
  private static final int NONE = -1;

  private final Tiler tiler;

  /** The label of the last row while it may yet turn out to be a leaf. */
  private int waiting = NONE;

  private int nameBytes;
  private boolean wasLeaf;

  private ChunkConverter(Tiler tiler) {
    this.tiler = tiler;
  }

  /** The report's depths count from the top of each piece, so it is of use only for conversion. */
  public static ChunkReport convert(MemorySegment old, OutputStream out, TileLimits limits) {
    try (Arena arena = Arena.ofConfined()) {
      Sealer sealer = new Sealer(out, limits, new Census(), arena);
      for (PieceRows piece : PieceRows.of(old)) {
        sealer.tiler.resume(List.of());
        piece.visit(new ChunkConverter(sealer.tiler));
        sealer.addPiece(sealer.tiler.finish(new ArrayList<>(), new ArrayList<>()), 0);
      }
      return sealer.finish();
    }
  }

  @Override
  public void open(NodeKind kind, JsonType type, Slice name) {
    openWaiting();
    waiting = intern(Tags.of(kind, type), name);
    nameBytes = name.length();
  }

  @Override
  public void namespace(Slice name, Slice value) {
    addCell(Tags.NAMESPACE, name, value);
  }

  @Override
  public void attribute(Slice name, Slice value) {
    addCell(Tags.ATTRIBUTE, name, value);
  }

  @Override
  public void value(Slice value) {
    wasLeaf = waiting != NONE;
    int label = wasLeaf ? waiting : LabelTable.TEXT;
    tiler.leaf(label, wasLeaf ? nameBytes : 0, value.bytes(), value.start(), value.end());
    waiting = NONE;
  }

  @Override
  public void close() {
    openWaiting();
    if (!wasLeaf) {
      tiler.close();
    }
    wasLeaf = false;
  }

  @Override
  public void hole() {
    openWaiting();
    tiler.hole(TileForest.of(TileForest.Entry.HOLE, new TileForest()));
  }

  private void openWaiting() {
    if (waiting != NONE) {
      tiler.open(waiting, nameBytes);
      waiting = NONE;
    }
  }

  private void addCell(int tag, Slice name, Slice value) {
    openWaiting();
    tiler.attribute(intern(tag, name), name.length(), value.bytes(), value.start(), value.end());
  }

  private int intern(int tag, Slice name) {
    return tiler.labels().intern(tag, name.bytes(), name.start(), name.end());
  }
}
