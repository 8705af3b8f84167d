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
 * Spells out the order of loops over rows as a sort, which a projection can then follow. Nodes are
 * in the order of how many precede them, and then of their depth. Both are {@link Total}s.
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

  static Stream<Total> totals() {
    return place(new Expr.ContextItem(0)).flatMap(Total::allIn);
  }

  private static Stream<Expr> place(Expr row) {
    NodeTest any = new NodeTest(NodeKind.ELEMENT, null);
    return Stream.of(Axis.PRECEDING, Axis.ANCESTOR)
        .map(axis -> new Expr.Step(row.position(), axis, any, List.of()))
        .map(step -> Paths.call("count", Paths.from(row, List.of(step))));
  }

  /** Null unless each loop is over rows, and they give an array for each tuple, in no groups. */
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
        place(new Expr.Variable(at, row))
            .forEach(it -> keys.add(new Clause.OrderKey(it, false, false)));
      } else if (!(clause instanceof Clause.Let || clause instanceof Clause.Where)) {
        return null;
      }
    }
    if (keys.size() == given
        || bound.stream().distinct().count() < bound.size()
        || !(flwor.result() instanceof Expr.ArrayConstructor)) {
      return null;
    }
    clauses.add(new Clause.OrderBy(flwor.position(), keys));
    return new Expr.Flwor(flwor.position(), clauses, flwor.result());
  }
}
