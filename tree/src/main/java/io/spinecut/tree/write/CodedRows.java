package io.spinecut.tree.write;

import io.spinecut.tree.Extent;
import io.spinecut.tree.NodeKind;
import io.spinecut.tree.bits.Bits;
import io.spinecut.tree.bits.ByteTable;
import io.spinecut.tree.bits.Marks;
import io.spinecut.tree.bits.PlaneWriter;
import io.spinecut.tree.file.Tags;
import java.util.Arrays;

/**
 * The rows and cells of the tile that is being encoded, counted by label. Labels have codes in the
 * order first seen: those of rows, then of attributes. A {@link Folder} then takes rows out, and
 * adds codes for what they have become.
 */
final class CodedRows {
  /** Flags for what a label's rows and cells count as. */
  private static final int ROW_IS_NODE = 1;

  private static final int CELL_IS_NODE = 2;
  private static final int IS_ELEMENT = 4;

  Rows source = new Rows();
  LabelTable table = new LabelTable();

  // The range of the source.
  int firstRow;
  int firstCell;
  int cells;

  int rows;

  /** Counted from the first row, or -1. */
  int hole;

  int roots;
  int depths;
  int expandedRows;
  int expandedHole;
  Extent extent = new Extent(0, 0, 0);

  // By row, by cell or by depth.
  int[] rowCodes = {};
  int[] cellCodes = {};
  int[] elementsAtDepth = {};

  /** Where rows open, until {@link #parentheses} is called. */
  byte[] opens = {};

  int rowLabels;
  int attributesEnd;
  int labels;

  /** How many distinct names the labels have. */
  int names;

  // By code.
  int[] ids = {};
  int[] nameOf = {};
  int[] cellCounts = {};
  int[] columnOf = {};
  private int[] flags = {};

  /** Rows in the low half, and rows with children in the high half. */
  private long[] rowCounts = {};

  private final LabelCodes codes = new LabelCodes();
  private final ByteTable distinctNames = new ByteTable();
  private final Marks marks = new Marks();
  private long[] parentheses = {};

  /** The hole is a row of the buffer, or -1. */
  void load(Rows buffer, int from, int to, int holeRow, LabelTable labelTable) {
    source = buffer;
    table = labelTable;
    firstRow = from;
    firstCell = buffer.firstCell(from);
    cells = buffer.firstCell(to) - firstCell;
    rows = to - from;
    hole = holeRow < 0 ? -1 : holeRow - from;
    int split = hole < 0 ? rows : hole;
    int resume = hole < 0 ? rows : hole + 1;
    reserve();
    codes.clear();
    codes.encode(buffer.labels, from, split, rowCodes, 0);
    rowCodes[split] = 0;
    codes.encode(buffer.labels, from + resume, rows - resume, rowCodes, resume);
    rowLabels = codes.size();
    codes.encode(buffer.cellLabels, firstCell, cells, cellCodes, 0);
    attributesEnd = codes.size();
    classifyLabels();
    count(split, resume);
  }

  int tag(int code) {
    return table.tag(ids[code]);
  }

  boolean isElement(int code) {
    return (flags[code] & IS_ELEMENT) != 0;
  }

  int rowCount(int code) {
    return (int) rowCounts[code];
  }

  int parentCount(int code) {
    return (int) (rowCounts[code] >>> 32);
  }

  int textBytes() {
    int start = source.textBefore(firstCell);
    return source.textBefore(firstCell + cells) - start;
  }

  private int depth(int row) {
    return source.depths[firstRow + row] - source.depths[firstRow];
  }

  /** Gives the label of a code one more, which nothing has yet. */
  int copyLabel(int code) {
    int copy = addLabel(ids[code]);
    nameOf[copy] = nameOf[code];
    return copy;
  }

  /** Notes that so many rows and cells are no longer a code's. */
  void remove(int code, int rowCount, int cellCount) {
    rowCounts[code] -= rowCount;
    cellCounts[code] -= cellCount;
  }

  /** Clears {@link #opens}. */
  void forgetShape() {
    opens = marks.begin(2 * rows);
  }

  long[] parentheses() {
    marks.finish(2 * rows, parentheses);
    return parentheses;
  }

