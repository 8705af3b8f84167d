package io.spinecut.query.kernel;

import java.util.Arrays;

/**
 * Sums and maxima over an axis, within one tile. Each is one pass in preorder or its reverse, and
 * no branch depends on the shape.
 */
public final class LongScans {
  private LongScans() {}

  /**
   * Gives each row the sum, or else the maximum, of the values that it sees.
   *
   * @param values the identity (0 or {@link Long#MIN_VALUE}) on rows with nothing to add, though on
   *     {@code CHILD} only the rows that matter are read
   * @param matter the rows that may have something to add. On {@code ANCESTOR}, a leaf that isn't
   *     among them may get no result.
   * @param outside what rows see of the nodes around the tile
   * @param inside what they see of the nodes in its hole
   */
  public static long[] scan(
      Shape shape,
      Axis axis,
      boolean sum,
      long[] values,
      long[] matter,
      long outside,
      long inside) {
    int rows = shape.rows();
    int hole = shape.hole() < 0 ? rows + 1 : shape.hole();
    long[] into = shape.scratch().longs();
    long identity = sum ? 0 : Long.MIN_VALUE;
    long displaced = values[hole];
    values[hole] = inside;
    switch (axis) {
      case BEFORE -> running(1, sum, values, outside, into, rows);
      case AFTER -> running(-1, sum, values, outside, into, rows);
      case PARENT -> {
        values[rows] = outside;
        parent(shape.parentRows(), values, into, rows);
      }
      case CHILD -> {
        Arrays.fill(into, 0, rows, identity);
        long[] children = shape.scratch().copy(matter);
        if (hole < rows) {
          Bits.set(children, hole);
        }
        child(sum, shape.parentRows(), children, values, into, rows);
      }
      case ANCESTOR -> {
        long[] stack = shape.scratch().longs();
        stack[0] = outside;
        ancestor(sum, shape.visits(matter), shape.depths(), values, stack, into);
      }
      case DESCENDANT -> {
        Shape.Visits visits = shape.visits(matter);
        if (visits.count() < rows) {
          Arrays.fill(into, 0, rows, identity);
        }
        descendant(sum, visits, shape.depths(), values, stack(shape, identity, identity), into);
      }
      case PRECEDING_SIBLING ->
          sibling(1, sum, shape.depths(), values, stack(shape, outside, identity), into, rows);
      case FOLLOWING_SIBLING ->
          sibling(-1, sum, shape.depths(), values, stack(shape, outside, identity), into, rows);
    }
    values[hole] = displaced;
    return into;
  }

  private static long[] stack(Shape shape, long bottom, long identity) {
    long[] stack = shape.scratch().longs();
    Arrays.fill(stack, 1, shape.height() + 2, identity);
    stack[0] = bottom;
    return stack;
  }

  private static long combine(boolean sum, long left, long right) {
    return sum ? left + right : Math.max(left, right);
  }

  private static void parent(int[] parents, long[] values, long[] into, int rows) {
    for (int row = 0; row < rows; row++) {
      into[row] = values[parents[row]];
    }
  }

  private static void child(
      boolean sum, int[] parents, long[] children, long[] values, long[] into, int rows) {
    for (int word = 0, words = Bits.words(rows); word < words; word++) {
      for (long bits = children[word]; bits != 0; bits &= bits - 1) {
        int row = word << 6 | Long.numberOfTrailingZeros(bits);
        into[parents[row]] = combine(sum, into[parents[row]], values[row]);
      }
    }
  }

  private static void ancestor(
      boolean sum, Shape.Visits visits, char[] depths, long[] values, long[] stack, long[] into) {
    if (sum && visits.isEveryRow()) {
      sumAncestors(depths, values, stack, into, visits.count());
      return;
    }
    int[] rows = visits.rows();
    for (int at = 0, count = visits.count(); at < count; at++) {
      int row = rows[at];
      int depth = depths[row];
      long seen = stack[depth];
      stack[depth + 1] = combine(sum, seen, values[row]);
      into[row] = seen;
    }
  }

  private static void descendant(
      boolean sum, Shape.Visits visits, char[] depths, long[] values, long[] stack, long[] into) {
    if (sum && visits.isEveryRow()) {
      sumDescendants(depths, values, stack, into, visits.count());
      return;
    }
    long identity = sum ? 0 : Long.MIN_VALUE;
    int[] rows = visits.rows();
    for (int at = visits.count() - 1; at >= 0; at--) {
      int row = rows[at];
      int depth = depths[row];
      long seen = stack[depth + 1];
      stack[depth + 1] = identity;
      stack[depth] = combine(sum, combine(sum, stack[depth], values[row]), seen);
      into[row] = seen;
    }
  }

  /** The commonest case of {@link #ancestor}, with no list of rows and so fewer bounds to check. */
  private static void sumAncestors(
      char[] depths, long[] values, long[] stack, long[] into, int rows) {
    for (int row = 0; row < rows; row++) {
      int depth = depths[row];
      long seen = stack[depth];
      stack[depth + 1] = seen + values[row];
      into[row] = seen;
    }
  }

  private static void sumDescendants(
      char[] depths, long[] values, long[] stack, long[] into, int rows) {
    for (int row = rows - 1; row >= 0; row--) {
      int depth = depths[row];
      long seen = stack[depth + 1];
      stack[depth + 1] = 0;
      stack[depth] += values[row] + seen;
      into[row] = seen;
    }
  }

  private static void sibling(
      int step, boolean sum, char[] depths, long[] values, long[] stack, long[] into, int rows) {
    long identity = sum ? 0 : Long.MIN_VALUE;
    for (int done = 0, row = step > 0 ? 0 : rows - 1; done < rows; done++, row += step) {
      int depth = depths[row];
      long seen = stack[depth];
      stack[depth] = combine(sum, seen, values[row]);
      stack[depth + 1] = identity;
      into[row] = seen;
    }
  }

  private static void running(
      int step, boolean sum, long[] values, long start, long[] into, int rows) {
    long seen = start;
    for (int done = 0, row = step > 0 ? 0 : rows - 1; done < rows; done++, row += step) {
      into[row] = seen;
      seen = combine(sum, seen, values[row]);
    }
  }
}
