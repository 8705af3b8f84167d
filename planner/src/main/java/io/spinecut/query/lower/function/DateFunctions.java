package io.spinecut.query.lower.function;

import io.spinecut.query.kernel.Relation;
import io.spinecut.query.logical.Refusal;
import io.spinecut.query.lower.function.Traits.Flag;
import io.spinecut.query.lower.function.Traits.Gives;
import io.spinecut.query.lower.path.Amounts;
import io.spinecut.query.lower.path.Mask;
import io.spinecut.query.lower.value.Atom;
import io.spinecut.query.lower.value.Atom.Numeric;
import io.spinecut.query.lower.value.Atom.Unit;
import io.spinecut.query.lower.value.Atoms;
import io.spinecut.query.lower.value.Context;
import io.spinecut.query.lower.value.Dates;
import io.spinecut.query.lower.value.LocalDays;
import io.spinecut.query.lower.value.Text;
import io.spinecut.query.operator.scalar.RowFunctions;
import io.spinecut.query.operator.scalar.Tracking;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;

/** Makes dates, and takes them apart in the zone that they were written in. */
final class DateFunctions {
  private static final Amounts FIRST = seconds("0000-01-01T00:00:00Z");
  private static final Amounts AFTER_LAST = seconds("+10000-01-01T00:00:00Z");
  private static final long LARGEST_PART = Dates.LARGEST_YEAR;

  /** The {@link #yearMonthDay} of each day from 1970 to 2059. */
  private static final int[] USUAL_DAYS =
      IntStream.range(0, 1 << 15).map(day -> (int) ofDay(day)).toArray();

  private DateFunctions() {}

  static void register(Library library) {
    add(library, "xs:date", (context, atom) -> Dates.cast(context, atom, Unit.DATE));
    add(library, "xs:dateTime", (context, atom) -> Dates.cast(context, atom, Unit.DATE_TIME));
    add(library, "parse-ietf-date", Dates::parseIetf);
    for (Unit unit : new Unit[] {Unit.DATE, Unit.DATE_TIME}) {
      add(library, nameOfPart("year", unit), DateFunctions::year);
      addPart(library, "month", unit, seconds -> yearMonthDay(seconds) >> 5 & 15);
      addPart(library, "day", unit, seconds -> yearMonthDay(seconds) & 31);
    }
    addPart(library, "hours", Unit.DATE_TIME, seconds -> Math.floorMod(seconds, Dates.DAY) / 3600);
    addPart(library, "minutes", Unit.DATE_TIME, seconds -> Math.floorMod(seconds, 3600) / 60);
    add(
        library,
        "day-of-week",
        (context, atom) ->
            Numeric.of(Dates.local(context, atom).ofFloor("weekday", 7, DateFunctions::weekday)));
    library.addOfAtoms("format-date", 2, 5, (context, both) -> format(context, both, Unit.DATE));
    library.addOfAtoms(
        "format-dateTime", 2, 5, (context, both) -> format(context, both, Unit.DATE_TIME));
    add(library, "seconds-from-dateTime", DateFunctions::secondsOfMinute);
    add(library, "to-unix-time", (context, atom) -> Numeric.of(LocalDays.unixTime(context, atom)));
    add(library, "from-unix-time", DateFunctions::fromUnixTime);
    DateArithmetic.register(library);
    TimeZones.register(library);
    library.declare(Traits.ofValues(Gives.TIME), "xs:date xs:dateTime parse-ietf-date");
    library.declare(Traits.ofValues(Gives.UTC_TIME), "from-unix-time");
    library.declare(
        Traits.ofValues(Gives.NUMBER, Flag.KEY),
        "year-from-date month-from-date day-from-date year-from-dateTime month-from-dateTime"
            + " day-from-dateTime hours-from-dateTime minutes-from-dateTime day-of-week"
            + " to-unix-time");
    library.declare(Traits.ofValues(Gives.NUMBER), "seconds-from-dateTime");
    library.declare(
        Traits.ofValues(Gives.STRING, Flag.KEY, Flag.TAKES_PLACE), "format-date format-dateTime");
  }

  private static void add(Library library, String name, BiFunction<Context, Atom, Atom> body) {
    library.addOfAtoms(name, 1, 1, (context, atoms) -> body.apply(context, atoms.getFirst()));
  }

  private static void addPart(
      Library library, String part, Unit unit, LongUnaryOperator ofSeconds) {
    add(
        library,
        nameOfPart(part, unit),
        (context, atom) ->
            Numeric.of(Dates.local(context, atom).ofFloor(part, LARGEST_PART, ofSeconds)));
  }

  private static String nameOfPart(String part, Unit unit) {
    return part + (unit == Unit.DATE ? "-from-date" : "-from-dateTime");
  }

  private static Atom year(Context context, Atom atom) {
    Amounts local = Dates.local(context, atom);
    return Numeric.of(
        local
            .ofFloor("year", LARGEST_PART, seconds -> yearMonthDay(seconds) >> 9)
            .both(
                (years, clock) ->
                    Tracking.of("year", years, clock, it -> newYear(it, 0), it -> newYear(it, 1)),
                local));
  }

