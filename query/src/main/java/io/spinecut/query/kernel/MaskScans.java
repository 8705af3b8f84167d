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
      case CHILD -> coversEveryChild(shape, marks) ? realParents(shape) : parentsOf(shape, marks);
      case PARENT -> retainChildrenOf(shape, marks, scratch.copy(scratch.all()));
      case PRECEDING_SIBLING -> siblingsOf(shape, marks, 1);
      case FOLLOWING_SIBLING -> siblingsOf(shape, marks, -1);
      case ANCESTOR -> descendantsOf(shape, marks);
      case DESCENDANT -> ancestorsOf(shape, marks);
      case BEFORE -> scratch.range(scratch.next(marks, 0) + 1, shape.rows());
      case AFTER -> scratch.range(0, Bits.last(marks, shape.rows()));
    };
  }

  /** Clears from the candidates those whose parent isn't marked, in time proportional to them. */
  public static long[] retainChildrenOf(Shape shape, long[] marks, long[] candidates) {
    int[] parents = shape.parentRows();
    byte[] marked = Lanes.toBytes(marks, shape.scratch().bytes(), shape.rows());
    marked[shape.rows()] = 0;
    for (int word = 0, words = Bits.words(shape.rows()); word < words; word++) {
      long kept = 0;
      for (long bits = candidates[word]; bits != 0; bits &= bits - 1) {
        int bit = Long.numberOfTrailingZeros(bits);
        kept |= (long) marked[parents[word << 6 | bit]] << bit;
      }
      candidates[word] = kept;
    }
    return candidates;
  }

  private static long[] parentsOf(Shape shape, long[] marks) {
    int[] parents = shape.parentRows();
    byte[] found = shape.scratch().bytes();
    Arrays.fill(found, 0, shape.rows(), (byte) 0);
    for (int word = 0, words = Bits.words(shape.rows()); word < words; word++) {
      for (long bits = marks[word]; bits != 0; bits &= bits - 1) {
        found[parents[word << 6 | Long.numberOfTrailingZeros(bits)]] = 1;
      }
    }
    return Lanes.havingBit(found, 0, shape.scratch().mask(), shape.rows());
  }

  /** The rows beyond a marked sibling, going forward for a step of 1 and backward for -1. */
  private static long[] siblingsOf(Shape shape, long[] marks, int step) {
    int rows = shape.rows();
    int[] parents = shape.parentRows();
    byte[] flags = Lanes.toBytes(marks, shape.scratch().bytes(), rows);
    int[] passed = shape.scratch().ints();
    Arrays.fill(passed, 0, rows + 1, 0);
    for (int done = 0, row = step > 0 ? 0 : rows - 1; done < rows; done++, row += step) {
      int seen = passed[parents[row]];
      passed[parents[row]] = seen | flags[row];
      flags[row] = (byte) seen;
    }
    return Lanes.havingBit(flags, 0, shape.scratch().mask(), rows);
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
