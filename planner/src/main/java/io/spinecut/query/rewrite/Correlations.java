package io.spinecut.query.rewrite;

import io.spinecut.query.logical.Axis;
import io.spinecut.query.logical.Expr;
import io.spinecut.query.logical.Exprs;
import io.spinecut.query.logical.NodeTest;
import io.spinecut.query.logical.PlanWriter;
import io.spinecut.query.logical.Refusal;
import io.spinecut.query.physical.Arguments;
import io.spinecut.tree.NodeKind;
import java.util.ArrayList;
import java.util.List;

/**
 * {@code corr(s/x, s/y)} pairs the values that two paths reach from each node at which they part.
 * So it becomes a function of {@code s/. ! [x, y]}, in which every part of the query still stands
 * once.
 */
public final class Correlations {
  /** It takes a sequence of arrays that have two members each. */
  public static final String FUNCTION = "correlation of";

  private Correlations() {}

  static Expr apply(Expr written, Arguments.Pointer pointer) {
    Expr expr = Exprs.map(written, inner -> apply(inner, pointer));
    if (!(expr instanceof Expr.Call(int at, String name, List<Expr> both)
        && name.equals("corr")
        && both.size() == 2)) {
      return expr;
    }
    List<Expr> first = steps(both.getFirst());
    List<Expr> second = steps(both.getLast());
    int shared = 0;
    while (shared + 1 < Math.min(first.size(), second.size())
        && PlanWriter.key(first.get(shared)).equals(PlanWriter.key(second.get(shared)))) {
      shared++;
    }
    if (shared == 0) {
      throw Refusal.unsupported(
              "corr takes two paths with one start, such as corr(//post/@score, //post/@views)")
          .at(pointer.pointAt(at));
    }

    List<Expr> ends =
        List.of(
            path(first.subList(shared, first.size())), path(second.subList(shared, second.size())));
    // Unlike a path, a variable may hold a node twice. Positions count in it as it is.
    Expr start =
        shared == 1 && ends.stream().noneMatch(Exprs::usesPosition)
            ? new Expr.Path(at, first.getFirst(), new Expr.ContextItem(at))
            : path(first.subList(0, shared));
    Expr pair = new Expr.ArrayConstructor(at, ends, List.of("x", "y"));
    return new Expr.Call(
        at, FUNCTION, List.of(new Expr.SimpleMap(at, withoutLeaves(start, ends), pair)));
  }

  /** Where the paths part at {@code //}, texts have no pairs, and so need no rows. */
  private static Expr withoutLeaves(Expr start, List<Expr> ends) {
    int at = start.position();
    if (!(Exprs.beforeDoubleSlash(new Expr.Path(at, start, new Expr.Sequence(at, ends)))
        instanceof Expr top)) {
      return start;
    }
    return new Expr.Path(
        at,
        top,
        new Expr.SetOperation(
            at,
            Expr.SetOperator.UNION,
            atOrBelow(at, NodeKind.DOCUMENT),
            atOrBelow(at, NodeKind.ELEMENT)));
  }

  private static Expr atOrBelow(int at, NodeKind kind) {
    return new Expr.Step(at, Axis.DESCENDANT_OR_SELF, new NodeTest(kind, null), List.of());
  }

  private static List<Expr> steps(Expr path) {
    List<Expr> steps = new ArrayList<>();
    Expr rest = path;
    for (; rest instanceof Expr.Path(_, Expr left, Expr right); rest = left) {
      steps.add(right);
    }
    steps.add(rest);
    return steps.reversed();
  }

  private static Expr path(List<Expr> steps) {
    return steps.stream().reduce((a, b) -> new Expr.Path(b.position(), a, b)).orElseThrow();
  }
}
