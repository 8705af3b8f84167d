package io.spinecut.tree.write;

import io.spinecut.tree.JsonType;
import io.spinecut.tree.LabelTest;
import io.spinecut.tree.NodeKind;
import io.spinecut.tree.Tags;
import io.spinecut.tree.bits.ByteTable;
import io.spinecut.tree.write.NodePath.Branch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Gives each row and cell of a tile its {@link Branch}, and counts them. No loop branches on the
 * shape, which would take most of its time. Rows without a path have the branch and the path 0
 * here, so any other has its number plus one.
 */
final class PathSorter {
  static final int MAX_PATHS = 1024;
  private static final int MAX_DEPTH = 32;
  private static final int MAX_BRANCHES = (MAX_PATHS + 2) * JsonType.values().length;
  private static final int RECENT_BITS = 12;
  private static final long WITH_PATHS =
      Tags.all(NodeKind.ELEMENT) | Tags.all(NodeKind.DOCUMENT) | Tags.all(NodeKind.ATTRIBUTE);

  /** In place of the path of a parent whose children have none. */
  private static final int CLOSED = -1;

  final List<NodePath> paths = new ArrayList<>();
  final List<Branch> branches = new ArrayList<>();
  short[] ofRow = {};
  short[] ofCell = {};

  /** By cell, the last before it of the same branch, or -1. */
  int[] earlierCells = {};

  private final ByteTable steps = new ByteTable();
  private final ByteTable names = new ByteTable();
  private final Map<Long, NodePath> byParentAndName = new HashMap<>();
  private final NodePath top = new NodePath();
  private final long[] recentSteps = new long[1 << RECENT_BITS];
  private final short[] recentBranches = new short[1 << RECENT_BITS];

  // By depth, the parent's path and row.
  private final int[] pathAbove = new int[MAX_DEPTH + 2];
  private final int[] rowAbove = new int[MAX_DEPTH + 2];

  // By branch: its path, the same as its children see it, and its cells.
  private final short[] pathOf = new short[MAX_BRANCHES];
  private final short[] asParent = new short[MAX_BRANCHES];
  private final int[] values = new int[MAX_BRANCHES];
  private final int[] lastCells = new int[MAX_BRANCHES];

  // By path. A count has the nodes in its low half, and those that follow a sibling in its high.
  private final long[] counts = new long[MAX_PATHS + 2];
  private final int[] lastParents = new int[MAX_PATHS + 2];

  private Forest forest = new Forest(new Rows(), 0, 0, -1, new LabelTable());
  private Set<Integer> closed = Set.of();
  private int mostPaths;

  /** Starts on a tile, given the hashes of the paths that are closed. */
  void begin(Forest tile, int most, Set<Integer> closedHashes) {
    forest = tile;
    mostPaths = most;
    closed = closedHashes;
    int cells = tile.rows().firstCell(tile.to()) - tile.rows().firstCell(tile.from());
    if (ofRow.length < tile.size()) {
      ofRow = new short[tile.size() + tile.size() / 4];
    }
    if (ofCell.length < cells) {
      ofCell = new short[cells + cells / 4];
      earlierCells = new int[ofCell.length];
    }
    steps.clear(branches.size());
    names.clear(0);
    byParentAndName.clear();
    Arrays.fill(counts, 0, paths.size() + 1, 0);
    paths.clear();
    branches.clear();
    Arrays.fill(recentSteps, Long.MAX_VALUE);
    asParent[0] = CLOSED;
  }

  /**
   * Sorts the next rows, counted from the tile's first. False if the paths get too many or deep.
   */
  boolean sort(int from, int to) {
    for (int row = sortKnown(from, to); row < to; row = sortKnown(row, to)) {
      int[] depths = forest.rows().depths;
      int depth = Math.min(depths[forest.from() + row] - depths[forest.from()], MAX_DEPTH);
      int branch = search(pathAbove[depth], forest.rows().labels[forest.from() + row]);
      if (paths.size() > mostPaths || (branch > 0 && depth == MAX_DEPTH)) {
        countNodes(from, row);
        return false;
      }
    }
    countNodes(from, to);
    return sortCells(from, to);
  }

  /** Stops at the first step that isn't recent. */
  private int sortKnown(int from, int to) {
    int[] labels = forest.rows().labels;
    int[] depths = forest.rows().depths;
    int first = forest.from();
    for (int row = from, topDepth = depths[first]; row < to; row++) {
      int depth = Math.min(depths[first + row] - topDepth, MAX_DEPTH);
      long step = step(pathAbove[depth], labels[first + row]);
      if (recentSteps[slot(step)] != step) {
        return row;
      }
      short branch = recentBranches[slot(step)];
      ofRow[row] = branch;
      pathAbove[depth + 1] = asParent[branch];
    }
    return to;
  }