  private void reserve() {
    if (rowCodes.length < rows + PlaneWriter.SPARE) {
      rowCodes = new int[rows + rows / 4 + PlaneWriter.SPARE];
      parentheses = new long[Bits.words(2 * rowCodes.length)];
      elementsAtDepth = new int[rowCodes.length];
    }
    if (cellCodes.length < cells) {
      cellCodes = new int[cells + cells / 4];
    }
  }

  private void classifyLabels() {
    labels = 0;
    distinctNames.clear(codes.size());
    for (int code = 0; code < codes.size(); code++) {
      int id = codes.idOf(code);
      var _ = addLabel(id);
      nameOf[code] = distinctNames.intern(0, table.bytes(), table.start(id), table.end(id));
    }
    names = distinctNames.size();
  }

  private int addLabel(int id) {
    if (labels == ids.length) {
      int capacity = 2 * labels + 16;
      ids = Arrays.copyOf(ids, capacity);
      nameOf = Arrays.copyOf(nameOf, capacity);
      flags = Arrays.copyOf(flags, capacity);
      rowCounts = Arrays.copyOf(rowCounts, capacity);
      cellCounts = Arrays.copyOf(cellCounts, capacity);
      columnOf = Arrays.copyOf(columnOf, capacity);
    }
    NodeKind kind = Tags.kind(table.tag(id));
    ids[labels] = id;
    rowCounts[labels] = 0;
    cellCounts[labels] = 0;
    flags[labels] =
        switch (kind) {
          case ELEMENT -> ROW_IS_NODE | CELL_IS_NODE | IS_ELEMENT;
          case ATTRIBUTE -> CELL_IS_NODE;
          default -> kind.isNode() ? ROW_IS_NODE : 0;
        };
    return labels++;
  }

  private void count(int split, int resume) {
    Arrays.fill(elementsAtDepth, 0, rows, 0);
    depths = 0;
    roots = 0;
    forgetShape();
    int cellsBefore = source.firstCell(firstRow + split) - firstCell;
    countRows(0, split);
    countCells(0, cellsBefore);
    int before = rowNodes() + cellNodes();
    expandedHole = hole < 0 ? -1 : hole + cellNodes();
    countRows(resume, rows);
    countCells(cellsBefore, cells);
    expandedRows = rows + cellNodes();
    int levels = hole < 0 ? 0 : depth(hole);
    if (hole >= 0) {
      opens[2 * hole - levels] = 1;
      roots += levels == 0 ? 1 : 0;
    }
    extent = new Extent(before, rowNodes() + cellNodes() - before, levels);
  }

  /**
   * Counts some rows by label and by depth, and marks where they open. Row i at depth d opens at 2i
   * - d, so the parentheses need no branch on shape.
   */
  private void countRows(int from, int to) {
    int[] rowDepths = source.depths;
    int[] codeOfRow = rowCodes;
    byte[] marked = opens;
    int first = firstRow;
    int top = rowDepths[first];
    int next = rowDepths[first + Math.min(to, rows - 1)] - top;
    int deepest = 0;
    int atTop = 0;
    for (int row = to - 1; row >= from; row--) {
      int code = codeOfRow[row];
      int depth = rowDepths[first + row] - top;
      rowCounts[code] += 1 | (long) ((depth - next) >>> 31) << 32;
      elementsAtDepth[depth] += flags[code] >>> 2;
      marked[2 * row - depth] = 1;
      deepest = Math.max(deepest, depth);
      atTop += (depth - 1) >>> 31;
      next = depth;
    }
    depths = Math.max(depths, deepest + 1);
    roots += atTop;
  }

  private void countCells(int from, int to) {
    for (int i = from; i < to; i++) {
      cellCounts[cellCodes[i]]++;
    }
  }

  private int rowNodes() {
    int nodes = 0;
    for (int code = 0; code < labels; code++) {
      nodes += (flags[code] & ROW_IS_NODE) * rowCount(code);
    }
    return nodes;
  }

  private int cellNodes() {
    int nodes = 0;
    for (int code = 0; code < labels; code++) {
      nodes += (flags[code] >>> 1 & 1) * cellCounts[code];
    }
    return nodes;
  }
}
