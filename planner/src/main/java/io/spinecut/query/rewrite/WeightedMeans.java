package io.spinecut.query.rewrite;

import io.spinecut.query.logical.Expr;
import io.spinecut.query.logical.Exprs;
import java.util.List;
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
    List<Expr> weights =
        factors(left)
            .flatMap(it -> argument("sum", it))
            .flatMap(it -> argument(ArithmeticOnPairs.FUNCTION, it))
            .flatMap(WeightedMeans::factors)
            .toList();
    return new Expr.Arithmetic(at, operator, left, divisor(right, weights));
  }

  /** The same for the arithmetic of each pair, which may have the divisor inside. */
  static Expr ofProduct(Expr product) {
    return withDivisors(product, factors(product).toList());
  }

  private static Expr withDivisors(Expr expr, List<Expr> weights) {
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

  private static Expr divisor(Expr expr, List<Expr> weights) {
    if (argument(ArithmeticOnPairs.OF_GROUP, expr).findAny().isPresent()) {
      return Exprs.map(expr, it -> divisor(it, weights));
    }
    return argument("sum", expr)
            .anyMatch(
                it -> weights.stream().anyMatch(weight -> SumsAlongOnePath.isSame(it, weight)))
        ? Exprs.map(
            expr,
            it ->
                it instanceof Expr.Path ? ArithmeticOnPairs.overPairs(it, Exprs.variables(it)) : it)
        : expr;
  }

  private static Stream<Expr> factors(Expr expr) {
    return switch (expr) {
      case Expr.Arithmetic it when it.operator() == Expr.Operator.MULTIPLY ->
          Stream.concat(factors(it.left()), factors(it.right()));
      case Expr.Arithmetic it when it.operator() == Expr.Operator.DIVIDE -> factors(it.left());
      case Expr.Call it when it.name().matches("number|xs:.*") -> argument(it.name(), it);
      default -> Stream.of(expr);
    };
  }

  /** The first argument, if it is a call of the function. */
  private static Stream<Expr> argument(String function, Expr expr) {
    return expr instanceof Expr.Call call && call.name().equals(function)
        ? call.arguments().stream().limit(1)
        : Stream.empty();
  }
}
