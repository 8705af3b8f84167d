package io.spinecut.tree.write;

import static java.util.Objects.requireNonNull;

import io.spinecut.tree.JsonType;
import io.spinecut.tree.LabelTest;
import io.spinecut.tree.NodeKind;
import io.spinecut.tree.Tags;
import io.spinecut.tree.bits.Bits;
import io.spinecut.tree.bits.ByteTable;
import io.spinecut.tree.format.v3.TileHeader;
import io.spinecut.tree.write.NodePath.Branch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Sorts the nodes of a tile by {@linkplain io.spinecut.tree.TilePaths path}, before any is folded.
 * One pass finds the paths and which of them repeat, and a second marks their rows.
 *
 * <p>Keys that are data would make too many paths. The path above them is then closed, and the
 * first pass starts again.
 *
 * <p>Where paths with values share a name, the frequent ones get labels of their own, and so their
 * own columns, ranges and dictionaries.
 */
final class PathFinder {
  private static final int MAX_PATHS = 1024;
  private static final int MAX_DEPTH = 32;

  /** A tile may have so many paths, and one more for each so many of its rows. */
  private static final int ROWS_PER_PATH = 64;

  /** With more than one row in so many on paths that recur, it holds trees and not records. */
  private static final int RECURRING_SHARE = 16;

  /** The most that the masks take while they are made: 2 MiB. */
  private static final int MAX_WORDS = 1 << 18;

  /** A path with a value for each so many of the tile's rows is frequent. */
  private static final int FREQUENT = 1024;

  private static final int MAX_KEPT_APART = 96;

  /** A path with fewer kinds of children isn't closed. */
  private static final int MANY_CHILDREN = 16;

  private static final int MAX_CLOSED = 6;

  private static final long WITH_PATHS =
      Tags.all(NodeKind.ELEMENT) | Tags.all(NodeKind.DOCUMENT) | Tags.all(NodeKind.ATTRIBUTE);

  private static final int RECENT = 512;

  /** A tile is taken for flat if so many of its first rows are. */
  private static final int SAMPLE = 8192;

  final List<NodePath> paths = new ArrayList<>();

  /** By cell of the tile, the last before it of the same branch, or -1. */
  int[] earlierCells = {};

  private final ByteTable steps = new ByteTable();
  private final ByteTable names = new ByteTable();
  private final Map<Long, NodePath> byParentAndName = new HashMap<>();
  private final NodePath[] above = new NodePath[MAX_DEPTH + 2];
  private final Branch[] branches = new Branch[(MAX_PATHS + 1) * JsonType.values().length];

  /** The hashes of the paths that are closed. */
  private final Set<Integer> closed = new HashSet<>();

  private final @Nullable Branch[] recent = new Branch[RECENT];
  private LabelTable table = new LabelTable();
  private int branchCount;
  private int firstCell;

  // The number of each row's and each cell's branch. A row without a path has -1.
  private short[] ofRow = {};
  private short[] ofCell = {};

  /** Returns whether the tile is worth storing with its paths. If so, it may change its labels. */
  boolean find(Forest forest) {
    if (forest.hole() >= 0) {
      return false;
    }
    closed.clear();
    while (!sort(forest)) {
      if (paths.size() <= mostPaths(forest) || !closeWidest()) {
        return false;
      }
    }
    if (isFlat() || paths.stream().mapToLong(NodePath::words).sum() > MAX_WORDS) {
      return false;
    }
    paths.forEach(NodePath::makeMasks);
    keepApart(Math.max(2, forest.size() / FREQUENT));
    mark(forest);
    return true;
  }

  private static int mostPaths(Forest forest) {
    return Math.min(MAX_PATHS, ROWS_PER_PATH + forest.size() / ROWS_PER_PATH);
  }

  /** Closes the path with the most children that few of its nodes have, if there is one. */
  private boolean closeWidest() {
    int[] rare = new int[paths.size() + 1];
    paths.forEach(
        path -> rare[path.parent.number + 1] += 2 * path.nodes <= path.parent.nodes ? 1 : 0);
    Optional<NodePath> widest =
        paths.stream()
            .filter(path -> path.depth > 0 && path.children >= MANY_CHILDREN)
            .max(
                Comparator.comparingInt(path -> rare[path.number + 1] * MAX_PATHS + path.children));
    return widest.isPresent() && closed.size() < MAX_CLOSED && closed.add(widest.get().hash);
  }

  private void clear(Forest forest) {
    paths.clear();
    table = forest.table();
    firstCell = forest.rows().firstCell(forest.from());
    int cells = forest.rows().firstCell(forest.to()) - firstCell;
    if (ofRow.length < forest.size()) {
      ofRow = new short[forest.size() + forest.size() / 4];
    }
    if (ofCell.length < cells) {
      ofCell = new short[cells + cells / 4];
      earlierCells = new int[ofCell.length];
    }
    steps.clear(branchCount);
    names.clear(0);
    byParentAndName.clear();
    Arrays.fill(branches, 0, branchCount, null);
    branchCount = 0;
    Arrays.fill(recent, null);
    Arrays.fill(above, new NodePath());
    forest.rows().markEnd();
  }

