package io.spinecut.tree.write;

import io.spinecut.tree.Extent;
import io.spinecut.tree.Label;
import io.spinecut.tree.NodeKind;
import io.spinecut.tree.TileLimits;
import io.spinecut.tree.bits.ByteWriter;
import io.spinecut.tree.bits.Bytes;
import io.spinecut.tree.bits.PackedColumns;
import io.spinecut.tree.census.Census;
import io.spinecut.tree.census.DepthProfile;
import io.spinecut.tree.file.BlobFile;
import io.spinecut.tree.file.BlobWriter;
import io.spinecut.tree.file.StoredFormat;
import io.spinecut.tree.format.v3.SynopsisUnion;
import io.spinecut.tree.spine.ChunkPlan;
import io.spinecut.tree.spine.ChunkReport;
import io.spinecut.tree.spine.Mismatch;
import io.spinecut.tree.spine.Requirement;
import java.io.OutputStream;
import java.lang.foreign.Arena;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Writes one chunk file piece by piece, checking each close against its open on the way. */
final class Sealer {
  private final OutputStream file;
  private final ColumnOrder out;
  final Tiler tiler;
  final Workspace workspace = Workspace.take();
  private final PackedColumns columns = new PackedColumns();
  private final Census census = new Census();
  private final DepthProfile depths = new DepthProfile();
  private final List<List<TileForest.Part>> pieces = new ArrayList<>();
  private final List<Extent> extents = new ArrayList<>();
  private long weight;
  private @Nullable Mismatch mismatch;

  Sealer(OutputStream file, TileLimits limits, Census drafted, Arena arena) {
    this.file = file;
    out = new ColumnOrder(arena);
    census.merge(drafted);
    tiler = new Tiler(limits, workspace, out, census, arena);
  }

  void addMiddle(BlobFile draft, TileForest middle, long depth) {
    addPiece(middle.copy(draft, out), depth);
  }

  void addPair(ChunkPlan.Pair pair, List<Block> opens, List<Block> closes) {
    tiler.resume(opens.stream().map(block -> block.withTilesIn(out)).toList());
    if (pair.hasHole()) {
      tiler.hole(TileForest.of(TileForest.Entry.HOLE, new TileForest()));
    }
    int closer = pair.closes().source();
    for (Block block : closes) {
      tiler.close(
          block.withTilesIn(out),
          (open, expected, offset, line) ->
              report(new Mismatch(open, expected, closer, offset, line, false)));
    }
    addPiece(tiler.finish(new ArrayList<>(), new ArrayList<>()), pair.depth());
  }

  /** Checks a requirement of the open that the block starts with. */
  void check(ChunkPlan.Check check, Block open) {
    LabelTable labels = new LabelTable();
    BlockReader reader = workspace.openReader;
    reader.open(open, labels);
    Label label = labels.label(reader.rows.labels[reader.levels.starts[open.skipped()]]);
    Requirement requirement = check.requirement();
    if (label.kind() != NodeKind.ELEMENT || label.type() != requirement.type()) {
      Label expected = new Label(NodeKind.ELEMENT, "", requirement.type());
      report(
          new Mismatch(
              label, expected, check.chunk(), requirement.offset(), requirement.line(), true));
    }
  }

  ChunkReport finish() {
    BlobWriter chunk = new BlobWriter(file, StoredFormat.CHUNK);
    List<TileForest.Entry> tiles =
        pieces.stream().flatMap(List::stream).map(TileForest.Part::entry).toList();
    List<byte[]> tables = out.write(tiles, chunk);
    SynopsisUnion ranges = new SynopsisUnion();
    tiles.stream()
        .filter(tile -> !tile.isHole())
        .forEach(tile -> ranges.add(tile.synopsis().bytes(), tile.synopsis().headerBytes()));
    long start = chunk.size();
    for (int tile = 0; tile < tiles.size(); tile++) {
      chunk.write(tables.get(tile));
      chunk.write(tiles.get(tile).synopsis().bytes());
    }
    chunk.finish(index -> {
      index.writeVarint(start);
      index.writeVarint(pieces.size());
      Iterator<byte[]> next = tables.iterator();
      pieces.forEach(parts -> writePiece(parts, next, index));
    });
    workspace.giveBack();
    return new ChunkReport(
        chunk.size(),
        chunk.checksum(),
        weight / Rows.ROW_WEIGHT,
        extents,
        pieces.stream().map(Outlines::ofPiece).toList(),
        census,
        depths,
        ranges.finish(),
        mismatch);
  }

  private void report(Mismatch found) {
    if (mismatch == null || found.compareTo(mismatch) < 0) {
      mismatch = found;
    }
  }

  void addPiece(TileForest tiles, long depth) {
    List<TileForest.Part> parts = tiles.preorder();
    long[] holeDepths = new long[parts.size()];
    for (int i = 0; i < parts.size(); i++) {
      TileForest.Part part = parts.get(i);
      long tileDepth = part.parent() < 0 ? depth : holeDepths[part.parent()];
      holeDepths[i] = tileDepth + part.entry().extent().levels();
      depths.add(part.entry().depthCounts(), tileDepth, columns);
    }
    pieces.add(parts);
    extents.add(extentOf(parts));
    weight += tiles.weight();
  }

  private static Extent extentOf(List<TileForest.Part> parts) {
    long all = 0;
    long after = 0;
    int hole = -1;
    for (int i = 0; i < parts.size(); i++) {
      TileForest.Entry entry = parts.get(i).entry();
      long nodes = entry.extent().before() + entry.extent().after();
      all += nodes;
      after += hole >= 0 ? nodes : 0;
      hole = entry.isHole() ? i : hole;
    }
    long levels = 0;
    for (int i = hole; i >= 0; i = parts.get(i).parent()) {
      after += parts.get(i).entry().extent().after();
      levels += parts.get(i).entry().extent().levels();
    }
    return new Extent(all - after, after, levels);
  }

  /** Writes what a {@link StoredPiece} reads. */
  private static void writePiece(
      List<TileForest.Part> parts, Iterator<byte[]> tables, ByteWriter index) {
    index.writeVarint(parts.size());
    for (TileForest.Part part : parts) {
      index.writeVarint(part.parent() + 1L);
      byte[] table = tables.next();
      index.writeVarint(table.length);
      index.writeInt(Bytes.checksum(table, 0, table.length));
      Synopsis synopsis = part.entry().synopsis();
      index.writeVarint(synopsis.bytes().length);
      index.writeVarint(synopsis.headerBytes());
      index.writeInt(synopsis.headerChecksum());
      part.entry().extent().write(index);
    }
    Outlines.betweenTiles(parts).write(index);
  }
}
