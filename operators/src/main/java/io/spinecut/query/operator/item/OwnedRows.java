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
    if (totals.scope() == Operator.Scope.DOCUMENT
        && !scratch.isEmpty(cells.valid())
        && cells.members() instanceof Members members) {
      long[] rows = scratch.and(cells.valid(), frame.real());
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
