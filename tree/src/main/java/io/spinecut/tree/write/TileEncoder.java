package io.spinecut.tree.write;

import io.spinecut.tree.Extent;
import io.spinecut.tree.NodeKind;
import io.spinecut.tree.TileLimits;
import io.spinecut.tree.bits.Bits;
import io.spinecut.tree.bits.ByteWriter;
import io.spinecut.tree.bits.Bytes;
import io.spinecut.tree.bits.Marks;
import io.spinecut.tree.bits.PackedColumns;
import io.spinecut.tree.bits.PlaneWriter;
import io.spinecut.tree.bits.Planes;
import io.spinecut.tree.census.Census;
import io.spinecut.tree.census.DepthProfile;
import io.spinecut.tree.census.Tally;
import io.spinecut.tree.file.Blob;
import io.spinecut.tree.file.BlobWriter;
import io.spinecut.tree.file.Packing;
import io.spinecut.tree.file.Tags;
import io.spinecut.tree.format.v3.ColumnHeader;
import io.spinecut.tree.format.v3.RowSets;
import io.spinecut.tree.format.v3.TileHeader;
import io.spinecut.tree.format.v3.TileLabels;
import java.util.Arrays;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Encodes a range of {@link Rows} as one self-contained tile, and counts its nodes in a census. */
final class TileEncoder {
  private static final int MAX_VALUE_COLUMNS = 64;
  private static final int MAX_ATTRIBUTE_COLUMNS = 256;

  /** Flags for what a label's rows and cells count as. */
  private static final int ROW_IS_NODE = 1;

  private static final int CELL_IS_NODE = 2;
  private static final int IS_ELEMENT = 4;

  private final ByteWriter out = new ByteWriter();
  private final ByteWriter order = new ByteWriter();
  private final ByteWriter namespaces = new ByteWriter();
  private final Rows withoutNamespaces = new Rows();
  private final LabelCodes codes = new LabelCodes();
  private final SortedCells sorted = new SortedCells();
  private final ColumnEncoder columnEncoder = new ColumnEncoder(sorted);
  private final PlaneWriter planes = new PlaneWriter();
  private final PackedColumns depthColumn = new PackedColumns();
  private final Marks marks = new Marks();
  private final Outlines outlines = new Outlines();
  private Function<ByteWriter, Blob> file = _ -> new Blob(0, 0, 0);
  private Census census = new Census();
  private Rows rows = new Rows();
  private LabelTable labels = new LabelTable();
  private LabelTable tallied = labels;
  private @Nullable Tally[] talliesById = {};
  private boolean alphabets;
  private int section;
  private int sectionStart;

  // By row, by cell or by depth.
  private int[] rowCodes = {};
  private long[] parentheses = {};
  private int[] elementsAtDepth = {};
  private int[] cellCodes = {};
  private int depths;

  // By code.
  private int[] flags = {};

  /** Rows in the low half, and rows with child rows in the high half. */
  private long[] rowCounts = {};

  private int[] cellCounts = {};
  private int[] columnOf = {};

  /** Says where the next tiles go. */
  void begin(BlobWriter target, Census counts, TileLimits limits) {
    alphabets = limits.alphabets();
    file = target::append;
    census = counts;
    Arrays.fill(talliesById, null);
  }

  /** Appends a tile to the file. The hole is a row of the buffer, or -1. */
  TileForest.Entry encode(Rows source, int from, int to, int hole, LabelTable table) {
    labels = table;
    namespaces.clear();
    int weight = source.weight(from, to);
    if (!NamespaceEncoder.occurIn(source, from, to, table)) {
      rows = source;
      return encode(from, to, hole, weight);
    }
    NamespaceEncoder.separate(source, from, to, table, withoutNamespaces, namespaces);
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
    codes.encode(rows.labels, from, split - from, rowCodes, 0);
    rowCodes[split - from] = 0;
    codes.encode(rows.labels, resume, to - resume, rowCodes, resume - from);
    int rowLabels = codes.size();
    codes.encode(rows.cellLabels, firstCell, cells, cellCodes, 0);
    classifyLabels();
    Arrays.fill(elementsAtDepth, 0, to - from, 0);
    depths = 0;
    byte[] opens = marks.begin(2 * (to - from));

    int cellsBefore = rows.firstCell(split) - firstCell;
    countRows(from, split, from, to, opens);
    countCells(0, cellsBefore);
    int before = nodesCounted();
    countRows(resume, to, from, to, opens);
    if (hole >= 0) {
      opens[2 * (hole - from) - (rows.depths[hole] - rows.depths[from])] = 1;
    }
    marks.finish(2 * (to - from), parentheses);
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
    writeColumns(header, from, starts);
    if (header.hasNamespaces()) {
      Packing.packTightly(namespaces, out);
      endSection();
    }
    int headerChecksum = Bytes.checksum(out.array(), 0, header.bytes());
    Extent extent = new Extent(before, after, hole < 0 ? 0 : rows.depths[hole] - rows.depths[from]);
    return new TileForest.Entry(
        file.apply(out),
        headerChecksum,
        extent,
        weight,
        DepthProfile.pack(elementsAtDepth, depths, depthColumn),
        outlines.ofRows(rows, from, to, hole, labels));
  }

