package io.spinecut.tree.write;

import io.spinecut.tree.format.v3.TileHeader;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Decides which {@linkplain io.spinecut.tree.TilePaths paths} a tile gets, before any node is
 * folded. One pass finds the paths and which of them repeat, and a second marks their rows.
 *
 * <p>Keys that are data would make too many paths. The path above them is then closed, and the
 * first pass starts again.
 *
 * <p>Where paths with values share a name, the frequent ones get labels of their own, and so their
 * own columns, ranges and dictionaries.
 */
final class PathFinder {
  /** A tile may have so many paths, and one more for each so many of its rows. */
  private static final int ROWS_PER_PATH = 64;

  /** With more than one node in so many on paths that recur, it holds trees and not records. */
  private static final int RECURRING_SHARE = 16;

  /** A path with a value for each so many of the tile's rows is frequent. */
  private static final int FREQUENT = 1024;

  private static final int MAX_KEPT_APART = 96;

  /** A path with fewer kinds of children isn't closed. */
  private static final int MANY_CHILDREN = 16;

  private static final int MAX_CLOSED = 6;

  /** The most that the masks take while they are made: 2 MiB. */
  private static final int MAX_WORDS = 1 << 18;

  /** A tile is given up if so many of its first rows aren't nested records. */
  private static final int SAMPLE = 4096;

  final PathSorter sorter = new PathSorter();
  private final PathMarker marker = new PathMarker(sorter);
  private final PairSplitter pairs = new PairSplitter(sorter);
  private final List<NodePath> paths = sorter.paths;

  /** The hashes of the paths that are closed. */
  private final Set<Integer> closed = new HashSet<>();

  /** Returns whether the tile is worth storing with its paths. If so, it may change its labels. */
  boolean find(Forest forest) {
    if (forest.hole() >= 0) {
      return false;
    }
    closed.clear();
    int most = Math.min(PathSorter.MAX_PATHS, ROWS_PER_PATH + forest.size() / ROWS_PER_PATH);
    while (!sort(forest, most)) {
      if (paths.size() <= most || !closeWidest()) {
        return false;
      }
    }
    if (paths.stream().mapToLong(NodePath::words).sum() > MAX_WORDS) {
      return false;
    }
    int[] labels = sorter.branches.stream().mapToInt(branch -> branch.label).toArray();
    int fewest = Math.max(2, forest.size() / FREQUENT);
    int[] apart = keepApart(fewest, forest.table());
    marker.mark(forest, labels);
    splitPairs(forest, fewest, apart);
    return true;
  }

  private boolean sort(Forest forest, int most) {
    int sample = Math.min(SAMPLE, forest.size());
    sorter.begin(forest, most, closed);
    return sorter.sort(0, sample)
        && areNestedRecords()
        && sorter.sort(sample, forest.size())
        && areNestedRecords();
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
                Comparator.<NodePath>comparingInt(path -> rare[path.number + 1])
                    .thenComparingInt(path -> path.children));
    return widest.isPresent() && closed.size() < MAX_CLOSED && closed.add(widest.get().hash);
  }

  private boolean areNestedRecords() {
    int balance = RECURRING_SHARE * ROWS_PER_PATH;
    for (NodePath path : paths) {
      balance += path.nodes - (path.recurs ? RECURRING_SHARE * path.nodes : 0);
    }
    return balance >= 0 && !isFlat();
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

  private void splitPairs(Forest forest, int fewest, int[] apart) {
    int left = MAX_KEPT_APART - Arrays.stream(apart).sum();
    for (NodePath path : paths) {
      int room = Math.min(left, TileHeader.MAX_LANE_COLUMNS - 1 - apart[path.name]);
      if (room > 0
          && path.values() > fewest
          && PairSplitter.keysOf(path, paths, forest.table()) instanceof NodePath keys) {
        int given = pairs.split(forest, keys, path, fewest, room);
        apart[path.name] += given;
        left -= given;
      }
    }
  }

  /**
   * Gives new labels to the paths with at least so many values whose name others may have too, and
   * returns how many those are by name.
   */
  private int[] keepApart(int fewest, LabelTable table) {
    int[] sharers = new int[paths.size()];
    int[] apart = new int[paths.size()];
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
    return apart;
  }
}
