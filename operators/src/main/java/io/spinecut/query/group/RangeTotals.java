package io.spinecut.query.group;

import io.spinecut.query.kernel.Cancellation;
import io.spinecut.query.operator.item.NumberCombiner;
import io.spinecut.tree.memory.Heap;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/** Lays items out by class and position, to total ranges of those positions. */
public final class RangeTotals {
  private static final BigDecimal FARTHEST = BigDecimal.valueOf(Integer.MAX_VALUE);

  private final GroupTable items;
  private final GroupTable ranges;
  private final int width;

  /** The items by class and position, and where each class starts among them. */
  private final int[] rows;

  private final int[] starts;

  /** Each range as a slice of those, which excludes its end and may be empty. */
  private final int[] froms;

  private final int[] tos;

  /**
   * Both tables start with so many keys for the class. An item then has its position, from 1, and a
   * range its first and last, which are any whole numbers.
   */
  public RangeTotals(GroupTable items, GroupTable ranges, int width) {
    this.items = items;
    this.ranges = ranges;
    this.width = width;
    Heap.expect(3L * Integer.BYTES * (items.size() + ranges.size()));
    GroupTable classes = new GroupTable(width, new int[0]);
    int[] classOf = classes.add(items.size(), items.allKeys());
    starts = new int[classes.size() + 1];
    for (int item = 0; item < items.size(); item++) {
      starts[classOf[item] + 1] = Math.max(starts[classOf[item] + 1], position(items, width, item));
    }
    for (int at = 1; at < starts.length; at++) {
      starts[at] = Math.addExact(starts[at], starts[at - 1]);
    }
    Heap.expect((long) Integer.BYTES * starts[classes.size()]);
    rows = new int[starts[classes.size()]];
    Arrays.fill(rows, GroupTable.ABSENT);
    for (int item = 0; item < items.size(); item++) {
      rows[starts[classOf[item]] + position(items, width, item) - 1] = item;
    }
    Cancellation.poll();
    int[] sought = classes.find(ranges.size(), ranges.allKeys());
    froms = new int[ranges.size()];
    tos = new int[ranges.size()];
    for (int range = 0; range < froms.length; range++) {
      if (sought[range] != GroupTable.ABSENT) {
        int start = starts[sought[range]];
        int size = starts[sought[range] + 1] - start;
        froms[range] = start + Math.clamp(position(ranges, width, range) - 1L, 0, size);
        tos[range] = start + Math.min(position(ranges, width + 1, range), size);
      }
    }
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
      if (rows[at] != GroupTable.ABSENT) {
        results.totals(0).add(groups[rows[at]], open);
      }
    }
    return results;
  }

  /** A whole number, or the nearest to it from 0 to the greatest int. */
  private static int position(GroupTable table, int key, int row) {
    KeyList values = table.values(key);
    int id = table.value(key, row);
    return values.form(id) == KeyList.SHORT_NUMBER
        ? Math.clamp(values.unscaled(id), 0, Integer.MAX_VALUE)
        : Objects.requireNonNull(values.number(id)).min(FARTHEST).max(BigDecimal.ZERO).intValue();
  }
}
