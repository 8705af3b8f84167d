package io.spinecut.query.rewrite;

import io.spinecut.query.logical.Axis;
import io.spinecut.query.logical.Expr;
import io.spinecut.query.logical.Exprs;
import io.spinecut.tree.NodeKind;
import java.util.ArrayList;
import java.util.List;

/**
 * {@code sum(ancestor::a/x) - sum(ancestor::a/y)} is {@code sum(ancestor::a/(sum(x) - sum(y)))},
 * and likewise with {@code +}. That is one scan for two, and a maximum over one such scan takes one
 * pass.
 */
final class SumsAlongOnePath {
  private SumsAlongOnePath() {}

  static Expr apply(Expr expr) {
    if (!(expr
            instanceof Expr.Arithmetic(int position, Expr.Operator operator, Expr left, Expr right)
        && (operator == Expr.Operator.ADD || operator == Expr.Operator.SUBTRACT))) {
      return expr;
    }
    List<Expr> first = summedSteps(left);
    List<Expr> second = summedSteps(right);
    int shared = 0;
    while (shared < Math.min(first.size(), second.size()) - 1
        && isSame(first.get(shared), second.get(shared))) {
      shared++;
    }
    List<Expr> start = first.subList(0, shared);
    List<Expr> firstEnd = first.subList(shared, first.size());
    List<Expr> secondEnd = second.subList(shared, second.size());
    // Below different nodes, the ends can't reach one node twice.
    if (!isOneScan(start)
        || !firstEnd.stream().allMatch(SumsAlongOnePath::goesDown)
        || !secondEnd.stream().allMatch(SumsAlongOnePath::goesDown)) {
      return expr;
    }
    Expr each = new Expr.Arithmetic(position, operator, sum(left, firstEnd), sum(right, secondEnd));
    List<Expr> steps = new ArrayList<>(start);
    steps.add(each);
    return sum(left, steps);
  }

  /** The parts of the path whose sum this is, or none. */
  private static List<Expr> summedSteps(Expr expr) {
    if (!(expr instanceof Expr.Call(_, String name, List<Expr> arguments)
        && name.equals("sum")
        && arguments.size() == 1)) {
      return List.of();
    }
    List<Expr> steps = new ArrayList<>();
    Expr rest = arguments.getFirst();
    for (; rest instanceof Expr.Path path; rest = path.left()) {
      steps.addFirst(path.right());
    }
    steps.addFirst(rest);
    return List.copyOf(steps);
  }

  /** Whether it is one step to ancestors, perhaps from a variable, and then children. */
  private static boolean isOneScan(List<Expr> steps) {
    int at = !steps.isEmpty() && steps.getFirst() instanceof Expr.Variable ? 1 : 0;
    return at < steps.size()
        && steps.get(at) instanceof Expr.Step step
        && (step.axis() == Axis.ANCESTOR || step.axis() == Axis.ANCESTOR_OR_SELF)
        && step.test().kind() == NodeKind.ELEMENT
        && steps.subList(at + 1, steps.size()).stream().allMatch(SumsAlongOnePath::goesDown);
  }

  private static boolean goesDown(Expr expr) {
    return expr instanceof Expr.Step step
        && (step.axis() == Axis.CHILD || step.axis() == Axis.ATTRIBUTE)
        && Exprs.variables(step).isEmpty();
  }

  private static boolean isSame(Expr left, Expr right) {
    return switch (left) {
      case Expr.Variable(_, String name) ->
          right instanceof Expr.Variable other && name.equals(other.name());
      case Expr.Step step ->
          right instanceof Expr.Step other
              && step.axis() == other.axis()
              && step.test().equals(other.test())
              && step.predicates().isEmpty()
              && other.predicates().isEmpty();
      default -> false;
    };
  }

  private static Expr sum(Expr call, List<Expr> steps) {
    Expr path =
        steps.stream()
            .reduce((left, right) -> new Expr.Path(right.position(), left, right))
            .orElseThrow();
    return new Expr.Call(call.position(), "sum", List.of(path));
  }
}