  private void reserve(int rowCount, int cellCount) {
    if (rowCodes.length < rowCount + PlaneWriter.SPARE) {
      rowCodes = new int[rowCount + rowCount / 4 + PlaneWriter.SPARE];
      parentheses = new long[Bits.words(2 * rowCodes.length)];
      elementsAtDepth = new int[rowCodes.length];
    }
    if (cellCodes.length < cellCount) {
      cellCodes = new int[cellCount + cellCount / 4];
    }
  }

  private void classifyLabels() {
    int count = codes.size();
    if (flags.length < count) {
      flags = new int[2 * count];
      rowCounts = new long[flags.length];
      cellCounts = new int[flags.length];
      columnOf = new int[flags.length];
    }
    Arrays.fill(rowCounts, 0, count, 0);
    Arrays.fill(cellCounts, 0, count, 0);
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

  /**
   * Counts some of the tile's rows by label and by depth, and marks where they open. Row i at depth
   * d opens at 2i - d, so the parentheses need no branch on shape.
   */
  private void countRows(int from, int to, int firstRow, int endRow, byte[] opens) {
    int[] rowDepths = rows.depths;
    int top = rowDepths[firstRow];
    int[] codeOfRow = rowCodes;
    int next = rowDepths[Math.min(to, endRow - 1)];
    int deepest = top;
    for (int row = to - 1; row >= from; row--) {
      int code = codeOfRow[row - firstRow];
      int depth = rowDepths[row];
      rowCounts[code] += 1 | (long) ((depth - next) >>> 31) << 32;
      elementsAtDepth[depth - top] += flags[code] >>> 2;
      opens[2 * (row - firstRow) - (depth - top)] = 1;
      deepest = Math.max(deepest, depth);
      next = depth;
    }
    depths = Math.max(depths, deepest - top + 1);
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
    sorted.fill(rows, firstCell, cells, cellCodes, columnOf, starts);
    return starts;
  }

  private void writeStructure(TileHeader header, int firstRow, int firstCell, int cells) {
    out.clear();
    header.write(out);
    section = 0;
    sectionStart = out.size();
    out.writeLongs(parentheses, Bits.words(2 * header.rows()));
    endSection();
    writeLabels(codes, labels, columnOf, out);
    endSection();
    int codePlanes = PlaneWriter.lowest(Planes.bitsFor(header.rowLabels() - 1));
    planes.write(rowCodes, header.rows(), 0, codePlanes, out);
    endSection();
    if (header.pooled() > 0 || !attributesAscend(header, firstCell, cells)) {
      writeAttributeOrder(header, firstRow, firstCell, cells);
    }
    endSection();
  }

  /** Whether every element has its attributes in the order of their columns. */
  private boolean attributesAscend(TileHeader header, int firstCell, int cells) {
    int firstAttribute = header.rowLabels();
    if (header.labels() - firstAttribute < 2) {
      return true;
    }
    int descents = 0;
    for (int i = 1; i < cells; i++) {
      int sameRow = rows.cellRows[firstCell + i] - rows.cellRows[firstCell + i - 1] - 1;
      descents |= sameRow & (firstAttribute - 1 - cellCodes[i]) & (cellCodes[i] - cellCodes[i - 1]);
    }
    return descents >= 0;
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

  private void writeColumns(TileHeader header, int firstRow, int[] starts) {
    int[] lastCodeOf = new int[header.columns()];
    for (int code = 0; code < codes.size(); code++) {
      Tally tally = tallyOf(codes.idOf(code));
      tally.count += code < header.rowLabels() ? (int) rowCounts[code] : cellCounts[code];
      tally.hasChildRows |= rowCounts[code] >>> 32 != 0;
      if (columnOf[code] >= 0) {
        lastCodeOf[columnOf[code]] = code;
      }
    }
    for (int column = 0; column < header.columns(); column++) {
      int count = starts[column + 1] - starts[column];
      columnEncoder.load(starts[column], count);
      if (cellCounts[lastCodeOf[column]] == count) {
        tallyValues(lastCodeOf[column], count);
      } else {
        tallyPool(column, count, starts[header.columns()]);
      }
      int rowCount = header.isPool(column) ? count : header.rows();
      long[] present = new long[Bits.words(rowCount) + PlaneWriter.SPARE];
      for (int slot = 0; slot < count; slot++) {
        Bits.set(
            present, header.isPool(column) ? slot : sorted.rows[starts[column] + slot] - firstRow);
      }
      int headerAt = out.size();
      out.reserve(ColumnHeader.BYTES);
      out.resize(headerAt + ColumnHeader.BYTES);
      RowSets.write(present, count, rowCount, out);
      Output output = new Output();
      int firstSection = section;
      int firstStart = sectionStart;
      columnEncoder.write(present, rowCount, alphabets, output);
      System.arraycopy(output.header.array(), 0, out.array(), headerAt, ColumnHeader.BYTES);
      int entry = TileHeader.entry(firstSection);
      Bytes.setInt(
          out.array(),
          entry + 4,
          Bytes.checksum(out.array(), firstStart, Bytes.getInt(out.array(), entry)));
    }
  }

  private final class Output implements ColumnOutput {
    final ByteWriter header = new ByteWriter();

    @Override
    public ByteWriter body() {
      return out;
    }

    @Override
    public void endSection() {
      TileEncoder.this.endSection();
    }

    @Override
    public void endPart(int start) {
      out.writeInt(Bytes.checksum(out.array(), start, out.size()));
    }

    @Override
    public ByteWriter header() {
      return header;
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

  /** An element's own value also stands for a text node. */
  private void tallyValues(int code, int count) {
    columnEncoder.addTo(tallyOf(codes.idOf(code)));
    if ((flags[code] & IS_ELEMENT) != 0) {
      Tally text = tallyOf(LabelTable.TEXT);
      columnEncoder.addTo(text);
      text.count += count;
    }
  }

  /** As {@link #tallyValues}, for a column that many labels share. */
  private void tallyPool(int column, int count, int cells) {
    int[] codeOfSlot = new int[count + 1];
    int ofElements = 0;
    for (int i = 0, slot = 0; i < cells; i++) {
      codeOfSlot[slot] = cellCodes[i];
      slot += ((columnOf[cellCodes[i]] ^ column) - 1) >>> 31;
    }
    for (int slot = 0; slot < count; slot++) {
      ofElements += flags[codeOfSlot[slot]] >>> 2;
    }
    columnEncoder.addTo(slot -> tallyOf(codes.idOf(codeOfSlot[slot])));
    if (ofElements > 0) {
      Tally text = tallyOf(LabelTable.TEXT);
      Tally ignored = new Tally();
      columnEncoder.addTo(slot -> (flags[codeOfSlot[slot]] & IS_ELEMENT) != 0 ? text : ignored);
      text.count += ofElements;
    }
  }

  private void endSection() {
    int entry = TileHeader.entry(section++);
    Bytes.setInt(out.array(), entry, out.size());
    Bytes.setInt(out.array(), entry + 4, Bytes.checksum(out.array(), sectionStart, out.size()));
    sectionStart = out.size();
  }

  /** Writes the section of {@link TileLabels}, given each code's column or -1. */
  private static void writeLabels(
      LabelCodes codes, LabelTable table, int[] columns, ByteWriter out) {
    int start = out.size();
    out.reserve(7 * codes.size());
    out.resize(start + codes.size());
    for (int code = 0; code < codes.size(); code++) {
      int id = codes.idOf(code);
      out.array()[start + code] = TileLabels.hash(table.bytes(), table.start(id), table.end(id));
      out.writeShort((columns[code] + 1) << TileLabels.TAG_BITS | table.tag(id));
    }
    for (int code = 0, end = 0; code < codes.size(); code++) {
      end += table.length(codes.idOf(code));
      out.writeInt(end);
    }
    for (int code = 0; code < codes.size(); code++) {
      out.write(table.bytes(), table.start(codes.idOf(code)), table.end(codes.idOf(code)));
    }
  }
}
