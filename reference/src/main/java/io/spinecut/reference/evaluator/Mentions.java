package io.spinecut.reference.evaluator;

import io.spinecut.query.logical.Clause;
import io.spinecut.query.logical.Expr;
import io.spinecut.query.logical.Exprs;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The variables from outside that an expression may read, and whether it may see their order. */
final class Mentions {
  private static final Set<String> TOTALS = Set.of("count", "sum", "avg", "exists", "empty");

  private final IdentityHashMap<Expr, Map<String, Order>> inOrder = new IdentityHashMap<>();
  private final IdentityHashMap<Expr, Map<String, Order>> inAnyOrder = new IdentityHashMap<>();

  /** Whether the use of a sequence can tell the order of its items. */
  enum Order {
    SEEN,
    UNSEEN;

    /** That of an operand, given this as that of the whole. */
    Order ofOperand(Expr whole, int index) {
      return switch (whole) {
        case Expr.Call call when index == 0 && TOTALS.contains(call.name()) -> UNSEEN;
        case Expr.Sequence _ -> this;
        case Expr.If _ when index > 0 -> this;
        case Expr.Path(_, _, Expr right) when index > 0 || !Exprs.usesPosition(right) -> this;
        case Expr.SimpleMap(_, _, Expr right) when index > 0 || !Exprs.usesPosition(right) -> this;
        default -> SEEN;
      };
    }

    /** That of the tuples which come out of the first of some clauses. */
    Order ofTuples(List<Clause> clauses) {
      return clauses.stream()
              .anyMatch(it -> it instanceof Clause.GroupBy || it instanceof Clause.Count)
          ? SEEN
          : this;
    }

    /** That of the items which a loop goes through, given this as that of its tuples. */
    Order ofSource(Clause.For each) {
      return each.counter() == null ? this : SEEN;
    }
  }

  Map<String, Order> of(Expr expr, Order order) {
    var known = order == Order.SEEN ? inOrder : inAnyOrder;
    Map<String, Order> names = known.get(expr);
    if (names == null) {
      names = find(expr, order);
      known.put(expr, names);
    }
    return names;
  }

  private Map<String, Order> find(Expr expr, Order order) {
    if (expr instanceof Expr.Variable(_, String name)) {
      return new LinkedHashMap<>(Map.of(name, order));
    }
    if (expr instanceof Expr.Flwor flwor) {
      return of(flwor.clauses(), flwor.result(), order);
    }
    Map<String, Order> names = new LinkedHashMap<>();
    List<Expr> operands = Exprs.operands(expr);
    for (int at = operands.size() - 1; at >= 0; at--) {
      add(names, operands.get(at), order.ofOperand(expr, at));
      if (expr instanceof Expr.Quantified quantified && at == 1) {
        names.remove(quantified.variable());
      }
    }
    return names;
  }

  /** Those of the last clauses of a FLWOR expression, and its result. */
  Map<String, Order> of(List<Clause> clauses, Expr result, Order order) {
    Map<String, Order> names = new LinkedHashMap<>(of(result, order));
    for (int at = clauses.size() - 1; at >= 0; at--) {
      Order tuples = order.ofTuples(clauses.subList(at, clauses.size()));
      switch (clauses.get(at)) {
        case Clause.Let let -> {
          if (names.remove(let.variable()) instanceof Order used) {
            add(names, let.value(), used);
          }
        }
        case Clause.For each -> {
          each.binds().forEach(names::remove);
          add(names, each.source(), tuples.ofSource(each));
        }
        case Clause.Where where -> add(names, where.condition(), Order.SEEN);
        case Clause.GroupBy group -> group.variables().forEach(it -> names.put(it, Order.SEEN));
        case Clause.Count count -> names.remove(count.variable());
        case Clause.OrderBy sort -> {
          if (tuples == Order.SEEN) {
            sort.keys().forEach(key -> add(names, key.value(), Order.SEEN));
          }
        }
      }
    }
    return names;
  }

  private void add(Map<String, Order> names, Expr expr, Order order) {
    of(expr, order)
        .forEach((name, own) -> names.merge(name, own, (a, b) -> a == b ? a : Order.SEEN));
  }
}
