package io.spinecut.query.operator.scan;

import io.spinecut.query.column.NumberMath;
import io.spinecut.query.column.NumberTotals;
import io.spinecut.query.column.Numbers;
import io.spinecut.query.column.RunTotals;
import io.spinecut.query.column.Transfer;
import io.spinecut.query.kernel.Axis;
import io.spinecut.query.kernel.Relation;
import io.spinecut.query.kernel.Runs;
import io.spinecut.query.kernel.Scratch;
import io.spinecut.query.operator.scalar.Arithmetic;
import io.spinecut.query.physical.Frame;
import io.spinecut.query.physical.Operator;
import io.spinecut.query.wire.Wire;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.Optional;

/** The largest or smallest of the valid numbers. */
enum ExtremeMonoid implements Monoid.Joining<Numbers, Optional<BigDecimal>> {
  MAX(1),
  MIN(-1);

  final int sign;

  ExtremeMonoid(int sign) {
    this.sign = sign;
  }

  @Override
  public Optional<BigDecimal> identity() {
    return Optional.empty();
  }

  @Override
  public Optional<BigDecimal> combine(Optional<BigDecimal> left, Optional<BigDecimal> right) {
    return Optional.ofNullable(NumberTotals.combine(sign, left.orElse(null), right.orElse(null)));
  }

  @Override
  public Optional<BigDecimal> reduce(Frame frame, Operator<Numbers> input, long[] rows) {
    return NumberTotals.extreme(Arithmetic.among(frame, rows, input), sign);
  }

  @Override
  public Numbers scan(
      Frame frame,
      Axis axis,
      Numbers column,
      Optional<BigDecimal> outside,
      Optional<BigDecimal> inside) {
    return NumberTotals.extremes(frame.shape(), axis, sign, column, outside, inside);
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
    return RunTotals.totals(runs, column, sign);
  }

  @Override
  public Numbers toItems(Runs runs, Numbers column) {
    return Transfer.down(runs).of(column);
  }

  @Override
  public Numbers join(Scratch scratch, Numbers left, Numbers right) {
    long[] beaten = scratch.copy(left.valid());
    NumberMath.retain(left, sign > 0 ? Relation.LESS : Relation.GREATER, right, beaten);
    return NumberMath.choose(scratch.andNot(left.valid(), beaten), left, right);
  }

  @Override
  public void write(Optional<BigDecimal> value, DataOutput out) throws IOException {
    Wire.writeOptionalNumber(out, value.orElse(null));
  }

  @Override
  public Optional<BigDecimal> read(DataInput in) throws IOException {
    return Optional.ofNullable(Wire.readOptionalNumber(in));
  }
}
