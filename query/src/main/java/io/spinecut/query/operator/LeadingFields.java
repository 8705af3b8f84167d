package io.spinecut.query.operator;

import io.spinecut.query.kernel.Axis;
import io.spinecut.query.kernel.Scratch;
import io.spinecut.query.kernel.Shape;
import io.spinecut.tree.Bits;
import org.jspecify.annotations.Nullable;

/**
 * Finds each parent's one marked child without a scan, as is usual for a field that comes before
 * any nested record. If parents and children are equally many and take turns, they pair off.
 */
final class LeadingFields {
  private LeadingFields() {}

  /** On the row of each parent, that of its marked child. Null unless they take turns. */
  static int @Nullable [] byParent(Shape shape, long[] marks) {
    Scratch scratch = shape.scratch();
    int[] parents = scratch.ints();
    int count = Bits.list(shape.seeing(Axis.CHILD, marks), shape.rows(), parents);
    long[] members = scratch.count(marks) == count ? marks : scratch.andNot(marks, shape.roots());
    int[] children = scratch.ints();
    if (Bits.list(members, shape.rows(), children) != count) {
      return null;
    }
    int[] byParent = scratch.ints();
    parents[count] = shape.rows();
    for (int at = 0; at < count; at++) {
      if (children[at] > parents[at + 1]) {
        return null;
      }
      byParent[parents[at]] = children[at];
    }
    return byParent;
  }
}
