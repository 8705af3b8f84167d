package io.spinecut.tree.write;

import io.spinecut.tree.bits.ByteWriter;
import io.spinecut.tree.bits.Bytes;
import io.spinecut.tree.bits.PlaneWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Rows in preorder that are waiting for a tile, as arrays that the encoders read directly. A
 * <i>cell</i> is an attribute, or the own value of a row, in which case it has the row's label.
 *
 * <p><i>Weight</i> counts rows, cells, long names and long values in one number, so one comparison
 * bounds them all. Adding a row or a cell takes room that the caller has {@linkplain #reserve
 * reserved}.
 */
sealed class Rows permits RowCursor {
  static final int ROW_WEIGHT = 64;
  static final int CELL_WEIGHT = 16;
  static final int TEXT_BYTE_WEIGHT = 2;

  int count;
  int weight;
  int[] labels = {};
  int[] depths = {};
  int[] weightsBefore = {};

  int cellCount;
  int[] cellLabels = {};
  int[] cellRows = {};

  /** As {@link Cells} describes. */
  long[] cellValues = {};

  /** The long values, one after another. */
  ByteWriter text = new ByteWriter();

  /** The row of the last hole but one, or -1. */
  int secondLastHole = -1;

  private final List<Hole> holes = new ArrayList<>();

  /** The last answer of {@link #textBefore}, from which the next is counted. */
  private int cursorCell;

  private int cursorText;

  /** A row that stands for finished tiles. */
  record Hole(int row, TileForest tiles) {}

  /** Short names weigh nothing, so that the rows of a run mostly weigh the same. */
  static int nameWeight(int bytes) {
    return bytes & -16;
  }

  void add(int label, int depth, int nameBytes) {
    int row = count;
    labels[row] = label;
    depths[row] = depth;
    weightsBefore[row] = weight;
    weight += ROW_WEIGHT + nameWeight(nameBytes);
    count = row + 1;
  }

  /** Adds a cell to the last row. */
  void addCell(int label, int nameBytes, long value) {
    int cell = cellCount;
    cellLabels[cell] = label;
    cellRows[cell] = count - 1;
    cellValues[cell] = value;
    weight += CELL_WEIGHT + nameWeight(nameBytes);
    cellCount = cell + 1;
  }

  /** The value for the next cell. */
  long value(byte[] bytes, int start, int end) {
    int length = end - start;
    if (length <= Cells.LONGEST_INLINE) {
      return Cells.inline(Bytes.key(bytes, start, length), length);
    }
    text.write(bytes, start, end);
    weight += TEXT_BYTE_WEIGHT * length;
    return Cells.ofLong(bytes, start, length);
  }

  /** As {@link #value}, for bytes that already follow the text. */
  long valueInPlace(int length) {
    if (length <= Cells.LONGEST_INLINE) {
      return Cells.inline(Bytes.key(text.array(), text.size(), length), length);
    }
    text.resize(text.size() + length);
    weight += TEXT_BYTE_WEIGHT * length;
    return Cells.ofLong(text.array(), text.size() - length, length);
  }

  void addHole(int depth, TileForest tiles) {
    reserve(count + 1, 0);
    markHole(count, tiles);
    add(LabelTable.HOLE, depth, 0);
  }

  /** Says what a row stands for, which must come after every other hole. */
  void markHole(int row, TileForest tiles) {
    holes.add(new Hole(row, tiles));
    findSecondLastHole();
  }

  /** Makes the last row's value the own value of its parent, the row before it. */
  void foldLastRow() {
    count--;
    cellRows[cellCount - 1] = count - 1;
    cellLabels[cellCount - 1] = labels[count - 1];
    weight -= ROW_WEIGHT;
  }

  /** Writes into the spare room a row above all others, and a cell of no row, which end loops. */
  void markEnd() {
    reserve(count, cellCount);
    depths[count] = Integer.MIN_VALUE / 2;
    cellRows[cellCount] = -1;
  }

  int weight(int from, int to) {
    return weightBefore(to) - weightBefore(from);
  }

  int weightBefore(int row) {
    return row == count ? weight : weightsBefore[row];
  }

