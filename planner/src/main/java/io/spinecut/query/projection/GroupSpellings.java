package io.spinecut.query.projection;

import io.spinecut.query.logical.Clause;
import io.spinecut.query.logical.Expr;
import io.spinecut.query.logical.Exprs;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Brings other spellings of groups and distinct counts to those that {@link Relations} reads. */
final class GroupSpellings {
  /** No query can write this variable. */
  private static final String ROW = "distinct row";

  private GroupSpellings() {}

  /** Of the expression itself, and not of its operands. */
  static Expr usual(Expr expr) {
    if (Relations.distinctlyCounted(expr) instanceof Expr.Flwor values) {
      return Paths.call("count", Paths.call("distinct-values", JoinLoops.asSet(values)));
    }
    if (!(expr instanceof Expr.Flwor written)) {
      return expr;
    }
    Expr.Flwor flwor = WordLoops.byKey(asGroups(written));
    for (int at = flwor.clauses().size() - 1; at > 0; at--) {
      if (flwor.clauses().get(at) instanceof Clause.Let let) {
        flwor = withCountsInPlace(withKeyAsPath(flwor, at, let), at, let);
      }
    }
    return flwor;
  }

  /** {@code for $k in distinct-values(//p/u)} has the keys of the groups of {@code //p}. */
  private static Expr.Flwor asGroups(Expr.Flwor flwor) {
    if (!(flwor.clauses().getFirst()
            instanceof Clause.For(int at, String key, var counter, Expr all)
        && counter == null
        && Relations.onlyArgument(all, "distinct-values") instanceof Expr values
        && Relations.startsAtRoot(values)
        && Relations.steps(values).stream().noneMatch(Exprs::usesPosition))) {
      return flwor;
    }
    List<Expr> steps = Relations.steps(values);
    int length = steps.size();
    while (length > 2 && !endsRows(steps, length - 1)) {
      length--;
    }
    // In XML nothing shows which elements repeat, so the rows are the value's parents.
    length = length == 2 ? Math.max(2, steps.size() - 1) : length;
    if (length > steps.size()) {
      return flwor;
    }
    Expr row = new Expr.Variable(at, ROW);
    List<Clause> groups =
        List.of(
            new Clause.For(at, ROW, null, Paths.joined(steps.subList(0, length))),
            new Clause.Let(
                at,
                key,
                Paths.joined(Paths.both(List.of(row), steps.subList(length, steps.size())))),
            new Clause.GroupBy(at, List.of(key)),
            new Clause.Where(at, Paths.call("exists", new Expr.Variable(at, key))));
    List<Clause> rest = flwor.clauses().subList(1, flwor.clauses().size());
    return new Expr.Flwor(flwor.position(), Paths.both(groups, rest), flwor.result());
  }

  private static boolean endsRows(List<Expr> steps, int at) {
    return Paths.isDoubleSlash(steps.get(at - 1))
        || (steps.get(at) instanceof Expr.Step step
            && (!step.predicates().isEmpty() || "_".equals(step.test().name())));
  }

  /** A {@code group by} takes the value of its key anyway. */
  private static Expr.Flwor withKeyAsPath(Expr.Flwor flwor, int at, Clause.Let let) {
    List<Clause> after = flwor.clauses().subList(at + 1, flwor.clauses().size());
    List<Clause> lets = after.stream().takeWhile(Clause.Let.class::isInstance).toList();
    if (!(atomized(let.value()) instanceof Expr path
        && lets.size() < after.size()
        && after.get(lets.size()) instanceof Clause.GroupBy group
        && group.variables().contains(let.variable())
        && !Exprs.variables(new Expr.Flwor(0, lets, new Expr.Sequence(0, List.of())))
            .contains(let.variable()))) {
      return flwor;
    }
    List<Clause> clauses = new ArrayList<>(flwor.clauses());
    clauses.set(at, new Clause.Let(let.position(), let.variable(), path));
    return new Expr.Flwor(flwor.position(), clauses, flwor.result());
  }

  private static @Nullable Expr atomized(Expr expr) {
    return expr instanceof Expr.Path(_, Expr nodes, Expr.Call(_, String name, var arguments))
            && name.equals("data")
            && arguments.stream().allMatch(Expr.ContextItem.class::isInstance)
        ? nodes
        : Relations.onlyArgument(expr, "data");
  }

  /** Distinct values that are bound, and then only counted. */
  private static Expr.Flwor withCountsInPlace(Expr.Flwor flwor, int at, Clause.Let let) {
    if (Relations.onlyArgument(let.value(), "distinct-values") == null
        || Relations.startsAtRoot(JoinLoops.asSet(let.value()))
        || Exprs.usesContextItem(let.value())) {
      return flwor;
    }
    List<Clause> after = flwor.clauses().subList(at + 1, flwor.clauses().size());
    var rest = new Expr.Flwor(flwor.position(), after, flwor.result());
    Set<String> rebound = Inlining.boundIn(rest);
    if (after.stream().anyMatch(Clause.GroupBy.class::isInstance)
        || rebound.contains(let.variable())
        || !Collections.disjoint(rebound, Exprs.variables(let.value()))
        || !(counting(rest, let) instanceof Expr.Flwor counted)
        || Exprs.variables(counted).contains(let.variable())) {
      return flwor;
    }
    return new Expr.Flwor(
        flwor.position(),
        Paths.both(flwor.clauses().subList(0, at), counted.clauses()),
        counted.result());
  }

  private static Expr counting(Expr expr, Clause.Let let) {
    return Relations.onlyArgument(expr, "count") instanceof Expr.Variable(_, String name)
            && name.equals(let.variable())
        ? Paths.call("count", Paths.copy(let.value()))
        : Exprs.map(expr, it -> counting(it, let));
  }
}
