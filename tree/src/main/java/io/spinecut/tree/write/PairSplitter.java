package io.spinecut.tree.write;

import io.spinecut.tree.LabelTest;
import io.spinecut.tree.bits.ByteTable;
import io.spinecut.tree.write.NodePath.Branch;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Gives the values in a list of pairs, such as {@code <tag k="source" v="gps"/>}, a column for each
 * frequent key. They are as unlike as a record's fields, and together would have no dictionary and
 * no range. Only the names tell such a list, and a wrong guess costs some speed and nothing else.
 */
final class PairSplitter {
  private static final Pattern KEY = Pattern.compile("(?i)k|.*(key|name|type|code|property)");
  private static final Pattern VALUE = Pattern.compile("(?i)v|val|content|.*value");

  private static final int MAX_KEYS = 12;

  /** A key is frequent if one pair in so many has it. */
  private static final int FREQUENT = 32;

  private final ByteTable keys = new ByteTable();
  private final PathSorter sorted;

  PairSplitter(PathSorter sorted) {
    this.sorted = sorted;
  }

  /** The path of the keys that go with a path's values, or null. */
  static @Nullable NodePath keysOf(NodePath values, List<NodePath> paths, LabelTable table) {
    NodePath pair = values.level;
    if (!pair.repeats || !(values.equals(pair) || isNamed(VALUE, values, table))) {
      return null;
    }
    return paths.stream()
        .filter(it -> it.parent.equals(pair) && it.level.equals(pair) && !it.equals(values))
        .filter(it -> 2 * it.values() > pair.nodes && isNamed(KEY, it, table))
        .findFirst()
        .orElse(null);
  }

  private static boolean isNamed(Pattern pattern, NodePath path, LabelTable table) {
    return pattern.matcher(table.label(path.branches.getFirst().label).name()).matches();
  }

  /**
   * Once the paths are marked, gives at most so many new labels to values, each to at least {@code
   * fewest}, and returns how many it gave.
   */
  int split(Forest forest, NodePath ofKeys, NodePath ofValues, int fewest, int most) {
    Branch values = fullest(ofValues);
    int[] keyOfRow = readKeys(forest, fullest(ofKeys));
    int[] pairs = values.listRowsWithValues();
    int[] counts = new int[keys.size() + 1];
    for (int at = 0; at < values.values; at++) {
      counts[keyOfRow[pairs[at]]]++;
    }
    List<Integer> frequent =
        IntStream.rangeClosed(1, keys.size())
            .filter(key -> counts[key] >= Math.max(fewest, values.values / FREQUENT))
            .boxed()
            .sorted(Comparator.comparingInt(key -> -counts[key]))
            .limit(Math.min(most, MAX_KEYS))
            .toList();
    int[] labels = new int[counts.length];
    Arrays.fill(labels, values.label);
    int left = values.values;
    int given = 0;
    for (int key : frequent) {
      // The table of paths needs the old label in the tile.
      if ((left -= counts[key]) > 0) {
        int hash = LabelTest.hash(keys.bytes(), keys.start(key - 1), keys.end(key - 1));
        labels[key] = forest.table().twin(values.label, (31 * ofValues.hash + 2 * hash) | 1);
        given++;
      }
    }
    values.isSplit = given > 0;
    relabel(forest, values, at -> labels[keyOfRow[pairs[at]]]);
    return given;
  }

  private static Branch fullest(NodePath path) {
    return path.branches.stream().max(Comparator.comparingInt(it -> it.values)).orElseThrow();
  }

  /** By pair, its key's number plus one, or 0. */
  private int[] readKeys(Forest forest, Branch branch) {
    Rows rows = forest.rows();
    int[] cells = cellsOf(forest, branch);
    int[] pairs = branch.listRowsWithValues();
    int[] keyOfRow = new int[branch.path.rows()];
    keys.clear(0);
    for (int at = 0; at < cells.length; at++) {
      long value = rows.cellValues[cells[at]];
      int length = Cells.textBytes(value);
      int start = length == 0 ? 0 : rows.textBefore(cells[at]);
      keyOfRow[pairs[at]] =
          1
              + (length == 0
                  ? keys.internShort(0, Cells.key(value))
                  : keys.intern(0, rows.text.array(), start, start + length));
    }
    return keyOfRow;
  }

  private void relabel(Forest forest, Branch branch, IntUnaryOperator labelOfNth) {
    Rows rows = forest.rows();
    int[] cells = cellsOf(forest, branch);
    for (int at = 0; at < cells.length; at++) {
      int row = rows.cellRows[cells[at]];
      rows.cellLabels[cells[at]] = labelOfNth.applyAsInt(at);
      if (rows.labels[row] == branch.label) {
        rows.labels[row] = rows.cellLabels[cells[at]];
      }
    }
  }

  private int[] cellsOf(Forest forest, Branch branch) {
    int first = forest.rows().firstCell(forest.from());
    int[] cells = new int[branch.values];
    for (int at = cells.length - 1, cell = branch.lastCell; at >= 0; at--) {
      cells[at] = first + cell;
      cell = sorted.earlierCells[cell];
    }
    return cells;
  }
}
