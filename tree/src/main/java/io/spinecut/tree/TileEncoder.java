package io.spinecut.tree;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Encodes a range of {@link Rows} as one self-contained tile, and counts its nodes in a census. */
final class TileEncoder {
  private static final int MAX_VALUE_COLUMNS = 64;
  private static final int MAX_ATTRIBUTE_COLUMNS = 256;

  /** Flags for what a label's rows and cells count as. */
  private static final int ROW_IS_NODE = 1;

  private static final int CELL_IS_NODE = 2;
  private static final int IS_ELEMENT = 4;

  private final BlobWriter file;
  private final Census census;
  private final ByteWriter out = new ByteWriter();
  private final ByteWriter order = new ByteWriter();
  private final ByteWriter namespaces = new ByteWriter();
  private final Rows withoutNamespaces = new Rows();
  private final LabelCodes codes = new LabelCodes();
  private final ColumnEncoder columnEncoder = new ColumnEncoder();
  private Rows rows = new Rows();
  private LabelTable labels = new LabelTable();
  private LabelTable tallied = labels;
  private @Nullable Tally[] talliesById = {};
  private int section;
  private int sectionStart;

  // By row, by cell or by depth.
  private long[] rowCodes = {};
  private long[] parentheses = {};
  private int[] elementsAtDepth = {};
  private int[] cellCodes = {};
  private int[] sortedCells = {};
  private int depths;

  // By code.
  private int[] flags = {};

  /** Rows in the low half, and rows with child rows in the high half. */
  private long[] rowCounts = {};

  private int[] cellCounts = {};
  private int[] columnOf = {};

  TileEncoder(BlobWriter file, Census census) {
    this.file = file;
    this.census = census;
  }

  /** Appends a tile to the file. The hole is a row of the buffer, or -1. */
  TileForest.Entry encode(Rows source, int from, int to, int hole, LabelTable table) {
    labels = table;
    namespaces.clear();
    int weight = source.weight(from, to);
    if (!Namespaces.occurIn(source, from, to, table)) {
      rows = source;
      return encode(from, to, hole, weight);
    }
    Namespaces.separate(source, from, to, table, withoutNamespaces, namespaces);
    rows = withoutNamespaces;
    return encode(0, to - from, hole < 0 ? -1 : hole - from, weight);
  }

  private TileForest.Entry encode(int from, int to, int hole, int weight) {
    int firstCell = rows.firstCell(from);
    int cells = rows.firstCell(to) - firstCell;
    int split = hole < 0 ? to : hole;
    int resume = hole < 0 ? to : hole + 1;
    reserve(to - from, cells);
    codes.clear();
    codeRows(from, split, from);
    rowCodes[split - from] = 0;
    codeRows(resume, to, from);
    int rowLabels = codes.size();
    codeCells(firstCell, cells);
    classifyLabels();
    markParentheses(from, to);
    rowCounts = new long[codes.size()];

    int cellsBefore = rows.firstCell(split) - firstCell;
    countRows(from, split, from, to);
    countCells(0, cellsBefore);
    int before = nodesCounted();
    countRows(resume, to, from, to);
    countCells(cellsBefore, cells);
    int after = nodesCounted() - before;
    int valueColumns = assignColumns(0, rowLabels, MAX_VALUE_COLUMNS, 0);
    int columns = assignColumns(rowLabels, codes.size(), MAX_ATTRIBUTE_COLUMNS, valueColumns);
    int[] starts = sortCells(firstCell, cells, columns);
    boolean hasPool = codes.size() - rowLabels > MAX_ATTRIBUTE_COLUMNS;
    int pooled = hasPool ? cells - starts[columns - 1] : 0;
    TileHeader header =
        new TileHeader(
            to - from,
            hole < 0 ? -1 : hole - from,
            rowLabels,
            codes.size(),
            valueColumns,
            columns,
            pooled,
            namespaces.size() > 0);

    writeStructure(header, from, firstCell, cells);
    writeColumns(header, from, firstCell, starts);
    if (header.hasNamespaces()) {
      Packing.packTightly(namespaces, out);
      endSection();
    }
    int headerChecksum = Bytes.checksum(out.array(), 0, header.bytes());
    Extent extent = new Extent(before, after, hole < 0 ? 0 : rows.depths[hole] - rows.depths[from]);
    return new TileForest.Entry(
        file.append(out),
        headerChecksum,
        extent,
        weight,
        DepthProfile.runs(elementsAtDepth, depths));
  }

