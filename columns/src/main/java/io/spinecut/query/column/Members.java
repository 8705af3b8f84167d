package io.spinecut.query.column;

import io.spinecut.query.kernel.Axis;
import io.spinecut.query.kernel.Runs;
import io.spinecut.query.kernel.Scratch;
import io.spinecut.query.kernel.Shape;
import io.spinecut.tree.bits.Bits;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The rows whose values some {@link Cells} are totals of. With those, a question about the totals
 * can be answered from columns, and no object has to be made.
 */
@FunctionalInterface
public interface Members {
  /** Some rows of the cells that totals started from, and by row the total that each went into. */
  @SuppressWarnings("ArrayRecordComponent")
  record Found(Members source, long[] rows, int[] owners) {}

  /** What has been found, and the owners that aren't known to have members beyond the tile. */
  @SuppressWarnings("ArrayRecordComponent")
  record Search(List<Found> found, long[] whole) {}

  /**
   * Adds the members of some valid rows, each with the owner given for its row. False if some
   * belong to two of the rows.
   */
  boolean find(long[] rows, int[] owners, Search into);

  /** Those of cells that rows have been handed, so that several may have the same. */
  record Shared(Transfer transfer, Scratch scratch, Cells<?> source) implements Members {
    public Shared(Transfer transfer, Cells<?> source) {
      this(transfer, transfer.from, source);
    }

    @Override
    public boolean find(long[] rows, int[] owners, Search into) {
      return false;
    }
  }

  /** Those of the totals of two cells on each row. */
  static @Nullable Members ofBoth(Scratch scratch, Cells<?> left, Cells<?> right) {
    return left.members() instanceof Members first && right.members() instanceof Members second
        ? (rows, owners, into) ->
            first.find(scratch.and(rows, left.valid()), owners, into)
                && second.find(scratch.and(rows, right.valid()), owners, into)
        : null;
  }

  /** Those of the totals of some cells over an axis, on which some rows also see into the hole. */
  static @Nullable Members over(Shape shape, Axis axis, Cells<?> cells, boolean inHole) {
    if (axis == Axis.PARENT) {
      return new Shared(
          Transfer.down(shape), cells.on(shape.scratch().and(cells.valid(), shape.real())));
    }
    if (axis.looksOutside() || !(cells.members() instanceof Members below)) {
      return null;
    }
    Scratch scratch = shape.scratch();
    return (asked, owners, into) -> {
      long[] open = scratch.and(asked, shape.seeingBeyond(axis, false, inHole));
      for (int row = scratch.next(open, 0); row >= 0; row = scratch.next(open, row + 1)) {
        Bits.clear(into.whole, owners[row]);
      }
      long[] rows = scratch.andNot(asked, open);
      long[] seen = scratch.and(shape.seeing(axis.inverse(), rows), shape.real());
      if (axis == Axis.DESCENDANT && scratch.overlap(rows, seen)) {
        return false;
      }
      long[] given = scratch.and(seen, cells.valid());
      return below.find(given, handDown(shape, axis, rows, owners, given), into);
    };
  }

  /** Those of the totals of some items' cells over their runs. */
  static @Nullable Members over(Runs runs, Cells<?> cells) {
    return cells.members() instanceof Members below
        ? (rows, owners, into) -> {
          long[] given = runs.items.and(runs.itemsOf(rows), cells.valid());
          return below.find(given, Transfer.down(runs).of(owners, given), into);
        }
        : null;
  }

  private static int[] handDown(Shape shape, Axis axis, long[] tops, int[] owners, long[] given) {
    Scratch scratch = shape.scratch();
    int[] listed = scratch.ints();
    int count = Bits.list(scratch.or(tops, given), scratch.rows(), listed);
    char[] depths = axis == Axis.CHILD ? shape.depths() : null;
    int[] byDepth = scratch.ints();
    int[] handed = scratch.ints();
    for (int at = 0; at < count; at++) {
      int row = listed[at];
      handed[row] = byDepth[depths == null ? 0 : depths[row]];
      if (Bits.get(tops, row)) {
        byDepth[depths == null ? 0 : depths[row] + 1] = owners[row];
      }
    }
    return handed;
  }
}
