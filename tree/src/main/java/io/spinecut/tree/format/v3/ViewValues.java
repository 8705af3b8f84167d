package io.spinecut.tree.format.v3;

import io.spinecut.tree.Slice;
import io.spinecut.tree.bits.Bits;
import io.spinecut.tree.bits.Scratch;
import io.spinecut.tree.format.v3.TileHeader.Count;
import org.jspecify.annotations.Nullable;

/**
 * Goes from a row of a view to its value, whichever column has that. Reading a few strings then
 * costs nothing for the values that aren't read, of which a view may have a hundred thousand.
 */
final class ViewValues {
  private final TileView view;
  private final StoredTile stored;
  private final Scratch scratch;

  /** The column of each member of a run, or -1. Whitespace shares the last entry. */
  private final int[] columnOfMember;

  private int @Nullable [] codes;
  private @Nullable RankedMask gapStarts;

  ViewValues(TileView view) {
    this.view = view;
    stored = view.stored;
    scratch = view.scratch;
    int fieldMembers = 2 * (view.labels.endOfFields - view.labels.firstField);
    columnOfMember = scratch.kept.ints(fieldMembers + 1);
    for (int member = 0; member < fieldMembers; member++) {
      columnOfMember[member] = member % 2 == 0 ? -1 : view.labels.column(view.labelOf(member));
    }
    columnOfMember[fieldMembers] =
        stored.hasFoldedText() ? stored.header.get(Count.COLUMNS) - 1 : -1;
  }

  /** For the values in a mask of columns. */
  GatheredColumn.Shortcut in(long[] columns) {
    return new GatheredColumn.Shortcut() {
      private long @Nullable [] present;

      @Override
      public long[] present() {
        if (present == null) {
          present = rowsWithValuesIn(columns);
        }
        return present;
      }

      @Override
      public void read(int row, Slice into) {
        readValue(row, into);
      }
    };
  }

  private long[] rowsWithValuesIn(long[] columns) {
    long[] into = scratch.kept.mask(view.rows);
    int mark = scratch.temporary.mark();
    long[] owners = scratch.temporary.mask(stored.rows());
    Bits.clearAll(owners, stored.rows());
    for (int column = 0; column < stored.header.get(Count.VALUE_COLUMNS); column++) {
      if (Bits.get(columns, column)) {
        Bits.or(stored.sections.column(column).present(), owners, stored.rows());
      }
    }
    view.markValues(owners, columns, into);
    scratch.temporary.release(mark);
    if (Bits.last(columns, stored.header.get(Count.COLUMNS))
        >= stored.header.get(Count.ROW_COLUMNS)) {
      Placement places = view.placement();
      places.stamp(
          member -> {
            int column = columnOf(member);
            return column >= 0 && Bits.get(columns, column) ? 1 << (places.width(member) - 1) : 0;
          },
          1,
          places.ofGap,
          into);
    }
    return into;
  }

  /** Points the slice at the value of a row that has one. */
  private void readValue(int row, Slice into) {
    Placement places = view.placement();
    int owner = view.storedRows().lastUpTo(row);
    if (row - places.ofRow[owner] >= view.ownSize(owner)) {
      readFolded(row, places, into);
    } else if (!view.readAttribute(owner, row, into)) {
      stored.column(view.labels.column(codes()[owner])).read(owner, into);
    }
  }

  private void readFolded(int row, Placement places, Slice into) {
    FoldedRuns runs = stored.runs();
    if (gapStarts == null) {
      gapStarts = RankedMask.of(places.ofGap, runs.gaps, view.rows, scratch.kept);
    }
    int gap = gapStarts.lastUpTo(row);
    int member = places.memberAt(gap, row);
    int source = member < runs.firstBlank ? runs.owners()[gap] : member - runs.firstBlank;
    stored.column(columnOf(member)).read(source, into);
  }

  private int columnOf(int member) {
    return columnOfMember[Math.min(member, stored.runs().firstBlank)];
  }

  private int[] codes() {
    if (codes == null) {
      codes = scratch.kept.ints(stored.rows());
      stored.labels(codes);
    }
    return codes;
  }
}
