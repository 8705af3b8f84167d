package io.spinecut.query.projection;

import io.spinecut.query.logical.Clause;
import io.spinecut.query.logical.Expr;
import io.spinecut.query.logical.Exprs;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Rewrites what follows a join whose keys repeat on both sides, for a loop over one side in which
 * the other's variable has all of a row's matches. That works if the pairs are only counted: a step
 * from a group's variable reaches each node once anyway.
 *
 * @param looped the variable of the loop
 * @param matched that of the matches
 */
record CountedPairs(String looped, String matched) {
  /** The result for each row, whose sum is the count. Null if a clause tells pairs apart. */
  @Nullable Expr countOfRow(List<Clause> clauses, Expr result) {
    boolean isOneItem =
        isSide(result)
            || result instanceof Expr.NumberLiteral
            || result instanceof Expr.StringLiteral;
    return isOneItem && clauses.stream().allMatch(this::isFilterOfRow) ? count(result) : null;
  }

  /** The same clauses and result for a {@code group by} on the looped side's values, or null. */
  Expr.@Nullable Flwor grouped(List<Clause> clauses, Expr result) {
    Set<String> keys = new HashSet<>();
    for (int at = 0; at < clauses.size(); at++) {
      switch (clauses.get(at)) {
        case Clause filter when isFilterOfRow(filter) -> {}
        case Clause.Let(_, String name, Expr value) when isOfRow(value) -> keys.add(name);
        case Clause.GroupBy(int position, List<String> names)
            when keys.equals(Set.copyOf(names)) && Collections.disjoint(keys, sides()) -> {
          var rest = new Expr.Flwor(position, clauses.subList(at + 1, clauses.size()), result);
          if (!Collections.disjoint(Inlining.boundIn(rest), sides()) || tellsPairsApart(rest)) {
            return null;
          }
          var counted = (Expr.Flwor) counted(rest);
          List<Clause> all = new ArrayList<>(clauses.subList(0, at + 1));
          all.addAll(counted.clauses());
          return new Expr.Flwor(position, all, counted.result());
        }
        default -> {
          return null;
        }
      }
    }
    return null;
  }

  private List<String> sides() {
    return List.of(looped, matched);
  }

  private boolean isSide(Expr expr) {
    return expr instanceof Expr.Variable(_, String name) && sides().contains(name);
  }

  private boolean isOfRow(Expr expr) {
    return !Exprs.variables(expr).contains(matched);
  }

  private boolean isFilterOfRow(Clause clause) {
    return clause instanceof Clause.Where(_, Expr test) && isOfRow(test);
  }

  private boolean isCount(Expr expr) {
    return expr instanceof Expr.Call(_, String name, List<Expr> arguments)
        && name.equals("count")
        && arguments.size() == 1
        && isSide(arguments.getFirst());
  }

  private boolean tellsPairsApart(Expr expr) {
    if (expr instanceof Expr.Path(_, Expr start, Expr.Step step) && isSide(start)) {
      return tellsPairsApart(step);
    }
    return !isCount(expr)
        && (isSide(expr) || Exprs.operands(expr).stream().anyMatch(this::tellsPairsApart));
  }

  private Expr counted(Expr expr) {
    return isCount(expr) ? count(expr) : Exprs.map(expr, this::counted);
  }

  private Expr count(Expr place) {
    return Paths.call("count", new Expr.Variable(place.position(), matched));
  }
}
