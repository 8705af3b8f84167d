package io.spinecut.query.lower.function;

import static io.spinecut.query.logical.Expr.Operator.ADD;
import static io.spinecut.query.logical.Expr.Operator.DIVIDE;
import static io.spinecut.query.logical.Expr.Operator.MULTIPLY;
import static io.spinecut.query.logical.Expr.Operator.SUBTRACT;

import io.spinecut.query.kernel.ZonedDate;
import io.spinecut.query.logical.Expr;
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
import io.spinecut.query.lower.value.Durations;
import io.spinecut.query.lower.value.LocalDays;
import io.spinecut.query.operator.scalar.Arithmetic;
import io.spinecut.query.operator.scalar.RowFunctions;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.LocalDate;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Arithmetic on dates and durations, and the functions that make durations and take them apart. */
final class DateArithmetic {
  private static final Amounts DAY = Amounts.of(Dates.DAY);
  private static final BigDecimal MOST_MONTHS = BigDecimal.valueOf(12 * Dates.LARGEST_YEAR);
  private static final String RANGE = "the result is a date outside the years 0 to 9999";

  private DateArithmetic() {}

  static void register(Library library) {
    library.addOfAtoms(
        "xs:dayTimeDuration",
        1,
        1,
        (rows, one) -> Durations.cast(rows, one.getFirst(), Unit.SECONDS));
    library.addOfAtoms(
        "xs:yearMonthDuration",
        1,
        1,
        (rows, one) -> Durations.cast(rows, one.getFirst(), Unit.MONTHS));
    addPart(library, "years", Unit.MONTHS, 12, 0);
    addPart(library, "months", Unit.MONTHS, 1, 12);
    addPart(library, "days", Unit.SECONDS, Dates.DAY, 0);
    addPart(library, "hours", Unit.SECONDS, 3600, Dates.DAY);
    addPart(library, "minutes", Unit.SECONDS, 60, 3600);
    addPart(library, "seconds", Unit.SECONDS, 1, 60);
    library.declare(
        Traits.ofValues(Gives.DURATION, Flag.CALENDAR), "xs:dayTimeDuration xs:yearMonthDuration");
    library.declare(
        Traits.ofValues(Gives.NUMBER),
        "years-from-duration months-from-duration days-from-duration hours-from-duration"
            + " minutes-from-duration seconds-from-duration");
  }

  /**
   * @param size of one such part
   * @param whole of the next larger part, or 0 if there is none
   */
  private static void addPart(Library library, String part, Unit unit, long size, long whole) {
    library.addOfAtoms(
        part + "-from-duration",
        1,
        1,
        (context, one) -> {
          Atom given = one.getFirst();
          if (!Durations.isDuration(given) && !given.present().isNone()) {
            throw Refusal.type(
                "expected a duration but found %s: convert it with xs:dayTimeDuration or xs:yearMonthDuration"
                    .formatted(given.type()));
          }
          if (!Durations.isDuration(given)) {
            return Numeric.of(Amounts.NONE);
          }
          Amounts all = Durations.cast(context, given, unit).amounts();
          Amounts rest = whole == 0 ? all : all.both(Arithmetic::remainder, Amounts.of(whole));
          return Numeric.of(size == 1 ? rest : rest.both(Arithmetic::quotient, Amounts.of(size)));
        });
  }

  static boolean applies(Atom atom) {
    return atom instanceof Numeric number && number.unit() != Unit.NUMBER;
  }

