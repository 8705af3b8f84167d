package io.spinecut.query.operator.item;

import io.spinecut.query.column.Cells;
import io.spinecut.query.column.Members;
import io.spinecut.query.kernel.Scratch;
import io.spinecut.query.physical.Frame;
import io.spinecut.query.physical.Operator;
import java.util.ArrayList;
import java.util.List;

/**
 * Those valid rows of some cells whose {@link Members} are all in the tile, and at least those
 * members. Each source is a {@link FieldMembers}.
 */
@SuppressWarnings("ArrayRecordComponent")
public record OwnedRows(long[] owners, List<Members.Found> found) {
  public static OwnedRows of(Frame frame, Operator<? extends Cells<?>> totals) {
    Scratch scratch = frame.scratch();
    Cells<?> cells = frame.get(totals);
    return totals.scope() == Operator.Scope.DOCUMENT && !scratch.isEmpty(cells.valid())
        ? of(scratch, cells.on(scratch.and(cells.valid(), frame.real())))
        : new OwnedRows(scratch.none(), List.of());
  }

  /** The same for cells that are valid only on real rows of the document. */
  public static OwnedRows of(Scratch scratch, Cells<?> cells) {
    if (cells.members() instanceof Members members) {
      long[] rows = cells.valid();
      int[] owners = scratch.ints();
      for (int row = 0; row < scratch.rows(); row++) {
        owners[row] = row;
      }
      var search = new Members.Search(new ArrayList<>(), scratch.copy(rows));
      if (members.find(rows, owners, search)) {
        return new OwnedRows(search.whole(), search.found());
      }
    }
    return new OwnedRows(scratch.none(), List.of());
  }
}
