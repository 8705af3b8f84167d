package io.spinecut.tree.write;

import io.spinecut.tree.bits.Bits;
import io.spinecut.tree.bits.Marks;
import io.spinecut.tree.bits.PlaneWriter;
import io.spinecut.tree.format.v3.TileHeader;
import io.spinecut.tree.format.v3.TileHeader.Count;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

/** Sorts the cells of a tile into columns, and writes those. */
final class TileColumns {
  private static final int MAX_VALUE_COLUMNS = 64;
  private static final int MAX_ATTRIBUTE_COLUMNS = 256;

  /** With fewer rows than this to a value, the mask of the rows is built from {@link Marks}. */
  private static final int SPARSE = 16;

  final TileCensus census;

  private final CodedRows tile;
  private final Lanes lanes;
  private final AppendixEncoder appendix;
  private final SortedCells sorted = new SortedCells();
  private final ColumnEncoder encoder = new ColumnEncoder(sorted);
  private final Marks marks = new Marks();
  private long[] present = {};
  private int rowColumns;
  private int laneColumnsEnd;
  private int columns;

  // By column, and then for the cells that aren't stored.
  private int[] starts = {};
  private int[] lastCodes = {};

  TileColumns(CodedRows tile, Lanes lanes, AppendixEncoder appendix) {
    this.appendix = appendix;
    this.tile = tile;
    this.lanes = lanes;
    census = new TileCensus(tile, encoder);
  }

  /** Gives each label its column or -1, and says so in the header. */
  void assign(TileHeader header) {
    int valueColumns = assign(0, tile.rowLabels, MAX_VALUE_COLUMNS, 0);
    rowColumns = assign(tile.firstAttribute, tile.labels, MAX_ATTRIBUTE_COLUMNS, valueColumns);
    columns = rowColumns;
    for (int lane = 0; lane < lanes.count(); lane++) {
      assignLane(
          tile.rowLabels + lanes.firstPlaces[lane], tile.rowLabels + lanes.firstPlaces[lane + 1]);
    }
    laneColumnsEnd = columns;
    if (lanes.blanks > 0) {
      tile.columnOf[tile.firstAttribute - 2] = columns++;
      tile.columnOf[tile.firstAttribute - 1] = columns;
    }
    sortCells();
    boolean hasPool = tile.labels - tile.firstAttribute > MAX_ATTRIBUTE_COLUMNS;
    header.set(Count.VALUE_COLUMNS, valueColumns);
    header.set(Count.ROW_COLUMNS, rowColumns);
    header.set(Count.POOLED, hasPool ? count(rowColumns - 1) : 0);
  }

  void write(boolean alphabets, TileOutput out) {
    for (int column = 0; column < columns; column++) {
      boolean isByRow = column < laneColumnsEnd && !out.header.isPool(column);
      int rows = isByRow ? tile.rows : count(column);
      findRows(column, rows);
      int code = lastCodes[column];
      boolean isLane = column >= rowColumns && column < laneColumnsEnd;
      if (isLane && !lanes.isInDocumentOrder(lanes.laneAt[code - tile.rowLabels])) {
        sorted.sortByRow(starts[column], count(column), present, rows);
      }
      encoder.load(starts[column], count(column));
      if (isLane || tile.cellCounts[code] == count(column)) {
        census.addValues(code, count(column));
      } else {
        census.addShared(column, count(column));
      }
      out.beginColumn(rows, isByRow ? out.addSet(present) : -1);
      encoder.write(present, rows, alphabets, out);
      out.endColumn();
      if (isByRow) {
        encoder.addSums(column, present, appendix);
      }
    }
    if (lanes.blanks > 0) {
      census.addRepeatedBlanks(count(columns));
    }
  }

  int count(int column) {
    return starts[column + 1] - starts[column];
  }

  /**
   * Gives a column to each label that has cells. If there are too many, only the frequent get their
   * own, and the rest share the last. Returns the next free column.
   */
  private int assign(int fromCode, int toCode, int most, int firstColumn) {
    int[] cellCounts = tile.cellCounts;
    int[] columnOf = tile.columnOf;
    int candidates = 0;
    int cells = 0;
    for (int code = fromCode; code < toCode; code++) {
      candidates += cellCounts[code] > 0 ? 1 : 0;
      cells += cellCounts[code];
    }
    int frequent = candidates > most ? cells / most + 1 : 1;
    int next = firstColumn;
    for (int code = fromCode; code < toCode; code++) {
      columnOf[code] = cellCounts[code] >= frequent ? next++ : -1;
    }
    for (int code = fromCode; code < toCode; code++) {
      if (columnOf[code] < 0 && cellCounts[code] > 0) {
        columnOf[code] = next;
      }
    }
    return candidates > most ? next + 1 : next;
  }

  /** Gives a lane a column for each path that is kept apart, and one for its other values. */
  private void assignLane(int fromCode, int toCode) {
    Map<Integer, Integer> byPath = new HashMap<>();
    int first = columns;
    for (int code = fromCode; code < toCode; code++) {
      tile.columnOf[code] =
          tile.cellCounts[code] == 0
              ? first
              : byPath.computeIfAbsent(tile.table.pathOf(tile.ids[code]), _ -> columns++);
    }
    if (byPath.isEmpty()) {
      Arrays.fill(tile.columnOf, fromCode, toCode, -1);
    }
  }

  private void sortCells() {
    int groups = columns + (lanes.blanks > 0 ? 1 : 0);
    starts = new int[groups + 1];
    lastCodes = new int[groups];
    for (int code = 0; code < tile.labels; code++) {
      if (tile.columnOf[code] >= 0) {
        starts[tile.columnOf[code] + 1] += tile.cellCounts[code];
        lastCodes[tile.columnOf[code]] = code;
      }
    }
    for (int column = 0; column < groups; column++) {
      starts[column + 1] += starts[column];
    }
    sorted.fill(tile, starts, columns);
  }

  /** Makes the mask of a column's rows. */
  private void findRows(int column, int rows) {
    if (present.length < Bits.words(rows) + PlaneWriter.SPARE) {
      present = new long[2 * Bits.words(rows) + PlaneWriter.SPARE];
    }
    int[] owners = sorted.rows;
    int from = starts[column];
    int to = starts[column + 1];
    int first = tile.shape.from();
    if (to - from == rows) {
      Bits.fill(present, rows);
    } else if (SPARSE * (to - from) < rows) {
      Bits.clearAll(present, rows);
      for (int cell = from; cell < to; cell++) {
        Bits.set(present, owners[cell] - first);
      }
    } else {
      byte[] marked = marks.begin(rows);
      for (int cell = from; cell < to; cell++) {
        marked[owners[cell] - first] = 1;
      }
      marks.finish(rows, present);
    }
  }
}
