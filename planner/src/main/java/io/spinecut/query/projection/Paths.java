package io.spinecut.query.projection;

import io.spinecut.query.logical.Axis;
import io.spinecut.query.logical.Expr;
import io.spinecut.query.logical.Exprs;
import io.spinecut.query.logical.NodeTest;
import io.spinecut.query.logical.PlanWriter;
import io.spinecut.tree.NodeKind;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Takes paths apart, puts them together, and brings their spellings to one. */
final class Paths {
  private Paths() {}

  /** The operands of {@code /}, from the left. An expression without one is its only step. */
  static List<Expr> steps(Expr expr) {
    if (!(expr instanceof Expr.Path path)) {
      return List.of(expr);
    }
    List<Expr> steps = new ArrayList<>(steps(path.left()));
    steps.add(path.right());
    return List.copyOf(steps);
  }

  static Expr joined(List<Expr> steps) {
    return steps.stream()
        .reduce((left, right) -> new Expr.Path(right.position(), left, right))
        .orElseThrow();
  }

  static Expr.Step child(int position, @Nullable String name, List<Expr> predicates) {
    return new Expr.Step(position, Axis.CHILD, new NodeTest(NodeKind.ELEMENT, name), predicates);
  }

  static boolean areSame(Expr one, Expr other) {
    return PlanWriter.key(one).equals(PlanWriter.key(other));
  }

  /** Without any leading {@code ./}. */
  static Expr normalized(Expr expr) {
    return expr instanceof Expr.Path(_, Expr.ContextItem _, Expr right)
            && !Exprs.usesPosition(right)
        ? normalized(right)
        : Exprs.map(expr, Paths::normalized);
  }

  /**
   * The expression as it is written from one row, or null if it can't be.
   *
   * @param bound what some variables are from that row. The row's own is the context item
   */
  static @Nullable Expr fromRow(Expr expr, Map<String, Expr> bound) {
    if (Exprs.usesContextItem(expr)) {
      return null;
    }
    Expr replaced = replaced(expr, bound);
    return Exprs.variables(replaced).stream().anyMatch(bound::containsKey)
        ? null
        : normalized(replaced);
  }

  /** It leaves the variables that stand where the context item is another, or may be rebound. */
  private static Expr replaced(Expr expr, Map<String, Expr> bound) {
    int at = expr.position();
    return switch (expr) {
      case Expr.Variable variable -> bound.getOrDefault(variable.name(), expr);
      case Expr.Path path -> new Expr.Path(at, replaced(path.left(), bound), path.right());
      case Expr.SimpleMap map -> new Expr.SimpleMap(at, replaced(map.left(), bound), map.right());
      case Expr.Filter filter ->
          new Expr.Filter(at, replaced(filter.base(), bound), filter.predicate());
      case Expr.Step _, Expr.Flwor _, Expr.Quantified _ -> expr;
      default -> Exprs.map(expr, it -> replaced(it, bound));
    };
  }
}
