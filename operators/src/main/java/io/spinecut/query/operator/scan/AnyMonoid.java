package io.spinecut.query.operator.scan;

import io.spinecut.query.kernel.Axis;
import io.spinecut.query.kernel.Runs;
import io.spinecut.query.kernel.Scratch;
import io.spinecut.query.physical.Boundary;
import io.spinecut.query.physical.Frame;
import io.spinecut.query.physical.Homomorphism;
import io.spinecut.query.physical.Operator;
import io.spinecut.query.physical.PathFrame;
import io.spinecut.query.physical.Support;
import io.spinecut.tree.bits.Bits;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.List;

/** Whether any row is marked. */
enum AnyMonoid implements Monoid.Joining<long[], Boolean> {
  ANY;

  private static final int FEW_ROWS = 256;
  private static final int MANY_ROWS = 16 * FEW_ROWS;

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
    Scratch scratch = frame.scratch();
    if (scratch.count(rows) > MANY_ROWS) {
      // Where marks are common, a few rows spare a test of all the others.
      int first = scratch.next(rows, 0);
      long[] few = scratch.and(rows, scratch.range(first, first + FEW_ROWS));
      if (!scratch.isEmpty(frame.among(few, input))) {
        return true;
      }
    }
    return !scratch.isEmpty(frame.among(rows, input));
  }

  /** Only the rows that see a mark outside the tile. Those within it are {@link WithinTile}'s. */
  @Override
  public long[] scan(Frame frame, Axis axis, long[] marks, Boolean outside, Boolean inside) {
    return frame.shape().seeingBeyond(axis, outside, inside);
  }

  @Override
  public long[] none(Scratch scratch) {
    return scratch.none();
  }

  @Override
  public long[] moved(Frame from, Operator<long[]> marks) {
    return from.among(from.real(), marks);
  }

  @Override
  public long[] toParents(Runs runs, long[] column) {
    return runs.parentsOf(column);
  }

  @Override
  public long[] toItems(Runs runs, long[] column) {
    return runs.itemsOf(column);
  }

  @Override
  public long[] join(Scratch scratch, long[] left, long[] right) {
    return scratch.or(left, right);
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
    public long[] evaluate(Frame frame) {
      if (isRuledOut(frame)) {
        return frame.scratch().none();
      }
      if (frame.owner() instanceof Frame owner) {
        return owner.get(this);
      }
      Boundary<Summary<Boolean>> boundary = frame.boundary(this);
      return frame
          .shape()
          .seeingBeyond(axis, outsideBit(boundary.outside()), insideBit(boundary.inside()));
    }

    @Override
    public List<PathFrame> sources(PathFrame path) {
      return List.of();
    }

    @Override
    public boolean isRuledOut(Frame frame) {
      if (frame instanceof PathFrame path) {
        return !outside(path);
      }
      Boundary<Summary<Boolean>> boundary = frame.boundary(this);
      return frame.owner() != null
          ? !reachesFields(frame)
          : !outsideBit(boundary.outside()) && !insideBit(boundary.inside());
    }

    /** A field's parent is in its tile, and its only siblings beyond that are in the hole. */
    private boolean reachesFields(Frame frame) {
      Boundary<Summary<Boolean>> boundary = frame.boundary(this);
      if (axis.isOfSiblings()) {
        Frame rows = frame.owner() instanceof Frame owner ? owner : frame;
        return insideBit(boundary.inside())
            && !rows.fieldsLackSiblings(this, marks, /* holeCounts= */ true);
      }
      return (axis == Axis.ANCESTOR || !axis.isVertical())
          && (insideBit(boundary.inside()) || outsideBit(boundary.outside()));
    }

    /** Finding a long spine costs as much as the scan down it, which the plan is likely to need. */
    @Override
    Boolean totalSeenFromHole(Frame frame) {
      if (axis != Axis.ANCESTOR || 8 * frame.extent().levels() < frame.scratch().rows()) {
        return super.totalSeenFromHole(frame);
      }
      return Bits.get(
          frame.shape().seeing(axis, frame.among(frame.real(), marks)), frame.tile().hole());
    }

    @Override
    public Support support() {
      return axis == Axis.PARENT ? Support.STORED_ROWS : super.support();
    }

    @Override
    public boolean evaluatesFolded(Frame frame) {
      return axis.isVertical() || !reachesFields(frame) || !frame.isWantedOnFields(this);
    }

    @Override
    public boolean keepsToRoots(Frame frame) {
      return axis == Axis.PARENT;
    }

    @Override
    public boolean goesByLineage() {
      return !axis.looksInside();
    }

    @Override
    public boolean outsideBit(Summary<Boolean> outside) {
      return outside.inward();
    }

    @Override
    public boolean isSaturating() {
      return axis == Axis.ANCESTOR || axis == Axis.DESCENDANT;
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
