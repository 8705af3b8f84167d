package io.spinecut.query.operator.order;

import io.spinecut.query.column.Cells;
import io.spinecut.query.kernel.Scratch;
import io.spinecut.tree.bits.Bits;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * The totals of a tile's windows of ancestors. From one row to the next such a window gains and
 * loses about one value, so a reader may follow those changes, and never have a total made.
 */
final class Sliding<V> implements IntFunction<V> {
  /** Is told what a window holds. Either test may end the slide, by returning false. */
  interface Follower<V> {
    boolean enter(V value);

    void leave(V value);

    /** What has entered and not left is now this row's window. */
    boolean see(int row);
  }

  private final IntFunction<V> totals;
  private final Scratch scratch;
  private final Slots slots;
  private final Cells<V> cells;
  private final Stretch<V> outside;
  private final int width;

  /** By row, those of the cells that have been read. */
  private List<@Nullable V> read = List.of();

  /** {@code cells} are the targets' values, and {@code outside} those of the tile's ancestors. */
  Sliding(
      IntFunction<V> totals,
      Scratch scratch,
      Slots slots,
      Cells<V> cells,
      Stretch<V> outside,
      int width) {
    this.totals = totals;
    this.scratch = scratch;
    this.slots = slots;
    this.cells = cells;
    this.outside = outside;
    this.width = width;
  }

  @Override
  public V apply(int row) {
    return totals.apply(row);
  }

  /** The most values that a window has. */
  int width() {
    return width;
  }

  /** Goes over the windows of some rows that have a total. Returns whether it got to the end. */
  boolean slide(long[] rows, Follower<V> follower) {
    if (read.isEmpty()) {
      read = Cells.slots(scratch.rows());
    }
    Slide slide = new Slide(follower);
    int row = -1;
    for (int step = 0; step < slots.steps(); step++) {
      row = scratch.next(slots.visited.mask(), row + 1);
      if (slots.pushes(step) != 0) {
        slide.push(slots.slot(step), row);
      }
      if (Bits.get(rows, row)) {
        int top = slots.top(step);
        if (!slide.moveTo(slots.from(0, top), slots.to(0, top)) || !follower.see(row)) {
          return false;
        }
      }
    }
    return true;
  }

  /** The follower holds the values of the slots from one up to another. */
  private final class Slide {
    private final Follower<V> follower;

    /** By slot, its row, unless it is outside the tile. */
    private final int[] rows = new int[slots.size()];

    private int from;
    private int to;

    Slide(Follower<V> follower) {
      this.follower = follower;
    }

    void push(int slot, int row) {
      shrinkTo(from, slot);
      rows[slot] = row;
    }

    boolean moveTo(int first, int end) {
      shrinkTo(first, end);
      if (from == to) {
        from = first;
        to = first;
      }
      boolean goesOn = true;
      while (goesOn && from > first) {
        goesOn = enter(--from);
      }
      while (goesOn && to < end) {
        goesOn = enter(to++);
      }
      return goesOn;
    }

    private void shrinkTo(int first, int end) {
      while (to > from && to > end) {
        leave(--to);
      }
      while (from < to && from < first) {
        leave(from++);
      }
    }

    private boolean enter(int slot) {
      V value = valueAt(slot);
      return value == null || follower.enter(value);
    }

    private void leave(int slot) {
      V value = valueAt(slot);
      if (value != null) {
        follower.leave(value);
      }
    }

    private @Nullable V valueAt(int slot) {
      int distance = outside.count() - 1 - slot;
      if (distance >= 0) {
        return distance < outside.totals().size() ? outside.totals().get(distance) : null;
      }
      V value = read.get(rows[slot]);
      if (value == null) {
        value = cells.get(rows[slot]);
        read.set(rows[slot], value);
      }
      return value;
    }
  }
}
