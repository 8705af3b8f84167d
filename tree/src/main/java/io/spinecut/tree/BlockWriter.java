package io.spinecut.tree;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Packs the levels of a run into {@link Block}s, held outside the heap.
 *
 * <p>A level is a count of rows, the rows, and in a close run the label, offset and line of the
 * close, the last two as differences. A row is its label, its depth within the level and its cells,
 * each a label and a value. A label is 0, its tag and its name when first used, and afterwards its
 * number among those, from 1.
 */
final class BlockWriter {
  private static final int CLOSE_WEIGHT = 8;

  private final Arena arena;
  private final List<Block> blocks;
  private final int weightLimit;
  private final ByteWriter out = new ByteWriter();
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
    out.writeVarint(to - from);
    int cell = firstCell;
    for (int row = from; row < to; row++) {
      int end = cell;
      while (end < rows.cellCount && rows.cellRows[end] == row) {
        end++;
      }
      writeLabel(rows.labels[row], labels);
      out.writeVarint(rows.depths[row] - rows.depths[from]);
      out.writeVarint(end - cell);
      for (; cell < end; cell++) {
        writeLabel(rows.cellLabels[cell], labels);
        out.writeSized(rows.text, rows.cellStarts[cell], rows.cellStarts[cell + 1]);
      }
    }
    levels++;
    weight += rows.weight(from, to);
    return cell;
  }

  /** Ends the last level with its close. */
  void writeClose(int label, long offset, long line, LabelTable labels) {
    writeLabel(label, labels);
    out.writeVarint(offset - lastOffset);
    out.writeVarint(line - lastLine);
    lastOffset = offset;
    lastLine = line;
    weight += CLOSE_WEIGHT + labels.length(label);
  }

  void flush() {
    if (levels == 0) {
      return;
    }
    MemorySegment bytes =
        arena
            .allocate(out.size())
            .copyFrom(MemorySegment.ofArray(out.array()).asSlice(0, out.size()));
    Blob blob = new Blob(0, out.size(), Bytes.checksum(out.array(), 0, out.size()));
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

  private void writeLabel(int id, LabelTable labels) {
    int known = codes.size();
    int code = codes.codeOf(id);
    if (code < known) {
      out.writeVarint(code + 1L);
    } else {
      out.writeVarint(0);
      out.writeVarint(labels.tag(id));
      out.writeSized(labels.bytes(), labels.start(id), labels.end(id));
    }
  }
}
