package io.spinecut.query.lower;

import io.spinecut.query.logical.Clause;
import io.spinecut.query.logical.Expr;
import io.spinecut.query.lower.path.Amounts;
import io.spinecut.query.lower.value.Atom;
import io.spinecut.query.lower.value.Mapping;
import io.spinecut.query.lower.value.Value;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * In {@code for $a, $b, $x in $a/x, $y in $b/y where $x = $y}, each side needs a loop that comes
 * after one of the other's. The loops then go to their sides, and the tuples are sorted back by the
 * place that each loop gave them.
 */
final class LoopOrder {
  /** No variable that a query can write has a space in its name. */
  private static final String PLACE = "place in ";

  private LoopOrder() {}

  /**
   * The same with such a sort after each run of several loops, or null if it has no use for one.
   */
  static Expr.@Nullable Flwor spelledOut(Expr.Flwor flwor) {
    if (isSpelledOut(flwor)
        || flwor.clauses().stream().filter(Clause.For.class::isInstance).count() < 3
        || flwor.clauses().stream().noneMatch(Clause.Where.class::isInstance)) {
      return null;
    }
    List<Clause> clauses = new ArrayList<>();
    List<Clause> run = new ArrayList<>();
    for (Clause clause : flwor.clauses()) {
      if (clause.takesAllTuples()) {
        clauses.addAll(sorted(run));
        clauses.add(clause);
        run.clear();
      } else {
        run.add(clause);
      }
    }
    clauses.addAll(sorted(run));
    return clauses.size() == flwor.clauses().size()
        ? null
        : new Expr.Flwor(flwor.position(), List.copyOf(clauses), flwor.result());
  }

  private static List<Clause> sorted(List<Clause> run) {
    List<Clause> clauses = new ArrayList<>();
    List<Clause.OrderKey> keys = new ArrayList<>();
    for (Clause clause : run) {
      if (!(clause instanceof Clause.For(int at, String variable, var counter, Expr source))) {
        clauses.add(clause);
        continue;
      }
      clauses.add(new Clause.For(at, variable, counter == null ? PLACE + at : counter, source));
      if (counter != null) {
        clauses.add(new Clause.Let(at, PLACE + at, new Expr.Variable(at, counter)));
      }
      keys.add(new Clause.OrderKey(new Expr.Variable(at, PLACE + at), false, false));
    }
    if (keys.size() < 2) {
      return run;
    }
    clauses.add(new Clause.OrderBy(run.getLast().position(), List.copyOf(keys)));
    return clauses;
  }

  static boolean isSpelledOut(Expr.Flwor flwor) {
    return flwor.clauses().stream().anyMatch(LoopOrder::isSort);
  }

  static boolean isSort(Clause clause) {
    return clause instanceof Clause.OrderBy sort
        && sort.keys().getFirst().value() instanceof Expr.Variable(_, String name)
        && name.startsWith(PLACE);
  }

  /** Nodes in document order need no counting to be sorted back, whatever path leads to them. */
  static Mapping.Mapper placing(Clause.For each, Value source, Mapping.Mapper body) {
    return each.counter() instanceof String name
            && name.startsWith(PLACE)
            && source instanceof Value.Nodes
        ? (rows, item, _) ->
            body.map(
                rows,
                item,
                _ -> Atom.Numeric.of(Amounts.RANK).via(((Value.Nodes) item).route()).amounts())
        : body;
  }
}
