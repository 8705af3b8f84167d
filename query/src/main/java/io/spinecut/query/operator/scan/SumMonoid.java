package io.spinecut.query.operator.scan;

import io.spinecut.query.column.NumberTotals;
import io.spinecut.query.column.Numbers;
import io.spinecut.query.kernel.Axis;
import io.spinecut.query.operator.scalar.Arithmetic;
import io.spinecut.query.plan.Frame;
import io.spinecut.query.plan.Homomorphism;
import io.spinecut.query.plan.Operator;
import io.spinecut.query.plan.Wire;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.math.BigDecimal;

/** The sum of the valid numbers. */
enum SumMonoid implements Monoid<Numbers, BigDecimal> {
  SUM;

  @Override
  public BigDecimal identity() {
    return BigDecimal.ZERO;
  }

  @Override
  public BigDecimal combine(BigDecimal left, BigDecimal right) {
    return left.signum() == 0 ? right : right.signum() == 0 ? left : left.add(right);
  }

  @Override
  public BigDecimal reduce(Frame frame, Operator<Numbers> input, long[] rows) {
    return NumberTotals.sum(Arithmetic.among(frame, rows, input));
  }

  @Override
  public Numbers scan(
      Frame frame, Axis axis, Operator<Numbers> input, BigDecimal outside, BigDecimal inside) {
    Numbers numbers = frame.get(input).where(frame.shape().real());
    return NumberTotals.sums(frame.shape(), axis, numbers, outside, inside);
  }

  @Override
  public void write(BigDecimal value, DataOutput out) throws IOException {
    Wire.writeNumber(out, value);
  }

  @Override
  public BigDecimal read(DataInput in) throws IOException {
    return Wire.readNumber(in);
  }

  /** What lies above a tile adds the same amount to the sum over every row's ancestors. */
  static final class AncestorScan extends AxisScan<Numbers, BigDecimal>
      implements Homomorphism.Shifting<AxisScan.Summary<BigDecimal>> {
    AncestorScan(Operator<Numbers> input) {
      super(Axis.ANCESTOR, SUM, input);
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
