package io.spinecut.tree.format.v3;

import io.spinecut.tree.bits.Bits;
import io.spinecut.tree.bits.Scratch;
import org.jspecify.annotations.Nullable;

/** Which row each slot of a column belongs to: there is one for every value. */
final class Slots {
  final int rows;
  final int count;

  private final ColumnSections sections;
  private final Scratch scratch;
  private @Nullable RankedMask ranked;
  private int @Nullable [] valueRows;

  Slots(ColumnSections sections, int count) {
    this.sections = sections;
    this.count = count;
    rows = sections.rows();
    scratch = sections.scratch;
  }

  /** The rows that have a value. */
  long[] present() {
    return sections.present();
  }

  /** The row of each value. */
  int[] valueRows() {
    if (valueRows == null) {
      valueRows = scratch.kept.ints(count);
      var _ = Bits.list(present(), rows, valueRows);
    }
    return valueRows;
  }

  int slotOf(int row) {
    if (count == rows) {
      return row;
    }
    if (ranked == null) {
      ranked = new RankedMask(present(), rows, scratch.kept);
    }
    return ranked.before(row);
  }

  /** Writes the mask of the slots of the given rows that have a value. */
  void toSlots(long[] byRow, long[] into) {
    if (count == rows) {
      var _ = Bits.and(present(), byRow, into, rows);
    } else if (Bits.isWithin(present(), byRow, rows)) {
      Bits.fill(into, count);
    } else {
      Bits.extract(byRow, present(), rows, into);
    }
  }

  /** Writes the mask of the rows that have a value in one of the given slots. */
  void toRows(long[] bySlot, long[] into) {
    if (count == rows) {
      var _ = Bits.and(present(), bySlot, into, rows);
    } else {
      Bits.deposit(bySlot, count, present(), rows, into);
    }
  }

  /** Gives each row that has a value its slot's number. */
  void spread(int[] bySlot, int[] into) {
    if (count == rows) {
      System.arraycopy(bySlot, 0, into, 0, rows);
      return;
    }
    int[] listed = valueRows();
    for (int slot = 0; slot < count; slot++) {
      into[listed[slot]] = bySlot[slot];
    }
  }
}
