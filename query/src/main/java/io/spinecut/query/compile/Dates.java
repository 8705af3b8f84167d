package io.spinecut.query.compile;

import io.spinecut.query.compile.Atom.Numeric;
import io.spinecut.query.compile.Atom.Remote;
import io.spinecut.query.compile.Atom.Textual;
import io.spinecut.query.compile.Atom.Unit;
import io.spinecut.query.kernel.IsoDates;
import io.spinecut.query.kernel.Relation;
import io.spinecut.query.kernel.ZonedDate;
import io.spinecut.query.operator.scalar.Instants;
import io.spinecut.query.operator.scalar.RowFunctions;
import io.spinecut.query.operator.scalar.Strings;
import io.spinecut.query.syntax.Expr;
import java.math.BigDecimal;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Dates, held as the stamps of {@link ZonedDate}s. They are carried and ordered as they are, but
 * only their {@linkplain #comparable instants} tell whether two are equal. A blank text is no date,
 * and no error.
 */
final class Dates {
  private static final Pattern UNQUOTED = Pattern.compile("[0-9]{4}-[01][0-9]-[0-3][0-9]\\b");

  private Dates() {}

  static Numeric cast(Context context, Atom atom, Unit unit) {
    if (atom instanceof Numeric date && date.unit() == unit) {
      return date;
    }
    boolean dropsTime = unit == Unit.DATE && atom instanceof Numeric;
    Amounts stamps =
        map(
            context,
            atom,
            EnumSet.of(unit),
            "stamp of " + unit,
            date -> (dropsTime ? date.midnight() : date).stamp(places(unit)));
    return new Numeric(stamps, Mask.NONE, unit);
  }

  /** A text as a date that is only going to be compared, and so needs no zone. */
  static Numeric beside(Context context, Textual text, Unit unit) {
    return new Numeric(
        map(context, text, EnumSet.of(unit), "instant", ZonedDate::instant), Mask.NONE, unit);
  }

  /** An atom for comparing, sorting or grouping: a date without its zone, or any other as it is. */
  static Atom comparable(Atom atom) {
    return switch (atom) {
      case Numeric(Amounts stamps, Mask nan, Unit unit) when unit != Unit.NUMBER ->
          new Numeric(
              new Amounts(Instants.of(stamps.operator(), places(unit)), stamps.valid(), null),
              nan,
              unit);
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

  static boolean isDate(Atom atom) {
    return atom instanceof Numeric number && number.unit() != Unit.NUMBER;
  }

  /** As an instant a date is only its first moment, which is seldom what a comparison means. */
  static void requireSameUnit(Atom left, Atom right) {
    if (isDate(left) && isDate(right) && ((Numeric) left).unit() != ((Numeric) right).unit()) {
      throw Refusal.type(
          "can't compare a date with a date and time: use xs:date() or xs:dateTime() on one");
    }
  }

  /** Fails the query on any item that is compared with a subtraction such as 2024-01-31. */
  static void refuseUnquoted(Context context, Expr side, Value others) {
    if (!(side
        instanceof Expr.Arithmetic(_, _, Expr.Arithmetic(_, _, Expr.NumberLiteral year, _), _))) {
      return;
    }
    Matcher date =
        UNQUOTED.matcher(
            context.compilation().program().source().text().substring(year.position()));
    if (date.lookingAt()) {
      String message =
          "%1$s is a subtraction: write xs:date('%1$s') or xs:dateTime('%1$s 00:00')"
              .formatted(date.group());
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
  static void requireOneZoneEach(Context context, Value atoms) {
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

  /** A function of a date, or of a text that spells one with or without a time of day. */
  static Amounts map(
      Context context, Atom atom, String name, Function<ZonedDate, BigDecimal> body) {
    return map(context, atom, EnumSet.of(Unit.DATE, Unit.DATE_TIME), name, body);
  }

  private static Amounts map(
      Context context,
      Atom atom,
      Set<Unit> forms,
      String name,
      Function<ZonedDate, BigDecimal> body) {
    return switch (atom) {
      case Numeric(Amounts stamps, _, Unit unit) when unit != Unit.NUMBER ->
          stamps.map(
              context,
              name + " of " + unit,
              stamp -> body.apply(ZonedDate.ofStamp(stamp, places(unit))));
      case Textual text -> read(context, Coercions.scalar(context, text), forms, name, body);
      default ->
          throw Refusal.type("a date is made from a string or a node, not from " + atom.type());
    };
  }

  private static Amounts read(
      Context context,
      Textual text,
      Set<Unit> forms,
      String name,
      Function<ZonedDate, BigDecimal> body) {
    Context present = context.where(text.present());
    Mask rows = context.candidates(text.isConstant());
    boolean withoutTime = forms.contains(Unit.DATE);
    boolean withTime = forms.contains(Unit.DATE_TIME);
    var whole = text.text().whole(present);
    Amounts amounts =
        Amounts.of(
            Strings.parse(
                name + " of a text as " + forms,
                rows.and(text.present()).operator(),
                whole,
                value ->
                    IsoDates.read(value, withoutTime, withTime) instanceof ZonedDate date
                        ? body.apply(date)
                        : null));
    String form =
        !withTime
            ? "2015-01-31 (with a time of day, use xs:dateTime)"
            : withoutTime
                ? "2015-01-31 or 2015-01-31T18:30:00"
                : "2015-01-31T18:30:00 (without a time of day, use xs:date)";
    Atoms.refuseValue(
        present,
        text.text(),
        amounts.valid().not().and(Text.of(whole).blank(present).not()),
        "NOT_A_DATE",
        "expected the form " + form);
    return amounts;
  }

  private static int places(Unit unit) {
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
