package io.spinecut.query.rewrite;

import io.spinecut.query.logical.Clause;
import io.spinecut.query.logical.Expr;
import io.spinecut.query.logical.Exprs;
import io.spinecut.query.logical.PlanWriter;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * In {@code sum($o/price * $u/weight) div sum($u/weight)} the first sum goes {@linkplain
 * ArithmeticOnPairs over the pairs}. It gives a mean only if the second does so too, where a path
 * would have each weight once.
 */
final class WeightedMeans {
  static final WeightedMeans NONE = new WeightedMeans(Map.of());

  /** Variables can double an expression at each step. */
  private static final int MOST_PARTS = 200;

  /** What each variable that has a sum in it stands for. */
  private final Map<String, Expr> sums;

  private WeightedMeans(Map<String, Expr> sums) {
    this.sums = sums;
  }

  /**
   * The same after a marked clause, given the variables that its FLWOR expression has bound before.
   */
  WeightedMeans after(Clause clause, Set<String> bound) {
    Collection<String> changed = clause instanceof Clause.GroupBy ? bound : clause.binds();
    Map<String, Expr> next = new HashMap<>(sums);
    next.keySet().removeAll(changed);
    if (clause instanceof Clause.Let let
        && spelledOut(let.value()) instanceof Expr value
        && Exprs.contains(value, it -> argument("sum", it).findAny().isPresent())
        && !Exprs.usesContextItem(value)
        && parts(value) <= MOST_PARTS) {
      next.put(let.variable(), value);
    }
    next.values().removeIf(it -> !Collections.disjoint(Exprs.variables(it), changed));
    return new WeightedMeans(next);
  }

  private static int parts(Expr expr) {
    return 1 + Exprs.operands(expr).stream().mapToInt(WeightedMeans::parts).sum();
  }

  private Expr spelledOut(Expr expr) {
    if (expr instanceof Expr.Variable(_, String name)) {
      return sums.getOrDefault(name, expr);
    }
    return !sums.isEmpty() && mayHaveDivisor(expr) ? Exprs.map(expr, this::spelledOut) : expr;
  }

  /**
   * The same, but if it divides a sum over pairs by the sum of a factor, that goes over them too.
   */
  Expr ofQuotient(Expr expr) {
    if (!(expr instanceof Expr.Arithmetic(int at, var operator, Expr left, Expr right))
        || operator != Expr.Operator.DIVIDE) {
      return expr;
    }
    return new Expr.Arithmetic(
        at,
        operator,
        left,
        namedDivisor(right, factors(spelledOut(left), WeightedMeans::weightsOfSum)));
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
  Expr ofProduct(Expr product) {
    return withDivisors(product, weights(product));
  }

  private Expr withDivisors(Expr expr, Set<String> weights) {
    if (!(expr instanceof Expr.Arithmetic(int at, var operator, Expr left, Expr right))) {
      return expr;
    }
    return switch (operator) {
      case MULTIPLY -> Exprs.map(expr, it -> withDivisors(it, weights));
      case DIVIDE ->
          new Expr.Arithmetic(
              at, operator, withDivisors(left, weights), namedDivisor(right, weights));
      default -> expr;
    };
  }

  /** Its variables stay, unless one of them is such a sum. */
  private Expr namedDivisor(Expr expr, Set<String> weights) {
    Expr whole = spelledOut(expr);
    Expr paired = divisor(whole, weights);
    return paired.equals(whole) ? expr : paired;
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
    return mayHaveDivisor(expr) ? Exprs.map(expr, it -> divisor(it, weights)) : expr;
  }

  private static boolean mayHaveDivisor(Expr expr) {
    return expr instanceof Expr.Arithmetic
        || expr instanceof Expr.Negation
        || expr instanceof Expr.Call
        || expr instanceof Expr.Sequence
        || expr instanceof Expr.If;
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
