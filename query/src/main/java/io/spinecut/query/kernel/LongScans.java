package io.spinecut.query.kernel;

import java.util.Arrays;

/**
 * Sums and maxima over an axis, within one tile. Each is one pass in preorder or its reverse with a
 * stack indexed by depth, and no branch depends on the shape.
 */
public final class LongScans {
  private LongScans() {}

  /**
   * Gives each row the sum, or else the maximum, of the values that it sees.
   *
   * @param values the identity (0 or {@link Long#MIN_VALUE}) on rows with nothing to add
   * @param outside what rows see of the nodes around the tile
   * @param inside what they see of the nodes in its hole
   */
  public static long[] scan(
      Shape shape, Axis axis, boolean sum, long[] values, long outside, long inside) {
    int rows = shape.rows();
    int hole = shape.hole() < 0 ? rows : shape.hole();
    long[] into = shape.scratch().longs();
    long identity = sum ? 0 : Long.MIN_VALUE;
    long displaced = values[hole];
    values[hole] = inside;
    if (axis == Axis.BEFORE || axis == Axis.AFTER) {
      running(axis == Axis.BEFORE ? 1 : -1, sum, values, outside, into, rows);
    } else {
      char[] depths = shape.depths();
      long[] stack = shape.scratch().longs();
      if (axis.looksInside()) {
        Arrays.fill(stack, 0, shape.height() + 2, identity);
      }
      stack[0] = outside;
      switch (axis) {
        case PARENT -> parent(depths, values, stack, into, rows);
        case ANCESTOR -> ancestor(sum, depths, values, stack, into, rows);
        case CHILD -> upward(sum, false, depths, values, stack, into, rows);
        case DESCENDANT -> upward(sum, true, depths, values, stack, into, rows);
        case PRECEDING_SIBLING -> sibling(1, sum, depths, values, stack, into, rows);
        default -> sibling(-1, sum, depths, values, stack, into, rows);
      }
    }
    values[hole] = displaced;
    return into;
  }

  private static long combine(boolean sum, long left, long right) {
    return sum ? left + right : Math.max(left, right);
  }

  private static void parent(char[] depths, long[] values, long[] stack, long[] into, int rows) {
    for (int row = 0; row < rows; row++) {
      int depth = depths[row];
      into[row] = stack[depth];
      stack[depth + 1] = values[row];
    }
  }

  private static void ancestor(
      boolean sum, char[] depths, long[] values, long[] stack, long[] into, int rows) {
    for (int row = 0; row < rows; row++) {
      int depth = depths[row];
      long seen = stack[depth];
      stack[depth + 1] = combine(sum, seen, values[row]);
      into[row] = seen;
    }
  }

  private static void upward(
      boolean sum,
      boolean deep,
      char[] depths,
      long[] values,
      long[] stack,
      long[] into,
      int rows) {
    long identity = sum ? 0 : Long.MIN_VALUE;
    for (int row = rows - 1; row >= 0; row--) {
      int depth = depths[row];
      long seen = stack[depth + 1];
      stack[depth + 1] = identity;
      long own = combine(sum, stack[depth], values[row]);
      stack[depth] = deep ? combine(sum, own, seen) : own;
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