  /** When the year begins that is so many after another. Those far past all dates count as one. */
  private static BigDecimal newYear(BigDecimal year, int later) {
    double near = Math.clamp(year.doubleValue(), -2.0 * LARGEST_PART, 2.0 * LARGEST_PART);
    return BigDecimal.valueOf(
        LocalDate.of((int) Math.floor(near) + later, 1, 1).toEpochDay() * Dates.DAY);
  }

  /** 1970 began on a Thursday. */
  private static long weekday(long seconds) {
    return Math.floorMod(Math.floorDiv(seconds, Dates.DAY) + 3, 7) + 1L;
  }

  /** The year above nine bits, of which the month has four and the day five. */
  private static long yearMonthDay(long seconds) {
    long day = Math.floorDiv(seconds, Dates.DAY);
    return day >= 0 && day < USUAL_DAYS.length ? USUAL_DAYS[(int) day] : ofDay(day);
  }

  private static long ofDay(long day) {
    LocalDate date = LocalDate.ofEpochDay(day);
    return (long) date.getYear() << 9 | date.getMonthValue() << 5 | date.getDayOfMonth();
  }

  /** Times within one step of the picture share a number, which is printed once for each tile. */
  private static Atom format(Context context, List<Atom> arguments, Unit unit) {
    if (!(arguments.get(1) instanceof Atom.Textual text
        && text.text().literal() instanceof String written)) {
      throw Refusal.unsupported("a date's picture has to be written in the query");
    }
    if (!written.contains("[")) {
      throw Refusal.type("a date's picture has its parts in brackets, as in '[Y]-[M01]-[D01]'");
    }
    DatePicture picture = new DatePicture(written);
    long step = picture.step();
    Atom date = arguments.getFirst();
    if (step < Dates.DAY && date instanceof Numeric day && day.unit() == Unit.DATE) {
      throw Refusal.type(
          "a date has no time of day to show: leave out [H] [h] [P] [m] [s], or use xs:dateTime");
    }
    boolean needsTime = step < Dates.DAY && unit == Unit.DATE;
    Atom shown = needsTime ? Dates.cast(context, date, Unit.DATE_TIME) : date;
    Amounts steps =
        Dates.local(context, arguments.size() == 2 ? shown : inPlace(context, shown, arguments))
            .ofFloor(
                "steps of " + step, Dates.LARGEST_SECOND / step, it -> Math.floorDiv(it, step));
    var printed =
        RowFunctions.text(
            "format " + written,
            List.of(steps.operator()),
            row ->
                row.number(0) instanceof BigDecimal count ? picture.print(count.longValue()) : "");
    return Atom.Textual.of(Text.of(printed)).where(steps.valid());
  }

  /** The date in the zone that the last of five arguments names. */
  private static Atom inPlace(Context context, Atom date, List<Atom> arguments) {
    if (arguments.size() != 5) {
      throw new Refusal(
          "UNKNOWN_FUNCTION",
          "a date is formatted with 2 arguments or 5, as in (t, '[H]', (), (), 'Europe/Paris')");
    }
    if (!isAbsentOr(arguments.get(2), "en(-.*)?") || !isAbsentOr(arguments.get(3), "ISO|AD")) {
      throw Refusal.unsupported(
          "the language of a date is () or 'en', and its calendar () or 'ISO'");
    }
    Atom place = arguments.getLast();
    return place.equals(Atoms.ABSENT)
        ? date
        : TimeZones.toNamed(context, LocalDays.momentAsWritten(context, date), place);
  }

  private static boolean isAbsentOr(Atom atom, String pattern) {
    return atom.equals(Atoms.ABSENT)
        || (atom instanceof Atom.Textual text
            && text.text().literal() instanceof String written
            && written.matches(pattern));
  }

  /** For seconds since 1970: whether they are outside the years 0 to 9999. */
  static Mask isOutOfRange(Amounts seconds) {
    return seconds
        .compare(Relation.LESS, FIRST)
        .or(seconds.compare(Relation.GREATER_OR_EQUAL, AFTER_LAST));
  }

  private static Atom secondsOfMinute(Context context, Atom atom) {
    Amounts local = Dates.local(context, atom);
    return Numeric.of(
        local.minus(
            local.ofFloor("minute", Dates.LARGEST_SECOND, it -> it - Math.floorMod(it, 60))));
  }

  private static Atom fromUnixTime(Context context, Atom atom) {
    Numeric number = Atoms.operand(context, atom);
    Amounts seconds = number.amounts();
    Mask outside = isOutOfRange(seconds);
    context.check(
        outside.or(number.nan()),
        "NOT_A_DATE",
        "expected seconds since 1970, within the years 0 to 9999: divide milliseconds by 1000");
    // Further decimals would be taken for a zone.
    return (Numeric)
        Dates.comparable(new Numeric(seconds.where(outside.not()), Mask.NONE, Unit.DATE_TIME));
  }

  private static Amounts seconds(String instant) {
    return Amounts.of(BigDecimal.valueOf(Instant.parse(instant).getEpochSecond()));
  }
}
