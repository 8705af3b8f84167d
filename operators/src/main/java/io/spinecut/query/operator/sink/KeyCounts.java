package io.spinecut.query.operator.sink;

import io.spinecut.query.column.Numbers;
import io.spinecut.query.exchange.ByPartition;
import io.spinecut.query.exchange.Partitioned;
import io.spinecut.query.group.GroupTable;
import io.spinecut.query.operator.item.FieldReader;
import io.spinecut.query.physical.Field;
import io.spinecut.query.physical.Frame;
import io.spinecut.query.physical.Operator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Counts a grouping's groups by all their keys but the last. */
public final class KeyCounts extends Partitioned implements ByPartition {
  private final Grouping grouping;
  private final int keyCount;

  public KeyCounts(Grouping grouping, int keyCount) {
    super("count by key", List.of(), List.of(grouping));
    this.grouping = grouping;
    this.keyCount = keyCount;
  }

  @Override
  public List<Partitioned> tables() {
    return List.of(grouping);
  }

  /**
   * On the rows of any scope, the count for the keys that some fields give. Not valid for none.
   *
   * @param owner the grouping whose own keys those are, if any
   */
  public Operator<Numbers> countAt(List<Field> keys, @Nullable Grouping owner) {
    if (owner != null) {
      grouping.serve(owner);
    }
    Operator<GroupTable> counted = owner == null ? this : owner.alongside(this);
    return Operator.local(
        "count of key",
        FieldReader.forms(keys),
        FieldReader.inputs(keys, counted),
        frame -> new RowKeys(frame, keys, frame.real()).totalsIn(frame.get(counted), 0));
  }

  @Override
  public GroupTable start() {
    return new GroupTable(keyCount, new int[] {0});
  }

  @Override
  public GroupTable collect(GroupTable counts, Frame frame) {
    return frame.get(grouping).countsByFirstKeys();
  }
}
