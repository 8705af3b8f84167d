package io.spinecut.query.operator.sink;

import io.spinecut.query.column.Cells;
import io.spinecut.query.column.Members;
import io.spinecut.query.column.Narrow;
import io.spinecut.query.column.NumberMath;
import io.spinecut.query.column.Numbers;
import io.spinecut.query.group.GroupTable;
import io.spinecut.query.kernel.Scratch;
import io.spinecut.query.operator.item.FieldMembers;
import io.spinecut.query.operator.item.OwnedRows;
import io.spinecut.query.operator.order.ItemSet;
import io.spinecut.query.operator.order.ValueSet;
import io.spinecut.query.physical.Operator;
import io.spinecut.query.physical.Support;
import io.spinecut.tree.memory.Heap;
import java.util.ArrayList;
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
    List<Members.Found> found = members.found();
    return !scratch.isEmpty(members.owners())
            && count(scratch, members.owners(), found) instanceof Narrow sizes
            && sizes.bound() <= ItemSet.MAX_ITEMS
            && found.stream()
                .allMatch(it ->
                    ((FieldMembers) it.source())
                        .areShort(it.rows(), (int) (ItemSet.MAX_CHARACTERS / sizes.bound())))
        ? sizes
        : Numbers.none(scratch);
  }

  /** Each owner's values are chained, from the last one back. */
  private static Numbers count(Scratch scratch, long[] rows, List<Members.Found> found) {
    int[] last = scratch.ints();
    Arrays.fill(last, 0, scratch.rows(), -1);
    List<RowKeys> keys = new ArrayList<>();
    for (Members.Found some : found) {
      var source = (FieldMembers) some.source();
      keys.add(new RowKeys(source.frame(), source.fields(), some.rows()));
    }
    int total = keys.stream().mapToInt(RowKeys::count).sum();
    Heap.expect(3L * Integer.BYTES * total);
    int[] values = new int[total];
    int[] earlier = new int[total];
    GroupTable table = new GroupTable(1, new int[0]);
    for (int source = 0, next = 0; source < keys.size(); source++) {
      RowKeys some = keys.get(source);
      System.arraycopy(table.add(some.count(), some), 0, values, next, some.count());
      int[] listed = some.rows();
      int[] owners = found.get(source).owners();
      for (int at = 0; at < some.count(); at++) {
        earlier[next] = last[owners[listed[at]]];
        last[owners[listed[at]]] = next++;
      }
    }
    int[] latestOwner = new int[table.size()];
    Arrays.fill(latestOwner, -1);
    return NumberMath.counts(
        scratch,
        rows,
        row -> {
          int size = 0;
          for (int at = last[row]; at >= 0; at = earlier[at]) {
            size += latestOwner[values[at]] == row ? 0 : 1;
            latestOwner[values[at]] = row;
          }
          return size;
        });
  }
}
