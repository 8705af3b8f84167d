package io.spinecut.tree.write;

import io.spinecut.tree.Label;
import io.spinecut.tree.TileLimits;
import io.spinecut.tree.bits.ByteWriter;
import io.spinecut.tree.bits.Bytes;
import io.spinecut.tree.bits.PlaneWriter;
import io.spinecut.tree.census.Census;
import io.spinecut.tree.file.Blob;
import io.spinecut.tree.file.BlobFile;
import io.spinecut.tree.file.Blobs;
import io.spinecut.tree.file.StoredFormat;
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
 * <p>A cut leaves out the leaves at both ends of the forest. They are likely to be fields, which
 * can only be folded in their parent's tile. It leaves out small trees beside a large one too, so
 * that a path to a record's nested members seldom crosses into another tile.
 *
 * <p>Few tokens cause any of that. So {@link #review} works out a weight and a level within which
 * nothing can happen, and reserves room up to there. A token only compares itself with those two.
 */
final class Tiler {
  /** The buffer spills when it weighs a tile and this many of the lightest. */
  private static final int SPILL_TILES = 2;

  /** The most rows at each end of a forest that a cut leaves with their parent. */
  private static final int MOST_KEPT_ROWS = 512;

  /** A tree of no more rows, beside a larger one, is taken for a member of its parent. */
  private static final int SMALL_TREE = 256;

  private static final int SAMPLE_ROWS = 4096;

  /** The most weight that is added between two reviews. */
  private static final int STRIDE = 1 << 17;

  private static final int MOST_CLOSES = 1 << 15;
  private static final int LABELS_BEFORE_PRUNING = 1 << 16;
  private static final int LABEL_BYTES_BEFORE_PRUNING = 1 << 22;

  /** Hears of a close that doesn't fit the node it closes. */
  interface Mismatches {
    void report(Label open, Label expected, long offset, long line);
  }

  private final TileSizer sizer;
  private final Workspace workspace;
  private final Blobs out;
  private final Arena arena;
  private final Closes closes;
  private final List<Block> closeRun = new ArrayList<>();
  private final List<Block> spilled = new ArrayList<>();
  final RowCursor rows;
  private final Rows spare;
  private LabelTable labels = new LabelTable();
  private int labelLimit = LABELS_BEFORE_PRUNING;
  private int labelByteLimit = LABEL_BYTES_BEFORE_PRUNING;

  /** The tiles that come before the first spilled open. */
  private TileForest beforeSpilled = new TileForest();

  private int closedOuter;

  /** Up to this weight, and in the forests from this level on, no token needs a review. */
  private int safeWeight;

  private int safeLevel;

  /** The same for an open, which may also have to spill. */
  private int safeOpenWeight;

  // The buffer's weight and closes when it was last lent.
  private int lentWeight;
  private int lentCloses;

  Tiler(TileLimits limits, Workspace workspace, Blobs out, Census census, Arena arena) {
    sizer = new TileSizer(limits);
    this.workspace = workspace;
    this.out = out;
    this.arena = arena;
    workspace.encoder.begin(out, census, limits);
    rows = workspace.rows;
    closes = rows.closes;
    spare = workspace.spare;
    rows.openRows[0] = -1;
    review();
  }

  /** How many nodes are open. */
  int depth() {
    return rows.depth + closedOuter;
  }

  /** Any token but an attribute may replace the table, and with it the ids. */
  LabelTable labels() {
    return labels;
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
    buffer.add(label, rows.depth, nameBytes);
    if (start < end) {
      buffer.addCell(label, 0, buffer.value(value, start, end));
    }
    if (buffer.weight > safeWeight) {
      settle(buffer.count - 1);
    }
  }

  /** A row that stands for finished tiles. */
  void hole(TileForest tiles) {
    rows.addHole(rows.depth, tiles);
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
    closes.add(rows.count, label, nameBytes, offset, line);
    rows.openRows[0] = rows.count - 1;
    closedOuter++;
    rows.depth--;
    if (rows.weight + closes.weight(closes.count) >= sizer.limit() || closes.count == MOST_CLOSES) {
      writeCloses();
      review();
    }
  }

  /** Sets the bounds within which a tokenizer fills the buffer. See {@link TokenSink#cursor}. */
  RowCursor lend(int closable, long closableOuter, long lastOffset, long lastLine) {
    rows.use(labels);
    rows.mostWeight = safeOpenWeight;
    rows.lowestLevel = Math.max(safeLevel, rows.top - closable);
    rows.mostRunWeight = sizer.limit();
    rows.mostCloses =
        closes.count > 0 && closes.reaches(lastOffset, lastLine)
            ? (int) Math.min(closes.count + closableOuter, Math.min(closes.room(), MOST_CLOSES - 1))
            : 0;
    rows.text.reserve(
        Math.max(0, safeOpenWeight - rows.weight) / Rows.TEXT_BYTE_WEIGHT + RowCursor.ROOM_BYTES);
    lentWeight = rows.weight;
    lentCloses = closes.count;
    return rows;
  }

  /** Takes the buffer back, and returns how many closes have joined the close run. */
  int takeBack(RowCursor.Places places) {
    int closed = closes.count - lentCloses;
    if (closed > 0) {
      closes.locate(lentCloses, places);
      rows.openRows[0] = closes.starts[closes.count] - 1;
      closedOuter += closed;
    }
    // The last token may have passed the safe weight.
    if (rows.weight > Math.max(safeWeight, lentWeight)
        && rows.depths[rows.count - 1] == rows.depth) {
      settle(rows.count - 1);
    }
    return closed;
  }

  /** Starts inside a run of opens, whose tiles are already in the output. */
  void resume(List<Block> opens) {
    spilled.addAll(opens);
    for (Block block : opens) {
      rows.depth += block.levels();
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
      int most = Math.min(end - level, TileSizer.MOST_UNWATCHED_CLOSES);
      int count = block.tiles().isEmpty() ? levelsWithoutCut(reader, level, most) : 0;
      int joined = rows.count;
      check(reader, level, Math.max(1, count), mismatches);
      reader.appendLevels(level, Math.max(1, count), rows, rows.depth);
      rows.top -= count;
      rows.depth -= count;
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
    rows.depth = 0;
    closedOuter = 0;
    TileForest tiles = beforeSpilled;
    beforeSpilled = new TileForest();
    return tiles;
  }

  private void push(int label, int nameBytes) {
    rows.add(label, rows.depth, nameBytes);
    rows.open();
  }

  private void openAndReview(int label, int nameBytes) {
    if (rows.weight > spillWeight() && rows.top > 0) {
      spill();
    }
    push(label, nameBytes);
    review();
  }

  private void pop() {
    int row = rows.openRows[rows.top];
    rows.close();
    if (rows.top < safeLevel || rows.weight > safeWeight) {
      settle(rows.top == 0 ? row + reload() : row);
    }
  }

  /** An only text becomes its parent's own value, and a long text without content is no node. */
  private void closeAfterText() {
    int row = rows.openRows[rows.top];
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
    int high = rows.count - rows.openRows[rows.top] > 2 ? Math.min(most, rows.top - 1) : 0;
    while (low < high) {
      int middle = (low + high + 1) >>> 1;
      int added = reader.rows.weight(starts[first], starts[first + middle]);
      if (fits(rows.top - middle, sizer.limit() - added)) {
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
      int open = rows.labels[rows.openRows[rows.top - i]];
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
    int forest = rows.openRows[level] + 1;
    return rows.weight(forest, rows.count) <= weight && rows.secondLastHole < forest;
  }

  /** Restores the invariant after rows from the given one on have joined the innermost forest. */
  private void settle(int joined) {
    if (joined < rows.count && !fits(rows.top, sizer.limit())) {
      int forest = rows.openRows[rows.top] + 1;
      if (!sizer.hasLearnt()) {
        sample(forest);
      }
      if (!fits(rows.top, sizer.limit())) {
        cut(forest, joined);
      }
    }
    review();
  }

  /** Folds the start of a forest only to size the first tile, since a slice has only a few. */
  private void sample(int forest) {
    int end = Math.min(forest + SAMPLE_ROWS, rows.count);
    if (rows.holeIn(forest, end) < 0) {
      // Any start of a forest is one too, if its last row is taken for a leaf.
      spare.append(rows, forest, end, 0);
      sizer.learn(workspace.encoder.tryFolding(spare, labels), spare.weight);
      spare.truncate(0);
    }
  }

  private int spillWeight() {
    return sizer.limit() + SPILL_TILES * sizer.base;
  }

  private void review() {
    out.giveWay();
    if (labels.size() > labelLimit || labels.totalBytes() > labelByteLimit) {
      prune();
    }
    sizer.watch(rows);
    int limit = sizer.limit();
    // Closing down to level 0 has to bring back what was spilled.
    int low = Math.min(rows.top, spilled.isEmpty() && beforeSpilled.isEmpty() ? 0 : 1);
    low = Math.max(low, rows.top - TileSizer.MOST_UNWATCHED_CLOSES);
    int high = rows.top;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (fits(middle, limit / 2)) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    safeLevel = low;
    safeWeight = Math.min(rows.weight + STRIDE, rows.weightBefore(rows.openRows[low] + 1) + limit);
    safeOpenWeight = Math.min(safeWeight, spillWeight());
    int mostRows = Math.min(STRIDE, limit) / Rows.ROW_WEIGHT + 2;
    rows.reserve(
        rows.count + mostRows, rows.cellCount + mostRows * (Rows.ROW_WEIGHT / Rows.CELL_WEIGHT));
    reserveLevels(rows.top + mostRows);
  }

  private void reserveLevels(int levels) {
    if (rows.openRows.length < levels + 2 * PlaneWriter.SPARE) {
      rows.openRows = Arrays.copyOf(rows.openRows, 2 * (levels + PlaneWriter.SPARE));
    }
  }

  /** Replaces a forest by a hole, but for a few members at its ends. */
  private void cut(int forest, int joined) {
    int start = afterLeadingMembers(forest);
    int end = beforeTrailingMembers(start);
    spare.append(rows, end, rows.count, 0);
    cut(start, Math.clamp(joined, start, end), end);
    rows.append(spare, 0, spare.count, 0);
    spare.truncate(0);
  }

  /**
   * The first row of a forest's first tree that is large or named like that, or else of the first
   * that is no leaf. It is the forest's first if those are far.
   */
  private int afterLeadingMembers(int forest) {
    int firstWithChild = -1;
    for (int tree = forest; tree < rows.count && areFew(forest, tree); ) {
      int end = tree + 1;
      while (end < rows.count && end - tree <= SMALL_TREE && rows.depths[end] > rows.depth) {
        end++;
      }
      if (isLarge(tree, end)) {
        return firstNamedAlike(forest, tree);
      }
      firstWithChild = firstWithChild < 0 && end > tree + 1 ? tree : firstWithChild;
      tree = end;
    }
    return firstWithChild < 0 ? forest : firstWithChild;
  }

  /**
   * A tree with the label of a large one is a record like that, and no member. Left before the
   * hole, it would give the list's last tile a hole, and such a tile has no paths.
   */
  private int firstNamedAlike(int forest, int large) {
    for (int row = forest; row < large; row++) {
      if (rows.depths[row] == rows.depth
          && rows.depths[row + 1] > rows.depth
          && rows.labels[row] == rows.labels[large]) {
        return row;
      }
    }
    return large;
  }

  /** The row after a forest's last large tree, or else after the last that is no leaf. */
  private int beforeTrailingMembers(int forest) {
    int lastWithChild = -1;
    for (int end = rows.count; end > forest && areFew(end, rows.count); ) {
      int tree = end - 1;
      while (end - tree <= SMALL_TREE && rows.depths[tree] > rows.depth) {
        tree--;
      }
      if (isLarge(tree, end)) {
        return end;
      }
      lastWithChild = lastWithChild < 0 && end > tree + 1 ? end : lastWithChild;
      end = tree;
    }
    return lastWithChild < 0 ? rows.count : lastWithChild;
  }

  private boolean isLarge(int from, int to) {
    for (int row = from; row < to; row++) {
      if (rows.labels[row] == LabelTable.HOLE) {
        return true;
      }
    }
    return to - from > SMALL_TREE;
  }

  private boolean areFew(int from, int to) {
    return to - from <= MOST_KEPT_ROWS && rows.weight(from, to) <= sizer.base / 4;
  }

  /** Replaces the trees from a row on by a hole, and drops those from the end on. */
  private void cut(int forest, int joined, int end) {
    int limit = sizer.limit();
    int earlierHole = rows.holeIn(forest, joined);
    boolean laterHole = rows.holeIn(joined, end) >= 0;
    boolean twoHoles = earlierHole >= 0 && laterHole;
    TileForest tiles = new TileForest();
    int kept = forest;
    int from = forest;
    // Tiles that follow a hole among their siblings join it. Enclosing it instead would turn a
    // long list of records into a chain of tiles.
    if (earlierHole >= 0
        && rows.depths[earlierHole] == rows.depth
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
    sizer.forgetRows();
    rows.addHole(rows.depth, tiles);
  }

  private TileForest encode(int from, int to) {
    if (from == to) {
      return new TileForest();
    }
    int hole = rows.holeIn(from, to);
    TileForest inHole = hole < 0 ? new TileForest() : rows.tilesAt(hole);
    if (hole == from) {
      // Records that follow finished tiles go beside those, so that no query has to cross a hole.
      inHole.append(encode(from + 1, to));
      return inHole;
    }
    TileForest.Entry entry = workspace.encoder.encode(rows, from, to, hole, labels);
    if (entry.weight() >= sizer.base / 2) {
      sizer.learn(workspace.encoder.last(), entry.weight());
    }
    return TileForest.of(entry, inHole);
  }

  /** Moves the levels of the close run from the buffer to the output. No node may be open. */
  private void writeCloses() {
    int after = rows.openRows[0] + 1;
    packCloses();
    spare.append(rows, after, rows.count, 0);
    rows.replaceWith(spare);
    sizer.forgetRows();
    safeWeight = -1;
    safeOpenWeight = -1;
  }

  private void packCloses() {
    Function<ByteWriter, BlockWriter.Place> store =
        bytes -> new BlockWriter.Place(BlobFile.UNFINISHED, out.append(bytes));
    workspace
        .blockWriter
        .from(rows, labels, closes.starts, closes)
        .write(0, closes.count, 2 * sizer.base, store, closeRun);
    closes.clear();
    rows.openRows[0] = -1;
  }

  /** Empties the buffer. */
  private void spill() {
    int middle = rows.openRows[0] + 1;
    packCloses();
    rows.openRows[rows.top + 1] = rows.count;
    beforeSpilled.append(encode(middle, rows.openRows[1]));
    workspace
        .blockWriter
        .from(rows, labels, rows.openRows, null)
        .write(1, rows.top + 1, sizer.base, this::holdOutsideHeap, spilled);
    rows.truncate(0);
    sizer.forgetRows();
    rows.top = 0;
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
      rows.top = block.levels();
      reserveLevels(rows.top);
      int[] starts = reader.levels.starts;
      Rows.shift(starts, block.skipped(), rows.openRows, 1, rows.top, -starts[block.skipped()]);
      if (block.skipped() == 0) {
        Rows front = reader.rows;
        front.truncate(starts[rows.top]);
        Rows.shift(
            front.depths, 0, front.depths, 0, front.count, rows.depth - rows.top - front.depths[0]);
        return prepend(front);
      }
      reader.appendLevels(block.skipped(), rows.top, spare, rows.depth - rows.top);
    } else if (!beforeSpilled.isEmpty()) {
      spare.addHole(rows.depth, beforeSpilled);
      beforeSpilled = new TileForest();
    } else {
      return 0;
    }
    return prepend(spare);
  }

  private int prepend(Rows earlier) {
    int added = earlier.count;
    earlier.append(rows, 0, rows.count, 0);
    rows.replaceWith(earlier);
    sizer.forgetRows();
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
