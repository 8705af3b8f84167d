package io.spinecut.query.lower;

import io.spinecut.query.logical.Clause;
import io.spinecut.query.logical.Expr;
import io.spinecut.query.logical.Exprs;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Other spellings of a join, as the one in which its equalities stand in a {@code where}. */
final class FlatLoops {
  private FlatLoops() {}

  /** With the clauses of a result that is a FLWOR expression too, unless that sorts or groups. */
  static Expr.Flwor unnested(Expr.Flwor outer) {
    return outer.result() instanceof Expr.Flwor inner
            && inner.clauses().stream().noneMatch(Clause::takesAllTuples)
        ? unnested(
            new Expr.Flwor(
                outer.position(),
                Stream.concat(outer.clauses().stream(), inner.clauses().stream()).toList(),
                inner.result()))
        : outer;
  }

  /**
   * A loop whose source uses none of some variables, and a {@code where} for each predicate that
   * had to go for that. Null if there is no such loop.
   */
  static @Nullable List<Clause> withoutUseOf(Set<String> names, Clause.For each) {
    List<Clause> clauses = new ArrayList<>();
    Expr source = each.source();
    while (!Collections.disjoint(JoinClauses.uses(source), names)) {
      if (each.counter() != null
          || !(Exprs.withoutLastPredicate(source) instanceof Exprs.Filtered(Expr base, Expr test))
          || !Exprs.isCondition(test)
          || Exprs.usesPosition(test)
          || mentions(test, each.variable())) {
        return null;
      }
      clauses.addFirst(new Clause.Where(test.position(), about(each.variable(), test)));
      source = base;
    }
    clauses.addFirst(new Clause.For(each.position(), each.variable(), each.counter(), source));
    return clauses;
  }

  private static boolean mentions(Expr expr, String name) {
    return Exprs.variables(expr).contains(name);
  }

  /** The same with a variable for its context item. */
  static Expr about(String name, Expr expr) {
    Expr item = new Expr.Variable(expr.position(), name);
    return switch (expr) {
      case Expr.ContextItem _ -> item;
      case Expr.Step step -> new Expr.Path(step.position(), item, step);
      case Expr.Path(int at, Expr left, Expr right) -> new Expr.Path(at, about(name, left), right);
      case Expr.And _, Expr.Comparison _ -> Exprs.map(expr, it -> about(name, it));
      default ->
          Exprs.usesContextItem(expr) || Exprs.contains(expr, Expr.Root.class::isInstance)
              ? new Expr.SimpleMap(expr.position(), item, expr)
              : expr;
    };
  }
}
