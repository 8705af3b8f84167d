package io.spinecut.query.rewrite;

import io.spinecut.query.logical.Axis;
import io.spinecut.query.logical.Clause;
import io.spinecut.query.logical.Expr;
import io.spinecut.query.logical.Exprs;
import io.spinecut.query.logical.LetGuards;
import io.spinecut.query.logical.NodeTest;
import io.spinecut.query.logical.PlanWriter;
import io.spinecut.tree.NodeKind;
import java.math.BigDecimal;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * In {@code sum($o/price * $u/weight) div sum($u/weight)} the first sum goes {@linkplain
 * ArithmeticOnPairs over the pairs}. It gives a mean only if the second does so too, where a path
 * would have each weight once.
 */
final class WeightedMeans {
  static final WeightedMeans NONE = new WeightedMeans(Map.of());

  /** Variables can double an expression at each step. */
  private static final int MOST_PARTS = 200;

  private static final Pattern CONVERSIONS =
      Pattern.compile("data|number|xs:.*|abs|floor|ceiling|round(-half-to-even)?");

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
        && spelledOut(LetGuards.valueOf(let)) instanceof Expr value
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
    return sums.isEmpty() ? expr : mapValues(expr, this::spelledOut);
  }

  /**
   * The same, but if it divides a sum over pairs by the sum of a factor, that goes over them too.
   */
  Expr ofQuotient(Expr expr) {
    if (!(expr instanceof Expr.Arithmetic(int at, var operator, Expr left, Expr right))
        || (operator != Expr.Operator.DIVIDE && operator != Expr.Operator.INTEGER_DIVIDE)) {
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
    return factors(product, it -> Set.of(PlanWriter.key(plain(it))));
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
    if (argument("sum", expr).anyMatch(it -> weights.contains(PlanWriter.key(plain(it))))) {
      return Exprs.map(
          expr,
          it ->
              it == ((Expr.Call) expr).arguments().getFirst()
                  ? ArithmeticOnPairs.overPairs(it, Exprs.variables(it).subList(0, 1))
                  : it);
    }
    return mapValues(expr, it -> divisor(it, weights));
  }

  /** Changes the operands that an expression's value is made of, and no step or predicate. */
  private static Expr mapValues(Expr expr, UnaryOperator<Expr> change) {
    return switch (expr) {
      case Expr.Arithmetic _, Expr.Negation _, Expr.Call _, Expr.Sequence _, Expr.If _ ->
          Exprs.map(expr, change);
      case Expr.Filter(int at, Expr base, Expr test) ->
          new Expr.Filter(at, change.apply(base), test);
      case Expr.SimpleMap(int at, Expr left, Expr right) ->
          new Expr.SimpleMap(at, change.apply(left), right);
      default -> expr;
    };
  }

  /** The path to a weight, without its conversions or the last step's conditions. */
  private static Expr plain(Expr weight) {
    return switch (weight) {
      case Expr.Call(int at, String name, List<Expr> given)
          when given.size() <= 1 && CONVERSIONS.matcher(name).matches() ->
          given.isEmpty() ? new Expr.ContextItem(at) : plain(given.getFirst());
      case Expr.Step(int at, Axis axis, NodeTest test, List<Expr> tests)
          when tests.stream().allMatch(it -> isOfValue(it) || isOne(it)) ->
          axis == Axis.CHILD && test.kind() == NodeKind.TEXT
              ? new Expr.ContextItem(at)
              : new Expr.Step(at, axis, test, List.of());
      case Expr.Path _, Expr.SimpleMap _ -> {
        List<Expr> parts = Exprs.operands(weight);
        Expr last =
            plain(withoutDefault(parts.getLast()) instanceof Expr value ? value : parts.getLast());
        yield needsOnlyItsItem(last) && Exprs.usesContextItem(last)
            ? plain(parts.getFirst())
            : new Expr.Path(weight.position(), unfiltered(parts.getFirst()), last);
      }
      case Expr.Filter(_, Expr base, Expr test) when isOfValue(test) -> plain(base);
      case Expr.Flwor(_, List<Clause> clauses, Expr result)
          when clauses.size() == 1
              && clauses.getFirst() instanceof Clause.For each
              && plain(result) instanceof Expr.Variable(_, String name)
              && name.equals(each.variable()) ->
          plain(each.source());
      default -> weight;
    };
  }

  /** The {@code x} of {@code (x, 0)[1]}, or null for anything else. */
  private static @Nullable Expr withoutDefault(Expr expr) {
    return expr instanceof Expr.Filter(_, Expr.Sequence(_, List<Expr> items), Expr place)
            && isOne(place)
            && items.size() == 2
            && items.getLast() instanceof Expr.NumberLiteral
        ? items.getFirst()
        : null;
  }

  private static boolean isOne(Expr expr) {
    return expr instanceof Expr.NumberLiteral(_, BigDecimal value)
        && value.compareTo(BigDecimal.ONE) == 0;
  }

  /** A variable without the conditions that it puts on each of its items. */
  private static Expr unfiltered(Expr start) {
    return start instanceof Expr.Filter(_, Expr base, Expr test)
            && Exprs.isCondition(test)
            && !Exprs.usesPosition(test)
            && Exprs.variables(test).isEmpty()
        ? unfiltered(base)
        : start;
  }

  /** As in {@code [. > 0]}. */
  private static boolean isOfValue(Expr test) {
    return Exprs.isCondition(test) && needsOnlyItsItem(test);
  }

  private static boolean needsOnlyItsItem(Expr expr) {
    return !Exprs.usesPosition(expr)
        && !Exprs.contains(
            expr,
            it ->
                it instanceof Expr.Step || it instanceof Expr.Variable || it instanceof Expr.Root);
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
    if (withoutDefault(expr) instanceof Expr value) {
      return factors(value, ofOperand);
    }
    boolean keeps =
        expr instanceof Expr.Negation
            || (expr instanceof Expr.Filter filter && isOfValue(filter.predicate()))
            || (expr instanceof Expr.Call call
                && !call.arguments().isEmpty()
                && CONVERSIONS.matcher(call.name()).matches());
    return keeps ? factors(Exprs.operands(expr).getFirst(), ofOperand) : ofOperand.apply(expr);
  }

  /** The first argument, if it is a call of the function. */
  private static Stream<Expr> argument(String function, Expr expr) {
    return expr instanceof Expr.Call call && call.name().equals(function)
        ? call.arguments().stream().limit(1)
        : Stream.empty();
  }
}
