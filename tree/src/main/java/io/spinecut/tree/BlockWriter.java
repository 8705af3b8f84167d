package io.spinecut.tree;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.List;

/**
 * Packs the levels of a run into {@link Block}s, held outside the heap.
 *
 * <p>A block has two parts, each through {@link Packing}: its {@link BlockColumns} and its labels
 * (a count, then each one's tag and name); and, after a flag for {@link Digits}, the cells' text.
 * Size matters: on a deep document nearly all of a draft is blocks, and a cluster copies and syncs
 * each draft three times.
 */
final class BlockWriter {
  private static final int CLOSE_WEIGHT = 8;

  private static final int MAX_LEVELS = 1 << 15;

  private final Arena arena;
  private final List<Block> blocks;
  private final int weightLimit;
  private final BlockColumns columns = new BlockColumns();
  private final ByteWriter structure = new ByteWriter();
  private final ByteWriter text = new ByteWriter();
  private final ByteWriter packed = new ByteWriter();
  private final LabelCodes codes = new LabelCodes();
  private LabelTable table = new LabelTable();
  private TileForest tiles = new TileForest();

  private long weight;
  private int lastCellRow;
  private long lastOffset;
  private long lastLine;

  BlockWriter(Arena arena, List<Block> blocks, int weightLimit) {
    this.arena = arena;
    this.blocks = blocks;
    this.weightLimit = weightLimit;
  }

  /**
   * Writes whole blocks of opens: the levels that start at {@code starts[1]} to {@code
   * starts[last]}.
   */
  void writeOpens(Rows rows, int[] starts, int last, LabelTable labels) {
    table = labels;
    for (int level = 1; level <= last; ) {
      int from = starts[level];
      int hole = rows.firstHoleFrom(from);
      int most = Math.min(last + 1 - level, MAX_LEVELS);
      int heaviest = rows.weightsBefore[from] + weightLimit;
      columns.reserveLevels(most);
      int count = 0;
      int to = from;
      while (count < most && to <= hole && rows.weightsBefore[to] < heaviest) {
        int end = level + count == last ? rows.count : starts[level + count + 1];
        if (end > hole && count > 0) {
          break;
        }
        columns.levelRows[count++] = (long) end - to;
        to = end;
      }
      columns.levels = count;
      if (hole < to) {
        tiles = rows.tilesAt(hole);
      }
      writeRows(rows, from, to, rows.firstCell(from), rows.firstCell(to));
      flush();
      level += count;
    }
  }

  /** Writes all the rows as the forest before a close. */
  void writeForest(Rows rows, LabelTable labels) {
    int hole = rows.holeIn(0, rows.count);
    if (hole >= 0
        || !tiles.isEmpty()
        || weight >= weightLimit
        || columns.levels == MAX_LEVELS
        || !labels.equals(table)) {
      flush();
      table = labels;
    }
    if (hole >= 0) {
      tiles = rows.tilesAt(hole);
    }
    columns.reserveLevels(columns.levels + 1);
    columns.levelRows[columns.levels++] = rows.count;
    if (rows.count > 0) {
      writeRows(rows, 0, rows.count, 0, rows.cellCount);
    }
  }

  private void writeRows(Rows rows, int from, int to, int firstCell, int endCell) {
    int rowShift = columns.rows - from;
    columns.rows += to - from;
    columns.reserveRows(columns.rows);
    int depth = rows.depths[from];
    for (int row = from; row < to; row++) {
      columns.rowCodes[row + rowShift] = codes.codeOf(rows.labels[row]);
      columns.rowDepths[row + rowShift] = (long) rows.depths[row] - depth;
      depth = rows.depths[row];
    }
    int cellShift = columns.cells - firstCell;
    columns.cells += endCell - firstCell;
    columns.reserveCells(columns.cells);
    int owner = lastCellRow - rowShift;
    for (int cell = firstCell; cell < endCell; cell++) {
      columns.cellRows[cell + cellShift] = (long) rows.cellRows[cell] - owner;
      columns.cellCodes[cell + cellShift] = codes.codeOf(rows.cellLabels[cell]);
      columns.cellLengths[cell + cellShift] =
          (long) rows.cellStarts[cell + 1] - rows.cellStarts[cell];
      owner = rows.cellRows[cell];
    }
    lastCellRow = owner + rowShift;
    text.write(rows.text, rows.cellStarts[firstCell], rows.cellStarts[endCell]);
    weight += rows.weight(from, to);
  }

  /** Ends the last level with its close. */
  void writeClose(int label, long offset, long line) {
    columns.reserveCloses(columns.closes + 1);
    columns.closeCodes[columns.closes] = codes.codeOf(label);
    columns.closeOffsets[columns.closes] = offset - lastOffset;
    columns.closeLines[columns.closes++] = line - lastLine;
    lastOffset = offset;
    lastLine = line;
    weight += CLOSE_WEIGHT + table.length(label);
  }

  void flush() {
    if (columns.levels == 0) {
      return;
    }
    pack();
    MemorySegment bytes =
        arena
            .allocate(packed.size())
            .copyFrom(MemorySegment.ofArray(packed.array()).asSlice(0, packed.size()));
    Blob blob = new Blob(0, packed.size(), Bytes.checksum(packed.array(), 0, packed.size()));
    blocks.add(
        new Block(
            new BlobFile(bytes, StoredFormat.DRAFT),
            blob,
            0,
            columns.levels,
            weight + tiles.weight(),
            tiles));
    columns.clear();
    text.clear();
    codes.clear();
    tiles = new TileForest();
    weight = 0;
    lastCellRow = 0;
    lastOffset = 0;
    lastLine = 0;
  }

  private void pack() {
    structure.clear();
    columns.write(structure);
    structure.writeVarint(codes.size());
    for (int code = 0; code < codes.size(); code++) {
      int id = codes.idOf(code);
      structure.writeVarint(table.tag(id));
      structure.writeSized(table.bytes(), table.start(id), table.end(id));
    }
    packed.clear();
    Packing.packQuickly(structure, packed);
    boolean digits = Digits.squeeze(text);
    packed.writeBoolean(digits);
    if (digits) {
      Packing.store(text, packed);
    } else {
      Packing.pack(text, columns.cells, packed);
    }
  }
}
