package io.spinecut.query.rewrite;

import io.spinecut.query.logical.Clause;
import io.spinecut.query.logical.Expr;
import io.spinecut.query.logical.Exprs;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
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
    return groups ? mark(body, Sides.NONE) : body;
  }

  private static Expr mark(Expr expr, Sides sides) {
    if (expr instanceof Expr.Flwor flwor) {
      return markLoops(flwor, sides);
    }
    if (expr
        instanceof
        Expr.Quantified(int at, boolean every, String name, Expr items, Expr condition)) {
      Sides inner = sides.after(new Clause.For(at, name, null, items), Set.of());
      return new Expr.Quantified(at, every, name, mark(items, sides), mark(condition, inner));
    }
    Expr marked = Exprs.map(expr, operand -> mark(operand, sides));
    if (marked instanceof Expr.Call(int at, String name, List<Expr> given)
        && !given.isEmpty()
        && AGGREGATES.matcher(name).matches()) {
      List<Expr> arguments = new ArrayList<>(given);
      arguments.set(0, overPairs(given.getFirst(), sides));
      return new Expr.Call(at, name, List.copyOf(arguments));
    }
    return marked;
  }

  private static Expr markLoops(Expr.Flwor flwor, Sides outer) {
    Sides sides = outer;
    Set<String> bound = new HashSet<>();
    List<Clause> clauses = new ArrayList<>();
    for (Clause clause : flwor.clauses()) {
      Sides before = sides;
      clauses.add(clause.map(it -> mark(it, before)));
      sides = sides.after(clause, bound);
      bound.addAll(clause.binds());
    }
    return new Expr.Flwor(flwor.position(), List.copyOf(clauses), mark(flwor.result(), sides));
  }

  /** Anything but arithmetic on both sides of a join is given back. */
  private static Expr overPairs(Expr argument, Sides sides) {
    int at = argument.position();
    List<String> names = new ArrayList<>();
    List<Expr> parts = new ArrayList<>(List.of(markOperands(argument, sides, names)));
    if (names.size() < 2 || !sides.areOfBoth(names) || isAmbiguous(parts.getFirst(), sides)) {
      return argument;
    }
    names.stream().distinct().forEach(name -> parts.add(new Expr.Variable(at, name)));
    return new Expr.Call(at, FUNCTION, List.copyOf(parts));
  }

  /** Marks the operands of the whole group, and tells the variable that each of the others has. */
  private static Expr markOperands(Expr expr, Sides sides, List<String> names) {
    if (expr instanceof Expr.Arithmetic
        || expr instanceof Expr.Negation
        || (expr instanceof Expr.Call call
            && !call.arguments().isEmpty()
            && OF_SINGLE_VALUES.matcher(call.name()).matches())) {
      return Exprs.map(expr, operand -> markOperands(operand, sides, names));
    }
    if (member(expr, sides) instanceof String name) {
      names.add(name);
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
          when isCondition(test) && isOfOneItem(test, sides) ->
          member(base, sides);
      default -> null;
    };
  }

  private static boolean isOfOneItem(Expr expr, Sides sides) {
    return !Exprs.usesPosition(expr)
        && Exprs.variables(expr).stream().allMatch(name -> sides.grouping(name) == null);
  }

  private static boolean isCondition(Expr test) {
    return test instanceof Expr.Comparison
        || test instanceof Expr.And
        || test instanceof Expr.Or
        || test instanceof Expr.Step
        || (test instanceof Expr.Call call && call.name().matches("not|exists|empty"));
  }
}
