package io.spinecut.query.operator.sink;

import io.spinecut.query.column.Numbers;
import io.spinecut.query.exchange.ByPartition;
import io.spinecut.query.exchange.Partitioned;
import io.spinecut.query.group.GroupTable;
import io.spinecut.query.group.SortedClasses;
import io.spinecut.query.group.WindowFrame;
import io.spinecut.query.operator.item.Ordering;
import io.spinecut.query.physical.Frame;
import io.spinecut.query.physical.Operator;
import java.util.ArrayList;
import java.util.List;

/**
 * For each row, its position among those with the same keys, and totals of the rows around it. A
 * class goes to one partition and is sorted there, and each row then looks its own totals up. It
 * takes on frames as they are asked for, so that they share the sort and the look-up.
 */
public final class ClassWindows extends Partitioned implements ByPartition {
  private final ClassRows rows;
  private final Ordering order;
  private final List<Integer> identity;
  private final List<WindowFrame> frames = new ArrayList<>();
  private final Operator<GroupTable.Found> found;

  /**
   * @param rows with a key for each direction of the order, after their class
   * @param identity which of all their keys tell the rows apart
   */
  public ClassWindows(ClassRows rows, Ordering order, List<Integer> identity) {
    super("position by key", List.of(order, identity), List.of(rows));
    this.rows = rows;
    this.order = order;
    this.identity = identity;
    this.found = rows.lookUp(this, identity);
  }

  public ClassRows rows() {
    return rows;
  }

  @Override
  public List<Partitioned> tables() {
    return List.of(rows);
  }

  /** Each row's total over a frame, unless that holds no row. */
  public Operator<Numbers> total(WindowFrame frame) {
    if (!frames.contains(frame)) {
      frames.add(frame);
      alsoCollect(frame, rows);
    }
    return ClassRows.total(found, frames.indexOf(frame));
  }

  @Override
  public GroupTable start() {
    return new GroupTable(identity.size(), new int[frames.size()]);
  }

  @Override
  public GroupTable collect(GroupTable partial, Frame frame) {
    return new SortedClasses(frame.get(rows), rows.width(), order).totals(frames, identity);
  }
}
