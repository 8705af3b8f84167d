package io.spinecut.query.group;

import io.spinecut.query.kernel.Cancellation;
import io.spinecut.query.model.Answer;
import io.spinecut.query.operator.item.Ordering;
import io.spinecut.tree.memory.Heap;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The rows of a table by class, and in order within each, for {@link WindowFrame}s over them. */
public final class SortedClasses {
  private static final int BYTES_PER_ROW = 4 * Integer.BYTES + Long.BYTES;

  /** An end that is farther than this from 0 is past either end of any class. */
  private static final long FARTHEST = 1L << 40;

  private static final long NO_END = Long.MIN_VALUE;

  private final GroupTable table;
  private final int width;
  private final List<Ordering.Direction> directions;

  /** For each key of the order that has been needed, what sorts the rows as it does. */
  private final long[] @Nullable [] sortKeys;

  private final int[] rows;

  /** Where each class starts among the rows, and then their number. */
  private final int[] starts;

  /**
   * @param width how many of the first keys give a row's class. The order is that of the others
   */
  public SortedClasses(GroupTable table, int width, Ordering order) {
    Heap.expect((long) BYTES_PER_ROW * table.size());
    this.table = table;
    this.width = width;
    this.directions = order.directions();
    this.sortKeys = new long[directions.size()][];
    var classes = new RowsByClass(table, width);
    rows = classes.rows();
    starts = classes.starts();
    long[] room = new long[rows.length];
    for (int at = 0; at + 1 < starts.length; at++) {
      sort(starts[at], starts[at + 1], 0, room);
    }
  }

  /** Sorts some rows by one key, and those that tie by the next. */
  private void sort(int from, int to, int key, long[] room) {
    if (to - from < 2 || key == sortKeys.length) {
      return;
    }
    long[] values = sortKey(key);
    for (int at = from; at < to; at++) {
      room[at] = values[rows[at]];
    }
    RadixSort.sort(room, rows, from, to);
    for (int first = from, end = from + 1; first < to; first = end++) {
      while (end < to && room[end] == room[first]) {
        end++;
      }
      sort(first, end, key + 1, room);
    }
  }

  private long[] sortKey(int key) {
    long[] known = sortKeys[key];
    if (known != null) {
      return known;
    }
    Cancellation.poll();
    Heap.expect(2L * Long.BYTES * rows.length);
    long[] byValue = ascending(table.values(width + key), directions.get(key).emptyGreatest());
    long flip = directions.get(key).descending() ? -1 : 0;
    long[] byRow = new long[rows.length];
    for (int row = 0; row < byRow.length; row++) {
      byRow[row] = byValue[table.value(width + key, row)] ^ flip;
    }
    sortKeys[key] = byRow;
    return byRow;
  }

  /** For each value of a list, an unsigned number that sorts as it does, and isn't the greatest. */
  static long[] ascending(KeyList values, boolean emptyGreatest) {
    return atOneScale(values) instanceof long[] scaled ? scaled : ranks(values, emptyGreatest);
  }

  /** Short numbers as distances from the least. Null for any other values, or if those are long. */
  private static long @Nullable [] atOneScale(KeyList values) {
    int scale = 0;
    for (int id = 0; id < values.size(); id++) {
      if (values.form(id) != KeyList.SHORT_NUMBER) {
        return null;
      }
      scale = Math.max(scale, values.scale(id));
    }
    long[] scaled = new long[values.size()];
    long least = Long.MAX_VALUE;
    try {
      for (int id = 0; id < scaled.length; id++) {
        int missing = scale - values.scale(id);
        long own = values.unscaled(id);
        scaled[id] = missing == 0 ? own : Math.multiplyExact(own, Math.powExact(10L, missing));
        least = Math.min(least, scaled[id]);
      }
    } catch (ArithmeticException _) {
      return null;
    }
    for (int id = 0; id < scaled.length; id++) {
      scaled[id] -= least;
    }
    return scaled;
  }

  /** Each value's ascending rank, though a list may have one several times. */
  private static long[] ranks(KeyList values, boolean emptyGreatest) {
    KeyIndex distinct = new KeyIndex();
    int[] ids = distinct.number(values, true);
    int[] ascending = KeyOrder.sorted(distinct.values());
    int[] rankOf = new int[ascending.length];
    for (int at = 0; at < ascending.length; at++) {
      // The empty sequence and NaN are the least values.
      boolean turns = at < 2 && emptyGreatest && isVoid(distinct.values(), ascending[at]);
      rankOf[ascending[at]] = turns ? ascending.length + 1 - at : at;
    }
    long[] ranks = new long[values.size()];
    Arrays.setAll(ranks, id -> rankOf[ids[id]]);
    return ranks;
  }

  private static boolean isVoid(KeyList values, int id) {
    return values.type(id) == Answer.Type.EMPTY
        || (values.type(id) == Answer.Type.NUMBER && values.number(id) == null);
  }

  /**
   * A table with a total for each frame.
   *
   * @param identity the keys that tell all rows apart, and that the new table has
   */
  public GroupTable totals(List<WindowFrame> frames, List<Integer> identity) {
    GroupTable results = new GroupTable(identity.size(), new int[frames.size()]);
    results.expect(rows.length);
    int[] groups =
        results.add(rows.length, (key, into) -> table.keysOf(rows).read(identity.get(key), into));
    for (int at = 0; at < frames.size(); at++) {
      Cancellation.poll();
      write(frames.get(at), results.totals(at), groups);
    }
    return results;
  }

  /** The groups are those of the rows in their sorted order. */
  private void write(WindowFrame frame, GroupTotals into, int[] groups) {
    SliceTotals slices = slices(frame);
    for (int own = 0; own + 1 < starts.length; own++) {
      int start = starts[own];
      int size = starts[own + 1] - start;
      for (int position = 1; position <= size; position++) {
        int row = rows[start + position - 1];
        long first = position(frame.first(), row, position);
        long last = Math.min(position(frame.last(), row, position), size);
        if (first != NO_END && Math.max(first, 1) <= last) {
          slices.write(
              start + (int) Math.max(first, 1) - 1,
              start + (int) last,
              into,
              groups[start + position - 1]);
        }
      }
    }
  }

  private SliceTotals slices(WindowFrame frame) {
    if (frame.column() == WindowFrame.NO_COLUMN) {
      return (from, to, into, group) -> into.add(group, (long) to - from);
    }
    GroupTotals numbers = table.totals(frame.column());
    return frame.first().equals(frame.last())
        ? (from, _, into, group) -> into.add(group, numbers, rows[from])
        : SliceTotals.of(frame.kind(), numbers, rows, starts);
  }

  private long position(WindowFrame.End end, int row, int own) {
    long known = (long) end.constant() + (end.isRelative() ? own : 0);
    if (end.column() == WindowFrame.NO_COLUMN) {
      return known;
    }
    GroupTotals column = table.totals(end.column());
    if (!column.hasWide() && column.scale() == 0) {
      return column.has(row) ? known + column.narrow(row) : NO_END;
    }
    return column.get(row) instanceof BigDecimal number
        ? known
            + number
                .min(BigDecimal.valueOf(FARTHEST))
                .max(BigDecimal.valueOf(-FARTHEST))
                .longValue()
        : NO_END;
  }
}
