package io.spinecut.query.projection;

import io.spinecut.query.logical.Axis;
import io.spinecut.query.logical.Clause;
import io.spinecut.query.logical.Expr;
import io.spinecut.query.logical.NodeTest;
import io.spinecut.tree.NodeKind;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Spells out the order of loops over rows as a sort, which a projection can then follow. A row's
 * rank is the sum of two {@link Total}s.
 */
final class RowOrder {
  private RowOrder() {}

  /** The expression whose first items a query shows. */
  static Expr listedBy(Expr body) {
    return switch (body) {
      case Expr.Filter filter -> listedBy(filter.base());
      case Expr.Call(_, String name, List<Expr> arguments)
          when name.matches("head|subsequence") && !arguments.isEmpty() ->
          listedBy(arguments.getFirst());
      default -> body;
    };
  }

  /** Whether a projection would show the items of a query's loops in the order of their rows. */
  static boolean isShownBy(Expr body) {
    return listedBy(body) instanceof Expr.Flwor flwor && spelledOut(flwor) != null;
  }

  static Stream<Total> totals() {
    return Total.allIn(rank(new Expr.ContextItem(0)));
  }

  /** How many elements begin before one. */
  static Expr rank(Expr node) {
    return new Expr.Arithmetic(
        node.position(),
        Expr.Operator.ADD,
        count(node, Axis.PRECEDING),
        count(node, Axis.ANCESTOR));
  }

  private static Expr count(Expr node, Axis axis) {
    Expr step =
        new Expr.Step(node.position(), axis, new NodeTest(NodeKind.ELEMENT, null), List.of());
    return Paths.call("count", Paths.from(Paths.copy(node), List.of(step)));
  }

  private static boolean isOneItem(Expr expr) {
    return expr instanceof Expr.ArrayConstructor
        || expr instanceof Expr.Arithmetic
        || (expr instanceof Expr.Call call && call.name().matches("string|concat|count|sum|round"));
  }

  /** Null unless each loop is over rows, and they give one item for each tuple, in no groups. */
  static Expr.@Nullable Flwor spelledOut(Expr.Flwor flwor) {
    List<Clause> clauses = new ArrayList<>(flwor.clauses());
    List<Clause.OrderKey> keys = new ArrayList<>();
    if (clauses.getLast() instanceof Clause.OrderBy sort) {
      keys.addAll(sort.keys());
      clauses.removeLast();
    }
    List<String> bound = clauses.stream().flatMap(it -> it.binds().stream()).toList();
    int given = keys.size();
    for (Clause clause : clauses) {
      if (clause instanceof Clause.For(int at, String row, var counter, Expr source)
          && counter == null
          && Relations.scan(source) != null) {
        keys.add(new Clause.OrderKey(rank(new Expr.Variable(at, row)), false, false));
      } else if (!(clause instanceof Clause.Let || clause instanceof Clause.Where)) {
        return null;
      }
    }
    if (keys.size() == given
        || bound.stream().distinct().count() < bound.size()
        || !isOneItem(flwor.result())) {
      return null;
    }
    clauses.add(new Clause.OrderBy(flwor.position(), keys));
    return new Expr.Flwor(flwor.position(), clauses, flwor.result());
  }
}