  /** For operands of which at least one is a date or a duration. */
  static Atom apply(Context context, Expr.Operator operator, Numeric left, Numeric right) {
    Unit first = left.unit();
    Unit second = right.unit();
    Amounts a = left.amounts();
    Amounts b = right.amounts();
    if (first.isDate() && second.isDuration() && (operator == ADD || operator == SUBTRACT)) {
      return shift(context, left, operator == ADD ? b : Amounts.ZERO.minus(b), second);
    }
    if (second.isDate() && first.isDuration() && operator == ADD) {
      return shift(context, right, a, first);
    }
    if (first.isDate() && first == second && operator == SUBTRACT) {
      LocalDays.refuseBesideOffsets(context, left, right);
      return Durations.of(
          Dates.instant(context, left).minus(Dates.instant(context, right)), Unit.SECONDS);
    }
    if (first.isDuration() && first == second && (operator == ADD || operator == SUBTRACT)) {
      return Durations.of(operator == ADD ? a.plus(b) : a.minus(b), first);
    }
    if (first.isDuration() && first == second && operator == DIVIDE) {
      return NumberFunctions.arithmetic(context, DIVIDE, Numeric.of(a), Numeric.of(b));
    }
    if (first.isDuration()
        && second == Unit.NUMBER
        && (operator == MULTIPLY || operator == DIVIDE)) {
      return scale(context, operator, left, right);
    }
    if (first == Unit.NUMBER && second.isDuration() && operator == MULTIPLY) {
      return scale(context, operator, right, left);
    }
    // The empty sequence has no type of its own.
    if (left.present().isNone() || right.present().isNone()) {
      return Atoms.ABSENT;
    }
    throw Refusal.type(
        "this operator doesn't take %s and %s: ".formatted(name(first), name(second))
            + "add a duration to a date, as in xs:dateTime(t) + xs:dayTimeDuration('P1D'), subtract"
            + " two dates of one kind, or divide a duration by another, such as"
            + " xs:dayTimeDuration('PT1H')");
  }

  private static String name(Unit unit) {
    return switch (unit) {
      case NUMBER -> "a number or a node";
      case DATE_TIME -> "a date and time";
      case DATE, SECONDS, MONTHS -> unit.type();
    };
  }

  private static Numeric scale(
      Context context, Expr.Operator operator, Numeric duration, Numeric factor) {
    context.check(
        factor.nan().and(duration.present()), "NOT_A_NUMBER", "a duration can't be scaled by NaN");
    Numeric exact =
        NumberFunctions.arithmetic(
            context, operator, Numeric.of(duration.amounts()), Numeric.of(factor.amounts()));
    return Durations.rounded(exact.amounts(), duration.unit());
  }

  /** The date keeps its zone, which is in decimals of its stamp that a duration doesn't have. */
  private static Numeric shift(Context context, Numeric date, Amounts by, Unit unit) {
    Mask both = date.amounts().valid().and(by.valid());
    if (unit == Unit.MONTHS) {
      int places = Dates.places(date.unit());
      Amounts stamps =
          Amounts.of(
              RowFunctions.number(
                  "add months to " + date.unit(),
                  context.candidates(date.isConstant() && by.isConstant()).and(both).operator(),
                  List.of(date.amounts().operator(), by.operator()),
                  row -> plusMonths(row.number(0), row.number(1), places)));
      context.check(both.and(stamps.valid().not()), "NOT_A_DATE", RANGE);
      return new Numeric(stamps, Mask.NONE, date.unit());
    }
    Amounts seconds = date.unit() == Unit.DATE ? wholeDays(by) : by;
    Mask outside = DateFunctions.isOutOfRange(Dates.local(context, date).plus(seconds));
    context.check(outside, "NOT_A_DATE", RANGE);
    return new Numeric(date.amounts().plus(seconds).where(outside.not()), Mask.NONE, date.unit());
  }

  /** Rounded down, in seconds. */
  private static Amounts wholeDays(Amounts seconds) {
    Amounts rest = seconds.both(Arithmetic::remainder, DAY).plus(DAY);
    return seconds.minus(rest.both(Arithmetic::remainder, DAY));
  }

  /** A day that the new month lacks becomes its last. Null if the result is out of range. */
  private static @Nullable BigDecimal plusMonths(
      @Nullable BigDecimal stamp, @Nullable BigDecimal months, int places) {
    if (stamp == null || months == null || months.abs().compareTo(MOST_MONTHS) > 0) {
      return null;
    }
    BigDecimal local = ZonedDate.ofStamp(stamp, places).local();
    long day = Math.floorDiv(local.setScale(0, RoundingMode.FLOOR).longValue(), Dates.DAY);
    LocalDate later = LocalDate.ofEpochDay(day).plusMonths(months.longValue());
    return later.getYear() < 0 || later.getYear() >= Dates.LARGEST_YEAR
        ? null
        : stamp.add(BigDecimal.valueOf((later.toEpochDay() - day) * Dates.DAY));
  }
}
