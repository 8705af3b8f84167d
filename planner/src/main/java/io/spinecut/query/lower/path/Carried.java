package io.spinecut.query.lower.path;

import io.spinecut.query.column.Cells;
import io.spinecut.query.kernel.Axis;
import io.spinecut.query.lower.path.Link.Pick;
import io.spinecut.query.operator.item.Combiner;
import io.spinecut.query.operator.item.Ordering;
import io.spinecut.query.operator.order.Ranks;
import io.spinecut.query.operator.scan.Carrying;
import io.spinecut.query.physical.Operator;
import java.util.List;

/** Totals objects, for what is neither a mask nor a number. */
public record Carried<V>(Combiner<V> combiner) implements Gather<Operator<Cells<V>>> {
  @Override
  public Operator<Cells<V>> nothing() {
    return Carrying.none();
  }

  @Override
  public Operator<Cells<V>> keep(Mask rows, Operator<Cells<V>> values) {
    return Carrying.where(rows.operator(), values);
  }

  @Override
  public Operator<Cells<V>> join(Operator<Cells<V>> left, Operator<Cells<V>> right) {
    return Carrying.join(combiner, left, right);
  }

  @Override
  public Operator<Cells<V>> scan(Axis axis, Operator<Cells<V>> values) {
    return Carrying.scan(combiner, axis, values);
  }

  @Override
  public Operator<Cells<V>> whole(Operator<Cells<V>> values) {
    return values.scope() == Operator.Scope.CONSTANT ? values : Carrying.whole(combiner, values);
  }

  @Override
  public Operator<Cells<V>> picked(Pick pick, Operator<Cells<V>> values) {
    if (Windows.of(pick) instanceof Route window) {
      return window.backward(this, values);
    }
    Ranks first = new Ranks(Ordering.ASCENDING, pick.last(), 1, 1);
    return carried(new Link.Ranked(pick.among(), first, List.of(), null), values);
  }

  @Override
  public Operator<Cells<V>> carried(Carrier carrier, Operator<Cells<V>> values) {
    return carrier.carry(combiner, values);
  }

  @Override
  public Operator<Cells<V>> grouped(Membership groups, Operator<Cells<V>> values) {
    return groups.carry(combiner, values);
  }
}
