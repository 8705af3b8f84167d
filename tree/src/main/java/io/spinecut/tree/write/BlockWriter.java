package io.spinecut.tree.write;

import io.spinecut.tree.bits.ByteWriter;
import io.spinecut.tree.bits.PackedColumns;
import io.spinecut.tree.file.Blob;
import io.spinecut.tree.file.BlobFile;
import io.spinecut.tree.file.Packing;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Packs the levels of a run into {@link Block}s.
 *
 * <p>A block is its structure, through {@link Packing}, and then its long values as they are. The
 * structure is the counts, the arrays of {@link Rows} and {@link Closes} as {@link PackedColumns},
 * and the labels. Size matters: on a deep document nearly all of a draft is blocks, and a cluster
 * copies and syncs each draft three times.
 */
final class BlockWriter {
  // The flags that a structure starts with.
  static final int CLOSING = 1;
  static final int REPEATED_WORDS = 2;

  /** A table this small is written whole, so that its ids need no codes. */
  private static final int FEW_LABELS = 32;

  private static final int FEW_LABEL_BYTES = 512;

  /** Where a block's bytes have been put. */
  record Place(BlobFile file, Blob blob) {}

  private final PackedColumns columns = new PackedColumns();
  private final RepeatedWords words = new RepeatedWords();
  private final ByteWriter structure = new ByteWriter();
  private final ByteWriter packed = new ByteWriter();
  private final LabelCodes codes = new LabelCodes();
  private int[] coded = {};
  private Rows rows = new Rows();
  private LabelTable table = new LabelTable();
  private int[] starts = {};
  private @Nullable Closes closes;

  /**
   * Chooses what {@link #write} reads: levels that start at these rows, and their closes if any.
   */
  BlockWriter from(Rows source, LabelTable labels, int[] levelStarts, @Nullable Closes ends) {
    rows = source;
    table = labels;
    starts = levelStarts;
    closes = ends;
    return this;
  }

  /** Appends a range of levels to a run, in blocks of about the weight given. */
  void write(
      int first, int end, int weightLimit, Function<ByteWriter, Place> store, List<Block> run) {
    for (int level = first; level < end; ) {
      int from = starts[level];
      int hole = rows.firstHoleFrom(from);
      int next = endOfBlock(level, end, hole, rows.weightBefore(from) + weightLimit);
      int to = starts[next];
      TileForest tiles = hole < to ? rows.tilesAt(hole) : new TileForest();
      pack(level, next - level, from, to);
      Place place = store.apply(packed);
      long weight =
          rows.weight(from, to)
              + tiles.weight()
              + (closes == null ? 0 : closes.weight(next - level));
      run.add(new Block(place.file(), place.blob(), 0, next - level, weight, tiles));
      level = next;
    }
  }

  /** The first level after this one that is too heavy to join it, or has the hole. */
  private int endOfBlock(int level, int end, int hole, int heaviest) {
    int low = level + 1;
    int high = end;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (starts[middle + 1] <= hole && rows.weightBefore(starts[middle]) < heaviest) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private void pack(int level, int levels, int from, int to) {
    int firstCell = rows.firstCell(from);
    int cells = rows.firstCell(to) - firstCell;
    int count = to - from;
    structure.clear();
    boolean hasWords = RepeatedWords.suits(rows.cellValues, firstCell, cells);
    structure.writeVarint((closes != null ? CLOSING : 0) | (hasWords ? REPEATED_WORDS : 0));
    for (int number : new int[] {levels, count, cells, rows.weight(from, to)}) {
      structure.writeVarint(number);
    }
    codes.clear();
    for (int id = 0; hasFewLabels() && id < table.size(); id++) {
      codes.codeOf(id);
    }
    columns.writeSteps(starts, level, levels + 1, 0, structure);
    writeLabels(rows.labels, from, count);
    columns.writeSteps(rows.depths, from, count, 0, structure);
    columns.writeSteps(rows.weightsBefore, from, count, 0, structure);
    writeLabels(rows.cellLabels, firstCell, cells);
    int firstOwner = cells == 0 ? 0 : rows.cellRows[firstCell] - from;
    columns.writeSteps(rows.cellRows, firstCell, cells, firstOwner, structure);
    if (hasWords) {
      words.write(rows.cellValues, firstCell, cells, columns, structure);
    } else {
      columns.write(rows.cellValues, firstCell, cells, structure);
    }
    if (closes != null) {
      writeLabels(closes.labels, level, levels);
    }
    writeTable();
    if (closes != null) {
      structure.writeVarint(closes.firstOffset);
      structure.writeVarint(closes.firstLine);
      columns.writeSteps(closes.offsets, level, levels, closes.offsets[level], structure);
      columns.writeSteps(closes.lines, level, levels, closes.lines[level], structure);
    }
    packed.clear();
    Packing.packQuickly(structure, packed);
    packed.write(rows.text.array(), rows.textBefore(firstCell), rows.textBefore(firstCell + cells));
  }

  private boolean hasFewLabels() {
    return table.size() <= FEW_LABELS && table.totalBytes() <= FEW_LABEL_BYTES;
  }

  private void writeLabels(int[] ids, int from, int count) {
    if (hasFewLabels()) {
      columns.write(ids, from, count, structure);
      return;
    }
    if (coded.length < count) {
      coded = new int[count + count / 2];
    }
    codes.encode(ids, from, count, coded, 0);
    columns.write(coded, 0, count, structure);
  }

  private void writeTable() {
    structure.writeVarint(codes.size());
    for (int code = 0; code < codes.size(); code++) {
      int id = codes.idOf(code);
      structure.writeVarint(table.tag(id));
      structure.writeSized(table.bytes(), table.start(id), table.end(id));
    }
  }
}