  private void reserve(int rowCount, int cellCount) {
    if (rowCodes.length < rowCount + 64) {
      rowCodes = new long[rowCount + rowCount / 4 + 64];
      parentheses = new long[Masks.words(2 * rowCodes.length)];
      elementsAtDepth = new int[rowCodes.length];
    }
    if (cellCodes.length < cellCount) {
      cellCodes = new int[cellCount + cellCount / 4];
      sortedCells = new int[cellCodes.length];
    }
  }

  private void codeRows(int from, int to, int firstRow) {
    int[] ids = rows.labels;
    for (int row = from; row < to; row++) {
      rowCodes[row - firstRow] = codes.codeOf(ids[row]);
    }
  }

  private void codeCells(int firstCell, int cells) {
    int[] ids = rows.cellLabels;
    for (int i = 0; i < cells; i++) {
      cellCodes[i] = codes.codeOf(ids[firstCell + i]);
    }
  }

  private void classifyLabels() {
    int count = codes.size();
    flags = new int[count];

    cellCounts = new int[count];
    columnOf = new int[count];
    for (int code = 0; code < count; code++) {
      NodeKind kind = Tags.kind(labels.tag(codes.idOf(code)));
      flags[code] =
          switch (kind) {
            case ELEMENT -> ROW_IS_NODE | CELL_IS_NODE | IS_ELEMENT;
            case ATTRIBUTE -> CELL_IS_NODE;
            default -> kind.isNode() ? ROW_IS_NODE : 0;
          };
    }
  }

  /** Row i at depth d opens at 2i - d, so the parentheses need no branch on shape. */
  private void markParentheses(int from, int to) {
    int[] rowDepths = rows.depths;
    int top = rowDepths[from];
    int deepest = 0;
    int lastWord = 0;
    long bits = 0;
    Masks.clear(parentheses, 2 * (to - from));
    for (int i = 0; i < to - from; i++) {
      int depth = rowDepths[from + i] - top;
      int position = 2 * i - depth;
      int word = position >>> 6;
      bits = (bits & ((word - lastWord - 1) >> 31)) | 1L << position;
      parentheses[word] = bits;
      lastWord = word;
      deepest = Math.max(deepest, depth);
    }
    depths = deepest + 1;
    Arrays.fill(elementsAtDepth, 0, depths, 0);
  }

  /** Counts some of the tile's rows by label and by depth. */
  private void countRows(int from, int to, int firstRow, int endRow) {
    int[] rowDepths = rows.depths;
    int top = rowDepths[firstRow];
    for (int row = from; row < to; row++) {
      int code = (int) rowCodes[row - firstRow];
      int depth = rowDepths[row];
      long hasChild = ((long) depth - rowDepths[Math.min(row + 1, endRow - 1)]) >>> 63;
      rowCounts[code] += 1 | hasChild << 32;
      elementsAtDepth[depth - top] += flags[code] >>> 2;
    }
  }

  private void countCells(int from, int to) {
    for (int i = from; i < to; i++) {
      cellCounts[cellCodes[i]]++;
    }
  }

  private int nodesCounted() {
    int nodes = 0;
    for (int code = 0; code < codes.size(); code++) {
      nodes += (flags[code] & ROW_IS_NODE) * (int) rowCounts[code];
      nodes += (flags[code] >>> 1 & 1) * cellCounts[code];
    }
    return nodes;
  }

