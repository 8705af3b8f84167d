package io.spinecut.reference.evaluator;

import io.spinecut.reference.evaluator.Values.Special;
import io.spinecut.tree.error.SpinecutException;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.List;

/** Roots, logarithms and powers, to the digits that docs/reference/queries.md states. */
final class MathFunction {
  private MathFunction() {}

  static List<Object> call(String name, List<List<Object>> arguments) {
    List<Object> numbers =
        arguments.stream()
            .flatMap(it -> Values.atom(it).flatMap(Values::operand).stream())
            .toList();
    if (numbers.size() < arguments.size()) {
      return List.of();
    }
    return List.of(
        numbers.getFirst() instanceof BigDecimal x && numbers.getLast() instanceof BigDecimal y
            ? apply(name, x, y)
            : Special.NAN);
  }

  private static Object apply(String name, BigDecimal x, BigDecimal y) {
    return switch (name) {
      case "math:exp" -> significant(StrictMath.exp(x.doubleValue()));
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
    boolean isShort = y.doubleValue() * (x.precision() + Math.abs(x.scale())) <= 300;
    return y.scale() <= 0 && y.signum() >= 0 && isShort
        ? x.pow(y.intValue())
        : significant(StrictMath.pow(x.doubleValue(), y.doubleValue()));
  }

  private static BigDecimal significant(double value) {
    return BigDecimal.valueOf(finite(value)).round(new MathContext(15));
  }

  private static double finite(double value) {
    if (Double.isInfinite(value)) {
      throw SpinecutException.invalid("NOT_A_NUMBER", "a result is infinite");
    }
    return value;
  }
}
