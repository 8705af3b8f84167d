package io.spinecut.query.operator.sink;

import io.spinecut.query.column.Numbers;
import io.spinecut.query.exchange.ByPartition;
import io.spinecut.query.exchange.Partitioned;
import io.spinecut.query.group.GroupTable;
import io.spinecut.query.group.Ordinals;
import io.spinecut.query.operator.item.FieldReader;
import io.spinecut.query.operator.item.Ordering;
import io.spinecut.query.physical.Field;
import io.spinecut.query.physical.Frame;
import io.spinecut.query.physical.Operator;
import io.spinecut.query.physical.Support;
import java.util.List;

/**
 * The position of each row among those with the same keys, in any order. A class goes to one
 * partition and is sorted there, and each row then looks its own position up.
 */
public final class ClassPositions extends Partitioned implements ByPartition {
  private final JoinTable rows;
  private final Ordering order;
  private final List<Integer> identity;

  /**
   * @param rows with their class as the key, and then a field for each direction of the order
   * @param identity which of all those fields tell the rows apart
   */
  public ClassPositions(JoinTable rows, Ordering order, List<Integer> identity) {
    super("position by key", List.of(order, identity), List.of(rows));
    this.rows = rows;
    this.order = order;
    this.identity = identity;
  }

  @Override
  public List<Partitioned> tables() {
    return List.of(rows);
  }

  /** On the rows of a mask, given the fields of their identity. */
  public Operator<Numbers> at(Operator<long[]> mask, List<Field> fields) {
    return Operator.local(
        "position of row",
        FieldReader.forms(fields),
        FieldReader.inputs(fields, mask, this),
        Support.within(0),
        frame ->
            new RowKeys(frame, fields, frame.among(frame.real(), mask))
                .totalsIn(frame.get(this), 0));
  }

  @Override
  public GroupTable start() {
    return new GroupTable(identity.size(), new int[] {0});
  }

  @Override
  public GroupTable collect(GroupTable positions, Frame frame) {
    return Ordinals.of(frame.get(rows), rows.width(), order, identity);
  }
}
