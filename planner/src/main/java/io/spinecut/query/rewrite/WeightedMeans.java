package io.spinecut.query.rewrite;

import io.spinecut.query.logical.Expr;
import io.spinecut.query.logical.Exprs;
import io.spinecut.query.logical.PlanWriter;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * In {@code sum($o/price * $u/weight) div sum($u/weight)} the first sum goes {@linkplain
 * ArithmeticOnPairs over the pairs}. It gives a mean only if the second does so too, where a path
 * would have each weight once.
 */
final class WeightedMeans {
  private WeightedMeans() {}

  /**
   * The same, but if it divides a sum over pairs by the sum of a factor, that goes over them too.
   */
  static Expr ofQuotient(Expr expr) {
    if (!(expr instanceof Expr.Arithmetic(int at, var operator, Expr left, Expr right))
        || operator != Expr.Operator.DIVIDE) {
      return expr;
    }
    return new Expr.Arithmetic(
        at, operator, left, divisor(right, factors(left, WeightedMeans::weightsOfSum)));
  }

  private static Set<String> weightsOfSum(Expr expr) {
    return argument("sum", expr)
        .flatMap(it -> argument(ArithmeticOnPairs.FUNCTION, it))
        .map(WeightedMeans::weights)
        .findAny()
        .orElse(Set.of());
  }

  private static Set<String> weights(Expr product) {
    return factors(product, it -> Set.of(PlanWriter.key(it)));
  }

  /** The same for the arithmetic of each pair, which may have the divisor inside. */
  static Expr ofProduct(Expr product) {
    return withDivisors(product, weights(product));
  }

  private static Expr withDivisors(Expr expr, Set<String> weights) {
    if (!(expr instanceof Expr.Arithmetic(int at, var operator, Expr left, Expr right))) {
      return expr;
    }
    return switch (operator) {
      case MULTIPLY -> Exprs.map(expr, it -> withDivisors(it, weights));
      case DIVIDE ->
          new Expr.Arithmetic(at, operator, withDivisors(left, weights), divisor(right, weights));
      default -> expr;
    };
  }

  /** The sum in it may be scaled, cast or kept from 0. */
  private static Expr divisor(Expr expr, Set<String> weights) {
    if (weights.isEmpty()) {
      return expr;
    }
    if (argument("sum", expr)
        .map(it -> argument("data", it).findAny().orElse(it))
        .anyMatch(it -> weights.contains(PlanWriter.key(it)))) {
      return Exprs.map(
          expr,
          it ->
              it == ((Expr.Call) expr).arguments().getFirst()
                  ? ArithmeticOnPairs.overPairs(it, Exprs.variables(it).subList(0, 1))
                  : it);
    }
    return expr instanceof Expr.Arithmetic
            || expr instanceof Expr.Negation
            || expr instanceof Expr.Call
            || expr instanceof Expr.Sequence
            || expr instanceof Expr.If
        ? Exprs.map(expr, it -> divisor(it, weights))
        : expr;
  }

  /** The factors that all of its terms have, given those of each operand. */
  private static Set<String> factors(Expr expr, Function<Expr, Set<String>> ofOperand) {
    if (expr instanceof Expr.Arithmetic(_, var operator, Expr left, Expr right)) {
      Set<String> factors = new HashSet<>(factors(left, ofOperand));
      switch (operator) {
        case MULTIPLY -> factors.addAll(factors(right, ofOperand));
        case ADD, SUBTRACT -> factors.retainAll(factors(right, ofOperand));
        case DIVIDE -> {}
        default -> factors.clear();
      }
      return factors;
    }
    boolean keeps =
        expr instanceof Expr.Negation
            || (expr instanceof Expr.Call call
                && call.arguments().size() == 1
                && call.name().matches("data|number|xs:.*"));
    return keeps ? factors(Exprs.operands(expr).getFirst(), ofOperand) : ofOperand.apply(expr);
  }

  /** The first argument, if it is a call of the function. */
  private static Stream<Expr> argument(String function, Expr expr) {
    return expr instanceof Expr.Call call && call.name().equals(function)
        ? call.arguments().stream().limit(1)
        : Stream.empty();
  }
}
