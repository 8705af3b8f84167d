package io.spinecut.tree.write;

import io.spinecut.tree.bits.Bits;
import io.spinecut.tree.write.NodePath.Branch;
import java.util.Arrays;

/**
 * Fills the masks of the paths that a {@link PathSorter} has found, and gives rows and cells the
 * labels of their branches. It numbers them as that does, and doesn't branch on the shape either.
 */
final class PathMarker {
  /** What a node of a branch changes. */
  private static final class Targets {
    /** The path that has its rows, and that of its parent's. */
    int level;

    int parentLevel;

    /** 1 if it has a row of its own, and if it is an item of a run. Otherwise 0. */
    int isRow;

    int isItem;

    /** Its label's bits that change. */
    int relabelling;

    /** The masks of the nodes without and with children. */
    long[][] rows = {new long[1], new long[1]};

    long[] values = rows[0];
    long[] holders = rows[0];
    long[] firsts = rows[0];
  }

  private static final int BATCH = 4096;

  private final PathSorter sorted;
  private Targets[] targets = {};

  /** By level, the row of its latest node. */
  private int[] latest = {};

  // For a batch of rows: each one's row on its path, the items among them, and their parents' rows.
  private final int[] ownRows = new int[BATCH];
  private final int[] items = new int[BATCH + 1];
  private final int[] parents = new int[BATCH + 1];

  PathMarker(PathSorter sorted) {
    this.sorted = sorted;
  }

  /** Takes each branch's label in the rows, where it now has another. */
  void mark(Forest forest, int[] formerLabels) {
    sorted.paths.forEach(NodePath::makeMasks);
    targets = new Targets[sorted.branches.size() + 1];
    Arrays.setAll(
        targets,
        at ->
            at == 0 ? new Targets() : targetsOf(sorted.branches.get(at - 1), formerLabels[at - 1]));
    latest = new int[sorted.paths.size() + 1];
    Arrays.fill(latest, 1, latest.length, -1);
    forest.rows().markEnd();
    for (int from = 0; from < forest.size(); from += BATCH) {
      int to = Math.min(from + BATCH, forest.size());
      markItems(from, markRows(forest, from, to));
      markCells(forest, from, to);
    }
    for (Branch branch : sorted.branches) {
      long[] withChildren = targets[branch.number + 1].rows[1];
      Bits.or(withChildren, branch.rows, branch.path.rows());
      Bits.or(withChildren, branch.path.parents, branch.path.rows());
    }
  }

  private static Targets targetsOf(Branch branch, int formerLabel) {
    NodePath path = branch.path;
    Targets own = new Targets();
    own.level = path.level.number + 1;
    own.parentLevel = path.parent.level.number + 1;
    own.isRow = path.level.equals(path) ? 1 : 0;
    own.isItem = path.repeats ? 1 : 0;
    own.relabelling = branch.label ^ formerLabel;
    own.rows = new long[][] {branch.rows, new long[branch.rows.length]};
    own.values = branch.rowsWithValues;
    own.holders = path.holders;
    own.firsts = path.firsts;
    return own;
  }

  /** Returns how many are items. The row after a tile is no deeper than its roots. */
  private int markRows(Forest forest, int from, int to) {
    int[] labels = forest.rows().labels;
    int[] depths = forest.rows().depths;
    int count = 0;
    for (int row = from, first = forest.from(); row < to; row++) {
      Targets own = targets[sorted.ofRow[row]];
      int place = latest[own.level] + own.isRow;
      latest[own.level] = place;
      ownRows[row - from] = place;
      labels[first + row] ^= own.relabelling;
      Bits.set(own.rows[(depths[first + row] - depths[first + row + 1]) >>> 31], place);
      items[count] = row - from;
      parents[count] = latest[own.parentLevel];
      count += own.isItem;
    }
    return count;
  }

  private void markItems(int from, int count) {
    for (int at = 0; at < count; at++) {
      Targets own = targets[sorted.ofRow[from + items[at]]];
      int place = ownRows[items[at]];
      int parent = parents[at];
      own.firsts[place >>> 6] |= (~own.holders[parent >>> 6] >>> parent & 1) << place;
      Bits.set(own.holders, parent);
    }
  }

  private void markCells(Forest forest, int from, int to) {
    Rows rows = forest.rows();
    int first = rows.firstCell(forest.from());
    int firstRow = forest.from() + from;
    for (int cell = rows.firstCell(firstRow), end = rows.firstCell(forest.from() + to);
        cell < end;
        cell++) {
      Targets own = targets[sorted.ofCell[cell - first]];
      rows.cellLabels[cell] ^= own.relabelling;
      Bits.set(own.values, ownRows[rows.cellRows[cell] - firstRow]);
    }
  }
}
