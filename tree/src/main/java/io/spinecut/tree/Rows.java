package io.spinecut.tree;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Rows in preorder that are waiting for a tile, as arrays that the encoders read directly. A
 * <i>cell</i> is an attribute, or the own value of a row, in which case it has the row's label.
 *
 * <p><i>Weight</i> counts rows, cells, names and text in one number, so one comparison bounds them
 * all.
 */
final class Rows {
  static final int ROW_WEIGHT = 64;
  private static final int CELL_WEIGHT = 16;
  private static final int TEXT_BYTE_WEIGHT = 2;

  int count;
  int weight;
  int[] labels = new int[16];
  int[] depths = new int[16];
  int[] weightsBefore = new int[16];

  int cellCount;
  int[] cellLabels = new int[16];
  int[] cellRows = new int[16];

  /** Cell {@code c} has the text from {@code cellStarts[c]} to {@code cellStarts[c + 1]}. */
  int[] cellStarts = new int[17];

  byte[] text = new byte[256];

  /** The row of the last hole but one, or -1. */
  int secondLastHole = -1;

  private final List<Hole> holes = new ArrayList<>();

  /** A row that stands for finished tiles. */
  record Hole(int row, TileForest tiles) {}

  void add(int label, int depth, int nameBytes) {
    int row = count;
    if (row == labels.length) {
      growRows(row + 1);
    }
    labels[row] = label;
    depths[row] = depth;
    weightsBefore[row] = weight;
    weight += ROW_WEIGHT + nameBytes;
    count = row + 1;
  }

  /** Adds a cell to the last row. */
  void addCell(int label, int nameBytes, byte[] value, int start, int end) {
    int cell = cellCount;
    int at = cellStarts[cell];
    int length = end - start;
    if (cell == cellLabels.length || at + length + Bytes.SLACK > text.length) {
      growCells(cell + 1, at + length);
    }
    Bytes.copy(value, start, text, at, length);
    cellLabels[cell] = label;
    cellRows[cell] = count - 1;
    cellStarts[cell + 1] = at + length;
    weight += cellWeight(nameBytes, length);
    cellCount = cell + 1;
  }

  static int cellWeight(int nameBytes, int length) {
    return CELL_WEIGHT + nameBytes + TEXT_BYTE_WEIGHT * length;
  }

  void addHole(int depth, TileForest tiles) {
    holes.add(new Hole(count, tiles));
    findSecondLastHole();
    add(LabelTable.HOLE, depth, 0);
  }

  /** Makes the last row's value the own value of its parent, the row before it. */
  void foldLastRow() {
    count--;
    cellRows[cellCount - 1] = count - 1;
    cellLabels[cellCount - 1] = labels[count - 1];
    weight -= ROW_WEIGHT;
  }

  int weight(int from, int to) {
    return weightBefore(to) - weightBefore(from);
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

  /** The row of the last hole in a range, or -1. */
  int holeIn(int from, int to) {
    if (holes.isEmpty()) {
      return -1;
    }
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
    cellCount = firstCell(row);
    weight = weightBefore(row);
    count = row;
    while (!holes.isEmpty() && holes.getLast().row() >= row) {
      holes.removeLast();
    }
    findSecondLastHole();
  }

  /** Appends the rows of another buffer from a given one on. */
  void append(Rows source, int from) {
    int rows = source.count - from;
    int firstCell = source.firstCell(from);
    int cells = source.cellCount - firstCell;
    int textStart = source.cellStarts[firstCell];
    int textBytes = source.cellStarts[source.cellCount] - textStart;
    int textEnd = cellStarts[cellCount];
    growRows(count + rows);
    growCells(cellCount + cells, textEnd + textBytes);
    System.arraycopy(source.labels, from, labels, count, rows);
    System.arraycopy(source.depths, from, depths, count, rows);
    shift(
        source.weightsBefore, from, weightsBefore, count, rows, weight - source.weightBefore(from));
    System.arraycopy(source.cellLabels, firstCell, cellLabels, cellCount, cells);
    shift(source.cellRows, firstCell, cellRows, cellCount, cells, count - from);
    shift(source.cellStarts, firstCell + 1, cellStarts, cellCount + 1, cells, textEnd - textStart);
    System.arraycopy(source.text, textStart, text, textEnd, textBytes);
    for (Hole hole : source.holes.subList(source.holesBefore(from), source.holes.size())) {
      holes.add(new Hole(hole.row() + count - from, hole.tiles()));
    }
    findSecondLastHole();
    weight += source.weight(from, source.count);
    count += rows;
    cellCount += cells;
  }

  /** Moves every label from one table to another. */
  void relabel(LabelTable from, LabelTable to) {
    for (int row = 0; row < count; row++) {
      labels[row] = to.adopt(from, labels[row]);
    }
    for (int cell = 0; cell < cellCount; cell++) {
      cellLabels[cell] = to.adopt(from, cellLabels[cell]);
    }
  }

  private int weightBefore(int row) {
    return row == count ? weight : weightsBefore[row];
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

  void growRows(int rows) {
    if (rows > labels.length) {
      int capacity = rows + rows / 2;
      labels = Arrays.copyOf(labels, capacity);
      depths = Arrays.copyOf(depths, capacity);
      weightsBefore = Arrays.copyOf(weightsBefore, capacity);
    }
  }

  void growCells(int cells, int textBytes) {
    if (cells > cellLabels.length) {
      int capacity = cells + cells / 2;
      cellLabels = Arrays.copyOf(cellLabels, capacity);
      cellRows = Arrays.copyOf(cellRows, capacity);
      cellStarts = Arrays.copyOf(cellStarts, capacity + 1);
    }
    if (textBytes + Bytes.SLACK > text.length) {
      text = Arrays.copyOf(text, textBytes + Math.min(textBytes / 2, 1 << 21) + Bytes.SLACK);
    }
  }

  private static void shift(int[] source, int from, int[] target, int at, int length, int delta) {
    for (int i = 0; i < length; i++) {
      target[at + i] = source[from + i] + delta;
    }
  }
}
