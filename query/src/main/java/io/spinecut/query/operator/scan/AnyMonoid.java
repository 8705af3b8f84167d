package io.spinecut.query.operator.scan;

import io.spinecut.query.kernel.Axis;
import io.spinecut.query.kernel.Shape;
import io.spinecut.query.plan.Boundary;
import io.spinecut.query.plan.Filter;
import io.spinecut.query.plan.Frame;
import io.spinecut.query.plan.Homomorphism;
import io.spinecut.query.plan.Operator;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.List;

/** Whether any row is marked. */
enum AnyMonoid implements Monoid<long[], Boolean> {
  ANY;

  @Override
  public Boolean identity() {
    return false;
  }

  @Override
  public Boolean combine(Boolean left, Boolean right) {
    return left || right;
  }

  @Override
  public Boolean reduce(Frame frame, Operator<long[]> input, long[] rows) {
    return !frame.scratch().isEmpty(frame.among(rows, input));
  }

  /** Only the rows that see a mark outside the tile. Those within it are {@link #withinTile}'s. */
  @Override
  public long[] scan(
      Frame frame, Axis axis, Operator<long[]> marks, Boolean outside, Boolean inside) {
    return frame.shape().seeingBeyond(axis, outside, inside);
  }

  /** The rows that see a mark in their own tile, which is the same whatever the boundary. */
  static Operator<long[]> withinTile(Axis axis, Operator<long[]> marks) {
    return withinTile(axis, marks, (shape, own, rows) -> shape.retainSeeing(axis, own, rows));
  }

  /** Clears from the rows those that see none of a tile's marks. */
  interface Kernel {
    void retain(Shape shape, long[] marks, long[] rows);
  }

  /** The same for another way of seeing, which {@code way} tells from all others. */
  static Operator<long[]> withinTile(Object way, Operator<long[]> marks, Kernel kernel) {
    return Filter.barred(
        Operator.Scope.DOCUMENT,
        "within tile",
        List.of(way),
        List.of(marks),
        isEmpty -> isEmpty.test(marks),
        (frame, rows) -> kernel.retain(frame.shape(), frame.among(frame.real(), marks), rows));
  }

  @Override
  public boolean isAbsent(Frame frame, Operator<long[]> input) {
    return frame.isRuledOut(input);
  }

  @Override
  public void write(Boolean value, DataOutput out) throws IOException {
    out.writeBoolean(value);
  }

  @Override
  public Boolean read(DataInput in) throws IOException {
    return in.readBoolean();
  }

  /** A scan whose boundary is a bit on each side, so a task can try them all in one pass. */
  static class Scan extends AxisScan<long[], Boolean>
      implements Homomorphism.TwoValued<AxisScan.Summary<Boolean>> {
    private final Operator<long[]> marks;

    Scan(Axis axis, Operator<long[]> marks) {
      this(ANY.name(), axis, marks);
    }

    Scan(String name, Axis axis, Operator<long[]> marks) {
      super(name, axis, ANY, marks);
      this.marks = marks;
    }

    @Override
    public boolean isNever(Frame frame) {
      return frame.isNever(marks);
    }

    @Override
    public boolean isRuledOut(Frame frame) {
      Boundary<Summary<Boolean>> boundary = frame.boundary(this);
      return !outsideBit(boundary.outside()) && !insideBit(boundary.inside());
    }

    @Override
    public boolean outsideBit(Summary<Boolean> outside) {
      return outside.inward();
    }

    @Override
    public boolean insideBit(Summary<Boolean> inside) {
      return inside.outward();
    }

    @Override
    public Boundary<Summary<Boolean>> boundary(boolean outside, boolean inside) {
      return new Boundary<>(
          new Summary<>(Hole.AT_TOP, false, outside), new Summary<>(Hole.NONE, inside, false));
    }
  }
}