  /**
   * Gives a column to each label that has cells. If there are too many, only the frequent get their
   * own, and the rest share the last. Returns the next free column.
   */
  private int assignColumns(int fromCode, int toCode, int most, int firstColumn) {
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

  /** Groups the cells by column, and returns where each group starts. */
  private int[] sortCells(int firstCell, int cells, int columns) {
    int[] starts = new int[columns + 1];
    for (int code = 0; code < codes.size(); code++) {
      starts[columnOf[code] + 1] += cellCounts[code];
    }
    for (int column = 0; column < columns; column++) {
      starts[column + 1] += starts[column];
    }
    if (columns == 1) {
      for (int i = 0; i < cells; i++) {
        sortedCells[i] = firstCell + i;
      }
      return starts;
    }
    int[] next = starts.clone();
    for (int i = 0; i < cells; i++) {
      sortedCells[next[columnOf[cellCodes[i]]]++] = firstCell + i;
    }
    return starts;
  }

  private void writeStructure(TileHeader header, int firstRow, int firstCell, int cells) {
    out.clear();
    header.write(out);
    section = 0;
    sectionStart = out.size();
    out.writeLongs(parentheses, Masks.words(2 * header.rows()));
    endSection();
    TileLabels.write(codes, labels, columnOf, out);
    endSection();
    Planes.write(rowCodes, header.rows(), 0, Planes.bitsFor(header.rowLabels() - 1), out);
    endSection();
    if (header.pooled() > 0 || !attributesAscend(header, firstCell, cells)) {
      writeAttributeOrder(header, firstRow, firstCell, cells);
    }
    endSection();
  }

  /** Whether every element has its attributes in the order of their columns. */
  private boolean attributesAscend(TileHeader header, int firstCell, int cells) {
    for (int i = 1; i < cells && header.labels() - header.rowLabels() > 1; i++) {
      if (rows.cellRows[firstCell + i] == rows.cellRows[firstCell + i - 1]
          && cellCodes[i] >= header.rowLabels()
          && cellCodes[i] < cellCodes[i - 1]) {
        return false;
      }
    }
    return true;
  }

  private void writeAttributeOrder(TileHeader header, int firstRow, int firstCell, int cells) {
    order.clear();
    int lastRow = firstRow;
    int count = 0;
    for (int i = 0; i < cells; i++) {
      if (cellCodes[i] >= header.rowLabels()) {
        order.writeVarint(rows.cellRows[firstCell + i] - lastRow);
        order.writeVarint(cellCodes[i] - header.rowLabels());
        lastRow = rows.cellRows[firstCell + i];
        count++;
      }
    }
    out.writeInt(count);
    Packing.packTightly(order, out);
  }

  private void writeColumns(TileHeader header, int firstRow, int firstCell, int[] starts) {
    Tally[] tallies = new Tally[codes.size()];
    for (int code = 0; code < tallies.length; code++) {
      Tally tally = tallyOf(codes.idOf(code));
      tally.count += code < header.rowLabels() ? (int) rowCounts[code] : cellCounts[code];
      tally.hasChildRows |= rowCounts[code] >>> 32 != 0;
      tallies[code] = tally;
    }
    for (int column = 0; column < header.columns(); column++) {
      int count = starts[column + 1] - starts[column];
      columnEncoder.load(rows, sortedCells, starts[column], count);
      tallyValues(starts[column], count, firstCell, tallies);
      if (header.isPool(column)) {
        columnEncoder.writeNumbers(-1, count, out);
      } else {
        columnEncoder.writeNumbers(firstRow, header.rows(), out);
      }
      endSection();
      columnEncoder.writeText(out);
      endSection();
    }
  }

  /** Looks a label up in the census only once, since that means making a string of its name. */
  private Tally tallyOf(int id) {
    if (!labels.equals(tallied)) {
      tallied = labels;
      Arrays.fill(talliesById, null);
    }
    if (id >= talliesById.length) {
      talliesById = Arrays.copyOf(talliesById, 2 * id + 16);
    }
    Tally tally = talliesById[id];
    if (tally == null) {
      tally = census.tally(labels.label(id));
      talliesById[id] = tally;
    }
    return tally;
  }

  private void tallyValues(int start, int count, int firstCell, Tally[] tallies) {
    int firstCode = cellCodes[sortedCells[start] - firstCell];
    if (cellCounts[firstCode] == count) {
      addValues(columnEncoder.tally(), firstCode, tallies);
      return;
    }
    Tally[] byCode =
        columnEncoder.tallies(
            slot -> cellCodes[sortedCells[start + slot] - firstCell], tallies.length);
    for (int code = 0; code < byCode.length; code++) {
      if (byCode[code].values > 0) {
        addValues(byCode[code], code, tallies);
      }
    }
  }

  /** An element's own value also stands for a text node. */
  private void addValues(Tally values, int code, Tally[] tallies) {
    tallies[code].merge(values);
    if ((flags[code] & IS_ELEMENT) != 0) {
      Tally text = tallyOf(LabelTable.TEXT);
      text.merge(values);
      text.count += values.values;
    }
  }

  private void endSection() {
    int entry = TileHeader.entry(section++);
    Bytes.setInt(out.array(), entry, out.size());
    Bytes.setInt(out.array(), entry + 4, Bytes.checksum(out.array(), sectionStart, out.size()));
    sectionStart = out.size();
  }
}
