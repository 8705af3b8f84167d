package io.spinecut.query.logical;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Leaves out the sorts whose order nothing sees. A {@code let} of a sort is bound a second time
 * without it, for the uses that only count or sum. Each {@code let} gets a name of its own.
 */
final class UnseenSorts {
  private static final Set<String> BLIND_TO_ORDER =
      Set.of("count", "sum", "avg", "exists", "empty");

  /** What a {@code let}'s variable is now called, and what a use in any order calls it. */
  private record Names(String inOrder, String inAnyOrder) {}

  private final Runnable spend;
  private int lets;

  /** How many sorts have been left out, or read as a variable without them. */
  private int omitted;

  UnseenSorts(Runnable spend) {
    this.spend = spend;
  }

  Expr apply(Expr body) {
    return without(body, Map.of(), false);
  }

  boolean hasChanged() {
    return omitted > 0;
  }

  private Expr without(Expr expr, Map<String, Names> scope, boolean anyOrder) {
    spend.run();
    return switch (expr) {
      case Expr.Variable(int at, String name) when scope.get(name) instanceof Names names -> {
        omitted += anyOrder && !names.inAnyOrder.equals(names.inOrder) ? 1 : 0;
        yield new Expr.Variable(at, anyOrder ? names.inAnyOrder : names.inOrder);
      }
      case Expr.Flwor flwor -> without(flwor, new HashMap<>(scope), anyOrder);
      case Expr.Quantified(int at, boolean every, String name, Expr source, Expr condition) -> {
        Map<String, Names> inner = new HashMap<>(scope);
        inner.remove(name);
        yield new Expr.Quantified(
            at, every, name, without(source, scope, false), without(condition, inner, false));
      }
      default -> {
        List<Expr> parts = Exprs.operands(expr);
        List<Expr> changed = new ArrayList<>();
        for (int at = 0; at < parts.size(); at++) {
          changed.add(without(parts.get(at), scope, takesAnyOrder(expr, at, anyOrder)));
        }
        Iterator<Expr> next = changed.iterator();
        yield Exprs.map(expr, _ -> next.next());
      }
    };
  }

  private static boolean takesAnyOrder(Expr expr, int operand, boolean anyOrder) {
    return switch (expr) {
      case Expr.Call call -> operand == 0 && BLIND_TO_ORDER.contains(call.name());
      case Expr.Sequence _ -> anyOrder;
      case Expr.If _ -> anyOrder && operand > 0;
      case Expr.Path _, Expr.SimpleMap _ ->
          anyOrder && (operand > 0 || !Exprs.usesPosition(Exprs.operands(expr).getLast()));
      default -> false;
    };
  }

  private Expr without(Expr.Flwor flwor, Map<String, Names> scope, boolean anyOrder) {
    // A grouping keeps the order of its members, and a count shows it.
    long ordered =
        flwor.clauses().reversed().stream()
            .dropWhile(
                it -> anyOrder && !(it instanceof Clause.GroupBy || it instanceof Clause.Count))
            .count();
    List<Clause> clauses = new ArrayList<>();
    for (Clause clause : flwor.clauses()) {
      boolean unseen = ordered-- <= 0;
      switch (clause) {
        case Clause.Let let -> scope.put(let.variable(), bind(let, scope, clauses));
        case Clause.For each -> {
          clauses.add(each.map(it -> without(it, scope, unseen && each.counter() == null)));
          each.binds().forEach(scope::remove);
        }
        case Clause.GroupBy(int at, List<String> keys) -> {
          // A key is one value from here on.
          keys.forEach(
              key -> scope.computeIfPresent(key, (_, it) -> new Names(it.inOrder, it.inOrder)));
          clauses.add(
              new Clause.GroupBy(
                  at,
                  keys.stream()
                      .map(it -> scope.get(it) instanceof Names names ? names.inOrder : it)
                      .toList()));
        }
        case Clause.Count count -> {
          clauses.add(count);
          scope.remove(count.variable());
        }
        case Clause.OrderBy _ when unseen -> omitted++;
        case Clause.OrderBy _, Clause.Where _ ->
            clauses.add(clause.map(it -> without(it, scope, false)));
      }
    }
    return new Expr.Flwor(
        flwor.position(), List.copyOf(clauses), without(flwor.result(), scope, anyOrder));
  }

  private Names bind(Clause.Let let, Map<String, Names> scope, List<Clause> clauses) {
    // No variable that a query can write has a space in its name.
    String name = let.variable() + " " + ++lets;
    int before = omitted;
    Expr unsorted = without(let.value(), scope, true);
    if (omitted == before) {
      clauses.add(new Clause.Let(let.position(), name, unsorted));
      return new Names(name, name);
    }
    omitted = before;
    Names names = new Names(name, name + " in any order");
    clauses.add(new Clause.Let(let.position(), name, without(let.value(), scope, false)));
    clauses.add(new Clause.Let(let.position(), names.inAnyOrder, unsorted));
    return names;
  }
}
