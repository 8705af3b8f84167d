package io.spinecut.query.syntax;

import io.spinecut.query.logical.Clause;
import io.spinecut.query.logical.Expr;
import io.spinecut.query.logical.Exprs;
import io.spinecut.query.logical.FreeVariables;
import io.spinecut.query.logical.RangeLoop;
import io.spinecut.query.logical.Source;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/**
 * Puts a range of positions that follows a counter in the place of the variable that holds it. A
 * copy of the range for each row would be quadratic, whereas each aggregate of it is linear.
 */
final class RangeVariables {
  /**
   * Ends the name of a {@code let} that has the same items as the next, but as a range. That is
   * used where it can be, and the next for all else.
   */
  static final String AS_RANGE = " as a range";

  /** Copies of copies can double a query at each step. */
  private static final int MOST_COPIED = 20_000;

  private final Source source;
  private final Predicate<Expr> dependsOnPlace;
  private int copied;

  /** The test finds the expressions that may have another value elsewhere in the query. */
  RangeVariables(Source source, Predicate<Expr> dependsOnPlace) {
    this.source = source;
    this.dependsOnPlace = dependsOnPlace;
  }

  Expr inlined(Expr body) {
    return inlined(body, Set.of());
  }

  private Expr inlined(Expr expr, Set<String> outer) {
    if (!(expr instanceof Expr.Flwor written)) {
      return Exprs.map(expr, operand -> inlined(operand, outer));
    }
    Set<String> counters = new HashSet<>(outer);
    List<Clause> kept = new ArrayList<>();
    Expr.Flwor rest = written;
    while (!rest.clauses().isEmpty()) {
      Clause clause = rest.clauses().getFirst();
      rest = withoutFirst(rest);
      if (clause instanceof Clause.Let(_, String name, Expr value)
          && RangeLoop.of(value) instanceof RangeLoop range
          && !Collections.disjoint(range.usedByBounds(), counters)
          && !dependsOnPlace.test(value)) {
        if (name.endsWith(AS_RANGE)) {
          clause = rest.clauses().getFirst();
          name = clause.binds().getFirst();
          rest = new Use(name, value).inClauses(withoutFirst(rest), true);
        } else {
          rest = new Use(name, value).inClauses(rest, false);
        }
        if (!FreeVariables.of(rest).contains(name)) {
          continue;
        }
      }
      kept.add(clause.map(part -> inlined(part, counters)));
      switch (clause) {
        case Clause.For each when each.counter() instanceof String counter -> counters.add(counter);
        case Clause.For each when each.source() instanceof Expr.Range ->
            counters.add(each.variable());
        case Clause.Count count -> counters.add(count.variable());
        case Clause.Let let when !Collections.disjoint(Exprs.variables(let.value()), counters) ->
            counters.add(let.variable());
        default -> {}
      }
    }
    Expr result = inlined(rest.result(), counters);
    return kept.isEmpty() ? result : new Expr.Flwor(written.position(), List.copyOf(kept), result);
  }

  private static Expr.Flwor withoutFirst(Expr.Flwor flwor) {
    return new Expr.Flwor(
        flwor.position(), flwor.clauses().subList(1, flwor.clauses().size()), flwor.result());
  }

  /** Replaces one variable by its value, as far as both keep their meaning. */
  private final class Use {
    private final String name;
    private final Expr value;
    private final Set<String> needed;

    Use(String name, Expr value) {
      this.name = name;
      this.value = value;
      this.needed = FreeVariables.of(value);
      needed.add(name);
    }

    /** In the rest of the variable's own FLWOR expression, whose groups gather it. */
    Expr.Flwor inClauses(Expr.Flwor rest, boolean onlyInAggregates) {
      return inClauses(rest, onlyInAggregates ? this::inAggregates : this::everywhere, true);
    }

    private Expr.Flwor inClauses(Expr.Flwor flwor, UnaryOperator<Expr> change, boolean isOwn) {
      List<Clause> clauses = new ArrayList<>();
      boolean holds = true;
      for (Clause clause : flwor.clauses()) {
        clauses.add(holds ? clause.map(change) : clause);
        holds &=
            Collections.disjoint(clause.binds(), needed)
                && !(isOwn && clause instanceof Clause.GroupBy);
      }
      return new Expr.Flwor(
          flwor.position(),
          List.copyOf(clauses),
          holds ? change.apply(flwor.result()) : flwor.result());
    }

    private Expr inParts(Expr expr, UnaryOperator<Expr> change) {
      return switch (expr) {
        case Expr.Flwor flwor -> inClauses(flwor, change, false);
        case Expr.Quantified(int at, boolean every, String own, Expr items, Expr condition)
            when needed.contains(own) ->
            new Expr.Quantified(at, every, own, change.apply(items), condition);
        default -> Exprs.map(expr, change);
      };
    }

    private Expr everywhere(Expr expr) {
      if (!(expr instanceof Expr.Variable(int at, String used) && used.equals(name))) {
        return inParts(expr, this::everywhere);
      }
      if (Exprs.contains(value, _ -> ++copied > MOST_COPIED)) {
        throw source.error(at, "QUERY_TOO_COMPLEX", "too many ranges are made of one another");
      }
      return value;
    }

    private Expr inAggregates(Expr expr) {
      return expr instanceof Expr.Call(int at, String function, List<Expr> given)
              && RangeLoop.AGGREGATES.contains(function)
              && given.size() == 1
              && Exprs.variables(expr).contains(name)
              && everywhere(given.getFirst()) instanceof Expr items
              && RangeLoop.of(items) instanceof RangeLoop loop
              && value instanceof Expr.Filter range
              && loop.sequence().equals(range.base())
              && loop.gives() != RangeLoop.Yield.OF_SHARED_NODES
              && (loop.givesNoText() || !function.matches("min|max"))
              && loop.usedByBody().isEmpty()
              && !Exprs.usesContextItem(loop.body())
          ? new Expr.Call(at, function, List.of(items))
          : inParts(expr, this::inAggregates);
    }
  }
}
