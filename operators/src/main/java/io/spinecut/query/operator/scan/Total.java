package io.spinecut.query.operator.scan;

import io.spinecut.query.physical.Frame;
import io.spinecut.query.physical.Operator;
import io.spinecut.query.physical.Sink;
import io.spinecut.query.physical.Support;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.List;

/** A monoid's total over all the rows in its input's scope. */
class Total<C, V> extends Sink<V> {
  private final Monoid<C, V> monoid;
  private final Operator<C> input;

  Total(Monoid<C, V> monoid, Operator<C> input) {
    super(monoid.name(), List.of(), List.of(input));
    this.monoid = monoid;
    this.input = input;
  }

  @Override
  public Support support() {
    return Support.within(0);
  }

  @Override
  public V start() {
    return monoid.identity();
  }

  @Override
  public V collect(V partial, Frame frame) {
    return monoid.combine(partial, monoid.reduce(frame, input, frame.real()));
  }

  @Override
  public V merge(V partial, V other) {
    return monoid.combine(partial, other);
  }

  @Override
  public boolean takesAnyOrder() {
    return monoid instanceof SumMonoid
        || monoid instanceof ExtremeMonoid
        || monoid instanceof AnyMonoid;
  }

  @Override
  public boolean isSmall() {
    return true;
  }

  @Override
  public void write(V value, DataOutput out) throws IOException {
    monoid.write(value, out);
  }

  @Override
  public V read(DataInput in) throws IOException {
    return monoid.read(in);
  }
}
