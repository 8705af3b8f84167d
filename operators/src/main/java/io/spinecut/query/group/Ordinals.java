package io.spinecut.query.group;

import io.spinecut.query.kernel.Cancellation;
import io.spinecut.query.model.Answer;
import io.spinecut.query.operator.item.Ordering;
import io.spinecut.tree.memory.Heap;
import java.util.List;

/** Numbers the rows of a table within their classes, by one counting sort for each key. */
public final class Ordinals {
  private static final int BYTES_PER_ROW = 4 * Integer.BYTES;

  private Ordinals() {}

  /**
   * A table whose one total is a row's position, from 1.
   *
   * @param width how many of the first keys give a row's class. The order is that of the others
   * @param identity the keys that tell all rows apart, and that the new table has
   */
  public static GroupTable of(GroupTable rows, int width, Ordering order, List<Integer> identity) {
    Heap.expect((long) BYTES_PER_ROW * rows.size());
    int[] sorted = rows.unsorted();
    for (int key = order.directions().size() - 1; key >= 0; key--) {
      sorted = sortedBy(ranks(rows, width + key, order.directions().get(key)), sorted);
    }
    int[] classes = new GroupTable(width, new int[0]).add(rows.size(), rows.allKeys());
    sorted = sortedBy(classes, sorted);
    GroupTable positions = new GroupTable(identity.size(), new int[] {0});
    int[] groups =
        positions.add(rows.size(), (key, into) -> rows.allKeys().read(identity.get(key), into));
    for (int at = 0, first = 0; at < sorted.length; at++) {
      first = classes[sorted[at]] == classes[sorted[first]] ? first : at;
      positions.totals(0).add(groups[sorted[at]], at - first + 1L);
    }
    return positions;
  }

  /** Each row's rank by one key, which is at most one more than the number of rows. */
  private static int[] ranks(GroupTable rows, int key, Ordering.Direction direction) {
    GroupTable distinct = new GroupTable(1, new int[0]);
    int[] ranks = distinct.add(rows.size(), (_, into) -> rows.allKeys().read(key, into));
    KeyList values = distinct.values(0);
    int[] ascending = distinct.sorted();
    int[] rankOf = new int[ascending.length];
    int last = ascending.length + 1;
    for (int at = 0; at < ascending.length; at++) {
      // The empty sequence and NaN are the least values.
      boolean turns = at < 2 && direction.emptyGreatest() && isVoid(values, ascending[at]);
      rankOf[ascending[at]] = turns == direction.descending() ? at : last - at;
    }
    for (int row = 0; row < rows.size(); row++) {
      ranks[row] = rankOf[ranks[row]];
    }
    return ranks;
  }

  private static boolean isVoid(KeyList values, int id) {
    return values.type(id) == Answer.Type.EMPTY
        || (values.type(id) == Answer.Type.NUMBER && values.number(id) == null);
  }

  /** Rows that tie keep their order. */
  private static int[] sortedBy(int[] ranks, int[] rows) {
    Cancellation.poll();
    int[] starts = new int[rows.length + 3];
    for (int row : rows) {
      starts[ranks[row] + 1]++;
    }
    for (int rank = 1; rank < starts.length; rank++) {
      starts[rank] += starts[rank - 1];
    }
    int[] sorted = new int[rows.length];
    for (int row : rows) {
      sorted[starts[ranks[row]]++] = row;
    }
    return sorted;
  }
}
