package io.spinecut.tree.write;

import io.spinecut.tree.bits.ByteReader;
import io.spinecut.tree.bits.ByteWriter;
import io.spinecut.tree.bits.PackedColumns;
import io.spinecut.tree.file.Packing;

/** Unpacks one {@link Block} at a time, whole. {@link BlockWriter} gives the layout. */
final class BlockReader {
  /** Level {@code i} of the blob has the rows from {@code levels.starts[i]}. */
  final Rows rows = new Rows();

  /** Of a block of opens, it has only the starts. */
  final Closes levels = new Closes();

  private final ByteWriter bytes = new ByteWriter();
  private final ByteWriter unpacked = new ByteWriter();
  private final RepeatedWords words = new RepeatedWords();
  private final PackedColumns columns = new PackedColumns();
  private int[] ids = {};

  /** At the closes' offsets and lines, which only a mismatch needs. */
  private ByteReader places = new ByteReader(new byte[0], 0);

  private boolean hasPlaces;

  /** Reads a block of opens or of closes, with its labels as ids of a table. */
  void open(Block block, LabelTable table) {
    block.file().read(block.blob(), bytes);
    ByteReader in = Packing.unpack(bytes.array(), 0, this::room);
    clear();
    int flags = in.readCount();
    int levelCount = in.readCount();
    int count = in.readCount();
    int cells = in.readCount();
    levels.reserve(levelCount);
    rows.reserve(count, cells);
    rows.weight = in.readCount();
    rows.count = count;
    rows.cellCount = cells;
    columns.readSteps(in, levelCount + 1, levels.starts);
    columns.read(in, count, rows.labels);
    columns.readSteps(in, count, rows.depths);
    columns.readSteps(in, count, rows.weightsBefore);
    columns.read(in, cells, rows.cellLabels);
    columns.readSteps(in, cells, rows.cellRows);
    if ((flags & BlockWriter.REPEATED_WORDS) != 0) {
      words.read(in, cells, columns, rows.cellValues);
    } else {
      columns.read(in, cells, rows.cellValues);
    }
    if ((flags & BlockWriter.CLOSING) != 0) {
      levels.count = levelCount;
      columns.read(in, levelCount, levels.labels);
    }
    readTable(in, table);
    places = in;
    hasPlaces = false;
    rows.text.write(bytes.array(), Packing.end(bytes.array(), 0), bytes.size());
    for (int row = 0; !block.tiles().isEmpty() && row < count; row++) {
      if (rows.labels[row] == LabelTable.HOLE) {
        rows.markHole(row, block.tiles());
      }
    }
  }

  void clear() {
    rows.truncate(0);
    levels.clear();
  }

  /** Appends the rows of some levels, the first of which lies at the given depth. */
  void appendLevels(int first, int count, Rows target, int depth) {
    int[] starts = levels.starts;
    int from = starts[first];
    int to = starts[first + count];
    if (from < to) {
      int empty = 0;
      while (starts[first + empty + 1] == from) {
        empty++;
      }
      // Only a close can have no rows, and each close leads one level up.
      target.append(rows, from, to, depth - empty - rows.depths[from]);
    }
  }

  /** Where the tokenizer said that a level's close is. */
  long offset(int level) {
    readPlaces();
    return levels.firstOffset + levels.offsets[level];
  }

  long line(int level) {
    readPlaces();
    return levels.firstLine + levels.lines[level];
  }

  void relabel(LabelTable from, LabelTable to) {
    rows.relabel(from, to);
    to.adopt(from, levels.labels, levels.count);
  }

  private void readPlaces() {
    if (!hasPlaces) {
      levels.firstOffset = places.readVarint();
      levels.firstLine = places.readVarint();
      columns.readSteps(places, levels.count, levels.offsets);
      columns.readSteps(places, levels.count, levels.lines);
      hasPlaces = true;
    }
  }

  private void readTable(ByteReader in, LabelTable table) {
    int count = in.readCount();
    if (ids.length < count) {
      ids = new int[2 * count];
    }
    boolean same = true;
    for (int code = 0; code < count; code++) {
      int tag = in.readCount();
      int start = in.skip(in.readCount());
      ids[code] = table.intern(tag, in.array(), start, in.position());
      same &= ids[code] == code;
    }
    if (!same) {
      decode(rows.labels, rows.count, ids);
      decode(rows.cellLabels, rows.cellCount, ids);
      decode(levels.labels, levels.count, ids);
    }
  }

  private static void decode(int[] codes, int count, int[] ids) {
    for (int i = 0; i < count; i++) {
      codes[i] = ids[codes[i]];
    }
  }

  private byte[] room(int length) {
    unpacked.reserve(length);
    return unpacked.array();
  }
}
