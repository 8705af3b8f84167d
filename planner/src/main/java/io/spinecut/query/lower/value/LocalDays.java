package io.spinecut.query.lower.value;

import io.spinecut.query.kernel.ZonedDate;
import io.spinecut.query.lower.path.Amounts;
import io.spinecut.query.lower.path.Mask;
import io.spinecut.query.lower.value.Atom.Numeric;
import io.spinecut.query.lower.value.Atom.Unit;
import io.spinecut.query.operator.scalar.Arithmetic;
import java.math.BigDecimal;
import java.util.function.LongPredicate;

/** Where a day in a named zone, which {@link ZonedDate} describes, differs from other dates. */
public final class LocalDays {
  private LocalDays() {}

  /** A date and time to be moved to another zone, where a local day is only what it prints as. */
  public static Numeric momentAsWritten(Context context, Atom atom) {
    if (!(atom instanceof Numeric(Amounts stamps, Mask nan, Unit unit)
        && mayBeOne(context, atom))) {
      return Dates.moment(context, atom);
    }
    Amounts codes =
        Dates.zones(stamps, unit)
            .ofFloor(
                "written zone",
                Dates.ZONE_CODES,
                it -> ZonedDate.isLocalDay(it) ? ZonedDate.code(0, false) : it);
    Amounts shift = Amounts.of(BigDecimal.ONE.movePointLeft(ZonedDate.ZONE_PLACES));
    Amounts written = Dates.instants(stamps, unit).plus(codes.both(Arithmetic::multiply, shift));
    return Dates.moment(context, new Numeric(written, nan, unit));
  }

  /** The seconds since 1970 of a date's first moment, which for a local day is in its zone. */
  public static Amounts unixTime(Context context, Atom atom) {
    Amounts instants = Dates.instant(context, atom);
    if (!(atom instanceof Numeric(Amounts stamps, _, Unit unit) && mayBeOne(context, atom))) {
      return instants;
    }
    Amounts codes =
        Dates.zones(stamps, unit)
            .ofFloor(
                "zone of a local day",
                Dates.ZONE_CODES,
                it -> ZonedDate.isLocalDay(it) ? ZonedDate.codeOfMidnight(it) : 0);
    return instants.minus(Dates.offsets(codes));
  }

  /** A date with an offset is an instant, so it would differ from the local day that it spells. */
  public static void refuseBesideOffsets(Context context, Value left, Value right) {
    if (!mayBeOne(context, ItemTypes.sample(left)) || !mayBeOne(context, ItemTypes.sample(right))) {
      return;
    }
    context.check(
        hasLocalDay(context, left)
            .and(hasOffset(context, right))
            .or(hasLocalDay(context, right).and(hasOffset(context, left))),
        "TYPE_ERROR",
        "a day in a named zone has no offset, and the date beside it has one: for that date's own"
            + " day, write adjust-date-to-timezone(d, ())");
  }

  private static boolean mayBeOne(Context context, Atom atom) {
    return context.compilation().adjustsZones()
        && atom instanceof Numeric date
        && date.unit() == Unit.DATE;
  }

  private static Mask hasLocalDay(Context context, Value dates) {
    return any(context, dates, "is a local day", ZonedDate::isLocalDay);
  }

  private static Mask hasOffset(Context context, Value dates) {
    return any(context, dates, "has an offset", code -> ZonedDate.offsetOf(code) != 0);
  }

  private static Mask any(Context context, Value dates, String name, LongPredicate test) {
    return Comparisons.any(
        context,
        dates,
        (_, atom) ->
            atom.here() instanceof Numeric(Amounts stamps, _, Unit unit) && unit == Unit.DATE
                ? Dates.zones(stamps, unit).ofFloor(name, 1, it -> test.test(it) ? 1 : 0).atLeast(1)
                : Mask.NONE);
  }
}
