package io.spinecut.query.rewrite;

import io.spinecut.query.logical.Clause;
import io.spinecut.query.logical.Expr;
import io.spinecut.query.logical.Exprs;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * After a join and {@code group by}, {@code median($a/t - $b/t)} is an error in the standard unless
 * the group has one pair, and plainly means the median of each pair's difference. This marks such
 * arithmetic where it stands, so that whatever guards the aggregate still guards it.
 */
public final class ArithmeticOnPairs {
  /** It takes the arithmetic, and then the variables that have one pair's value in it. */
  public static final String FUNCTION = "for each pair";

  /** Inside that, it marks an operand that has one value for the whole group. */
  public static final String OF_GROUP = "for the group";

  private static final Pattern AGGREGATES =
      Pattern.compile("sum|avg|min|max|median|quantile|count|(variance|stddev)(-pop)?");
  private static final Pattern OF_SINGLE_VALUES =
      Pattern.compile(
          "(xs|math):.*|.*-from-date(Time)?|number|abs|floor|ceiling|round(-half-to-even)?|string(-length)?|data|(to|from)-unix-time|parse-ietf-date|day-of-week");

  private ArithmeticOnPairs() {}

  static Expr apply(Expr body) {
    boolean groups =
        Exprs.contains(
            body,
            it ->
                it instanceof Expr.Flwor flwor
                    && flwor.clauses().stream().anyMatch(Clause.GroupBy.class::isInstance));
    return groups ? mark(body, Sides.NONE, WeightedMeans.NONE) : body;
  }

  private static Expr mark(Expr expr, Sides sides, WeightedMeans means) {
    if (expr instanceof Expr.Flwor flwor) {
      return markLoops(flwor, sides, means);
    }
    if (expr
        instanceof
        Expr.Quantified(int at, boolean every, String name, Expr items, Expr condition)) {
      Clause each = new Clause.For(at, name, null, items);
      return new Expr.Quantified(
          at,
          every,
          name,
          mark(items, sides, means),
          mark(condition, sides.after(each, Set.of()), means.after(each, Set.of())));
    }
    Expr marked = Exprs.map(expr, operand -> mark(operand, sides, means));
    return marked instanceof Expr.Call call
            && !call.arguments().isEmpty()
            && AGGREGATES.matcher(call.name()).matches()
        ? aggregate(call, sides, means)
        : means.ofQuotient(marked);
  }

  private static Expr markLoops(Expr.Flwor flwor, Sides outer, WeightedMeans around) {
    WeightedMeans means = around;
    Sides sides = outer;
    Set<String> bound = new HashSet<>();
    List<Clause> clauses = new ArrayList<>();
    for (Clause clause : flwor.clauses()) {
      Sides before = sides;
      WeightedMeans named = means;
      clauses.add(clause.map(it -> mark(it, before, named)));
      means = means.after(clauses.getLast(), bound);
      sides = sides.after(clause, bound);
      bound.addAll(clause.binds());
    }
    return new Expr.Flwor(
        flwor.position(), List.copyOf(clauses), mark(flwor.result(), sides, means));
  }

  /** It is given back unless it takes arithmetic on the variables of a join. */
  private static Expr aggregate(Expr.Call call, Sides sides, WeightedMeans means) {
    List<Expr> operands = new ArrayList<>();
    Expr marked = markOperands(call.arguments().getFirst(), sides, operands);
    List<String> names =
        operands.stream().map(it -> Objects.requireNonNull(member(it, sides))).distinct().toList();
    if (operands.size() < 2 || !sides.areOfOneJoin(names) || isAmbiguous(marked, sides)) {
      return call;
    }
    List<Expr> arguments = new ArrayList<>(call.arguments());
    arguments.set(0, overPairs(sides.areOfBoth(names) ? means.ofProduct(marked) : marked, names));
    Expr paired = new Expr.Call(call.position(), call.name(), List.copyOf(arguments));
    if (sides.areOfBoth(names)) {
      return paired;
    }
    // The operands are copied, which inside one another would make a plan grow exponentially.
    return Exprs.contains(call, Expr.Flwor.class::isInstance)
        ? call
        : new Expr.If(
            call.position(),
            operands.stream()
                .map(it -> tellsPairsApart(it, names))
                .reduce((a, b) -> new Expr.Or(call.position(), a, b))
                .orElseThrow(),
            paired,
            call);
  }

