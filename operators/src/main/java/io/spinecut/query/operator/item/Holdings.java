package io.spinecut.query.operator.item;

import io.spinecut.query.column.Cells;
import io.spinecut.query.column.Members;
import io.spinecut.query.column.Transfer;
import io.spinecut.query.kernel.Scratch;

/**
 * Some rows, and by row the <i>holder</i> whose total it has. That is the row itself or one above
 * it, whose {@link Members} are all in the tile.
 */
@SuppressWarnings("ArrayRecordComponent")
public record Holdings(long[] rows, int[] holderOf, Scratch ofHolders, OwnedRows holders) {
  /** For those of some real and valid rows that have such a holder. */
  public static Holdings of(Scratch scratch, Cells<?> totals, long[] rows) {
    if (!(totals.members()
        instanceof Members.Shared(Transfer down, Scratch above, Cells<?> given))) {
      OwnedRows own = OwnedRows.of(scratch, totals.on(rows));
      return new Holdings(own.owners(), scratch.counting(scratch.rows()), scratch, own);
    }
    Holdings higher = of(above, given, above.and(down.sourcesOf(rows), given.valid()));
    long[] served = scratch.and(rows, down.targetsOf(higher.rows));
    return new Holdings(served, down.of(higher.holderOf, served), higher.ofHolders, higher.holders);
  }
}
