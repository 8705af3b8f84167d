package io.spinecut.tree;

import java.lang.foreign.Arena;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Cuts a forest into tiles as its tokens arrive, in bounded memory at any depth.
 *
 * <p>Rows wait in preorder. Whenever a node closes, it and its earlier siblings form a forest at
 * the end of the buffer. Once that forest is too heavy, or has two holes, it is encoded and
 * replaced by one hole row. So every forest that waits is lighter than a tile and has at most one
 * hole, and the buffer is always a run of opens, each followed by such a forest. When that run
 * grows long, it is spilled as {@link Block}s, which come back one at a time as their levels close.
 */
final class Tiler {
  /** The buffer spills when it weighs this many tiles. */
  private static final int SPILL_TILES = 3;

  private static final int LABELS_BEFORE_PRUNING = 1 << 16;
  private static final int LABEL_BYTES_BEFORE_PRUNING = 1 << 22;

  private final int limit;
  private final TileEncoder encoder;
  private final List<Block> spilled = new ArrayList<>();
  private final BlockWriter spillWriter;
  private final BlockReader spillReader = new BlockReader();
  private Rows rows = new Rows();
  private Rows spare = new Rows();
  private LabelTable labels = new LabelTable();
  private int labelLimit = LABELS_BEFORE_PRUNING;
  private int labelByteLimit = LABEL_BYTES_BEFORE_PRUNING;

  /** The tiles that come before the first spilled open. */
  private TileForest beforeSpilled = new TileForest();

  /** Slot 0 is -1, and the rest are the rows of the open nodes that are in the buffer. */
  private int[] openRows = {-1, 0};

  private int top;
  private int depth;

  Tiler(TileLimits limits, TileEncoder encoder, Arena arena) {
    this.limit = limits.rows() * Rows.ROW_WEIGHT;
    this.encoder = encoder;
    this.spillWriter = new BlockWriter(arena, spilled, limit);
  }

  int weightLimit() {
    return limit;
  }

  /** How many nodes are open. */
  int depth() {
    return depth;
  }

  LabelTable labels() {
    return labels;
  }

  /**
   * The table, after dropping the labels of finished rows if they are many. It may be a new one.
   */
  LabelTable prunedLabels() {
    if (labels.size() > labelLimit || labels.totalBytes() > labelByteLimit) {
      prune();
    }
    return labels;
  }

  /** The label of the innermost open node. */
  int innermost() {
    return rows.labels[openRows[top]];
  }

  void open(int label, int nameBytes) {
    if (rows.weight > SPILL_TILES * limit && top > 0) {
      spill();
    }
    push(rows.count);
    rows.add(label, depth++, nameBytes);
  }

  void attribute(int label, int nameBytes, byte[] value, int start, int end) {
    rows.addCell(label, nameBytes, value, start, end);
  }

  /** A childless row and its own value. */
  void leaf(int label, int nameBytes, byte[] value, int start, int end) {
    int row = rows.count;
    rows.add(label, depth, nameBytes);
    if (start < end) {
      rows.addCell(label, 0, value, start, end);
    }
    settle(row);
  }

  /** A row that stands for finished tiles. */
  void hole(TileForest tiles) {
    rows.addHole(depth, tiles);
    settle(rows.count - 1);
  }

  /** Appends the forest of the next level of a close run. */
  void forest(BlockReader closes) {
    int row = rows.count;
    closes.readLevel(rows, depth, labels);
    if (rows.count > row) {
      settle(row);
    }
  }

  void close() {
    int row = openRows[top--];
    depth--;
    int size = rows.count - row;
    if (size == 2 && rows.labels[row + 1] <= LabelTable.NOTE_FRAGMENT) {
      if (rows.labels[row] != LabelTable.DOCUMENT) {
        rows.foldLastRow();
      }
    } else if (rows.labels[row] == LabelTable.TEXT && size == 1) {
      rows.truncate(row);
      size = 0;
    }
    if (top == 0) {
      row += reload();
    }
    if (size > 0) {
      settle(row);
    }
  }

  /** Starts inside a run of opens, whose tiles are already in the output. */
  void resume(List<Block> opens) {
    spilled.addAll(opens);
    for (Block block : opens) {
      depth += block.levels();
    }
    reload();
  }

  /** Moves the rows, of which none is open, to the next level of a close run. */
  void drainTo(BlockWriter closes) {
    closes.writeForest(rows, labels);
    if (rows.count > 0) {
      rows.truncate(0);
    }
  }

  /** Ends the forest: returns the tiles before the first open node, and hands over the open run. */
  TileForest finish(List<Block> opens) {
    spill();
    opens.addAll(spilled);
    spilled.clear();
    depth = 0;
    TileForest tiles = beforeSpilled;
    beforeSpilled = new TileForest();
    return tiles;
  }

  private void push(int row) {
    if (++top == openRows.length) {
      openRows = Arrays.copyOf(openRows, 2 * top);
    }
    openRows[top] = row;
  }

  /** Restores the invariant after rows from the given one on have joined the innermost forest. */
  private void settle(int joined) {
    int forest = openRows[top] + 1;
    if (rows.weight - rows.weightsBefore[forest] > limit || rows.secondLastHole >= forest) {
      cut(forest, joined);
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
    return TileForest.of(encoder.encode(rows, from, to, hole, labels), inHole);
  }

  /** Empties the buffer. */
  private void spill() {
    int firstOpen = top == 0 ? rows.count : openRows[1];
    beforeSpilled.append(encode(0, firstOpen));
    spillWriter.writeOpens(rows, openRows, top, labels);
    rows.truncate(0);
    top = 0;
  }

  /** Puts what was spilled last back in front of the buffer, and returns how many rows that is. */
  private int reload() {
    if (spilled.isEmpty() && beforeSpilled.isEmpty()) {
      return 0;
    }
    Rows loaded = spare;
    loaded.truncate(0);
    if (spilled.isEmpty()) {
      loaded.addHole(depth, beforeSpilled);
      beforeSpilled = new TileForest();
    } else {
      Block block = spilled.removeLast();
      spillReader.open(block);
      if (openRows.length <= block.levels()) {
        openRows = Arrays.copyOf(openRows, 2 * block.levels());
      }
      top = block.levels();
      spillReader.readOpens(top, loaded, depth - top, labels, openRows);
    }
    int added = loaded.count;
    loaded.append(rows, 0);
    spare = rows;
    rows = loaded;
    return added;
  }

  private void prune() {
    LabelTable pruned = new LabelTable();
    rows.relabel(labels, pruned);
    labels = pruned;
    labelLimit = Math.max(LABELS_BEFORE_PRUNING, 2 * pruned.size());
    labelByteLimit = Math.max(LABEL_BYTES_BEFORE_PRUNING, 2 * pruned.totalBytes());
  }
}
