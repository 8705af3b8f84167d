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
      case PARENT -> forward(shape, marks, 0);
      case PRECEDING_SIBLING -> forward(shape, marks, 1);
      case CHILD -> parentsOf(shape, marks);
      case FOLLOWING_SIBLING -> backward(shape, marks, 0);
      case ANCESTOR -> descendantsOf(shape, marks);
      case DESCENDANT -> ancestorsOf(shape, marks);
      case BEFORE -> scratch.range(scratch.next(marks, 0) + 1, shape.rows());
      case AFTER -> scratch.range(0, Bits.last(marks, shape.rows()));
    };
  }

  /** A row hands its mark to its children, or with {@code sideways} to its later siblings. */
  private static long[] forward(Shape shape, long[] marks, int sideways) {
    int[] depths = shape.depths();
    byte[] stack = shape.scratch().bytes();
    long[] into = shape.scratch().mask();
    stack[0] = 0;
    for (int word = 0, words = Bits.words(shape.rows()); word < words; word++) {
      long bits = marks[word];
      long result = 0;
      for (int bit = 0; bit < 64; bit++) {
        int depth = depths[word * 64 + bit];
        long seen = stack[depth];
        result |= seen << bit;
        long mark = bits >>> bit & 1;
        if (sideways != 0) {
          stack[depth] = (byte) (seen | mark);
          stack[depth + 1] = 0;
        } else {
          stack[depth + 1] = (byte) mark;
        }
      }
      into[word] = result;
    }
    Bits.trim(into, shape.rows());
    return into;
  }

  /** A row hands its mark to its earlier siblings, or with {@code up} of 1 to its parent. */
  private static long[] backward(Shape shape, long[] marks, int up) {
    int[] depths = shape.depths();
    byte[] stack = shape.scratch().bytes();
    long[] into = shape.scratch().mask();
    Arrays.fill(stack, 0, shape.height() + 2, (byte) 0);
    for (int word = Bits.words(shape.rows()) - 1; word >= 0; word--) {
      long bits = marks[word];
      long result = 0;
      for (int bit = 63; bit >= 0; bit--) {
        int depth = depths[word * 64 + bit];
        result |= (long) stack[depth + up] << bit;
        stack[depth + 1] = 0;
        stack[depth] |= (byte) (bits >>> bit & 1);
      }
      into[word] = result;
    }
    return into;
  }

  private static long[] parentsOf(Shape shape, long[] marks) {
    Scratch scratch = shape.scratch();
    int hole = shape.hole();
    if (scratch.count(marks) < shape.rows() - (hole > 0 ? 1 : 0) - (Bits.get(marks, 0) ? 0 : 1)) {
      return backward(shape, marks, 1);
    }
    // Every child is marked, so the parentheses hold the answer, but for a hole that is an only
    // child.
    long[] into = scratch.copy(shape.parents());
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
      int end = shape.end(row);
      Bits.setRange(into, row + 1, end);
      row = scratch.next(inner, end);
    }
    return into;
  }

  /** Going backward from a mark, its ancestors are the rows that set a new least depth. */
  static long[] ancestorsOf(Shape shape, long[] marks) {
    int[] depths = shape.depths();
    long[] into = shape.scratch().emptyMask();
    int limit = 0;
    for (int word = Bits.words(shape.rows()) - 1; word >= 0; word--) {
      long bits = marks[word];
      if (bits == 0 && (limit == 0 || shape.previousAbove(limit, word * 64 + 64) < word * 64)) {
        continue;
      }
      long result = 0;
      for (int bit = 63; bit >= 0; bit--) {
        int depth = depths[word * 64 + bit];
        int above = (depth - limit) >> 31;
        result |= (long) -above << bit;
        limit += depth - limit & (above | -(int) (bits >>> bit & 1));
      }
      into[word] = result;
    }
    return into;
  }
}
