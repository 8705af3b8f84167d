package io.spinecut.query.operator.sink;

import io.spinecut.query.column.Cells;
import io.spinecut.query.column.Members;
import io.spinecut.query.column.Narrow;
import io.spinecut.query.column.NumberMath;
import io.spinecut.query.column.Numbers;
import io.spinecut.query.group.GroupTable;
import io.spinecut.query.kernel.Scratch;
import io.spinecut.query.operator.item.OwnedRows;
import io.spinecut.query.operator.order.ItemSet;
import io.spinecut.query.operator.order.ValueSet;
import io.spinecut.query.physical.Operator;
import io.spinecut.query.physical.Support;
import java.util.Arrays;
import java.util.List;

/**
 * Counts the values of sets from their {@link Members}, which it numbers as a grouping does. Which
 * rows get a size depends on the cut, so the caller must ask the others' sets. A set that may be
 * past its limits never gets one.
 */
public final class SetSizes {
  private SetSizes() {}

  public static Operator<Numbers> of(Operator<Cells<ValueSet>> sets) {
    return Operator.local(
        "size within the tile",
        List.of(),
        List.of(sets),
        Support.within(0),
        frame -> count(frame.scratch(), OwnedRows.of(frame, sets)));
  }

  private static Numbers count(Scratch scratch, OwnedRows members) {
    if (scratch.isEmpty(members.owners())) {
      return Numbers.none(scratch);
    }
    GroupTable table = new GroupTable(1, new int[0]);
    NumberedMembers numbered = new NumberedMembers(scratch, members.found(), table);
    return count(scratch, members.owners(), numbered, table.size()) instanceof Narrow sizes
            && sizes.bound() <= ItemSet.MAX_ITEMS
            && numbered.areShort((int) (ItemSet.MAX_CHARACTERS / Math.max(1, sizes.bound())))
        ? sizes
        : Numbers.none(scratch);
  }

  private static Numbers count(Scratch scratch, long[] rows, NumberedMembers members, int bound) {
    int[] values = members.values;
    int[] latestOwner = new int[bound];
    Arrays.fill(latestOwner, -1);
    return NumberMath.counts(
        scratch,
        rows,
        row -> {
          int size = 0;
          for (int at = members.last[row]; at >= 0; at = members.earlier[at]) {
            size += latestOwner[values[at]] == row ? 0 : 1;
            latestOwner[values[at]] = row;
          }
          return size;
        });
  }
}
