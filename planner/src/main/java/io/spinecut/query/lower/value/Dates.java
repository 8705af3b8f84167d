package io.spinecut.query.lower.value;

import io.spinecut.query.column.DateReading;
import io.spinecut.query.column.DateReading.Kind;
import io.spinecut.query.column.Numbers;
import io.spinecut.query.column.Texts;
import io.spinecut.query.kernel.Relation;
import io.spinecut.query.kernel.ZonedDate;
import io.spinecut.query.logical.Expr;
import io.spinecut.query.logical.Refusal;
import io.spinecut.query.lower.path.Amounts;
import io.spinecut.query.lower.path.Gathers;
import io.spinecut.query.lower.path.Mask;
import io.spinecut.query.lower.value.Atom.Numeric;
import io.spinecut.query.lower.value.Atom.Remote;
import io.spinecut.query.lower.value.Atom.Textual;
import io.spinecut.query.lower.value.Atom.Unit;
import io.spinecut.query.operator.scalar.Arithmetic;
import io.spinecut.query.operator.scalar.Conversions;
import io.spinecut.query.operator.scalar.Instants;
import io.spinecut.query.operator.scalar.RowFunctions;
import io.spinecut.query.operator.scalar.Strings;
import io.spinecut.query.operator.scalar.Tracking;
import io.spinecut.query.physical.Constant;
import io.spinecut.query.physical.Operator;
import io.spinecut.tree.IetfDates;
import io.spinecut.tree.Slice;
import java.math.BigDecimal;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Dates, held as the stamps of {@link ZonedDate}s. They are carried and ordered as they are, but
 * only their {@linkplain #comparable instants} tell whether two are equal. A blank text is no date,
 * and no error.
 */
public final class Dates {
  public static final long DAY = 86_400;
  public static final long LARGEST_YEAR = 10_000;
  public static final long LARGEST_SECOND = LARGEST_YEAR * 366 * DAY;

  public static final long ZONE_CODES = Math.powExact(10L, ZonedDate.ZONE_PLACES);

  private Dates() {}

  public static Numeric cast(Context context, Atom atom, Unit unit) {
    if (atom instanceof Numeric date && date.unit() == unit) {
      return date;
    }
    Amounts stamps =
        isDate(atom)
            ? changeUnit(context, (Numeric) atom, unit)
            : read(context, atom, reading(Kind.STAMP, unit));
    return new Numeric(stamps, Mask.NONE, unit);
  }

  /** A date and time from a date of either kind, or from a text that spells either. */
  public static Numeric moment(Context context, Atom atom) {
    return isDate(atom)
        ? cast(context, atom, Unit.DATE_TIME)
        : new Numeric(
            read(context, atom, new DateReading(Kind.STAMP, true, true)),
            Mask.NONE,
            Unit.DATE_TIME);
  }

  public static Mask hasZone(Numeric date) {
    return zones(date.amounts(), date.unit())
        .ofFloor("has a zone", 1, code -> ZonedDate.hasZone(code) ? 1 : 0)
        .atLeast(1);
  }

  /** The stamps of some instants, with a time of day, at offsets in seconds. */
  public static Amounts withZone(Amounts instants, Amounts offsets) {
    return withCodes(
        instants,
        offsets.ofFloor(
            "zone of an offset", ZONE_CODES, it -> ZonedDate.code((int) (it / 60), true)));
  }

  /** The same for the seconds on a clock that is in no zone. */
  public static Amounts withoutZone(Amounts local) {
    return withCodes(local, Amounts.of(ZonedDate.code(0, false)));
  }

  /** The same with the codes of their zones. */
  public static Amounts withCodes(Amounts instants, Amounts codes) {
    BigDecimal shift = BigDecimal.ONE.movePointLeft(ZonedDate.TIME_PLACES + ZonedDate.ZONE_PLACES);
    return instants.plus(codes.both(Arithmetic::multiply, Amounts.of(shift)));
  }

  /** A date of mail, HTTP or Twitter. */
  public static Numeric parseIetf(Context context, Atom atom) {
    if (!(atom instanceof Textual given)) {
      throw Refusal.type("parse-ietf-date takes a string or a node, not " + atom.type());
    }
    Textual text = Coercions.scalar(context, given);
    Context present = context.where(text.present());
    Operator<Texts> whole = text.text().whole(present);
    Mask rows = context.candidates(text.isConstant()).and(text.present());
    Amounts stamps =
        Amounts.of(
            Conversions.toDate(
                reading(Kind.STAMP, Unit.DATE_TIME),
                rows.operator(),
                Strings.map("IETF date as ISO", whole, IetfDates::respell)));
    Atoms.refuseValue(
        present,
        text.text(),
        stamps.valid().not().and(Text.of(whole).blank(present).not()),
        "NOT_A_DATE",
        "expected the form Wed, 04 Mar 2015 10:00:00 GMT or Wed Mar 04 10:00:00 +0000 2015");
    return new Numeric(stamps, Mask.NONE, Unit.DATE_TIME);
  }

  private static Amounts changeUnit(Context context, Numeric date, Unit unit) {
    if (unit == Unit.DATE && !date.amounts().isConstant()) {
      return midnights(context, date);
    }
    return date.amounts()
        .map(
            context.candidates(date.amounts().isConstant()),
            "stamp of " + unit + " of " + date.unit(),
            unit == Unit.DATE ? ZonedDate::dayOf : ZonedDate::atMidnight)
        .where(date.amounts().valid());
  }

  /** As {@link ZonedDate#dayOf}, by arithmetic on columns. */
  private static Amounts midnights(Context context, Numeric times) {
    Amounts zones =
        zones(times.amounts(), Unit.DATE_TIME)
            .ofFloor("zone of a day", ZONE_CODES, ZonedDate::codeOfDay);
    Amounts shift = Amounts.of(BigDecimal.ONE.movePointLeft(ZonedDate.ZONE_PLACES));
    Amounts local = local(context, times);
    Amounts midnights =
        local
            .ofFloor("midnight", LARGEST_SECOND, it -> it - Math.floorMod(it, DAY))
            .minus(offsets(zones))
            .plus(zones.both(Arithmetic::multiply, shift));
    return midnights.both((own, clock) -> Tracking.within(2L * DAY, own, clock), local);
  }

  /** A text as a date that is only going to be compared, and so needs no zone. */
  static Numeric beside(Context context, Textual text, Unit unit) {
    return new Numeric(read(context, text, reading(Kind.INSTANT, unit)), Mask.NONE, unit);
  }

  /** An atom for comparing, sorting or grouping: a date without its zone, or any other as it is. */
  public static Atom comparable(Atom atom) {
    return switch (atom) {
      case Numeric(Amounts stamps, Mask nan, Unit unit) when unit.isDate() ->
          new Numeric(instants(stamps, unit), nan, unit);
      case Remote(Value.Nodes node, Atom there, Atom otherwise) ->
          new Remote(node, comparable(there), comparable(otherwise));
      default -> atom;
    };
  }

  /** The same for each item of an atomized sequence. */
  static Value comparable(Context context, Value atoms) {
    return isDate(ItemTypes.sample(atoms))
        ? Mapping.map(context, atoms, (_, item, _) -> comparable((Atom) item))
        : atoms;
  }

  public static boolean isDate(Atom atom) {
    return atom instanceof Numeric number && number.unit().isDate();
  }

  /** As an instant a date is only its first moment, which is seldom what a comparison means. */
  static void requireSameUnit(Atom left, Atom right) {
    if ((Durations.isDuration(left) || Durations.isDuration(right))
        && !left.type().equals(right.type())) {
      throw Refusal.type(
          "can't compare %s with %s: write both as durations, such as xs:dayTimeDuration('PT30M')"
              .formatted(left.type(), right.type()));
    }
    if (isDate(left) && isDate(right) && ((Numeric) left).unit() != ((Numeric) right).unit()) {
      throw Refusal.type(
          "can't compare a date with a date and time: use xs:date() or xs:dateTime() on one");
    }
  }

  /** Fails the query on any item that is compared with a subtraction such as 2024-01-31. */
  public static void refuseUnquoted(Context context, Expr side, Value others) {
    if (side instanceof Expr.UnquotedDate date) {
      String message =
          "%1$s is a subtraction: write xs:date('%1$s') or xs:dateTime('%1$s 00:00')"
              .formatted(date.spelling());
      var _ =
          Sequences.total(
              context,
              Sequences.atomize(context, others),
              Gathers.ANY,
              (inner, item) -> {
                Textual found = Atoms.string(((Atom) item).here());
                Atoms.refuseValue(inner, found.text(), found.present(), "TYPE_ERROR", message);
                return Mask.NONE;
              });
    }
  }

  /** For a use that lists a row's distinct values as they are written. */
  public static void requireOneZoneEach(Context context, Value atoms) {
    if (isDate(ItemTypes.sample(atoms))) {
      Amounts instants = ValueSets.of(context, comparable(context, atoms)).size();
      context.check(
          instants
              .atLeast(1)
              .and(instants.compare(Relation.LESS, ValueSets.of(context, atoms).size())),
          "TYPE_ERROR",
          "one instant is written in two time zones: list these distinct values in UTC, with"
              + " from-unix-time(to-unix-time(.))");
    }
  }

  /** The instant of a date, or of a text that spells one with or without a time of day. */
  public static Amounts instant(Context context, Atom atom) {
    return atom instanceof Numeric date && isDate(date)
        ? instants(date.amounts(), date.unit())
        : read(context, atom, new DateReading(Kind.INSTANT, true, true));
  }

  /** The same, as the seconds since 1970 on the clocks of its own zone. */
  public static Amounts local(Context context, Atom atom) {
    if (!(atom instanceof Numeric(Amounts stamps, _, Unit unit) && isDate(atom))) {
      return read(context, atom, new DateReading(Kind.LOCAL, true, true));
    }
    if (reread(stamps, Kind.LOCAL) instanceof Amounts local) {
      return local;
    }
    Amounts instants = instants(stamps, unit);
    return instants
        .plus(offsets(zones(stamps, unit)))
        .both((own, source) -> Tracking.within(DAY, own, source), instants);
  }

  private static @Nullable Amounts reread(Amounts stamps, Kind kind) {
    return Conversions.reread(stamps.operator(), kind) instanceof Operator<Numbers> numbers
        ? Amounts.of(numbers).where(stamps.valid())
        : null;
  }

  /** The code of each stamp's zone. */
  static Amounts zones(Amounts stamps, Unit unit) {
    if (reread(stamps, Kind.ZONE) instanceof Amounts codes) {
      return codes;
    }
    BigDecimal shift = BigDecimal.ONE.movePointRight(places(unit) + ZonedDate.ZONE_PLACES);
    return stamps
        .minus(instants(stamps, unit))
        .both(Arithmetic::multiply, Amounts.of(shift))
        .ofFloor("zone", ZONE_CODES, code -> code);
  }

  /** In seconds, from the codes of zones. */
  public static Amounts offsets(Amounts zones) {
    return zones.ofFloor("offset", DAY, code -> 60 * ZonedDate.offsetOf(code));
  }

  static Amounts instants(Amounts stamps, Unit unit) {
    if (reread(stamps, Kind.INSTANT) instanceof Amounts instants) {
      return instants;
    }
    return stamps.constant() instanceof Constant<BigDecimal> stamp
        ? Amounts.of(stamp.map("instant of " + unit, it -> ZonedDate.instantOf(it, places(unit))))
            .where(stamps.valid())
        : new Amounts(Instants.of(stamps.operator(), places(unit)), stamps.valid(), null);
  }

  private static DateReading reading(Kind kind, Unit unit) {
    return new DateReading(kind, unit == Unit.DATE, unit == Unit.DATE_TIME);
  }

  private static Amounts read(Context context, Atom atom, DateReading reading) {
    if (!(atom instanceof Textual given)) {
      throw Refusal.type("a date is made from a string or a node, not from " + atom.type());
    }
    Textual text = Coercions.scalar(context, given);
    if (text.text().constant() instanceof Constant<String> constant
        && constant.map("is " + reading, it -> reading.read(Slice.of(it)) != null).decide()) {
      return Amounts.of(
              constant.map(
                  "as " + reading, it -> Objects.requireNonNull(reading.read(Slice.of(it)))))
          .where(text.present());
    }
    Context present = context.where(text.present());
    Mask rows = context.candidates(text.isConstant());
    var whole = text.text().whole(present);
    Amounts amounts =
        Amounts.of(Conversions.toDate(reading, rows.and(text.present()).operator(), whole));
    String form =
        !reading.withTime()
            ? "2015-01-31 (with a time of day, use xs:dateTime)"
            : reading.withoutTime()
                ? "2015-01-31 or 2015-01-31T18:30:00"
                : "2015-01-31T18:30:00 (without a time of day, use xs:date)";
    Atoms.refuseValue(
        present,
        text.text(),
        Mask.of(Conversions.mayBeNoDate(reading, whole))
            .and(amounts.valid().not())
            .and(Text.of(whole).blank(present).not()),
        "NOT_A_DATE",
        "expected the form " + form + "; parse-ietf-date reads dates with named months");
    return amounts;
  }

  public static int places(Unit unit) {
    return unit == Unit.DATE ? 0 : ZonedDate.TIME_PLACES;
  }

  static Text print(Numeric date) {
    Unit unit = date.unit();
    return Text.of(
        RowFunctions.text(
            "print " + unit,
            List.of(date.amounts().operator()),
            row ->
                row.number(0) instanceof BigDecimal stamp
                    ? ZonedDate.ofStamp(stamp, places(unit)).print(unit == Unit.DATE_TIME)
                    : ""));
  }
}