  /**
   * On one side, the pairs would count an item once for each of its matches. They are taken only
   * where the standard fails, because an operand has several items, and no two pairs share one.
   */
  private static Expr tellsPairsApart(Expr operand, List<String> names) {
    int at = operand.position();
    Expr items = new Expr.Call(at, "count", List.of(operand));
    Expr ofPairs = new Expr.Call(at, "count", List.of(overPairs(operand, names)));
    return new Expr.And(
        at,
        new Expr.Comparison(
            at, Expr.Relation.GREATER, true, items, new Expr.NumberLiteral(at, BigDecimal.ONE)),
        new Expr.Comparison(at, Expr.Relation.EQUAL, true, items, ofPairs));
  }

  static Expr overPairs(Expr value, List<String> names) {
    List<Expr> parts = new ArrayList<>(List.of(value));
    names.forEach(name -> parts.add(new Expr.Variable(value.position(), name)));
    return new Expr.Call(value.position(), FUNCTION, List.copyOf(parts));
  }

  /** Marks the operands of the whole group, and lists the others. */
  private static Expr markOperands(Expr expr, Sides sides, List<Expr> ofPair) {
    if (expr instanceof Expr.Arithmetic
        || expr instanceof Expr.Negation
        || (expr instanceof Expr.Call call
            && !call.arguments().isEmpty()
            && OF_SINGLE_VALUES.matcher(call.name()).matches())) {
      return Exprs.map(expr, operand -> markOperands(operand, sides, ofPair));
    }
    if (member(expr, sides) != null) {
      ofPair.add(expr);
      return expr;
    }
    return new Expr.Call(expr.position(), OF_GROUP, List.of(expr));
  }

  /**
   * Whether an operand may be meant of the pair or of the group, as in {@code if ($a/x > 1)}. Only
   * an aggregate of a path is plainly the group's.
   */
  private static boolean isAmbiguous(Expr marked, Sides sides) {
    if (!(marked instanceof Expr.Call(_, String name, List<Expr> inner) && name.equals(OF_GROUP))) {
      return Exprs.operands(marked).stream().anyMatch(it -> isAmbiguous(it, sides));
    }
    boolean isAggregate =
        inner.getFirst() instanceof Expr.Call(_, String function, List<Expr> given)
            && !given.isEmpty()
            && AGGREGATES.matcher(function).matches()
            && member(given.getFirst(), sides) != null;
    return !isAggregate
        && Exprs.variables(marked).stream().anyMatch(it -> sides.grouping(it) != null);
  }

  /** The group's variable that a path starts from, unless the path needs the whole group. */
  private static @Nullable String member(Expr expr, Sides sides) {
    return switch (expr) {
      case Expr.Variable(_, String name) when sides.grouping(name) != null -> name;
      case Expr.Path(_, Expr left, Expr right) when isOfOneItem(right, sides) ->
          member(left, sides);
      case Expr.SimpleMap(_, Expr left, Expr right) when isOfOneItem(right, sides) ->
          member(left, sides);
      case Expr.Filter(_, Expr base, Expr test)
          when Exprs.isCondition(test) && isOfOneItem(test, sides) ->
          member(base, sides);
      default -> null;
    };
  }

  private static boolean isOfOneItem(Expr expr, Sides sides) {
    return !Exprs.usesPosition(expr)
        && Exprs.variables(expr).stream().allMatch(name -> sides.grouping(name) == null);
  }
}
