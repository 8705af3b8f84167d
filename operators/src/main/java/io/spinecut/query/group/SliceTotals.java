package io.spinecut.query.group;

import static java.util.Objects.requireNonNull;

import io.spinecut.query.column.Narrow;
import io.spinecut.query.column.NumberMath;
import io.spinecut.query.operator.item.NumberCombiner;
import io.spinecut.tree.memory.Heap;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Totals of slices of a list of rows, in which each class's rows are together and in order. A sum
 * is the difference of two running sums. A minimum or a maximum is a running one if the slice
 * reaches an end of its class, and otherwise comes from a segment tree.
 */
interface SliceTotals {
  /** Gives a group the total of a slice of one class, which isn't empty, and excludes its end. */
  void write(int from, int to, GroupTotals into, int group);

  /**
   * @param starts where each class starts among the rows, and then its length
   */
  static SliceTotals of(NumberCombiner kind, GroupTotals numbers, int[] rows, int[] starts) {
    if (kind != NumberCombiner.SUM) {
      return new Extremes(kind.sign(), numbers, rows, starts);
    }
    return !numbers.hasWide() && narrowSums(numbers, rows) instanceof long[] sums
        ? (from, to, into, group) -> into.addScaled(group, sums[to] - sums[from], numbers.scale())
        : wideSums(numbers, rows);
  }

  /** Null if a difference of two may not be narrow. */
  private static long @Nullable [] narrowSums(GroupTotals numbers, int[] rows) {
    Heap.expect((long) Long.BYTES * rows.length);
    long[] sums = new long[rows.length + 1];
    for (int at = 0; at < rows.length; at++) {
      sums[at + 1] = sums[at] + (numbers.has(rows[at]) ? numbers.narrow(rows[at]) : 0);
      if (Math.abs(sums[at + 1]) >= Narrow.LIMIT / 2) {
        return null;
      }
    }
    return sums;
  }

  private static SliceTotals wideSums(GroupTotals numbers, int[] rows) {
    BigDecimal[] sums = new BigDecimal[rows.length + 1];
    sums[0] = BigDecimal.ZERO;
    for (int at = 0; at < rows.length; at++) {
      sums[at + 1] =
          numbers.has(rows[at]) ? sums[at].add(requireNonNull(numbers.get(rows[at]))) : sums[at];
      Heap.expect(NumberMath.footprint(sums[at + 1]));
    }
    return (from, to, into, group) -> into.add(group, sums[to].subtract(sums[from]));
  }

  /** Each of its arrays holds the row with the best number of some slice, or none. */
  final class Extremes implements SliceTotals {
    private final int sign;
    private final GroupTotals numbers;
    private final int[] leaves;
    private final int[] sinceStart;
    private final int[] untilEnd;
    private final BitSet isStart = new BitSet();
    private int @Nullable [] tree;

    private Extremes(int sign, GroupTotals numbers, int[] rows, int[] starts) {
      Heap.expect(5L * Integer.BYTES * rows.length);
      this.sign = sign;
      this.numbers = numbers;
      leaves = new int[rows.length];
      Arrays.setAll(leaves, at -> numbers.has(rows[at]) ? rows[at] : GroupTable.ABSENT);
      Arrays.stream(starts).forEach(isStart::set);
      sinceStart = new int[rows.length];
      untilEnd = new int[rows.length];
      for (int at = 0; at < rows.length; at++) {
        sinceStart[at] = isStart.get(at) ? leaves[at] : better(sinceStart[at - 1], leaves[at]);
      }
      for (int at = rows.length - 1; at >= 0; at--) {
        untilEnd[at] = isStart.get(at + 1) ? leaves[at] : better(untilEnd[at + 1], leaves[at]);
      }
    }

    @Override
    public void write(int from, int to, GroupTotals into, int group) {
      int best =
          isStart.get(from)
              ? sinceStart[to - 1]
              : isStart.get(to) ? untilEnd[from] : inside(from, to);
      if (best != GroupTable.ABSENT) {
        into.add(group, numbers, best);
      }
    }

    private int inside(int from, int to) {
      int size = leaves.length;
      if (tree == null) {
        tree = new int[2 * size];
        System.arraycopy(leaves, 0, tree, size, size);
        for (int node = size - 1; node > 0; node--) {
          tree[node] = better(tree[2 * node], tree[2 * node + 1]);
        }
      }
      int best = GroupTable.ABSENT;
      for (int low = from + size, high = to + size; low < high; low >>= 1, high >>= 1) {
        best = (low & 1) == 0 ? best : better(best, tree[low++]);
        best = (high & 1) == 0 ? best : better(best, tree[--high]);
      }
      return best;
    }

    private int better(int row, int other) {
      if (row == GroupTable.ABSENT || other == GroupTable.ABSENT) {
        return row == GroupTable.ABSENT ? other : row;
      }
      int order =
          numbers.hasWide()
              ? requireNonNull(numbers.get(row)).compareTo(numbers.get(other))
              : Long.compare(numbers.narrow(row), numbers.narrow(other));
      return order * sign >= 0 ? row : other;
    }
  }
}
