package io.spinecut.query.group;

import io.spinecut.query.kernel.Cancellation;
import io.spinecut.query.operator.item.NumberCombiner;
import io.spinecut.tree.memory.Heap;
import java.util.Arrays;
import java.util.List;

/** Sorts each class's items by a number, to total ranges of that number. */
public final class RangeTotals {
  /** How a range ends on one side. */
  public enum Edge {
    INCLUDED,
    EXCLUDED,
    NONE
  }

  private final GroupTable items;
  private final GroupTable ranges;
  private final int width;

  /** The items by class and number, and where each class starts among them. */
  private final int[] rows;

  private final int[] starts;

  /** Each range as a slice of those, which excludes its end and may be empty. */
  private final int[] froms;

  private final int[] tos;

  /**
   * Both tables start with so many keys for the class. An item then has its number, and a range its
   * lower and its upper end.
   */
  public RangeTotals(GroupTable items, GroupTable ranges, int width, Edge lower, Edge upper) {
    this.items = items;
    this.ranges = ranges;
    this.width = width;
    Heap.expect(6L * Long.BYTES * (items.size() + ranges.size()));
    KeyList all = new KeyList();
    int[] numbers = append(items, width, all);
    int[] lows = append(ranges, width, all);
    int[] highs = append(ranges, width + 1, all);
    long[] order = SortedClasses.ascending(all, false);
    var classes = new RowsByClass(items, width);
    rows = classes.rows();
    starts = classes.starts();
    long[] sorted = new long[rows.length];
    Arrays.setAll(sorted, at -> order[numbers[rows[at]]]);
    for (int own = 0; own + 1 < starts.length; own++) {
      RadixSort.sort(sorted, rows, starts[own], starts[own + 1]);
    }
    // The sort may have changed its keys.
    Arrays.setAll(sorted, at -> order[numbers[rows[at]]]);
    Cancellation.poll();
    int[] sought = classes.of(ranges);
    froms = new int[ranges.size()];
    tos = new int[ranges.size()];
    for (int range = 0; range < froms.length; range++) {
      if (sought[range] != GroupTable.ABSENT) {
        int start = starts[sought[range]];
        int end = starts[sought[range] + 1];
        froms[range] =
            lower == Edge.NONE
                ? start
                : firstFrom(
                    sorted, start, end, order[lows[range]] + (lower == Edge.EXCLUDED ? 1 : 0));
        tos[range] =
            upper == Edge.NONE
                ? end
                : firstFrom(
                    sorted, start, end, order[highs[range]] + (upper == Edge.INCLUDED ? 1 : 0));
      }
    }
  }

  /** Adds a key's values to a list, and returns each row's place in it. */
  private static int[] append(GroupTable table, int key, KeyList list) {
    int before = list.size();
    int[] places = table.allKeys().read(key, list);
    Arrays.setAll(places, row -> before + places[row]);
    return places;
  }

  /** The first place in a sorted slice whose value is at least some, or else its end. */
  private static int firstFrom(long[] sorted, int from, int to, long least) {
    int low = from;
    for (int high = to; low < high; ) {
      int middle = (low + high) >>> 1;
      if (Long.compareUnsigned(sorted[middle], least) < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** An empty table for the results. Its totals are maxima, since a range may be asked twice. */
  public static GroupTable results(int keys, int totals) {
    int[] signs = new int[totals];
    Arrays.fill(signs, NumberCombiner.MAX.sign());
    return new GroupTable(keys, signs);
  }

  /** For each range, a total of some kind of each of the items' numbers, unless it has no item. */
  public GroupTable of(List<NumberCombiner> kinds) {
    GroupTable results = results(width + 2, kinds.size());
    int[] groups = results.add(ranges.size(), ranges.allKeys());
    for (int total = 0; total < kinds.size(); total++) {
      Cancellation.poll();
      SliceTotals slices = SliceTotals.of(kinds.get(total), items.totals(total), rows, starts);
      for (int range = 0; range < froms.length; range++) {
        if (froms[range] < tos[range]) {
          slices.write(froms[range], tos[range], results.totals(total), groups[range]);
        }
      }
    }
    return results;
  }

  /** For each item, how many ranges it is in. */
  public GroupTable cover() {
    Heap.expect((long) Integer.BYTES * rows.length);
    int[] changes = new int[rows.length + 1];
    for (int range = 0; range < froms.length; range++) {
      if (froms[range] < tos[range]) {
        changes[froms[range]]++;
        changes[tos[range]]--;
      }
    }
    GroupTable results = results(width + 1, 1);
    int[] groups = results.add(items.size(), items.allKeys());
    for (int at = 0, open = 0; at < rows.length; at++) {
      open += changes[at];
      results.totals(0).add(groups[rows[at]], open);
    }
    return results;
  }
}
