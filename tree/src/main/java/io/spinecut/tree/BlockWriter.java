package io.spinecut.tree;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Packs the levels of a run into {@link Block}s, held outside the heap.
 *
 * <p>A level is a count of rows, the rows, and in a close run the label, offset and line of the
 * close, the last two as differences. A row is its label, its depth within the level, its cells and
 * a 0. A cell is its length plus one, its value and its label. A label is 0, its tag and its name
 * when first used, and afterwards its number among those, from 1.
 *
 * <p>A block is compressed by {@link Packing}: on a deep document nearly all of a draft is blocks,
 * and a cluster copies and syncs each draft three times.
 */
final class BlockWriter {
  private static final int CLOSE_WEIGHT = 8;

  /** Room for a close without its name, or for a count and a copy that overruns. */
  private static final int CLOSE_BYTES = 32;

  private final Arena arena;
  private final List<Block> blocks;
  private final int weightLimit;
  private final ByteWriter out = new ByteWriter();
  private final ByteWriter packed = new ByteWriter();
  private final LabelCodes codes = new LabelCodes();
  private @Nullable LabelTable table;
  private TileForest tiles = new TileForest();
  private int levels;
  private long weight;
  private long lastOffset;
  private long lastLine;

  BlockWriter(Arena arena, List<Block> blocks, int weightLimit) {
    this.arena = arena;
    this.blocks = blocks;
    this.weightLimit = weightLimit;
  }

  /**
   * Writes the rows of a level, whose cells start at the one given; returns the cell after them.
   */
  int writeLevel(Rows rows, int from, int to, int firstCell, LabelTable labels) {
    int hole = rows.holeIn(from, to);
    if (hole >= 0 || !tiles.isEmpty() || weight >= weightLimit || !labels.equals(table)) {
      flush();
      table = labels;
    }
    if (hole >= 0) {
      tiles = rows.tilesAt(hole);
    }
    // No row or cell takes more bytes than it weighs.
    out.reserve(rows.weight(from, to) + CLOSE_BYTES);
    byte[] bytes = out.array();
    int at = Bytes.setVarint(bytes, out.size(), to - from);
    int[] cellRows = rows.cellRows;
    int cell = firstCell;
    for (int row = from; row < to; row++) {
      at = writeLabel(rows.labels[row], labels, bytes, at);
      at = Bytes.setVarint(bytes, at, rows.depths[row] - rows.depths[from]);
      for (; cell < rows.cellCount && cellRows[cell] == row; cell++) {
        int start = rows.cellStarts[cell];
        int length = rows.cellStarts[cell + 1] - start;
        at = Bytes.setVarint(bytes, at, length + 1L);
        Bytes.copy(rows.text, start, bytes, at, length);
        at = writeLabel(rows.cellLabels[cell], labels, bytes, at + length);
      }
      bytes[at++] = 0;
    }
    out.resize(at);
    levels++;
    weight += rows.weight(from, to);
    return cell;
  }

  /** Ends the last level with its close. */
  void writeClose(int label, long offset, long line, LabelTable labels) {
    out.reserve(labels.length(label) + CLOSE_BYTES);
    byte[] bytes = out.array();
    int at = writeLabel(label, labels, bytes, out.size());
    at = Bytes.setVarint(bytes, at, offset - lastOffset);
    out.resize(Bytes.setVarint(bytes, at, line - lastLine));
    lastOffset = offset;
    lastLine = line;
    weight += CLOSE_WEIGHT + labels.length(label);
  }

  void flush() {
    if (levels == 0) {
      return;
    }
    packed.clear();
    Packing.pack(out, packed);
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
            levels,
            weight + tiles.weight(),
            tiles));
    out.clear();
    codes.clear();
    tiles = new TileForest();
    levels = 0;
    weight = 0;
    lastOffset = 0;
    lastLine = 0;
  }

  private int writeLabel(int id, LabelTable labels, byte[] bytes, int at) {
    int known = codes.size();
    int code = codes.codeOf(id);
    return code < known ? Bytes.setVarint(bytes, at, code + 1L) : define(id, labels, bytes, at);
  }

  private static int define(int id, LabelTable labels, byte[] bytes, int at) {
    bytes[at] = 0;
    bytes[at + 1] = (byte) labels.tag(id);
    int name = Bytes.setVarint(bytes, at + 2, labels.length(id));
    System.arraycopy(labels.bytes(), labels.start(id), bytes, name, labels.length(id));
    return name + labels.length(id);
  }
}
