package io.spinecut.query.kernel;

import java.util.Arrays;

/** Boolean scans within one tile: the rows that see a marked row on an axis. */
public final class MaskScans {
  private MaskScans() {}

  /** The marks must not include the hole. */
  public static long[] scan(Shape shape, Axis axis, long[] marks) {
    Scratch scratch = shape.scratch();
    if (scratch.isEmpty(marks)) {
      return scratch.none();
    }
    return switch (axis) {
      case CHILD ->
          coversEveryChild(shape, marks) ? realParents(shape) : oneLevel(shape, axis, marks);
      case PARENT, PRECEDING_SIBLING, FOLLOWING_SIBLING -> oneLevel(shape, axis, marks);
      case ANCESTOR -> descendantsOf(shape, marks);
      case DESCENDANT -> ancestorsOf(shape, marks);
      case BEFORE -> scratch.range(scratch.next(marks, 0) + 1, shape.rows());
      case AFTER -> scratch.range(0, Bits.last(marks, shape.rows()));
    };
  }

  /**
   * Runs a stack indexed by depth over the marks as bytes, replacing each with what its row sees.
   */
  private static long[] oneLevel(Shape shape, Axis axis, long[] marks) {
    Scratch scratch = shape.scratch();
    int rows = shape.rows();
    char[] depths = shape.depths();
    byte[] flags = Lanes.toBytes(marks, scratch.bytes(), rows);
    int[] stack = scratch.ints();
    Arrays.fill(stack, 0, shape.height() + 2, 0);
    switch (axis) {
      case PARENT -> fromParent(depths, flags, stack, rows);
      case CHILD -> fromChildren(depths, flags, stack, rows);
      default -> fromSiblings(axis == Axis.PRECEDING_SIBLING ? 1 : -1, depths, flags, stack, rows);
    }
    return Lanes.havingBit(flags, 0, scratch.mask(), rows);
  }

  private static void fromParent(char[] depths, byte[] flags, int[] stack, int rows) {
    for (int row = 0; row < rows; row++) {
      int depth = depths[row];
      stack[depth + 1] = flags[row];
      flags[row] = (byte) stack[depth];
    }
  }

  private static void fromChildren(char[] depths, byte[] flags, int[] stack, int rows) {
    for (int row = rows - 1; row >= 0; row--) {
      int depth = depths[row];
      stack[depth] |= flags[row];
      flags[row] = (byte) stack[depth + 1];
      stack[depth + 1] = 0;
    }
  }

  private static void fromSiblings(int step, char[] depths, byte[] flags, int[] stack, int rows) {
    for (int done = 0, row = step > 0 ? 0 : rows - 1; done < rows; done++, row += step) {
      int depth = depths[row];
      int seen = stack[depth];
      stack[depth] = seen | flags[row];
      stack[depth + 1] = 0;
      flags[row] = (byte) seen;
    }
  }

  /** Row 0 is nobody's child. */
  private static boolean coversEveryChild(Shape shape, long[] marks) {
    int exempt = (shape.hole() > 0 ? 1 : 0) + (Bits.get(marks, 0) ? 0 : 1);
    return shape.scratch().count(marks) + exempt == shape.rows();
  }

  /** The rows with a child other than the hole. */
  private static long[] realParents(Shape shape) {
    int hole = shape.hole();
    long[] into = shape.scratch().copy(shape.parents());
    if (hole > 0 && (hole + 1 == shape.rows() || shape.depths()[hole + 1] < shape.depths()[hole])) {
      Bits.clear(into, hole - 1);
    }
    return into;
  }

  /** Fills the subtree of each outermost mark. */
  private static long[] descendantsOf(Shape shape, long[] marks) {
    Scratch scratch = shape.scratch();
    long[] inner = scratch.and(marks, shape.parents());
    long[] into = scratch.emptyMask();
    for (int row = scratch.next(inner, 0); row >= 0; ) {
      char[] depths = shape.depths();
      int end = Depths.nextAtMost(depths, depths[row], row + 1);
      Bits.setRange(into, row + 1, end);
      row = scratch.next(inner, end);
    }
    return into;
  }

  static long[] ancestorsOf(Shape shape, long[] marks) {
    long[] into = shape.scratch().emptyMask();
    Depths.ancestors(shape.depths(), marks, into, Bits.last(marks, shape.rows()));
    return into;
  }
}