  /** Gives each node its branch. It gives up as soon as the tile turns out not to hold records. */
  private boolean sort(Forest forest) {
    clear(forest);
    Rows rows = forest.rows();
    int from = forest.from();
    int top = rows.depths[from];
    int mostPaths = mostPaths(forest);
    int deepest = Integer.MAX_VALUE;
    int recurring = -ROWS_PER_PATH;
    int sorted = 0;
    for (int row = from, cell = firstCell, end = forest.to(); row < end; row++) {
      int label = rows.labels[row];
      int depth = rows.depths[row] - top;
      Branch own =
          depth > deepest || label == LabelTable.TEXT ? null : branchOf(above[depth], label);
      if (own == null) {
        ofRow[row - from] = -1;
        cell = cellAfter(rows, row, cell);
        continue;
      }
      NodePath path = own.path;
      ofRow[row - from] = own.number;
      if (rows.depths[row + 1] > rows.depths[row]) {
        above[depth + 1] = path;
      }
      deepest = path.isClosed ? depth : Integer.MAX_VALUE;
      path.nodes++;
      path.repeats |= path.parentsNodes == path.parent.nodes;
      path.parentsNodes = path.parent.nodes;
      for (; rows.cellRows[cell] == row && paths.size() <= mostPaths; cell++) {
        addCell(
            cell - firstCell,
            rows.cellLabels[cell] == label
                ? own
                : requireNonNull(branchOf(path, rows.cellLabels[cell])));
      }
      if (depth == MAX_DEPTH
          || paths.size() > mostPaths
          || (++sorted == SAMPLE && isFlat())
          || (path.recurs && RECURRING_SHARE * ++recurring > row - from)) {
        return false;
      }
    }
    for (NodePath path : paths) {
      path.repeats &= path.depth > 0;
      path.level = path.repeats || path.depth == 0 ? path : path.parent.level;
    }
    return true;
  }

  private static int cellAfter(Rows rows, int row, int first) {
    int cell = first;
    while (rows.cellRows[cell] == row) {
      cell++;
    }
    return cell;
  }

  private void addCell(int cell, Branch branch) {
    ofCell[cell] = branch.number;
    earlierCells[cell] = branch.lastCell;
    branch.lastCell = cell;
    branch.values++;
  }

  /** Null if such a node has no path. Most labels have one parent, and need no search. */
  private @Nullable Branch branchOf(NodePath parent, int label) {
    return recent[label & (RECENT - 1)] instanceof Branch last
            && last.label == label
            && last.above.equals(parent)
        ? last
        : search(parent, label);
  }

  private @Nullable Branch search(NodePath parent, int label) {
    if ((WITH_PATHS >>> table.tag(label) & 1) == 0) {
      return null;
    }
    // As a key of six bytes.
    int number = steps.internShort(0, 1L << 48 | (parent.number + 1L) << 32 | label);
    if (number == branchCount) {
      addBranch(parent, label);
    }
    recent[label & (RECENT - 1)] = branches[number];
    return branches[number];
  }

  private void addBranch(NodePath parent, int label) {
    int start = table.start(label);
    int end = table.end(label);
    int name = names.intern(Tags.kind(table.tag(label)).ordinal(), table.bytes(), start, end);
    NodePath path =
        byParentAndName.computeIfAbsent(
            (long) parent.number << 32 | name,
            _ -> {
              int hash = LabelTest.hash(table.bytes(), start, end);
              paths.add(new NodePath(paths.size(), parent, name, hash, hasArrays(parent)));
              paths.getLast().isClosed =
                  closed.contains(paths.getLast().hash) && table.tag(label) != Tags.ATTRIBUTE;
              parent.children += table.tag(label) == Tags.ATTRIBUTE ? 0 : 1;
              return paths.getLast();
            });
    path.branches.add(new Branch((short) branchCount, path, label));
    branches[branchCount++] = path.branches.getLast();
  }

  private boolean hasArrays(NodePath path) {
    return path.branches.stream().anyMatch(it -> Tags.type(table.tag(it.label)) == JsonType.ARRAY);
  }

  /** Whether nearly all nodes are roots and their fields, which lanes serve as well. */
  private boolean isFlat() {
    BitSet areRows = new BitSet();
    for (NodePath path : paths) {
      areRows.set(path.number, path.repeats || path.isClosed);
      areRows.set(Math.max(0, path.parent.number));
    }
    long balance = 0;
    for (NodePath path : paths) {
      balance += path.depth == 0 ? path.nodes : areRows.get(path.number) ? -3L * path.nodes : 0;
    }
    return balance >= 0;
  }

  /** Gives new labels to the paths with at least so many values whose name others may have too. */
  private void keepApart(int fewest) {
    int[] sharers = new int[names.size()];
    int[] apart = new int[names.size()];
    paths.forEach(path -> sharers[path.name] += Math.min(1, path.values()));
    paths.stream()
        .filter(path -> (sharers[path.name] > 1 || !closed.isEmpty()) && path.values() >= fewest)
        .sorted(Comparator.comparingInt(path -> -path.values()))
        .limit(MAX_KEPT_APART)
        .forEachOrdered(path -> {
          if (++apart[path.name] < TileHeader.MAX_LANE_COLUMNS) {
            path.branches.forEach(branch -> branch.label = table.twin(branch.label, path.hash));
          }
        });
  }

  private void mark(Forest forest) {
    Rows rows = forest.rows();
    int from = forest.from();
    for (int row = from, cell = firstCell, end = forest.to(); row < end; row++) {
      if (ofRow[row - from] < 0) {
        cell = cellAfter(rows, row, cell);
        continue;
      }
      Branch branch = branches[ofRow[row - from]];
      int own = branch.path.advance();
      rows.labels[row] = branch.label;
      Bits.set(branch.rows, own);
      if (rows.depths[row + 1] > rows.depths[row] && row + 1 < end) {
        Bits.set(branch.path.parents, own);
      }
      for (; rows.cellRows[cell] == row; cell++) {
        Branch holder = branches[ofCell[cell - firstCell]];
        rows.cellLabels[cell] = holder.label;
        Bits.set(holder.rowsWithValues, own);
      }
    }
  }
}
