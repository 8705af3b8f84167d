package io.spinecut.query.compile;

import io.spinecut.query.column.Cells;
import io.spinecut.query.compile.Link.Pick;
import io.spinecut.query.kernel.Axis;
import io.spinecut.query.operator.Carrying;
import io.spinecut.query.operator.Combiner;
import io.spinecut.query.plan.Operator;
import io.spinecut.query.walk.WalkTotal;

/** Totals objects, for what is neither a mask nor a number. */
record Carried<V>(Combiner<V> combiner) implements Gather<Operator<Cells<V>>> {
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
    var outermost = new Carried<>(new Combiner.Outermost<>(combiner, pick.last()));
    var candidates = Carrying.placed(Mask.of(Labels.NODES).operator(), values);
    return Carrying.unplaced(pick.among().backward(outermost, candidates));
  }

  @Override
  public Operator<Cells<V>> walked(Link.Walk walk, Operator<Cells<V>> values) {
    return new WalkTotal<>(
        walk.walker(), walk.guards().stream().map(Mask::operator).toList(), combiner, values);
  }

  @Override
  public Operator<Cells<V>> grouped(Groups groups, Operator<Cells<V>> values) {
    return GroupMembers.total(groups, combiner, values);
  }
}
