package io.spinecut.query.operator;

import io.spinecut.query.column.Cells;
import io.spinecut.query.kernel.Axis;
import io.spinecut.query.kernel.Scratch;
import io.spinecut.query.kernel.Shape;
import io.spinecut.query.plan.Frame;
import io.spinecut.query.plan.Operator;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Totals objects over an axis with a stack indexed by depth, one row at a time. */
record CellMonoid<V>(Combiner<V> combiner) implements Monoid<Cells<V>, Optional<V>> {
  @Override
  public String name() {
    return combiner.title();
  }

  @Override
  public Optional<V> identity() {
    return Optional.empty();
  }

  @Override
  public Optional<V> combine(Optional<V> left, Optional<V> right) {
    return Optional.ofNullable(combiner.merge(left.orElse(null), right.orElse(null)));
  }

  @Override
  public Optional<V> reduce(Frame frame, Operator<Cells<V>> input, long[] rows) {
    Scratch scratch = frame.scratch();
    Cells<V> cells = frame.get(input);
    long[] valid = scratch.and(rows, cells.valid());
    V total = null;
    for (int row = scratch.next(valid, 0); row >= 0; row = scratch.next(valid, row + 1)) {
      total = combiner.merge(total, cells.get(row));
    }
    return Optional.ofNullable(total).map(combiner::detach);
  }

  @Override
  public Cells<V> scan(
      Frame frame, Axis axis, Operator<Cells<V>> input, Optional<V> outside, Optional<V> inside) {
    Cells<V> cells = frame.get(input);
    Cells.Builder<V> totals = new Cells.Builder<>(frame.scratch());
    if (frame.scratch().isEmpty(cells.valid()) && outside.isEmpty() && inside.isEmpty()) {
      return totals.build();
    }
    Shape shape = frame.shape();
    char[] depths = shape.depths();
    List<@Nullable V> stack = Cells.slots(shape.height() + 2);
    stack.set(0, axis.looksOutside() ? outside.orElse(null) : null);
    boolean backward =
        switch (axis) {
          case PARENT, ANCESTOR, PRECEDING_SIBLING, BEFORE -> false;
          case CHILD, DESCENDANT, FOLLOWING_SIBLING, AFTER -> true;
        };
    for (int step = 0; step < shape.rows(); step++) {
      int row = backward ? shape.rows() - 1 - step : step;
      int depth = axis == Axis.BEFORE || axis == Axis.AFTER ? 0 : depths[row];
      V own = row == shape.hole() ? inside.orElse(null) : cells.get(row);
      V level = stack.get(depth);
      V seen = axis.looksOutside() ? level : stack.get(depth + 1);
      totals.set(row, seen);
      if (axis.looksInside()) {
        stack.set(
            depth,
            combiner.merge(level, axis == Axis.DESCENDANT ? combiner.merge(own, seen) : own));
        stack.set(depth + 1, null);
      } else {
        stack.set(depth + 1, axis == Axis.PARENT ? own : combiner.merge(level, own));
      }
    }
    return totals.build();
  }

  @Override
  public void write(Optional<V> value, DataOutput out) throws IOException {
    combiner.writeOptional(value.orElse(null), out);
  }

  @Override
  public Optional<V> read(DataInput in) throws IOException {
    return Optional.ofNullable(combiner.readOptional(in));
  }
}
