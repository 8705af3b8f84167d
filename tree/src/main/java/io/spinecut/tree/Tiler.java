package io.spinecut.tree;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;

/**
 * Cuts a forest into tiles as its tokens arrive, in bounded memory at any depth.
 *
 * <p>Rows wait in preorder. Whenever a node closes, it and its earlier siblings form a forest at
 * the end of the buffer. Once that forest is too heavy, or has two holes, it is encoded and
 * replaced by one hole row. So every forest that waits is lighter than a tile and has at most one
 * hole, and the buffer is always some levels of a close run and then a run of opens, each followed
 * by such a forest. When the opens grow many, they are spilled as {@link Block}s, which come back
 * one at a time as their levels close.
 *
 * <p>Few tokens cause any of that. So {@link #review} works out a weight and a level within which
 * nothing can happen, and reserves room up to there. A token only compares itself with those two.
 */
final class Tiler {
  /** The buffer spills when it weighs this many tiles. */
  private static final int SPILL_TILES = 3;

  /** The most weight that is added between two reviews. */
  private static final int STRIDE = 1 << 17;

  private static final int MOST_CLOSES = 1 << 15;
  private static final int LABELS_BEFORE_PRUNING = 1 << 16;
  private static final int LABEL_BYTES_BEFORE_PRUNING = 1 << 22;

  /** Hears of a close that doesn't fit the node it closes. */
  interface Mismatches {
    void report(Label open, Label expected, long offset, long line);
  }

  private final int limit;
  private final Workspace workspace;
  private final BlobWriter out;
  private final Arena arena;
  private final Closes closes;
  private final List<Block> closeRun = new ArrayList<>();
  private final List<Block> spilled = new ArrayList<>();
  final Rows rows;
  private final Rows spare;
  private LabelTable labels = new LabelTable();
  private int labelLimit = LABELS_BEFORE_PRUNING;
  private int labelByteLimit = LABEL_BYTES_BEFORE_PRUNING;

  /** The tiles that come before the first spilled open. */
  private TileForest beforeSpilled = new TileForest();

  /** Slot 0 is the last row of the close run, or -1. The rest are the open nodes in the buffer. */
  int[] openRows;

  int top;

  /** The depth of the next row, which the close run takes below 0. */
  int depth;

  private int closedOuter;

  /** Up to this weight, and in the forests from this level on, no token needs a review. */
  private int safeWeight;

  int safeLevel;

  /** The same for an open, which may also have to spill. */
  int safeOpenWeight;

  Tiler(TileLimits limits, Workspace workspace, BlobWriter out, Census census, Arena arena) {
    this.limit = limits.rows() * Rows.ROW_WEIGHT;
    this.workspace = workspace;
    this.out = out;
    this.arena = arena;
    workspace.encoder.begin(out, census);
    closes = workspace.closes;
    rows = workspace.rows;
    spare = workspace.spare;
    openRows = workspace.openRows;
    openRows[0] = -1;
    review();
  }

  /** How many nodes are open. */
  int depth() {
    return depth + closedOuter;
  }

  /** Any token but an attribute may replace the table, and with it the ids. */
  LabelTable labels() {
    return labels;
  }

  /** The label of the innermost open node. */
  int innermost() {
    return rows.labels[openRows[top]];
  }

  void open(int label, int nameBytes) {
    if (rows.weight > safeOpenWeight) {
      openAndReview(label, nameBytes);
    } else {
      push(label, nameBytes);
    }
  }

  void attribute(int label, int nameBytes, byte[] value, int start, int end) {
    Rows buffer = rows;
    buffer.addCell(label, nameBytes, buffer.value(value, start, end));
    if (buffer.weight > safeWeight) {
      buffer.reserve(buffer.count + 1, buffer.cellCount + 1);
    }
  }

