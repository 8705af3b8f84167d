package io.spinecut.query.operator.scan;

import io.spinecut.query.column.NumberMath;
import io.spinecut.query.column.NumberTotals;
import io.spinecut.query.column.Numbers;
import io.spinecut.query.column.RunTotals;
import io.spinecut.query.column.Transfer;
import io.spinecut.query.kernel.Axis;
import io.spinecut.query.kernel.Runs;
import io.spinecut.query.kernel.Scratch;
import io.spinecut.query.operator.scalar.Arithmetic;
import io.spinecut.query.physical.Frame;
import io.spinecut.query.physical.Homomorphism;
import io.spinecut.query.physical.Operator;
import io.spinecut.query.physical.PathFrame;
import io.spinecut.query.wire.Wire;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;

/** The sum of the valid numbers. */
enum SumMonoid implements Monoid.Joining<Numbers, BigDecimal> {
  SUM;

  @Override
  public BigDecimal identity() {
    return BigDecimal.ZERO;
  }

  @Override
  public BigDecimal combine(BigDecimal left, BigDecimal right) {
    return NumberTotals.plus(left, right);
  }

  @Override
  public BigDecimal reduce(Frame frame, Operator<Numbers> input, long[] rows) {
    return NumberTotals.sum(Arithmetic.among(frame, rows, input));
  }

  @Override
  public Numbers scan(
      Frame frame, Axis axis, Numbers column, BigDecimal outside, BigDecimal inside) {
    return NumberTotals.sums(frame.shape(), axis, column.where(frame.real()), outside, inside);
  }

  @Override
  public Numbers none(Scratch scratch) {
    return Numbers.none(scratch);
  }

  @Override
  public Numbers moved(Frame from, Operator<Numbers> input) {
    return Arithmetic.among(from, from.real(), input);
  }

  @Override
  public Numbers toParents(Runs runs, Numbers column) {
    return RunTotals.sums(runs, column);
  }

  @Override
  public Numbers toItems(Runs runs, Numbers column) {
    return Transfer.down(runs).of(column);
  }

  @Override
  public boolean scansRuns(Operator<Numbers> input) {
    return Arithmetic.areOnes(input);
  }

  @Override
  public Numbers alongRuns(Runs runs, Axis axis, Numbers ones) {
    return RunTotals.counts(runs, axis, ones.valid());
  }

  @Override
  public boolean isEverywhere() {
    return true;
  }

  @Override
  public Numbers asTotals(Scratch scratch, Numbers column) {
    return NumberMath.choose(column.valid(), column, Numbers.constant(scratch, BigDecimal.ZERO));
  }

  @Override
  public Numbers join(Scratch scratch, Numbers left, Numbers right) {
    if (scratch.isEmpty(left.valid()) || scratch.isEmpty(right.valid())) {
      return asTotals(scratch, scratch.isEmpty(left.valid()) ? right : left);
    }
    return NumberMath.add(asTotals(scratch, left), 1, asTotals(scratch, right));
  }

  /** The fields of a record are mostly on the same rows, where constants add up at once. */
  @Override
  public Numbers joinAll(Scratch scratch, List<Numbers> columns) {
    List<Numbers> distinct = new ArrayList<>();
    for (Numbers column : columns) {
      int at = 0;
      while (at < distinct.size() && !areConstantAlike(scratch, distinct.get(at), column)) {
        at++;
      }
      if (at < distinct.size()) {
        distinct.set(at, NumberMath.add(distinct.get(at), 1, column));
      } else {
        distinct.add(column);
      }
    }
    return Monoid.Joining.super.joinAll(scratch, distinct);
  }

  private static boolean areConstantAlike(Scratch scratch, Numbers left, Numbers right) {
    return left.isConstant() && right.isConstant() && scratch.isSame(left.valid(), right.valid());
  }

  @Override
  public void write(BigDecimal value, DataOutput out) throws IOException {
    Wire.writeNumber(out, value);
  }

  @Override
  public BigDecimal read(DataInput in) throws IOException {
    return Wire.readNumber(in);
  }

  /** A row has one field of a name at most, so the check for a repeated one reads no row. */
  static final class ChildCount extends ChildTotals<BigDecimal> implements Arithmetic.Count {
    private final Operator<Numbers> ones;

    ChildCount(Operator<Numbers> ones) {
      super(SUM, ones);
      this.ones = ones;
    }

    @Override
    public int most(Frame frame) {
      if (frame instanceof PathFrame path) {
        List<PathFrame> children = sources(path);
        return children == null || children.stream().anyMatch(PathFrame::repeats)
            ? -1
            : children.size();
      }
      Frame rows = frame.owner() instanceof Frame owner ? owner : frame;
      int most = rows.mostChildrenWith(ones);
      return most >= 0 && rows.boundary(this).inside().outward().signum() == 0 ? most : -1;
    }
  }

  /** What lies above a tile adds the same amount to the sum over every row's ancestors. */
  static final class AncestorScan extends AxisScan<Numbers, BigDecimal>
      implements Homomorphism.Shifting<AxisScan.Summary<BigDecimal>> {
    private final Operator<Numbers> numbers;

    AncestorScan(Operator<Numbers> numbers) {
      super(Axis.ANCESTOR, SUM, numbers);
      this.numbers = numbers;
    }

    /** The synopsis has this sum for a whole column. A mask is best tested on the spine alone. */
    @Override
    BigDecimal totalSeenFromHole(Frame frame) {
      int hole = frame.tile().hole();
      return hole >= 0 && Arithmetic.unmasked(numbers) == numbers
          ? SUM.scan(frame, axis, frame.get(numbers), BigDecimal.ZERO, BigDecimal.ZERO).getOne(hole)
          : super.totalSeenFromHole(frame);
    }

    @Override
    public BigDecimal shift(Summary<BigDecimal> outside) {
      return outside.inward();
    }

    @Override
    public Summary<BigDecimal> summarizeUnshifted(Frame frame) {
      int hole = frame.shape().hole();
      return hole < 0
          ? empty()
          : new Summary<>(Hole.AT_TOP, BigDecimal.ZERO, frame.get(this).getOne(hole));
    }
  }
}
