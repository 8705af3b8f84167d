package io.spinecut.query.operator;

import io.spinecut.query.kernel.Axis;
import io.spinecut.query.kernel.MaskScans;
import io.spinecut.query.kernel.Scratch;
import io.spinecut.query.kernel.Shape;
import io.spinecut.query.plan.Boundary;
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

  /** The input is the scan within the tile, which is the same whatever the boundary. */
  @Override
  public long[] scan(
      Frame frame, Axis axis, Operator<long[]> within, Boolean outside, Boolean inside) {
    Scratch scratch = frame.scratch();
    Shape shape = frame.shape();
    if (outside && (axis == Axis.ANCESTOR || axis == Axis.BEFORE || axis == Axis.AFTER)) {
      return scratch.all();
    }
    long[] rows = frame.get(within);
    rows = outside ? scratch.or(rows, shape.seenFromOutside(axis.inverse())) : rows;
    return inside ? scratch.or(rows, shape.seenFromHole(axis.inverse())) : rows;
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
  static final class Scan extends AxisScan<long[], Boolean>
      implements Homomorphism.TwoValued<AxisScan.Summary<Boolean>> {
    private final Operator<long[]> within;

    static Scan of(Axis axis, Operator<long[]> marks) {
      return new Scan(
          axis,
          marks,
          Operator.of(
              Scope.DOCUMENT,
              "within tile",
              List.of(axis),
              List.of(marks),
              frame ->
                  MaskScans.scan(frame.shape(), axis, frame.among(frame.shape().real(), marks))));
    }

    private Scan(Axis axis, Operator<long[]> marks, Operator<long[]> within) {
      super(axis, ANY, marks, List.of(marks, within));
      this.within = within;
    }

    @Override
    public long[] evaluate(Frame frame) {
      Boundary<Summary<Boolean>> boundary = frame.boundary(this);
      return ANY.scan(
          frame, axis, within, outsideBit(boundary.outside()), insideBit(boundary.inside()));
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
