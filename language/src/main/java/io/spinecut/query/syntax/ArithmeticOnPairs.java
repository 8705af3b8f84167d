package io.spinecut.query.syntax;

import io.spinecut.query.logical.Clause;
import io.spinecut.query.logical.Expr;
import io.spinecut.query.logical.Exprs;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * After a join and {@code group by}, {@code median($a/t - $b/t)} is an error in the standard unless
 * the group has one pair, and plainly means the median of each pair's difference. So it is read as
 * {@code let $d := $a/t - $b/t} before the {@code group by}, and {@code median($d)}.
 */
final class ArithmeticOnPairs {
  private static final Set<String> AGGREGATES =
      Set.of("sum", "avg", "min", "max", "median", "quantile");
  private static final Set<String> OF_ONE_VALUE =
      Set.of(
          "number",
          "abs",
          "floor",
          "ceiling",
          "round",
          "string-length",
          "to-unix-time",
          "parse-ietf-date");

  /** The variables that stand for all of a group's members. */
  private final Set<String> members;

  private final List<Clause> lets = new ArrayList<>();

  private ArithmeticOnPairs(Set<String> members) {
    this.members = members;
  }

  static Expr.Flwor apply(Expr.Flwor flwor) {
    List<Clause> before =
        flwor.clauses().stream().takeWhile(it -> !(it instanceof Clause.GroupBy)).toList();
    List<Clause> after = flwor.clauses().subList(before.size(), flwor.clauses().size());
    if (after.isEmpty() || !joins(before)) {
      return flwor;
    }
    Set<String> members = new HashSet<>();
    before.forEach(clause -> members.addAll(clause.binds()));
    after.forEach(clause -> clause.binds().forEach(members::remove));
    ArithmeticOnPairs rule = new ArithmeticOnPairs(members);
    List<Clause> later = after.stream().map(clause -> clause.map(rule::lift)).toList();
    Expr result = rule.lift(flwor.result());
    return new Expr.Flwor(
        flwor.position(),
        Stream.of(before, rule.lets, later).flatMap(List::stream).toList(),
        result);
  }

  /**
   * Whether, inside a loop, a clause goes through a path from the root or looks something up on
   * one.
   */
  private static boolean joins(List<Clause> clauses) {
    return clauses.stream()
        .dropWhile(it -> !(it instanceof Clause.For))
        .skip(1)
        .anyMatch(clause ->
            clause instanceof Clause.For each
                ? startsAtRoot(each.source())
                : clause instanceof Clause.Let let
                    && startsAtRoot(let.value())
                    && !Exprs.variables(let.value()).isEmpty());
  }

  private static boolean startsAtRoot(Expr expr) {
    return expr instanceof Expr.Path || expr instanceof Expr.Filter
        ? startsAtRoot(Exprs.operands(expr).getFirst())
        : expr instanceof Expr.Root || expr instanceof Expr.Documents;
  }

  private Expr lift(Expr expr) {
    if (expr instanceof Expr.Call(int at, String name, List<Expr> arguments)
        && AGGREGATES.contains(name)
        && !arguments.isEmpty()
        && isOfOnePair(arguments.getFirst())
        && Set.copyOf(Exprs.variables(arguments.getFirst())).size() > 1) {
      // No variable that a query can write has a space in its name.
      String variable = "pair " + at;
      lets.add(new Clause.Let(at, variable, arguments.getFirst()));
      List<Expr> others = new ArrayList<>(arguments);
      others.set(0, new Expr.Variable(at, variable));
      return new Expr.Call(at, name, List.copyOf(others));
    }
    return expr instanceof Expr.Flwor || expr instanceof Expr.Quantified
        ? expr
        : Exprs.map(expr, this::lift);
  }

  /** Whether every operand has to be one value. */
  private boolean isOfOnePair(Expr expr) {
    return switch (expr) {
      case Expr.Variable(_, String name) -> members.contains(name);
      case Expr.Path(_, Expr left, Expr.Step step) ->
          Exprs.variables(step).isEmpty() && isOfOnePair(left);
      case Expr.Call(_, String name, _)
          when !OF_ONE_VALUE.contains(name) && !name.startsWith("xs:") ->
          false;
      case Expr.Call _, Expr.Arithmetic _, Expr.Negation _, Expr.NumberLiteral _ ->
          !Exprs.usesContextItem(expr) && Exprs.operands(expr).stream().allMatch(this::isOfOnePair);
      default -> false;
    };
  }
}
