package io.spinecut.query.operator.sink;

import io.spinecut.query.column.Narrow;
import io.spinecut.query.column.Numbers;
import io.spinecut.query.group.GroupTable;
import io.spinecut.query.kernel.Scratch;
import io.spinecut.query.operator.item.FieldReader;
import io.spinecut.query.plan.Field;
import io.spinecut.query.plan.Frame;
import io.spinecut.query.plan.Operator;
import io.spinecut.query.plan.Sink;
import io.spinecut.tree.bits.Bits;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.List;

/** Counts a grouping's groups by all their keys but the last. */
public final class KeyCounts extends Sink<GroupTable> {
  private final Grouping grouping;
  private final int keyCount;

  public KeyCounts(Grouping grouping, int keyCount) {
    super("count by key", List.of(), List.of(grouping));
    this.grouping = grouping;
    this.keyCount = keyCount;
  }

  /** On the rows of any scope, the count for the keys that some fields give. Not valid for none. */
  public Operator<Numbers> countAt(List<Field> keys) {
    return Operator.local(
        "count of key",
        FieldReader.forms(keys),
        FieldReader.inputs(keys, this),
        frame -> {
          Scratch scratch = frame.scratch();
          GroupTable table = frame.get(this);
          RowKeys rows = new RowKeys(frame, keys, frame.real());
          int[] groups = table.find(rows.count(), rows);
          long[] valid = scratch.emptyMask();
          long[] counts = scratch.longs();
          for (int at = 0; at < rows.count(); at++) {
            if (groups[at] != GroupTable.ABSENT) {
              Bits.set(valid, rows.rows()[at]);
              counts[rows.rows()[at]] = table.totals(0).narrow(groups[at]);
            }
          }
          return Narrow.of(scratch, valid, counts, 0, GroupTable.MAX_GROUPS);
        });
  }

  @Override
  public GroupTable start() {
    return new GroupTable(keyCount, new int[] {0});
  }

  @Override
  public GroupTable collect(GroupTable counts, Frame frame) {
    return frame.get(grouping).countsByFirstKeys();
  }

  @Override
  public void write(GroupTable counts, DataOutput out) throws IOException {
    counts.write(out);
  }

  @Override
  public GroupTable read(DataInput in) throws IOException {
    GroupTable counts = start();
    counts.addAll(in);
    return counts;
  }
}
