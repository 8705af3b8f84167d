package io.spinecut.query.operator.scan;

import static java.util.Objects.requireNonNull;

import io.spinecut.query.kernel.Axis;
import io.spinecut.query.kernel.Scratch;
import io.spinecut.query.physical.Operator;
import io.spinecut.query.physical.PathFrame;
import io.spinecut.tree.bits.Bits;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Scans from one {@link PathFrame} to others. A step between two paths is free unless the lower one
 * repeats.
 */
final class PathScans {
  private PathScans() {}

  /** Whether a path sees on an axis just what its own shape shows, if it sees no other path. */
  static boolean goesByShape(PathFrame path, Axis axis) {
    return axis.isOfSiblings() ? path.parent() == null : !axis.isVertical();
  }

  /** Whether a path's nodes can see on an axis what lies around their tile. */
  static boolean seesOutside(PathFrame path, Axis axis) {
    return axis == Axis.PARENT || axis.isOfSiblings() ? path.parent() == null : axis.looksOutside();
  }

  /** Whether a column is empty on all of the tile's nodes that those of a path see. */
  static boolean seesNothing(PathFrame path, Axis axis, Operator<?> input) {
    return !(axis.looksInside() && path.mayBeOffPaths(input)) && path.seen(axis, input).isEmpty();
  }

  /** As {@link FollowsPaths#sources}. Nothing tells the order among the nodes of two paths. */
  static @Nullable List<PathFrame> sources(PathFrame path, Axis axis, Operator<?> input) {
    List<PathFrame> seen = path.seen(axis, input);
    boolean needsOrder = !axis.isVertical() && !seen.isEmpty() && !seen.equals(List.of(path));
    for (PathFrame source : seen) {
      if (source.isRest()) {
        return null;
      }
    }
    return needsOrder || (axis.looksInside() && path.mayBeOffPaths(input)) ? null : seen;
  }

  /** Clears from some rows those that see no mark in their tile, unless that goes by the shape. */
  static void retainSeeing(PathFrame path, Axis axis, Operator<long[]> marks, long[] rows) {
    Scratch scratch = path.scratch();
    long[] found = scratch.none();
    for (PathFrame source :
        Objects.requireNonNullElse(sources(path, axis, marks), List.<PathFrame>of())) {
      if (axis.isVertical()) {
        long[] seen = carry(AnyMonoid.ANY, rows, path, source, axis.inverse());
        long[] marked =
            Bits.and(seen, source.real(), source.scratch().mask(), source.scratch().rows());
        source.retain(marks, marked);
        found = scratch.or(found, carry(AnyMonoid.ANY, marked, source, path, axis));
      } else {
        found = path.runs().seeing(axis, path.among(path.real(), marks));
      }
    }
    Bits.and(found, rows, scratch.rows());
  }

  /** Takes a column to the path that sees it on a vertical axis. */
  static <C> C carry(Monoid<C, ?> monoid, C column, PathFrame from, PathFrame to, Axis axis) {
    if (from.scratch() == to.scratch()) {
      return column;
    }
    if (axis.looksInside()) {
      C raised = from.repeats() ? monoid.toParents(from.runs(), column) : column;
      return carry(monoid, raised, requireNonNull(from.parent()), to, axis);
    }
    C above = carry(monoid, column, from, requireNonNull(to.parent()), axis);
    return to.repeats() ? monoid.toItems(to.runs(), above) : above;
  }
}
