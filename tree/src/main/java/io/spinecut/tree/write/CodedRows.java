package io.spinecut.tree.write;

import io.spinecut.tree.Extent;
import io.spinecut.tree.NodeKind;
import io.spinecut.tree.Tags;
import io.spinecut.tree.bits.Bits;
import io.spinecut.tree.bits.ByteTable;
import io.spinecut.tree.bits.Marks;
import io.spinecut.tree.bits.PlaneWriter;
import java.util.Arrays;

/**
 * The rows and cells of the tile that is being encoded, counted by label. Labels have codes: first
 * those of rows, then of fields by lane, then two for new and for repeated whitespace if any is
 * folded, and then those of attributes.
 */
final class CodedRows {
  /** Flags for what a label's rows and cells count as. */
  private static final int ROW_IS_NODE = 1;

  private static final int CELL_IS_NODE = 2;
  private static final int IS_ELEMENT = 4;

  /** The tile as it came, which has the cells' values. */
  Forest source = new Forest(new Rows(), 0, 0, -1, new LabelTable());

  /** The rows that stay, and the cells' rows. */
  Forest shape = source;

  LabelTable table = source.table();

  // Where the cells start in each of the two.
  int firstValue;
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
  long[] rootRows = {};
  int[] rowCodes = {};
  int[] cellCodes = {};
  int[] elementsAtDepth = {};

  int rowLabels;
  int firstAttribute;
  int labels;

  /** Whether every element has its attributes in the order of their codes. */
  boolean attributesAscend;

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
  private byte[] opens = {};
  private long[] parentheses = {};

  /**
   * Takes a tile, and what has stayed of its rows.
   *
   * @param foldedKeys what the shape's cells have in place of the labels of fields and whitespace
   * @param foldedLabels those labels
   */
  void load(Forest whole, Forest kept, int[] foldedKeys, int[] foldedLabels) {
    source = whole;
    shape = kept;
    table = whole.table();
    Rows buffer = kept.rows();
    int from = kept.from();
    firstValue = whole.rows().firstCell(whole.from());
    firstCell = buffer.firstCell(from);
    cells = whole.rows().firstCell(whole.to()) - firstValue;
    rows = kept.size();
    hole = kept.ownHole();
    int split = hole < 0 ? rows : hole;
    int resume = hole < 0 ? rows : hole + 1;
    reserve();
    codes.clear();
    codes.encode(buffer.labels, from, split, rowCodes, 0);
    rowCodes[split] = 0;
    codes.encode(buffer.labels, from + resume, rows - resume, rowCodes, resume);
    rowLabels = codes.size();
    for (int key : foldedKeys) {
      codes.codeOf(key);
    }
    firstAttribute = codes.size();
    codes.encode(buffer.cellLabels, firstCell, cells, cellCodes, 0);
    attributesAscend = orderAttributes();
    classifyLabels(foldedLabels);
    count(split, resume);
    findRoots();
  }

