package io.spinecut.tree.format.v3;

import io.spinecut.tree.LabelTest;
import io.spinecut.tree.NodeKind;
import io.spinecut.tree.Slice;
import io.spinecut.tree.bits.ByteReader;
import io.spinecut.tree.bits.Bytes;
import io.spinecut.tree.bits.Scratch;
import io.spinecut.tree.file.Packing;
import io.spinecut.tree.format.v3.TileHeader.Count;
import io.spinecut.tree.format.v3.TileHeader.Section;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;

/**
 * Every attribute of a stored tile, in document order. The order section is their count and,
 * packed, each one's distance in rows from the one before and its label. It is empty if that is the
 * order of their columns.
 */
final class TileAttributes {
  private static final LabelTest ALL = LabelTest.of(NodeKind.ATTRIBUTE);

  final int count;
  final int[] rows;
  final int[] labels;

  /** Each one's row in its column: its element's, or its place in the pool. */
  final int[] sources;

  private final StoredTile tile;

  TileAttributes(StoredTile tile) {
    this.tile = tile;
    TileHeader header = tile.header;
    Scratch.Pool kept = tile.sections.scratch.kept;
    boolean listed = tile.sections.has(Section.ATTRIBUTE_ORDER);
    byte[] order = tile.sections.read(Section.ATTRIBUTE_ORDER);
    int total = listed ? Bytes.getInt(order, 0) : 0;
    for (int column = header.get(Count.VALUE_COLUMNS);
        !listed && column < header.get(Count.ROW_COLUMNS);
        column++) {
      total += tile.column(column).valueCount();
    }
    count = total;
    rows = kept.ints(count);
    labels = kept.ints(count);
    sources = header.get(Count.POOLED) > 0 ? kept.ints(count) : rows;
    if (listed) {
      readOrder(Packing.unpack(order, 4, kept::bytes));
    } else if (count > 0) {
      mergeColumns();
    }
  }

  /** Visits those of one row. All are listed only if their order isn't that of their columns. */
  static void forEachOf(StoredTile tile, int row, BiConsumer<String, Slice> visitor) {
    if (tile.sections.has(Section.ATTRIBUTE_ORDER)) {
      TileAttributes all = tile.attributes();
      int at = Arrays.binarySearch(all.rows, 0, all.count, row);
      while (at > 0 && all.rows[at - 1] == row) {
        at--;
      }
      for (; at >= 0 && at < all.count && all.rows[at] == row; at++) {
        visit(tile, all.labels[at], all.sources[at], visitor);
      }
      return;
    }
    Map<Integer, Integer> labelByColumn = new TreeMap<>();
    for (int label = tile.labels.next(ALL, 0);
        label >= 0;
        label = tile.labels.next(ALL, label + 1)) {
      if (tile.column(tile.labels.column(label)).has(row)) {
        labelByColumn.put(tile.labels.column(label), label);
      }
    }
    labelByColumn.values().forEach(label -> visit(tile, label, row, visitor));
  }

  private static void visit(
      StoredTile tile, int label, int source, BiConsumer<String, Slice> visitor) {
    Slice value = new Slice();
    tile.column(tile.labels.column(label)).read(source, value);
    visitor.accept(tile.labels.get(label).name(), value);
  }

  /** The values of one label, on the rows of their elements. */
  GatheredColumn.Part withLabel(int label) {
    int matches = 0;
    for (int i = 0; i < count; i++) {
      matches += labels[i] == label ? 1 : 0;
    }
    int[] matchRows = new int[matches];
    int[] matchSources = new int[matches];
    for (int i = 0, next = 0; next < matches; i++) {
      if (labels[i] == label) {
        matchRows[next] = rows[i];
        matchSources[next++] = sources[i];
      }
    }
    return new GatheredColumn.Moved(
        tile.column(tile.labels.column(label)),
        matches,
        moved -> moved.place(matchRows, matchSources));
  }

  private void readOrder(ByteReader in) {
    int row = 0;
    int pooled = 0;
    for (int i = 0; i < count; i++) {
      row += in.readCount();
      rows[i] = row;
      labels[i] = in.readCount();
      sources[i] = tile.header.isPool(tile.labels.column(labels[i])) ? pooled++ : row;
    }
  }

  /** A counting sort by row, which keeps the order of the columns. */
  private void mergeColumns() {
    TileHeader header = tile.header;
    Scratch.Pool temporary = tile.sections.scratch.temporary;
    int mark = temporary.mark();
    int first = header.get(Count.VALUE_COLUMNS);
    int end = header.get(Count.ROW_COLUMNS);
    int[] labelOfColumn = temporary.ints(end);
    for (int label = tile.labels.next(ALL, 0);
        label >= 0;
        label = tile.labels.next(ALL, label + 1)) {
      labelOfColumn[tile.labels.column(label)] = label;
    }
    int[] next = temporary.ints(tile.rows() + 1);
    Arrays.fill(next, 0, tile.rows() + 1, 0);
    for (int column = first; column < end; column++) {
      GatheredColumn.Part part = tile.column(column).asPart();
      for (int i = 0; i < part.count(); i++) {
        next[part.rows()[i] + 1]++;
      }
    }
    for (int row = 0; row < tile.rows(); row++) {
      next[row + 1] += next[row];
    }
    for (int column = first; column < end; column++) {
      GatheredColumn.Part part = tile.column(column).asPart();
      int label = labelOfColumn[column];
      for (int i = 0; i < part.count(); i++) {
        int place = next[part.rows()[i]]++;
        rows[place] = part.rows()[i];
        labels[place] = label;
      }
    }
    temporary.release(mark);
  }
}