  /** A childless row and its own value. */
  void leaf(int label, int nameBytes, byte[] value, int start, int end) {
    Rows buffer = rows;
    buffer.add(label, depth, nameBytes);
    if (start < end) {
      buffer.addCell(label, 0, buffer.value(value, start, end));
    }
    if (buffer.weight > safeWeight) {
      settle(buffer.count - 1);
    }
  }

  /** A row that stands for finished tiles. */
  void hole(TileForest tiles) {
    rows.addHole(depth, tiles);
    settle(rows.count - 1);
  }

  void close() {
    Rows buffer = rows;
    if (buffer.labels[buffer.count - 1] <= LabelTable.NOTE_FRAGMENT) {
      closeAfterText();
    } else {
      pop();
    }
  }

  /** Ends a level of the close run with the rows since the last, of which none is open. */
  void closeOuter(int label, int nameBytes, long offset, long line) {
    if (!closes.reaches(offset, line) && closes.count > 0) {
      writeCloses();
    }
    addClose(label, nameBytes, offset, line);
    if (rows.weight + closes.weight(closes.count) >= limit || closes.count == MOST_CLOSES) {
      writeCloses();
      review();
    }
  }

  /** As {@link #closeOuter}, unless that would write anything. */
  boolean closeOuterQuietly(int label, int nameBytes, long offset, long line) {
    boolean quiet =
        closes.reaches(offset, line)
            && closes.count + 1 < MOST_CLOSES
            && rows.weight + closes.weight(closes.count) + Closes.weightOf(nameBytes) < limit;
    if (quiet) {
      addClose(label, nameBytes, offset, line);
    }
    return quiet;
  }

  /** Takes over from a {@link RowCursor}, whose last token may have passed the safe weight. */
  void catchUp() {
    if (rows.weight > safeWeight && rows.depths[rows.count - 1] == depth) {
      settle(rows.count - 1);
    }
  }

  /** Opens a row, with no review. */
  void enter(int row) {
    openRows[++top] = row;
    depth++;
  }

  /** Closes the innermost node, with no review. */
  void leave() {
    top--;
    depth--;
  }

  /** Starts inside a run of opens, whose tiles are already in the output. */
  void resume(List<Block> opens) {
    spilled.addAll(opens);
    for (Block block : opens) {
      depth += block.levels();
    }
    reload();
    review();
  }

  /** Closes open nodes with the levels of a block of closes, whose tiles are in the output. */
  void close(Block block, Mismatches mismatches) {
    BlockReader reader = workspace.closeReader;
    reader.open(block, labels);
    int end = block.skipped() + block.levels();
    for (int level = block.skipped(); level < end; ) {
      int count = block.tiles().isEmpty() ? levelsWithoutCut(reader, level, end - level) : 0;
      int joined = rows.count;
      check(reader, level, Math.max(1, count), mismatches);
      reader.appendLevels(level, Math.max(1, count), rows, depth);
      top -= count;
      depth -= count;
      level += Math.max(1, count);
      if (count > 0) {
        review();
      } else {
        settle(joined);
        close();
      }
    }
  }

  /** Ends the forest: returns the tiles before the first open node, and hands over the two runs. */
  TileForest finish(List<Block> closeBlocks, List<Block> openBlocks) {
    spill();
    closeBlocks.addAll(closeRun);
    closeRun.clear();
    openBlocks.addAll(spilled);
    spilled.clear();
    depth = 0;
    closedOuter = 0;
    TileForest tiles = beforeSpilled;
    beforeSpilled = new TileForest();
    return tiles;
  }

  private void addClose(int label, int nameBytes, long offset, long line) {
    closes.add(rows.count, label, nameBytes, offset, line);
    openRows[0] = rows.count - 1;
    closedOuter++;
    depth--;
  }

  private void push(int label, int nameBytes) {
    rows.add(label, depth, nameBytes);
    enter(rows.count - 1);
  }

