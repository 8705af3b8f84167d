package io.spinecut.query.operator.sink;

import io.spinecut.query.column.Cells;
import io.spinecut.query.column.Members;
import io.spinecut.query.column.Narrow;
import io.spinecut.query.column.NumberMath;
import io.spinecut.query.column.Numbers;
import io.spinecut.query.column.Texts;
import io.spinecut.query.group.GroupTable;
import io.spinecut.query.kernel.Scratch;
import io.spinecut.query.operator.item.FieldMembers;
import io.spinecut.query.operator.order.ItemSet;
import io.spinecut.query.operator.order.ValueSet;
import io.spinecut.query.physical.Field;
import io.spinecut.query.physical.Frame;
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
        frame ->
            sets.scope() == Operator.Scope.DOCUMENT
                ? count(frame, frame.get(sets))
                : Numbers.none(frame.scratch()));
  }

  private static Numbers count(Frame frame, Cells<ValueSet> sets) {
    Scratch scratch = frame.scratch();
    if (frame.owner() != null
        || scratch.isEmpty(sets.valid())
        || !(sets.members() instanceof Members members)) {
      return Numbers.none(scratch);
    }
    long[] rows = scratch.and(sets.valid(), frame.real());
    rows = frame.tile().hole() < 0 ? rows : scratch.andNot(rows, frame.shape().spine());
    int[] owners = scratch.ints();
    for (int row = 0; row < scratch.rows(); row++) {
      owners[row] = row;
    }
    List<Members.Found> found = new ArrayList<>();
    return members.find(rows, owners, found)
            && count(scratch, rows, found) instanceof Narrow sizes
            && sizes.bound() <= ItemSet.MAX_ITEMS
            && found.stream()
                .allMatch(it -> areShort(it, (int) (ItemSet.MAX_CHARACTERS / sizes.bound())))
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
      keys.add(new RowKeys(source.frame(), List.of(source.field()), some.rows()));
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

  /** Whether no value has more than so many characters, which a long's digits never are. */
  private static boolean areShort(Members.Found found, int characters) {
    var source = (FieldMembers) found.source();
    Frame frame = source.frame();
    for (Field.Case each : source.field().cases()) {
      long[] rows = frame.among(found.rows(), each.when());
      if (frame.scratch().isEmpty(rows) || frame.get(each.column()) instanceof Narrow) {
        continue;
      }
      if (frame.get(each.column()) instanceof Texts texts) {
        texts.retainLongerThan(characters, rows);
      }
      if (!frame.scratch().isEmpty(rows) && !(each instanceof Field.BooleanCase)) {
        return false;
      }
    }
    return true;
  }
}
