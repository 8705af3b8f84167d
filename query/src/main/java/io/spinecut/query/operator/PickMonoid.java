package io.spinecut.query.operator;

import io.spinecut.query.column.NumberTotals;
import io.spinecut.query.column.Numbers;
import io.spinecut.query.column.Picks;
import io.spinecut.query.column.Picks.Picked;
import io.spinecut.query.kernel.Axis;
import io.spinecut.query.kernel.Utf8;
import io.spinecut.query.plan.Frame;
import io.spinecut.query.plan.Operator;
import io.spinecut.query.plan.Wire;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.Optional;
import java.util.stream.Stream;

/** The first or last node in document order, with what it carries. */
enum PickMonoid implements Monoid<Picks, Optional<Picked>> {
  FIRST(-1),
  LAST(1);

  private final int sign;

  PickMonoid(int sign) {
    this.sign = sign;
  }

  @Override
  public Optional<Picked> identity() {
    return Optional.empty();
  }

  @Override
  public Optional<Picked> combine(Optional<Picked> left, Optional<Picked> right) {
    if (left.isEmpty() || right.isEmpty()) {
      return left.isEmpty() ? right : left;
    }
    return sign * (left.get().position() - right.get().position()) > 0 ? left : right;
  }

  @Override
  public Optional<Picked> reduce(Frame frame, Operator<Picks> input, long[] rows) {
    Picks picks = frame.get(input);
    long[] valid = frame.scratch().and(picks.valid(), rows);
    if (frame.scratch().isEmpty(valid)) {
      return Optional.empty();
    }
    return NumberTotals.extreme(picks.positions().get().where(valid), sign)
        .map(position -> picks.lookup().apply(position.longValue()))
        .map(PickMonoid::copy);
  }

  /** The same node with a text that outlasts the tile. */
  static Picked copy(Picked picked) {
    return new Picked(picked.position(), Utf8.view(Utf8.copy(picked.text())), picked.number());
  }

  @Override
  public Picks scan(
      Frame frame,
      Axis axis,
      Operator<Picks> input,
      Optional<Picked> outside,
      Optional<Picked> inside) {
    Picks picks = frame.get(input);
    Numbers own =
        frame.scratch().isEmpty(picks.valid())
            ? Numbers.none(frame.scratch())
            : picks.positions().get().where(picks.valid());
    Numbers positions =
        NumberTotals.extremes(frame.shape(), axis, sign, own, position(outside), position(inside));
    return new Picks(
        positions.valid(),
        () -> positions,
        position -> {
          if (outside.isPresent() && outside.get().position() == position) {
            return outside.get();
          }
          return inside.isPresent() && inside.get().position() == position
              ? inside.get()
              : picks.lookup().apply(position);
        },
        picks.provenance() == null
            ? null
            : picks
                .provenance()
                .with(
                    Stream.concat(outside.stream(), inside.stream()).mapToLong(Picked::position)));
  }

  private static Optional<BigDecimal> position(Optional<Picked> picked) {
    return picked.map(it -> BigDecimal.valueOf(it.position()));
  }

  @Override
  public void write(Optional<Picked> value, DataOutput out) throws IOException {
    Wire.writeLong(out, value.map(Picked::position).orElse(-1L));
    if (value.isPresent()) {
      Wire.writeBytes(out, Utf8.copy(value.get().text()));
      Wire.writeOptionalNumber(out, value.get().number());
    }
  }

  @Override
  public Optional<Picked> read(DataInput in) throws IOException {
    long position = Wire.readLong(in);
    return position < 0
        ? Optional.empty()
        : Optional.of(
            new Picked(position, Utf8.view(Wire.readBytes(in)), Wire.readOptionalNumber(in)));
  }
}