  private void openAndReview(int label, int nameBytes) {
    if (rows.weight > SPILL_TILES * limit && top > 0) {
      spill();
    }
    push(label, nameBytes);
    review();
  }

  private void pop() {
    int row = openRows[top];
    leave();
    if (top < safeLevel || rows.weight > safeWeight) {
      settle(top == 0 ? row + reload() : row);
    }
  }

  /** An only text becomes its parent's own value, and a long text without content is no node. */
  private void closeAfterText() {
    int row = openRows[top];
    int size = rows.count - row;
    if (size == 2 && rows.labels[row] != LabelTable.DOCUMENT) {
      rows.foldLastRow();
    } else if (size == 1 && rows.labels[row] == LabelTable.TEXT) {
      rows.truncate(row);
      safeWeight = -1;
    }
    pop();
  }

  /** How many levels can close at once: no cut, reload or own value may come of it. */
  private int levelsWithoutCut(BlockReader reader, int first, int most) {
    int[] starts = reader.levels.starts;
    int low = 0;
    int high = rows.count - openRows[top] > 2 ? Math.min(most, top - 1) : 0;
    while (low < high) {
      int middle = (low + high + 1) >>> 1;
      int added = reader.rows.weight(starts[first], starts[first + middle]);
      if (fits(top - middle, limit - added)) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return low;
  }

  private void check(BlockReader reader, int first, int count, Mismatches mismatches) {
    int[] expected = reader.levels.labels;
    for (int i = 0; i < count; i++) {
      int open = rows.labels[openRows[top - i]];
      int level = first + i;
      if (!labels.fits(open, expected[level])) {
        mismatches.report(
            labels.label(open),
            labels.label(expected[level]),
            reader.offset(level),
            reader.line(level));
      }
    }
  }

  /** Whether the forest at a level has at most this weight and one hole. */
  private boolean fits(int level, int weight) {
    int forest = openRows[level] + 1;
    return rows.weight(forest, rows.count) <= weight && rows.secondLastHole < forest;
  }

  /** Restores the invariant after rows from the given one on have joined the innermost forest. */
  private void settle(int joined) {
    if (joined < rows.count && !fits(top, limit)) {
      cut(openRows[top] + 1, joined);
    }
    review();
  }

  private void review() {
    if (labels.size() > labelLimit || labels.totalBytes() > labelByteLimit) {
      prune();
    }
    // Closing down to level 0 has to bring back what was spilled.
    int low = Math.min(top, spilled.isEmpty() && beforeSpilled.isEmpty() ? 0 : 1);
    int high = top;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (fits(middle, limit / 2)) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    safeLevel = low;
    safeWeight = Math.min(rows.weight + STRIDE, rows.weightBefore(openRows[low] + 1) + limit);
    safeOpenWeight = Math.min(safeWeight, SPILL_TILES * limit);
    int mostRows = Math.min(STRIDE, limit) / Rows.ROW_WEIGHT + 2;
    rows.reserve(
        rows.count + mostRows, rows.cellCount + mostRows * (Rows.ROW_WEIGHT / Rows.CELL_WEIGHT));
    reserveLevels(top + mostRows);
  }

  private void reserveLevels(int levels) {
    if (openRows.length < levels + 2 * PlaneWriter.SPARE) {
      openRows = Arrays.copyOf(openRows, 2 * (levels + PlaneWriter.SPARE));
      workspace.openRows = openRows;
    }
  }

  private void cut(int forest, int joined) {
    int end = rows.count;
    int earlierHole = rows.holeIn(forest, joined);
    boolean laterHole = rows.holeIn(joined, end) >= 0;
    boolean twoHoles = earlierHole >= 0 && laterHole;
    TileForest tiles = new TileForest();
    int kept = forest;
    int from = forest;
    // Tiles that follow a hole among their siblings join it. Enclosing it instead would turn a
    // long list of records into a chain of tiles.
    if (earlierHole >= 0
        && rows.depths[earlierHole] == depth
        && (laterHole || earlierHole == forest || rows.weight(earlierHole, end) > limit / 2)) {
      tiles = rows.tilesAt(earlierHole);
      kept = earlierHole;
      from = earlierHole + 1;
      twoHoles = false;
    }
    if (twoHoles || rows.weight(from, end) > limit + limit / 2) {
      tiles.append(encode(from, joined));
      from = joined;
    }
    tiles.append(encode(from, end));
    rows.truncate(kept);
    rows.addHole(depth, tiles);
  }

  private TileForest encode(int from, int to) {
    if (from == to) {
      return new TileForest();
    }
    int hole = rows.holeIn(from, to);
    TileForest inHole = hole < 0 ? new TileForest() : rows.tilesAt(hole);
    if (hole >= 0 && to - from == 1) {
      return inHole;
    }
    return TileForest.of(workspace.encoder.encode(rows, from, to, hole, labels), inHole);
  }

  /** Moves the levels of the close run from the buffer to the output. No node may be open. */
  private void writeCloses() {
    int after = openRows[0] + 1;
    packCloses();
    spare.append(rows, after, rows.count, 0);
    rows.replaceWith(spare);
    safeWeight = -1;
    safeOpenWeight = -1;
  }

  private void packCloses() {
    Function<ByteWriter, BlockWriter.Place> store =
        bytes -> new BlockWriter.Place(BlobFile.UNFINISHED, out.append(bytes));
    workspace
        .blockWriter
        .from(rows, labels, closes.starts, closes)
        .write(0, closes.count, 2 * limit, store, closeRun);
    closes.clear();
    openRows[0] = -1;
  }

  /** Empties the buffer. */
  private void spill() {
    int middle = openRows[0] + 1;
    packCloses();
    openRows[top + 1] = rows.count;
    beforeSpilled.append(encode(middle, openRows[1]));
    workspace
        .blockWriter
        .from(rows, labels, openRows, null)
        .write(1, top + 1, limit, this::holdOutsideHeap, spilled);
    rows.truncate(0);
    top = 0;
  }

  private BlockWriter.Place holdOutsideHeap(ByteWriter bytes) {
    MemorySegment held =
        arena
            .allocate(bytes.size())
            .copyFrom(MemorySegment.ofArray(bytes.array()).asSlice(0, bytes.size()));
    return new BlockWriter.Place(
        new BlobFile(held, StoredFormat.DRAFT),
        new Blob(0, bytes.size(), Bytes.checksum(bytes.array(), 0, bytes.size())));
  }

  /** Puts what was spilled last back in front of the buffer, and returns how many rows that is. */
  private int reload() {
    if (!spilled.isEmpty()) {
      Block block = spilled.removeLast();
      BlockReader reader = workspace.openReader;
      reader.open(block, labels);
      top = block.levels();
      reserveLevels(top);
      int[] starts = reader.levels.starts;
      Rows.shift(starts, block.skipped(), openRows, 1, top, -starts[block.skipped()]);
      reader.appendLevels(block.skipped(), top, spare, depth - top);
    } else if (!beforeSpilled.isEmpty()) {
      spare.addHole(depth, beforeSpilled);
      beforeSpilled = new TileForest();
    } else {
      return 0;
    }
    int added = spare.count;
    spare.append(rows, 0, rows.count, 0);
    rows.replaceWith(spare);
    return added;
  }

  /** Drops the labels of finished rows. */
  private void prune() {
    LabelTable pruned = new LabelTable();
    rows.relabel(labels, pruned);
    pruned.adopt(labels, closes.labels, closes.count);
    workspace.closeReader.relabel(labels, pruned);
    labels = pruned;
    labelLimit = Math.max(LABELS_BEFORE_PRUNING, 2 * pruned.size());
    labelByteLimit = Math.max(LABEL_BYTES_BEFORE_PRUNING, 2 * pruned.totalBytes());
  }
}
