package io.spinecut.reference.evaluator;

import io.spinecut.query.logical.Expr;
import io.spinecut.tree.error.SpinecutException;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.Duration;
import java.util.Optional;

/** An {@code xs:yearMonthDuration} in months, or an {@code xs:dayTimeDuration} in seconds. */
record Period(BigDecimal amount, boolean isMonths) {
  private static final String NUMBER = "[0-9]{1,18}";

  /** Nothing, if the atom is blank. */
  static Optional<Period> cast(Object atom, boolean isMonths) {
    if (atom instanceof Period given) {
      return Optional.of(
          given.isMonths == isMonths ? given : new Period(BigDecimal.ZERO, isMonths));
    }
    if (!Values.isText(atom)) {
      throw Values.typeError("expected a duration, found " + atom);
    }
    String text = Values.trim(Functions.scalarText(atom));
    if (text.isEmpty()) {
      return Optional.empty();
    }
    String form = isMonths ? "-?P(#Y)?(#M)?" : "-?P(#D)?(T(#H)?(#M)?(#(\\.[0-9]{1,9})?S)?)?";
    if (!text.matches(form.replace("#", NUMBER)) || text.matches(".*[PT]")) {
      throw SpinecutException.invalid("NOT_A_DATE", "'" + text + "' is not a duration");
    }
    return Optional.of(
        isMonths
            ? new Period(BigDecimal.valueOf(java.time.Period.parse(text).toTotalMonths()), true)
            : of(Duration.parse(text)));
  }

  static Period of(Duration time) {
    return new Period(
        BigDecimal.valueOf(time.getSeconds()).add(BigDecimal.valueOf(time.getNano(), 9)), false);
  }

  /** Of the same kind, and as near to an amount as that can be. */
  Period nearest(BigDecimal exact) {
    int places = isMonths ? 0 : 9;
    BigDecimal half = new BigDecimal("0.5").movePointLeft(places);
    return new Period(exact.add(half).setScale(places, RoundingMode.FLOOR), isMonths);
  }

  /** The value of a function such as {@code days-from-duration}. */
  BigDecimal part(String function) {
    String part = function.substring(0, function.indexOf('-'));
    if (isMonths != (part.equals("years") || part.equals("months"))) {
      return BigDecimal.ZERO;
    }
    return switch (part) {
      case "years" -> quotient(amount, 12);
      case "months" -> remainder(amount, 12);
      case "days" -> quotient(amount, 86_400);
      case "hours" -> remainder(quotient(amount, 3600), 24);
      case "minutes" -> remainder(quotient(amount, 60), 60);
      default -> remainder(amount, 60);
    };
  }

  private static BigDecimal quotient(BigDecimal number, int divisor) {
    return number.divideToIntegralValue(BigDecimal.valueOf(divisor));
  }

  private static BigDecimal remainder(BigDecimal number, int divisor) {
    return number.remainder(BigDecimal.valueOf(divisor));
  }

  static boolean isTemporal(Object atom) {
    return atom instanceof Period || atom instanceof Moment;
  }

  /** For operands of which at least one is a date or a duration. */
  static Object calculate(Expr.Operator operator, Object left, Object right) {
    boolean adds = operator == Expr.Operator.ADD;
    boolean subtracts = operator == Expr.Operator.SUBTRACT;
    boolean divides = operator == Expr.Operator.DIVIDE;
    if ((adds && left instanceof Period && right instanceof Moment)
        || (operator == Expr.Operator.MULTIPLY && Values.isNumber(left))) {
      return calculate(operator, right, left);
    }
    if (left instanceof Moment date && right instanceof Period by && (adds || subtracts)) {
      return date.plus(adds ? by : by.nearest(by.amount.negate()));
    }
    if (left instanceof Moment a
        && right instanceof Moment b
        && subtracts
        && a.hasTime() == b.hasTime()) {
      Moment.refuseDayBesideOffset(a, b);
      return of(Duration.between(b.start(), a.start()));
    }
    if (left instanceof Period a && right instanceof Period b && a.isMonths == b.isMonths) {
      if (adds || subtracts) {
        return a.nearest(adds ? a.amount.add(b.amount) : a.amount.subtract(b.amount));
      }
      if (divides) {
        return Values.divide(a.amount, Evaluator.divisor(b.amount));
      }
    }
    if (left instanceof Period a
        && Values.isNumber(right)
        && (divides || operator == Expr.Operator.MULTIPLY)) {
      if (!(right instanceof BigDecimal factor)) {
        throw SpinecutException.invalid("NOT_A_NUMBER", "a duration can't be scaled by NaN");
      }
      return a.nearest(
          divides ? Values.divide(a.amount, Evaluator.divisor(factor)) : a.amount.multiply(factor));
    }
    throw Values.typeError("can't apply " + operator + " to " + left + " and " + right);
  }

  @Override
  public String toString() {
    if (amount.signum() == 0) {
      return isMonths ? "P0M" : "PT0S";
    }
    String time = spelled("hours", "H") + spelled("minutes", "M") + spelled("seconds", "S");
    return (amount.signum() < 0 ? "-P" : "P")
        + (spelled("years", "Y") + spelled("months", "M") + spelled("days", "D"))
        + (time.isEmpty() ? "" : "T" + time);
  }

  private String spelled(String part, String letter) {
    BigDecimal count = part(part + "-from-duration").abs();
    return count.signum() == 0 ? "" : Values.string(count) + letter;
  }
}
