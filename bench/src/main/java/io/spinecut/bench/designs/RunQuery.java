package io.spinecut.bench.designs;

import io.spinecut.reference.workload.CheckedQuery;
import io.spinecut.reference.workload.QueryClass;
import io.spinecut.synthetic.Fields;
import java.util.Arrays;

/**
 * Q1 or Q3 as loops over runs, which every {@link Exchange} shares. Arrays are indexed by depth
 * less that of the match: {@code path[d]} is what a row at d needs to know of its ancestors.
 */
sealed interface RunQuery {
  /** The maximum of nothing. It stays far below any sum when one is added to it. */
  long NONE = Long.MIN_VALUE / 2;

  static RunQuery of(CheckedQuery query) {
    Constants constants = Constants.of(query);
    return switch (query.form()) {
      case QueryClass.Q1 ->
          new Children(
              Fields.NAMES.indexOf(constants.parent()),
              Fields.NAMES.indexOf(constants.child()),
              (int) constants.threshold());
      case QueryClass.Q3 -> new HeaviestPath((int) constants.threshold());
      default -> throw new IllegalArgumentException("runs are exchanged for Q1 and Q3 only");
    };
  }

  /** The total of no rows. */
  long empty();

  /** The entry of the path for rows whose ancestors aren't known yet. */
  long unknown();

  long merge(long total, long other);

  /** The total of rows whose ancestors within the match are on the path, which it extends. */
  long scan(Rows rows, int depth, long[] path);

  /**
   * Scans a close run without its opens. Writes what waits for each level's ancestors, and returns
   * the total of the rest.
   */
  long gather(Rows rows, int depth, int levels, long[] path, long[] waiting);

  /** The total of what waited, given the path that the open run left. */
  long join(long[] path, long[] waiting, int levels);

  /** A match's total, given the entry of the path above it. */
  long resolve(long above, long total);

  /** The entry of the path at a match's hole, given the one above the match. */
  long descend(long above, long atHole);

  /** Q1. The high half of a total counts the rows whose parent isn't known. */
  record Children(int parent, int child, int threshold) implements RunQuery {
    @Override
    public long empty() {
      return 0;
    }

    @Override
    public long unknown() {
      return 1L << 32;
    }

    @Override
    public long merge(long total, long other) {
      return total + other;
    }

    @Override
    public long scan(Rows rows, int depth, long[] path) {
      int[] depths = rows.depths();
      byte[] labels = rows.labels();
      short[] weights = rows.weights();
      long count = 0;
      for (int row = rows.from(), end = rows.to(); row < end; row++) {
        int level = depths[row] - depth;
        count += path[level] & passes(labels[row], weights[row]);
        path[level + 1] = -isNamed(labels[row], parent);
      }
      return count;
    }

    @Override
    public long gather(Rows rows, int depth, int levels, long[] path, long[] waiting) {
      int[] depths = rows.depths();
      byte[] labels = rows.labels();
      short[] weights = rows.weights();
      Arrays.fill(path, 0, levels + 1, unknown());
      Arrays.fill(waiting, 0, levels + 1, 0);
      int count = 0;
      for (int row = rows.from(), end = rows.to(); row < end; row++) {
        int level = depths[row] - depth;
        long found = path[level] & passes(labels[row], weights[row]);
        count += (int) found;
        waiting[level] += found >>> 32;
        path[level + 1] = -isNamed(labels[row], parent);
      }
      return count;
    }

    /** All ones or all zeros. */
    private int passes(int label, int weight) {
      return isNamed(label, child) & (threshold - weight) >> 31;
    }

    private static int isNamed(int label, int name) {
      return (((label & Rows.LEAF - 1) ^ name) - 1) >> 31;
    }

    @Override
    public long join(long[] path, long[] waiting, int levels) {
      long count = 0;
      for (int level = 1; level <= levels; level++) {
        count += -path[level] & waiting[level];
      }
      return count;
    }

    @Override
    public long resolve(long above, long total) {
      return (int) total + above * (total >>> 32);
    }

    @Override
    public long descend(long above, long atHole) {
      return atHole;
    }
  }

  /** Q3. The path holds sums from the top of the match. */
  record HeaviestPath(int threshold) implements RunQuery {
    @Override
    public long empty() {
      return NONE;
    }

    @Override
    public long unknown() {
      return 0;
    }

    @Override
    public long merge(long total, long other) {
      return Math.max(total, other);
    }

    @Override
    public long scan(Rows rows, int depth, long[] path) {
      int[] depths = rows.depths();
      byte[] labels = rows.labels();
      short[] weights = rows.weights();
      long best = NONE;
      for (int row = rows.from(), end = rows.to(); row < end; row++) {
        int level = depths[row] - depth;
        long sum = path[level] + weights[row];
        path[level + 1] = sum;
        if (sum > best && mayEnd(labels[row], weights[row])) {
          best = sum;
        }
      }
      return best;
    }

    @Override
    public long gather(Rows rows, int depth, int levels, long[] path, long[] waiting) {
      int[] depths = rows.depths();
      byte[] labels = rows.labels();
      short[] weights = rows.weights();
      Arrays.fill(path, 0, levels + 1, 0);
      Arrays.fill(waiting, 0, levels + 1, NONE);
      for (int row = rows.from(), end = rows.to(), root = levels; row < end; row++) {
        int level = depths[row] - depth;
        long sum = path[level] + weights[row];
        path[level + 1] = sum;
        root = Math.min(root, level);
        if (mayEnd(labels[row], weights[row])) {
          waiting[root] = Math.max(waiting[root], sum);
        }
      }
      return NONE;
    }

    private boolean mayEnd(int label, int weight) {
      return label >= Rows.LEAF || weight > threshold;
    }

    @Override
    public long join(long[] path, long[] waiting, int levels) {
      long best = NONE;
      for (int level = 1; level <= levels; level++) {
        best = Math.max(best, path[level] + waiting[level]);
      }
      return best;
    }

    @Override
    public long resolve(long above, long total) {
      return above + total;
    }

    @Override
    public long descend(long above, long atHole) {
      return above + atHole;
    }
  }
}
