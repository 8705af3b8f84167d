package io.spinecut.results.store;

import io.spinecut.results.rows.Buffer;
import io.spinecut.results.rows.Rows;
import io.spinecut.tree.memory.Heap;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.function.Consumer;

/**
 * Sorts rows in memory by their keys. Five bytes of each key and the row's number make one long,
 * and those are sorted. Rows that tie are then sorted by their next five bytes.
 */
final class RowSorter {
  private static final int DIGIT_BYTES = 5;
  private static final int INDEX_BITS = Long.SIZE - 8 * DIGIT_BYTES;
  private static final int INDEX_MASK = (1 << INDEX_BITS) - 1;
  private static final int FEW = 6;
  private static final int ROWS_PER_PAUSE = 1 << 10;

  /** What sorting takes for each row. */
  private static final int BYTES_PER_ROW = Integer.BYTES + Long.BYTES;

  /** Places in the order whose keys agree in so many bytes. */
  private record Tie(int from, int to, int depth) {}

  private final Buffer rows = new Buffer(0);
  private final Rows one = new Rows();
  private final Rows other = new Rows();
  private int[] starts = {};
  private int count;

  void add(Buffer key, Buffer cells) {
    if (count == starts.length) {
      Heap.expect(2L * BYTES_PER_ROW * count);
      starts = Arrays.copyOf(starts, Math.max(16, 2 * count));
    }
    starts[count++] = rows.size();
    Rows.write(rows, key, cells);
  }

  int rows() {
    return count;
  }

  int bytes() {
    return rows.size();
  }

  /** Hands over a reader on each row in order, and forgets them. */
  void drainTo(Runnable pause, Consumer<Rows> consumer) {
    long[] order = new long[count];
    Arrays.setAll(order, index -> index);
    if (!isSorted()) {
      sort(order, pause);
    }
    for (int at = 0; at < order.length; at++) {
      if (at % ROWS_PER_PAUSE == 0) {
        pause.run();
      }
      consumer.accept(row(one, order[at]));
    }
    rows.clear();
    count = 0;
  }

  private Rows row(Rows reader, long entry) {
    return reader.open(rows.bytes(), starts[(int) entry & INDEX_MASK], rows.size()).next();
  }

  private int compare(long left, long right) {
    return row(one, left).compareKeyTo(row(other, right));
  }

  private boolean isSorted() {
    for (int index = 1; index < count; index++) {
      if (compare(index - 1, index) > 0) {
        return false;
      }
    }
    return true;
  }

  private void sort(long[] order, Runnable pause) {
    Deque<Tie> ties = new ArrayDeque<>();
    ties.push(new Tie(0, count, 0));
    for (int unpaused = 0; !ties.isEmpty(); ) {
      Tie tie = ties.pop();
      unpaused += tie.to - tie.from;
      if (unpaused >= ROWS_PER_PAUSE) {
        pause.run();
        unpaused = 0;
      }
      if (tie.to - tie.from <= FEW) {
        sortFew(order, tie);
      } else if (takeDigits(order, tie)) {
        Arrays.sort(order, tie.from, tie.to);
        for (int from = tie.from, to = from + 1; from < tie.to; from = to++) {
          while (to < tie.to && (order[from] ^ order[to]) >>> INDEX_BITS == 0) {
            to++;
          }
          if (to - from > 1) {
            ties.push(new Tie(from, to, tie.depth + DIGIT_BYTES));
          }
        }
      }
    }
  }

  /** Returns false if every key has ended. */
  private boolean takeDigits(long[] order, Tie tie) {
    byte[] bytes = rows.bytes();
    boolean any = false;
    for (int at = tie.from; at < tie.to; at++) {
      Rows row = row(one, order[at]);
      int first = row.keyStart() + tie.depth;
      long digit = 0;
      for (int place = first; place < first + DIGIT_BYTES; place++) {
        digit = digit << 8 | (place < row.keyEnd() ? bytes[place] & 255 : 0);
      }
      any |= first < row.keyEnd();
      order[at] = (digit << INDEX_BITS ^ Long.MIN_VALUE) | (order[at] & INDEX_MASK);
    }
    return any;
  }

  private void sortFew(long[] order, Tie tie) {
    for (int next = tie.from + 1; next < tie.to; next++) {
      long entry = order[next];
      int at = next;
      for (; at > tie.from && compare(order[at - 1], entry) > 0; at--) {
        order[at] = order[at - 1];
      }
      order[at] = entry;
    }
  }
}
