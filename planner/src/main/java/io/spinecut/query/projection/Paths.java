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
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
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

  /** It leaves out a {@code .} on either side. */
  static Expr from(Expr start, List<Expr> steps) {
    if (steps.size() == 1 && steps.getFirst() instanceof Expr.ContextItem) {
      return start;
    }
    boolean isImplied = start instanceof Expr.ContextItem && Forms.isSameAsStep(steps.getFirst());
    return joined(isImplied ? steps : both(List.of(start), steps));
  }

  static <T> List<T> both(List<? extends T> first, List<? extends T> second) {
    return Stream.<T>concat(first.stream(), second.stream()).toList();
  }

  /** With more predicates on the last step. */
  static List<Expr> filtered(List<Expr> steps, List<Expr> predicates) {
    return withPredicates(steps, own -> both(own, predicates));
  }

  /** With no predicate on any step. */
  static List<Expr> bare(List<Expr> steps) {
    return steps.stream()
        .map(it -> it instanceof Expr.Step ? unfiltered(List.of(it)).getFirst() : it)
        .toList();
  }

  /** With none on the last. */
  static List<Expr> unfiltered(List<Expr> steps) {
    return withPredicates(steps, _ -> List.of());
  }

  private static List<Expr> withPredicates(List<Expr> steps, UnaryOperator<List<Expr>> change) {
    Expr.Step last = (Expr.Step) steps.getLast();
    return both(
        steps.subList(0, steps.size() - 1),
        List.of(
            new Expr.Step(
                last.position(), last.axis(), last.test(), change.apply(last.predicates()))));
  }

  static Expr call(String function, Expr argument) {
    return new Expr.Call(argument.position(), function, List.of(argument));
  }

  /** One that shares no operation with it, since a rewrite knows those by their identity. */
  static Expr copy(Expr expr) {
    return Exprs.map(expr, Paths::copy);
  }

  /** Whether it is a step down, with no predicate. */
  static boolean goesDown(Expr expr) {
    return expr instanceof Expr.Step step
        && step.predicates().isEmpty()
        && Set.of(Axis.CHILD, Axis.ATTRIBUTE, Axis.DESCENDANT, Axis.DESCENDANT_OR_SELF)
            .contains(step.axis());
  }

  /** Whether some step may go further than to a child or an attribute. */
  static boolean descends(List<Expr> steps) {
    Set<Axis> oneLevel = Set.of(Axis.CHILD, Axis.ATTRIBUTE);
    return steps.stream()
        .anyMatch(it -> it instanceof Expr.Step step && !oneLevel.contains(step.axis()));
  }

  /** Whether this is the step that {@code //} stands for. */
  static boolean isDoubleSlash(Expr expr) {
    return expr instanceof Expr.Step(_, Axis axis, NodeTest test, List<Expr> predicates)
        && axis == Axis.DESCENDANT_OR_SELF
        && test.equals(NodeTest.ANY)
        && predicates.isEmpty();
  }

  static boolean areSame(Expr one, Expr other) {
    return PlanWriter.key(one).equals(PlanWriter.key(other));
  }

  /** Without any {@code ./} that changes nothing. */
  static Expr normalized(Expr expr) {
    return expr instanceof Expr.Path(_, Expr.ContextItem _, Expr right) && Forms.isSameAsStep(right)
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
    Expr replaced =
        replaced(
            expr,
            it ->
                it instanceof Expr.Variable(_, String name) && bound.get(name) instanceof Expr value
                    ? copy(value)
                    : it);
    return Exprs.variables(replaced).stream().anyMatch(bound::containsKey)
        ? null
        : normalized(replaced);
  }

  /** The same for an expression that has no variable but the row's. */
  static @Nullable Expr ofOnly(String variable, Expr expr) {
    return Exprs.variables(expr).stream().allMatch(variable::equals)
        ? fromRow(expr, Map.of(variable, new Expr.ContextItem(expr.position())))
        : null;
  }

  /** With a value in place of {@code .}, or null if it uses the context item in another way. */
  static @Nullable Expr withOwnValue(Expr expr, Expr value) {
    Expr nothing = new Expr.Sequence(expr.position(), List.of());
    return Exprs.usesContextItem(
            replaced(expr, it -> it instanceof Expr.ContextItem ? nothing : it))
        ? null
        : replaced(expr, it -> it instanceof Expr.ContextItem ? copy(value) : it);
  }

  /**
   * The expression as it is written from a node that leads to its context item, or null if it can't
   * be.
   *
   * @param steps lead to exactly one node
   */
  static @Nullable Expr startingAt(List<Expr> steps, Expr expr) {
    Expr nothing = new Expr.Sequence(expr.position(), List.of());
    return Exprs.usesContextItem(inFocus(expr, _ -> nothing))
        ? null
        : inFocus(expr, it -> from(joined(steps), List.of(it)));
  }

  /** Replaces each step from the context item, and that itself. */
  private static Expr inFocus(Expr expr, UnaryOperator<Expr> change) {
    int at = expr.position();
    return switch (expr) {
      case Expr.ContextItem _, Expr.Step _ -> change.apply(expr);
      case Expr.Path path -> new Expr.Path(at, inFocus(path.left(), change), path.right());
      case Expr.SimpleMap map -> new Expr.SimpleMap(at, inFocus(map.left(), change), map.right());
      case Expr.Filter filter ->
          new Expr.Filter(at, inFocus(filter.base(), change), filter.predicate());
      default -> Exprs.map(expr, it -> inFocus(it, change));
    };
  }

  /** Whether it takes the value of the context item, rather than steps from there. */
  static boolean readsOwnValue(Expr expr) {
    Expr nothing = new Expr.Sequence(expr.position(), List.of());
    return Exprs.usesContextItem(replaced(expr, it -> it instanceof Expr.Step ? nothing : it));
  }

  /** It leaves what stands where the context item is another, or a variable may be rebound. */
  private static Expr replaced(Expr expr, UnaryOperator<Expr> change) {
    int at = expr.position();
    return switch (expr) {
      case Expr.Variable _, Expr.ContextItem _, Expr.Step _ -> change.apply(expr);
      case Expr.Path path -> new Expr.Path(at, replaced(path.left(), change), path.right());
      case Expr.SimpleMap map -> new Expr.SimpleMap(at, replaced(map.left(), change), map.right());
      case Expr.Filter filter ->
          new Expr.Filter(at, replaced(filter.base(), change), filter.predicate());
      case Expr.Flwor _, Expr.Quantified _ -> expr;
      default -> Exprs.map(expr, it -> replaced(it, change));
    };
  }
}