  /** In a loop of its own, no look-up of a step waits to learn where these stores go. */
  private void count(int from, int to) {
    int[] depths = forest.rows().depths;
    int first = forest.from();
    for (int row = from, topDepth = depths[first]; row < to; row++) {
      int depth = Math.min(depths[first + row] - topDepth, MAX_DEPTH);
      int path = pathOf[ofRow[row]];
      int parent = rowAbove[depth];
      long count = counts[path] + (1 | (long) (((lastParents[path] ^ parent) - 1) >>> 31) << 32);
      rowAbove[depth + 1] = row;
      counts[path] = count;
      lastParents[path] = parent;
    }
  }

  private void countNodes(int from, int to) {
    count(from, to);
    for (NodePath path : paths) {
      path.nodes = (int) counts[path.number + 1];
      path.repeats = path.depth > 0 && counts[path.number + 1] > path.nodes;
      path.level = path.repeats || path.depth == 0 ? path : path.parent.level;
    }
  }

  /** The same for the cells of those rows. */
  private boolean sortCells(int fromRow, int toRow) {
    Rows rows = forest.rows();
    int from = forest.from();
    int first = rows.firstCell(from);
    for (int cell = rows.firstCell(from + fromRow) - first,
            end = rows.firstCell(from + toRow) - first;
        cell < end;
        cell++) {
      int row = rows.cellRows[first + cell];
      int label = rows.cellLabels[first + cell];
      int branch = ofRow[row - from];
      if (label != rows.labels[row] && branch > 0) {
        long step = step(pathOf[branch], label);
        branch =
            recentSteps[slot(step)] == step
                ? recentBranches[slot(step)]
                : search(pathOf[branch], label);
        if (paths.size() > mostPaths) {
          return false;
        }
      }
      ofCell[cell] = (short) branch;
      earlierCells[cell] = lastCells[branch];
      lastCells[branch] = cell;
      values[branch]++;
    }
    for (Branch branch : branches) {
      branch.values = values[branch.number + 1];
      branch.lastCell = lastCells[branch.number + 1];
    }
    return true;
  }

  /** All steps below a closed path are one. */
  private static long step(int parent, int label) {
    return (long) parent << 32 | label | parent >> 31;
  }

  private static int slot(long step) {
    return (int) (step * ByteTable.MULTIPLIER >>> -RECENT_BITS);
  }

  private int search(int parent, int label) {
    int branch = 0;
    long step = step(parent, label);
    if (parent != CLOSED && (WITH_PATHS >>> forest.table().tag(label) & 1) != 0) {
      // As a key of six bytes.
      branch = steps.internShort(0, 1L << 48 | step) + 1;
      if (branch > branches.size()) {
        addBranch(parent == 0 ? top : paths.get(parent - 1), label);
      }
    }
    recentSteps[slot(step)] = step;
    recentBranches[slot(step)] = (short) branch;
    return branch;
  }

  private void addBranch(NodePath parent, int label) {
    LabelTable table = forest.table();
    NodeKind kind = Tags.kind(table.tag(label));
    int name = names.intern(kind.ordinal(), table.bytes(), table.start(label), table.end(label));
    NodePath path =
        byParentAndName.computeIfAbsent(
            (long) parent.number << 32 | name, _ -> addPath(parent, name, label));
    branches.add(new Branch(branches.size(), path, label));
    path.branches.add(branches.getLast());
    values[branches.size()] = 0;
    lastCells[branches.size()] = -1;
    pathOf[branches.size()] = (short) (path.number + 1);
    asParent[branches.size()] = (short) (path.isClosed ? CLOSED : path.number + 1);
  }

  private NodePath addPath(NodePath parent, int name, int label) {
    LabelTable table = forest.table();
    int hash = LabelTest.hash(table.bytes(), table.start(label), table.end(label));
    boolean isItem =
        parent.branches.stream().anyMatch(it -> Tags.type(table.tag(it.label)) == JsonType.ARRAY);
    NodePath path = new NodePath(paths.size(), parent, name, hash, isItem);
    if (table.tag(label) == Tags.ATTRIBUTE) {
      // Cells are sorted after the other paths have got their levels.
      path.level = parent.level;
    } else {
      path.isClosed = closed.contains(path.hash);
      parent.children++;
    }
    paths.add(path);
    lastParents[paths.size()] = Integer.MAX_VALUE;
    return path;
  }
}
