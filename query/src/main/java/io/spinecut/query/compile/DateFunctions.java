package io.spinecut.query.compile;

import io.spinecut.query.compile.Atom.Numeric;
import io.spinecut.query.compile.Atom.Unit;
import io.spinecut.query.kernel.Relation;
import io.spinecut.query.kernel.ZonedDate;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.Instant;
import java.time.LocalDateTime;
import java.util.function.BiFunction;
import java.util.function.ToIntFunction;
import java.util.function.UnaryOperator;

/** Makes dates, and takes them apart in the zone that they were written in. */
final class DateFunctions {
  private static final Amounts FIRST = seconds("0000-01-01T00:00:00Z");
  private static final Amounts AFTER_LAST = seconds("+10000-01-01T00:00:00Z");
  private static final BigDecimal MINUTE = BigDecimal.valueOf(60);

  private DateFunctions() {}

  static void register(Library library) {
    add(library, "xs:date", (context, atom) -> Dates.cast(context, atom, Unit.DATE));
    add(library, "xs:dateTime", (context, atom) -> Dates.cast(context, atom, Unit.DATE_TIME));
    for (Unit unit : new Unit[] {Unit.DATE, Unit.DATE_TIME}) {
      addPart(library, "year", unit, field(LocalDateTime::getYear));
      addPart(library, "month", unit, field(LocalDateTime::getMonthValue));
      addPart(library, "day", unit, field(LocalDateTime::getDayOfMonth));
    }
    addPart(library, "hours", Unit.DATE_TIME, field(LocalDateTime::getHour));
    addPart(library, "minutes", Unit.DATE_TIME, field(LocalDateTime::getMinute));
    addPart(
        library,
        "seconds",
        Unit.DATE_TIME,
        seconds ->
            seconds.subtract(seconds.divide(MINUTE, 0, RoundingMode.FLOOR).multiply(MINUTE)));
    add(
        library,
        "to-unix-time",
        (context, atom) -> Numeric.of(Dates.map(context, atom, "instant", ZonedDate::instant)));
    add(library, "from-unix-time", DateFunctions::fromUnixTime);
  }

  private static void add(Library library, String name, BiFunction<Context, Atom, Atom> body) {
    library.addOfAtoms(name, 1, 1, (context, atoms) -> body.apply(context, atoms.getFirst()));
  }

  private static void addPart(
      Library library, String part, Unit unit, UnaryOperator<BigDecimal> ofSeconds) {
    add(
        library,
        part + (unit == Unit.DATE ? "-from-date" : "-from-dateTime"),
        (context, atom) ->
            Numeric.of(Dates.map(context, atom, part, date -> ofSeconds.apply(date.local()))));
  }

  private static UnaryOperator<BigDecimal> field(ToIntFunction<LocalDateTime> field) {
    return seconds -> BigDecimal.valueOf(field.applyAsInt(ZonedDate.clock(seconds)));
  }

  private static Atom fromUnixTime(Context context, Atom atom) {
    Numeric number = Atoms.operand(context, atom);
    Amounts seconds = number.amounts();
    Mask inRange =
        seconds
            .compare(Relation.GREATER_OR_EQUAL, FIRST)
            .and(seconds.compare(Relation.LESS, AFTER_LAST));
    context.check(
        number.present().and(inRange.not()),
        "NOT_A_DATE",
        "expected seconds since 1970, within the years 0 to 9999: divide milliseconds by 1000");
    // Further decimals would be taken for a zone.
    return (Numeric)
        Dates.comparable(new Numeric(seconds.where(inRange), Mask.NONE, Unit.DATE_TIME));
  }

  private static Amounts seconds(String instant) {
    return Amounts.of(BigDecimal.valueOf(Instant.parse(instant).getEpochSecond()));
  }
}