  /** The first cell at or after a row. */
  int firstCell(int row) {
    int low = 0;
    int high = row == 0 ? 0 : cellCount;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (cellRows[middle] < row) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** Where the text of the cells from this one on starts. It costs the way from the last asked. */
  int textBefore(int cell) {
    if (cell == 0 || text.size() == 0) {
      cursorText = 0;
    } else if (cell == cellCount) {
      cursorText = text.size();
    } else if (cell >= cursorCell) {
      cursorText += textBytes(cursorCell, cell);
    } else {
      cursorText -= textBytes(cell, cursorCell);
    }
    cursorCell = cell;
    return cursorText;
  }

  private int textBytes(int fromCell, int toCell) {
    int bytes = 0;
    for (int cell = fromCell; cell < toCell; cell++) {
      bytes += Cells.textBytes(cellValues[cell]);
    }
    return bytes;
  }

  /** The row of the last hole in a range, or -1. */
  int holeIn(int from, int to) {
    int index = holesBefore(to) - 1;
    return index >= 0 && holes.get(index).row() >= from ? holes.get(index).row() : -1;
  }

  /** The row of the first hole from a row on, or the number of rows. */
  int firstHoleFrom(int row) {
    int index = holesBefore(row);
    return index < holes.size() ? holes.get(index).row() : count;
  }

  TileForest tilesAt(int holeRow) {
    return holes.get(holesBefore(holeRow)).tiles();
  }

  void truncate(int row) {
    int cell = firstCell(row);
    text.resize(textBefore(cell));
    cellCount = cell;
    weight = row == 0 ? 0 : weightBefore(row);
    count = row;
    while (!holes.isEmpty() && holes.getLast().row() >= row) {
      holes.removeLast();
    }
    findSecondLastHole();
  }

  /** Appends some rows of another buffer, so many levels deeper. */
  void append(Rows source, int from, int to, int deeper) {
    int rows = to - from;
    int firstCell = source.firstCell(from);
    int cells = source.firstCell(to) - firstCell;
    reserve(count + rows, cellCount + cells);
    System.arraycopy(source.labels, from, labels, count, rows);
    shift(source.depths, from, depths, count, rows, deeper);
    shift(
        source.weightsBefore, from, weightsBefore, count, rows, weight - source.weightBefore(from));
    System.arraycopy(source.cellLabels, firstCell, cellLabels, cellCount, cells);
    shift(source.cellRows, firstCell, cellRows, cellCount, cells, count - from);
    System.arraycopy(source.cellValues, firstCell, cellValues, cellCount, cells);
    text.write(
        source.text.array(), source.textBefore(firstCell), source.textBefore(firstCell + cells));
    for (Hole hole : source.holes.subList(source.holesBefore(from), source.holesBefore(to))) {
      markHole(hole.row() + count - from, hole.tiles());
    }
    weight += source.weight(from, to);
    count += rows;
    cellCount += cells;
  }

  /** Takes over the content of another buffer, which is left empty, with this one's arrays. */
  void replaceWith(Rows other) {
    truncate(0);
    int[][] emptied = {labels, depths, weightsBefore, cellLabels, cellRows};
    long[] emptiedValues = cellValues;
    ByteWriter emptiedText = text;
    adopt(other.labels, other.depths, other.weightsBefore, other.cellLabels, other.cellRows);
    other.adopt(emptied);
    cellValues = other.cellValues;
    other.cellValues = emptiedValues;
    text = other.text;
    other.text = emptiedText;
    count = other.count;
    cellCount = other.cellCount;
    weight = other.weight;
    other.holes.forEach(hole -> markHole(hole.row(), hole.tiles()));
    other.truncate(0);
  }

  private void adopt(int[]... arrays) {
    labels = arrays[0];
    depths = arrays[1];
    weightsBefore = arrays[2];
    cellLabels = arrays[3];
    cellRows = arrays[4];
  }

  /** Moves every label from one table to another. */
  void relabel(LabelTable from, LabelTable to) {
    to.adopt(from, labels, count);
    to.adopt(from, cellLabels, cellCount);
  }

  /** Makes room for so many rows and cells in all, and for a vector's worth after them. */
  void reserve(int rows, int cells) {
    if (rows + PlaneWriter.SPARE > labels.length) {
      int capacity = rows + rows / 2 + PlaneWriter.SPARE;
      labels = Arrays.copyOf(labels, capacity);
      depths = Arrays.copyOf(depths, capacity);
      weightsBefore = Arrays.copyOf(weightsBefore, capacity);
    }
    if (cells + PlaneWriter.SPARE > cellLabels.length) {
      int capacity = cells + cells / 2 + PlaneWriter.SPARE;
      cellLabels = Arrays.copyOf(cellLabels, capacity);
      cellRows = Arrays.copyOf(cellRows, capacity);
      cellValues = Arrays.copyOf(cellValues, capacity);
    }
  }

  private int holesBefore(int row) {
    int low = 0;
    int high = holes.size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (holes.get(middle).row() < row) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private void findSecondLastHole() {
    secondLastHole = holes.size() < 2 ? -1 : holes.get(holes.size() - 2).row();
  }

  /** Copies, then adds in place: the compiler makes vectors of neither step if they are one. */
  static void shift(int[] source, int from, int[] target, int at, int length, int delta) {
    System.arraycopy(source, from, target, at, length);
    for (int i = at; i < at + length; i++) {
      target[i] += delta;
    }
  }
}
