package io.spinecut.query.operator.scalar;

import io.spinecut.query.column.Numbers;
import io.spinecut.query.column.Rounding;
import io.spinecut.query.kernel.ZonedDate;
import io.spinecut.query.plan.Frame;
import io.spinecut.query.plan.Operator;
import java.math.RoundingMode;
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
    return Rounding.round(frame.get(stamps), places, RoundingMode.FLOOR);
  }
}
