package io.spinecut.query.operator.scalar;

import io.spinecut.query.column.Narrow;
import io.spinecut.query.column.NumberMath;
import io.spinecut.query.column.Numbers;
import io.spinecut.query.kernel.ZonedDate;
import io.spinecut.query.plan.Frame;
import io.spinecut.query.plan.Operator;
import java.util.List;

/** The stamps of {@link ZonedDate}s without their zones. */
public final class Instants extends Operator<Numbers> {
  private final Operator<Numbers> stamps;
  private final int places;

  private Instants(Operator<Numbers> stamps, int places) {
    super(Scope.CONSTANT, "instant", List.of(places), List.of(stamps));
    this.stamps = stamps;
    this.places = places;
  }

  public static Operator<Numbers> of(Operator<Numbers> stamps, int places) {
    return stamps instanceof Instants || stamps == Arithmetic.NONE
        ? stamps
        : new Instants(stamps, places);
  }

  @Override
  public Numbers evaluate(Frame frame) {
    Numbers numbers = frame.get(stamps);
    int first = frame.scratch().next(numbers.valid(), 0);
    if (first < 0 || (numbers instanceof Narrow narrow && narrow.scale() <= places)) {
      return numbers;
    }
    return numbers.isConstant()
        ? Numbers.constant(frame.scratch(), ZonedDate.instantOf(numbers.get(first), places))
            .where(numbers.valid())
        : NumberMath.compute(
            frame.scratch(), numbers.valid(), row -> ZonedDate.instantOf(numbers.get(row), places));
  }
}
