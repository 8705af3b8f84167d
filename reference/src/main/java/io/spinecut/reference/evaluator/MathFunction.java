package io.spinecut.reference.evaluator;

import io.spinecut.reference.evaluator.Values.Special;
import io.spinecut.tree.error.SpinecutException;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.List;

/** Roots, logarithms and powers, to the digits that docs/reference/functions.md states. */
final class MathFunction {
  private static final MathContext WORKING_DIGITS = new MathContext(70);

  private MathFunction() {}

  static List<Object> call(String name, List<List<Object>> arguments) {
    List<Object> numbers =
        arguments.stream()
            .flatMap(it -> Values.atom(it).flatMap(Values::operand).stream())
            .toList();
    if (numbers.size() < arguments.size()) {
      return List.of();
    }
    if (name.equals("math:pow")
        && (Values.order(numbers.getFirst(), BigDecimal.ONE) == 0
            || Values.order(numbers.getLast(), BigDecimal.ZERO) == 0)) {
      return List.of(BigDecimal.ONE);
    }
    return List.of(
        numbers.getFirst() instanceof BigDecimal x && numbers.getLast() instanceof BigDecimal y
            ? apply(name, x, y)
            : Special.NAN);
  }

  private static Object apply(String name, BigDecimal x, BigDecimal y) {
    return switch (name) {
      case "math:exp" -> significant(exp(x));
      case "math:pow" -> power(x.stripTrailingZeros(), y.stripTrailingZeros());
      case "math:sqrt" -> x.signum() < 0 ? Special.NAN : root(x);
      default -> x.signum() < 0 ? Special.NAN : logarithm(name, x.doubleValue());
    };
  }

  private static BigDecimal root(BigDecimal x) {
    int digits = x.precision() + Math.abs(x.scale()) + 40;
    BigDecimal root = x.sqrt(new MathContext(digits, RoundingMode.DOWN));
    return root.setScale(Math.max(18, 15 - (root.precision() - root.scale())), RoundingMode.DOWN);
  }

  private static BigDecimal logarithm(String name, double x) {
    double value = finite(name.endsWith("10") ? StrictMath.log10(x) : StrictMath.log(x));
    return BigDecimal.valueOf(Math.round(value * 1e14), 14);
  }

  private static Object power(BigDecimal x, BigDecimal y) {
    if (y.scale() > 0 && x.signum() < 0) {
      return Special.NAN;
    }
    boolean isNatural = y.scale() <= 0 && y.signum() >= 0;
    if (isNatural && y.doubleValue() <= 1000 && x.pow(y.intValue()).precision() <= 300) {
      return bounded(x.pow(y.intValue()));
    }
    if (x.signum() == 0) {
      return BigDecimal.valueOf(finite(StrictMath.pow(0, y.signum())));
    }
    BigDecimal size = significant(exp(y.multiply(log(x.abs()))));
    return x.signum() < 0 && y.remainder(BigDecimal.TWO).signum() != 0 ? size.negate() : size;
  }

  /** By its series. */
  private static BigDecimal exp(BigDecimal x) {
    if (x.signum() < 0) {
      return BigDecimal.ONE.divide(exp(x.negate()), WORKING_DIGITS);
    }
    BigDecimal capped = x.min(BigDecimal.valueOf(800));
    BigDecimal sum = BigDecimal.ZERO;
    BigDecimal term = BigDecimal.ONE;
    for (int n = 1; term.compareTo(sum.movePointLeft(70)) > 0; n++) {
      sum = sum.add(term, WORKING_DIGITS);
      term = term.multiply(capped).divide(BigDecimal.valueOf(n), WORKING_DIGITS);
    }
    return sum;
  }

  /** Twice that of the square root, and near 1 the start of its series. */
  private static BigDecimal log(BigDecimal x) {
    BigDecimal excess = x.subtract(BigDecimal.ONE);
    return Math.abs(excess.doubleValue()) < 1e-20
        ? excess.multiply(BigDecimal.TWO).divide(x.add(BigDecimal.ONE), WORKING_DIGITS)
        : log(x.sqrt(WORKING_DIGITS)).multiply(BigDecimal.TWO);
  }

  private static BigDecimal significant(BigDecimal value) {
    return bounded(value.round(new MathContext(30)).round(new MathContext(15)));
  }

  private static BigDecimal bounded(BigDecimal value) {
    return finite(value.doubleValue()) == 0 ? BigDecimal.ZERO : value;
  }

  private static double finite(double value) {
    if (Double.isInfinite(value)) {
      throw SpinecutException.invalid("NOT_A_NUMBER", "a result is infinite");
    }
    return value;
  }
}
