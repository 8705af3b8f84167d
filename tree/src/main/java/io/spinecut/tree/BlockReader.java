package io.spinecut.tree;

import java.util.Arrays;

/** Reads the levels of a {@link Block} in order. {@link BlockWriter} gives the layout. */
final class BlockReader {
  private final ByteWriter bytes = new ByteWriter();
  private final ByteWriter unpacked = new ByteWriter();
  private ByteReader in = new ByteReader(bytes.array(), 0);
  private TileForest tiles = new TileForest();

  /** For each label of the block, where it is defined and its id in {@link #table}, or -1. */
  private int[] definitions = new int[16];

  private int[] ids = new int[16];
  private int labelCount;
  private LabelTable table = new LabelTable();
  private long offset;
  private long line;

  /** Moves to the first level of a block of opens or of closes. */
  void open(Block block, boolean closes) {
    block.file().read(block.blob(), bytes);
    in = Packing.unpack(bytes.array(), 0, this::room);
    tiles = block.tiles();
    labelCount = 0;
    offset = 0;
    line = 0;
    for (int level = 0; level < block.skipped(); level++) {
      skipLevel();
      if (closes) {
        readCode();
        readPosition();
      }
    }
  }

  private byte[] room(int length) {
    unpacked.reserve(length + Bytes.SLACK);
    return unpacked.array();
  }

  /** Appends the rows of the next level, the first of them at the given depth. */
  void readLevel(Rows rows, int depth, LabelTable labels) {
    for (int left = in.readCount(); left > 0; left--) {
      int label = readLabel(labels);
      int rowDepth = depth + in.readCount();
      if (label == LabelTable.HOLE) {
        rows.addHole(rowDepth, tiles);
      } else {
        rows.add(label, rowDepth, labels.length(label));
      }
      for (int length = in.readCount() - 1; length >= 0; length = in.readCount() - 1) {
        int start = in.skip(length);
        int key = readLabel(labels);
        rows.addCell(key, key == label ? 0 : labels.length(key), in.array(), start, start + length);
      }
    }
  }

  /** Reads the close that ends a level, and returns the label it expects. */
  int readClose(LabelTable labels) {
    int label = readLabel(labels);
    readPosition();
    return label;
  }

  long offset() {
    return offset;
  }

  long line() {
    return line;
  }

  private void readPosition() {
    offset += in.readVarint();
    line += in.readVarint();
  }

  private void skipLevel() {
    for (int left = in.readCount(); left > 0; left--) {
      readCode();
      in.readCount();
      for (int length = in.readCount() - 1; length >= 0; length = in.readCount() - 1) {
        in.skip(length);
        readCode();
      }
    }
  }

  private int readLabel(LabelTable labels) {
    int code = readCode();
    return ids[code] >= 0 && labels.equals(table) ? ids[code] : resolve(code, labels);
  }

  private int resolve(int code, LabelTable labels) {
    if (!labels.equals(table)) {
      table = labels;
      Arrays.fill(ids, -1);
    }
    ByteReader definition = new ByteReader(in.array(), definitions[code]);
    int tag = definition.readCount();
    int start = definition.skip(definition.readCount());
    ids[code] = labels.intern(tag, in.array(), start, definition.position());
    return ids[code];
  }

  private int readCode() {
    int code = in.readCount() - 1;
    return code >= 0 ? code : define();
  }

  private int define() {
    if (labelCount == ids.length) {
      ids = Arrays.copyOf(ids, 2 * labelCount);
      definitions = Arrays.copyOf(definitions, 2 * labelCount);
    }
    ids[labelCount] = -1;
    definitions[labelCount] = in.position();
    in.readCount();
    in.skip(in.readCount());
    return labelCount++;
  }
}