  /** A label's first code from the given one on, or -1. One of both rows and fields has two. */
  int codeOf(int id, int from) {
    int code = from;
    while (code < labels && ids[code] != id) {
      code++;
    }
    return code < labels ? code : -1;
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

  boolean isParent(int code) {
    return rowCounts[code] >>> 32 != 0;
  }

  int textBytes() {
    int start = source.rows().textBefore(firstValue);
    return source.rows().textBefore(firstValue + cells) - start;
  }

  /** Counts folded nodes with a label. */
  void addRows(int code, int count) {
    rowCounts[code] += count;
  }

  /** Notes that a row has folded children, of which so many are elements. */
  void addChildren(int row, int elements) {
    rowCounts[rowCodes[row]] |= 1L << 32;
    elementsAtDepth[depth(row) + 1] += elements;
    depths = Math.max(depths, depth(row) + 2);
  }

  long[] parentheses() {
    marks.finish(2 * rows, parentheses);
    return parentheses;
  }

  private int depth(int row) {
    return shape.rows().depths[shape.from() + row] - shape.rows().depths[shape.from()];
  }

  private void reserve() {
    if (rowCodes.length < rows + PlaneWriter.SPARE) {
      rowCodes = new int[rows + rows / 4 + PlaneWriter.SPARE];
      parentheses = new long[Bits.words(2 * rowCodes.length)];
      rootRows = new long[Bits.words(rowCodes.length)];
      elementsAtDepth = new int[rowCodes.length];
    }
    if (cellCodes.length < cells) {
      cellCodes = new int[cells + cells / 4];
    }
  }

  /** Gives the attributes other codes if that makes them ascend, and returns whether they do. */
  private boolean orderAttributes() {
    AttributeOrder order = new AttributeOrder(this, codes.size());
    if (order.ascends()) {
      return true;
    }
    int[] shared = order.shared();
    if (shared != null) {
      codes.reorderLast(shared);
      codes.encode(shape.rows().cellLabels, firstCell, cells, cellCodes, 0);
    }
    return shared != null;
  }

  private void classifyLabels(int[] foldedLabels) {
    labels = 0;
    distinctNames.clear(codes.size());
    for (int code = 0; code < codes.size(); code++) {
      boolean isFolded = code >= rowLabels && code < firstAttribute;
      int id = isFolded ? foldedLabels[code - rowLabels] : codes.idOf(code);
      addLabel(id);
      nameOf[code] = distinctNames.intern(0, table.bytes(), table.start(id), table.end(id));
    }
    names = distinctNames.size();
  }

  private void addLabel(int id) {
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
    labels++;
  }

  private void count(int split, int resume) {
    Arrays.fill(elementsAtDepth, 0, rows + 1, 0);
    depths = 0;
    opens = marks.begin(2 * rows);
    int folded = source.size() - rows;
    int foldedBefore = hole < 0 ? folded : source.ownHole() - hole;
    int cellsBefore = hole < 0 ? cells : source.rows().firstCell(source.hole()) - firstValue;
    countRows(0, split);
    countCells(0, cellsBefore);
    int before = foldedBefore + rowNodes() + cellNodes();
    expandedHole = hole < 0 ? -1 : source.ownHole() + cellNodes();
    countRows(resume, rows);
    countCells(cellsBefore, cells);
    expandedRows = source.size() + cellNodes();
    int levels = hole < 0 ? 0 : depth(hole);
    if (hole >= 0) {
      opens[2 * hole - levels] = 1;
    }
    extent = new Extent(before, folded + rowNodes() + cellNodes() - before, levels);
  }

  /**
   * Counts some rows by label and by depth, and marks where they open. Row i at depth d opens at 2i
   * - d, so the parentheses need no branch on shape.
   */
  private void countRows(int from, int to) {
    int[] rowDepths = shape.rows().depths;
    int[] codeOfRow = rowCodes;
    byte[] marked = opens;
    int first = shape.from();
    int top = rowDepths[first];
    int next = rowDepths[first + Math.min(to, rows - 1)] - top;
    int deepest = 0;
    for (int row = to - 1; row >= from; row--) {
      int code = codeOfRow[row];
      int depth = rowDepths[first + row] - top;
      rowCounts[code] += 1 | (long) ((depth - next) >>> 31) << 32;
      elementsAtDepth[depth] += flags[code] >>> 2;
      marked[2 * row - depth] = 1;
      deepest = Math.max(deepest, depth);
      next = depth;
    }
    depths = Math.max(depths, deepest + 1);
  }

  private void findRoots() {
    int[] rowDepths = shape.rows().depths;
    int first = shape.from();
    Bits.clearAll(rootRows, rows);
    for (int row = first, top = rowDepths[first], end = first + rows; row < end; row++) {
      if (rowDepths[row] == top) {
        Bits.set(rootRows, row - first);
      }
    }
    roots = Bits.count(rootRows, rows);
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
