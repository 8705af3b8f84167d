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
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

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
    Numbers counted =
        members.found().size() == 1 && countInRuns(scratch, members) instanceof Numbers inRuns
            ? inRuns
            : countByLists(scratch, members);
    return counted instanceof Narrow sizes
            && sizes.bound() <= ItemSet.MAX_ITEMS
            && NumberedMembers.areShort(
                members.found(), (int) (ItemSet.MAX_CHARACTERS / Math.max(1, sizes.bound())))
        ? sizes
        : Numbers.none(scratch);
  }

  /** For members of one source. Null unless those of each owner come together, as in records. */
  private static @Nullable Numbers countInRuns(Scratch scratch, OwnedRows members) {
    Members.Found found = members.found().getFirst();
    var source = (FieldMembers) found.source();
    RowKeys keys = new RowKeys(source.frame(), source.fields(), found.rows());
    int[] rows = keys.rows();
    int[] owners = found.owners();
    for (int at = 1; at < keys.count(); at++) {
      if (owners[rows[at]] < owners[rows[at - 1]]) {
        return null;
      }
    }
    ValueCodes values = ValueCodes.of(source, found.rows(), keys);
    int[] codes = values.codes();
    int[] latestOwner = noOwners(values.bound());
    int[] sizes = scratch.ints();
    Arrays.fill(sizes, 0, scratch.rows(), 0);
    for (int at = 0, previous = -1, size = 0; at < keys.count(); at++) {
      int owner = owners[rows[at]];
      // Neither a new owner nor a repeated value can be predicted, so nothing branches on them.
      size &= owner - previous - 1 >> 31;
      size += latestOwner[codes[at]] - owner >>> 31;
      latestOwner[codes[at]] = owner;
      sizes[owner] = size;
      previous = owner;
    }
    return NumberMath.counts(scratch, members.owners(), row -> sizes[row]);
  }

  private static int[] noOwners(int values) {
    Heap.expect((long) Integer.BYTES * values);
    int[] owners = new int[values];
    Arrays.fill(owners, -1);
    return owners;
  }

  private static Numbers countByLists(Scratch scratch, OwnedRows owned) {
    GroupTable table = new GroupTable(1, new int[0]);
    NumberedMembers members = new NumberedMembers(scratch, owned.found(), table);
    int[] values = members.values;
    int[] latestOwner = noOwners(table.size());
    return NumberMath.counts(
        scratch,
        owned.owners(),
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
