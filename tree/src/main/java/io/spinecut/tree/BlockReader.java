package io.spinecut.tree;

import java.util.Arrays;

/** Reads the levels of a {@link Block} in order. {@link BlockWriter} gives the layout. */
final class BlockReader {
  /** The plane kernels may read this far past the last plane. */
  private static final int SPARE_BYTES = 128;

  private final ByteWriter bytes = new ByteWriter();
  private final ByteWriter unpackedStructure = new ByteWriter();
  private final ByteWriter unpackedText = new ByteWriter();
  private final BlockColumns columns = new BlockColumns();
  private TileForest tiles = new TileForest();
  private byte[] structure = {};
  private byte[] text = {};

  /** For each label of the block: where it is defined, its name's length, and its id or -1. */
  private int[] definitions = {};

  private int[] nameLengths = {};
  private int[] ids = {};
  private LabelTable table = new LabelTable();

  private int level;
  private int row;
  private int cell;
  private int textAt;
  private long offset;
  private long line;

  /** Moves to the first level of a block of opens or of closes. */
  void open(Block block) {
    block.file().read(block.blob(), bytes);
    bytes.reserve(SPARE_BYTES);
    ByteReader in = Packing.unpack(bytes.array(), 0, length -> room(unpackedStructure, length));
    structure = in.array();
    columns.read(in);
    for (int i = 1; i < columns.cells; i++) {
      columns.cellRows[i] += columns.cellRows[i - 1];
    }
    readLabels(in);
    readText(Packing.end(bytes.array(), 0));
    tiles = block.tiles();
    level = 0;
    row = 0;
    cell = 0;
    offset = 0;
    line = 0;
    while (level < block.skipped()) {
      skipLevel();
    }
  }

  /** Appends the rows of the next level, the first of them at the given depth. */
  void readLevel(Rows rows, int depth, LabelTable labels) {
    use(labels);
    int rowDepth = depth;
    for (int first = row, end = row + (int) columns.levelRows[level++]; row < end; row++) {
      int code = (int) columns.rowCodes[row];
      int label = idOf(code);
      rowDepth += row == first ? 0 : (int) columns.rowDepths[row];
      if (label == LabelTable.HOLE) {
        rows.addHole(rowDepth, tiles);
      } else {
        rows.add(label, rowDepth, nameLengths[code]);
      }
      for (; cell < columns.cells && columns.cellRows[cell] == row; cell++) {
        int key = (int) columns.cellCodes[cell];
        int start = textAt;
        textAt += (int) columns.cellLengths[cell];
        rows.addCell(idOf(key), key == code ? 0 : nameLengths[key], text, start, textAt);
      }
    }
  }

  /**
   * Fills an empty buffer with the next levels of a block of opens, and writes each one's first row
   * to {@code starts}, from slot 1 on. Nothing can be read afterwards.
   */
  void readOpens(int levels, Rows rows, int depth, LabelTable labels, int[] starts) {
    if (!tiles.isEmpty()) {
      starts[1] = 0;
      readLevel(rows, depth, labels);
      return;
    }
    use(labels);
    int count = 0;
    for (int i = 0; i < levels; i++) {
      starts[i + 1] = count;
      count += (int) columns.levelRows[level + i];
    }
    rows.growRows(count);
    // Until the rows are read, each one's slot gathers the weight of its cells.
    Arrays.fill(rows.weightsBefore, 0, count, 0);
    readCells(rows, count);
    int rowDepth = depth - (int) columns.rowDepths[row];
    int weight = 0;
    for (int i = 0; i < count; i++) {
      int code = (int) columns.rowCodes[row + i];
      int own = rows.weightsBefore[i] + Rows.ROW_WEIGHT + nameLengths[code];
      rowDepth += (int) columns.rowDepths[row + i];
      rows.labels[i] = idOf(code);
      rows.depths[i] = rowDepth;
      rows.weightsBefore[i] = weight;
      weight += own;
    }
    rows.count = count;
    rows.weight = weight;
  }

  private void readCells(Rows rows, int rowCount) {
    int end = columns.cells;
    while (end > cell && columns.cellRows[end - 1] >= row + rowCount) {
      end--;
    }
    int count = end - cell;
    rows.growCells(count, 0);
    int bytesBefore = 0;
    for (int i = 0; i < count; i++) {
      int owner = (int) columns.cellRows[cell + i];
      int key = (int) columns.cellCodes[cell + i];
      int length = (int) columns.cellLengths[cell + i];
      bytesBefore += length;
      rows.cellLabels[i] = idOf(key);
      rows.cellRows[i] = owner - row;
      rows.cellStarts[i + 1] = bytesBefore;
      rows.weightsBefore[owner - row] +=
          Rows.cellWeight(key == columns.rowCodes[owner] ? 0 : nameLengths[key], length);
    }
    rows.growCells(count, bytesBefore);
    System.arraycopy(text, textAt, rows.text, 0, bytesBefore);
    rows.cellCount = count;
  }

  /** Reads the close that ends the level just read, and returns the label it expects. */
  int readClose() {
    readPosition();
    return idOf((int) columns.closeCodes[level - 1]);
  }

  long offset() {
    return offset;
  }

  long line() {
    return line;
  }

  private void use(LabelTable labels) {
    if (!labels.equals(table)) {
      table = labels;
      Arrays.fill(ids, -1);
    }
  }

  private void readLabels(ByteReader in) {
    int count = in.readCount();
    definitions = new int[count];
    nameLengths = new int[count];
    ids = new int[count];
    Arrays.fill(ids, -1);
    for (int code = 0; code < count; code++) {
      definitions[code] = in.position();
      in.readCount();
      nameLengths[code] = in.readCount();
      in.skip(nameLengths[code]);
    }
  }

  private void readText(int flag) {
    ByteReader values =
        Packing.unpack(bytes.array(), flag + 1, length -> room(unpackedText, length));
    text = values.array();
    textAt = values.position();
    if (bytes.array()[flag] != 0) {
      text =
          Digits.expand(
              text, textAt, bytes.size(), room(unpackedText, 2 * (bytes.size() - textAt)));
      textAt = 0;
    }
  }

  private static byte[] room(ByteWriter buffer, int length) {
    buffer.reserve(length + SPARE_BYTES);
    return buffer.array();
  }

  private void readPosition() {
    offset += columns.closeOffsets[level - 1];
    line += columns.closeLines[level - 1];
  }

  private void skipLevel() {
    row += (int) columns.levelRows[level++];
    for (; cell < columns.cells && columns.cellRows[cell] < row; cell++) {
      textAt += (int) columns.cellLengths[cell];
    }
    if (columns.closes > 0) {
      readPosition();
    }
  }

  private int idOf(int code) {
    return ids[code] >= 0 ? ids[code] : resolve(code);
  }

  private int resolve(int code) {
    ByteReader definition = new ByteReader(structure, definitions[code]);
    int tag = definition.readCount();
    int start = definition.skip(definition.readCount());
    ids[code] = table.intern(tag, structure, start, definition.position());
    return ids[code];
  }
}
