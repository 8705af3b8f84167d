package io.spinecut.tree.write;

import io.spinecut.tree.bits.Bits;
import java.util.ArrayList;
import java.util.List;

/** One of the {@linkplain io.spinecut.tree.TilePaths paths} of the tile that is being encoded. */
final class NodePath {
  private static final long[] NO_ROWS = {};

  /** Those of a path's nodes that have one label. */
  static final class Branch {
    final int number;
    final NodePath path;

    int label;
    int values;

    /** The last of its cells, from which {@link PathSorter#earlierCells} leads to the others. */
    int lastCell = -1;

    /** Whether a {@link PairSplitter} has given some of its values other labels. */
    boolean isSplit;

    long[] rows = NO_ROWS;
    long[] rowsWithValues = NO_ROWS;

    Branch(int number, NodePath path, int label) {
      this.number = number;

      this.path = path;
      this.label = label;
    }

    int[] listRowsWithValues() {
      int[] listed = new int[values + 2 * Long.SIZE];
      var _ = Bits.list(rowsWithValues, path.rows(), listed);
      return listed;
    }
  }

  /** -1 for what lies above the tile's roots, which is its own parent. */
  final int number;

  final NodePath parent;
  final int depth;

  /** The same for equal names of one kind. */
  final int name;

  /** The same in every tile, and never 0. */
  final int hash;

  /** Whether its last two names come earlier on it too, or that holds for a path above it. */
  final boolean recurs;

  final List<Branch> branches = new ArrayList<>(1);

  int nodes;
  boolean repeats;
  boolean isClosed;

  /** How many paths of elements it is the parent of. */
  int children;

  /** The path whose nodes are this one's rows: itself, or one above it. */
  NodePath level = this;

  long[] holders = NO_ROWS;
  long[] firsts = NO_ROWS;
  long[] parents = NO_ROWS;

  /** What lies above the roots. */
  NodePath() {
    number = -1;
    parent = this;
    depth = -1;
    name = -1;
    hash = 1;
    recurs = false;
  }

  NodePath(int number, NodePath parent, int name, int nameHash, boolean isItem) {
    this.number = number;
    this.parent = parent;
    this.name = name;
    depth = parent.depth + 1;
    hash = (Integer.rotateLeft(parent.hash, 13) * 31 + nameHash) | 1;
    boolean isAgain = false;
    for (NodePath above = parent; above.depth > 0 && !isItem; above = above.parent) {
      isAgain |= above.name == name && above.parent.name == parent.name;
    }
    recurs = isAgain || parent.recurs;
  }

  int rows() {
    return level.nodes;
  }

  int values() {
    return branches.stream().mapToInt(branch -> branch.values).sum();
  }

  /** How many words {@link #makeMasks} takes at most. */
  long words() {
    return Bits.words(parent.rows()) + (long) Bits.words(rows()) * (2 + 3 * branches.size());
  }

  void makeMasks() {
    int words = Bits.words(rows());
    holders = new long[repeats ? Bits.words(parent.rows()) : 0];
    firsts = new long[repeats ? words : 0];
    parents = new long[words];
    for (Branch branch : branches) {
      branch.rows = new long[words];
      branch.rowsWithValues = new long[branch.values > 0 ? words : 0];
    }
  }
}
