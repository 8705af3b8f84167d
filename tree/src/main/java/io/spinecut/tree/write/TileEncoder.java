package io.spinecut.tree.write;

import io.spinecut.tree.TileLimits;
import io.spinecut.tree.bits.Bits;
import io.spinecut.tree.bits.ByteWriter;
import io.spinecut.tree.bits.PackedColumns;
import io.spinecut.tree.census.Census;
import io.spinecut.tree.census.DepthProfile;
import io.spinecut.tree.file.Blob;
import io.spinecut.tree.file.Blobs;
import io.spinecut.tree.file.Packing;
import io.spinecut.tree.format.v3.TileHeader;
import io.spinecut.tree.format.v3.TileHeader.Count;
import io.spinecut.tree.format.v3.TileHeader.Section;
import java.util.function.Function;

/** Encodes a range of {@link Rows} as one self-contained tile, and counts its nodes in a census. */
final class TileEncoder {
  private final TileOutput out = new TileOutput();
  private final TileHeader header = out.header;
  private final ByteWriter order = new ByteWriter();
  private final ByteWriter namespaces = new ByteWriter();
  private final Rows withoutNamespaces = new Rows();
  private final CodedRows tile = new CodedRows();
  private final Folder folder = new Folder(tile);
  private final Lanes lanes = folder.lanes;
  private final LabelEncoder labels = new LabelEncoder(tile, lanes);
  private final AppendixEncoder appendix = new AppendixEncoder(tile);
  private final TileColumns columns = new TileColumns(tile, lanes, appendix);
  private final PathFinder paths = new PathFinder();
  private final PathEncoder pathEncoder = new PathEncoder(paths.sorter, tile, labels, columns);
  private final PackedColumns depthColumn = new PackedColumns();
  private final Outlines outlines = new Outlines();
  private Function<ByteWriter, Blob> file = _ -> new Blob(0, 0, 0);
  private boolean alphabets;

  /** Says where the next tiles go. */
  void begin(Blobs target, Census counts, TileLimits limits) {
    alphabets = limits.alphabets();
    file = target::append;
    out.giveWay = target::giveWay;
    folder.begin();
    columns.census.begin(counts);
  }

  /** Appends a tile to the file. The hole is a row of the buffer, or -1. */
  TileForest.Entry encode(Rows source, int from, int to, int hole, LabelTable table) {
    Forest forest = withoutNamespaces(source, from, to, hole, table);
    boolean isByPaths = alphabets && paths.find(forest);
    folder.fold(forest);
    columns.census.addNodes();
    out.clear();
    writeCounts();
    columns.assign(header);
    labels.arrange(header);
    writeStructure();
    writeLanes();
    labels.writePages(out);
    columns.write(alphabets, out);
    boolean hasPaths = isByPaths && header.get(Count.POOLED) == 0;
    appendix.write(out, hasPaths);
    if (hasPaths) {
      pathEncoder.write(out);
    }
    Synopsis synopsis = out.finish();
    return new TileForest.Entry(
        file.apply(out.body()),
        synopsis,
        tile.extent,
        source.weight(from, to),
        DepthProfile.pack(tile.elementsAtDepth, tile.depths, depthColumn),
        outlines.ofRows(tile.shape, tile.rootRows));
  }

  /** Folds some rows only to see what is left of them, and writes nothing. */
  CodedRows tryFolding(Rows source, LabelTable table) {
    folder.fold(withoutNamespaces(source, 0, source.count, -1, table));
    return tile;
  }

  /** The tile that was encoded last, until the buffer changes. */
  CodedRows last() {
    return tile;
  }

  private Forest withoutNamespaces(Rows source, int from, int to, int hole, LabelTable table) {
    namespaces.clear();
    if (NamespaceEncoder.occurIn(source, from, to, table)) {
      NamespaceEncoder.separate(source, from, to, table, withoutNamespaces, namespaces);
      return new Forest(withoutNamespaces, 0, to - from, hole < 0 ? -1 : hole - from, table);
    }
    return new Forest(source, from, to, hole, table);
  }

  private void writeCounts() {
    header.set(Count.EXPANDED_ROWS, tile.expandedRows);
    header.set(Count.EXPANDED_HOLE, tile.expandedHole);
    header.set(Count.UNFOLDED_ROWS, tile.source.size());
    header.set(Count.UNFOLDED_HOLE, tile.source.ownHole());
    header.set(Count.ROWS, tile.rows);
    header.set(Count.HOLE, tile.hole);
    header.set(Count.ROOTS, tile.roots);
    header.set(Count.BLANKS, lanes.blanks);
  }

  private void writeStructure() {
    if (tile.roots < tile.rows) {
      out.body().writeLongs(tile.parentheses(), Bits.words(2 * tile.rows));
      out.end(Section.PARENTHESES);
      out.addRoots(tile.rootRows);
    }
    labels.writeRowCodes(out);
    if (folder.isFolded()) {
      folder.runs.write(tile.rows, lanes::storedMember, out.body());
      out.end(Section.RUNS);
    }
    if (header.get(Count.POOLED) > 0 || !tile.attributesAscend) {
      writeAttributeOrder();
    }
    if (namespaces.size() > 0) {
      Packing.packTightly(namespaces, out.body());
      out.end(Section.NAMESPACES);
    }
  }

  private void writeLanes() {
    header.set(Count.HOLDERS, folder.isFolded() ? out.addSet(lanes.holders()) : -1);
    for (int lane = 0; lane < lanes.count(); lane++) {
      int set = out.addSet(lanes.rowsInLane(lane));
      int first = lanes.firstPlaces[lane];
      int end = lanes.firstPlaces[lane + 1];
      int code = tile.rowLabels + first;
      for (int place = first; place < end; place++) {
        out.fieldSets.writeShort(
            TileHeader.fieldEntry(
                end - first == 1 ? set : out.addSet(lanes.rowsWith(place)),
                tile.columnOf[tile.rowLabels + place] - tile.columnOf[code]));
      }
      out.addLane(
          labels.storedCodes[code], set, tile.columnOf[code], lanes.isInDocumentOrder(lane));
    }
  }

  private void writeAttributeOrder() {
    order.clear();
    int lastRow = 0;
    int count = 0;
    for (int i = 0; i < tile.cells; i++) {
      int code = tile.cellCodes[i];
      if (code >= tile.firstAttribute) {
        int row = tile.shape.rows().cellRows[tile.firstCell + i] - tile.shape.from();
        order.writeVarint(row - lastRow);
        order.writeVarint(labels.storedCodes[code]);
        lastRow = row;
        count++;
      }
    }
    out.body().writeInt(count);
    Packing.packTightly(order, out.body());
    out.end(Section.ATTRIBUTE_ORDER);
  }
}
