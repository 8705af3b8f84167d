package io.spinecut.query.lower;

import io.spinecut.query.logical.Clause;
import io.spinecut.query.logical.Effort;
import io.spinecut.query.logical.Expr;
import io.spinecut.query.logical.Exprs;
import io.spinecut.query.lower.value.Context;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Some clauses as a join. Up to the last equality between the two sides, each clause goes to the
 * side that it is about, or stays in its place between the equalities. The context item counts as a
 * variable named {@link #ITEM}.
 *
 * @param left filter the rows in hand, or bind values on them
 * @param right give the tuples of the other side
 * @param variables those that the other side binds
 * @param steps the equalities, and any conditions between them that have not gone to their side
 * @param after are left for the pairs
 * @param asWritten null unless a clause has left its place after the first step. It is then the
 *     join by the steps before that clause, with the others up to the last equality left for its
 *     pairs
 */
record JoinClauses(
    List<Clause> left,
    List<Clause> right,
    Set<String> variables,
    List<Step> steps,
    List<Clause> after,
    @Nullable JoinClauses asWritten) {
  static final String ITEM = Context.ITEM;

  sealed interface Step {}

  /** It has the rows in hand on its left. */
  record Key(Expr.Comparison equality) implements Step {}

  record Condition(Expr test, boolean ofLeft) implements Step {}

  /** Both sides are inside one row of this context. */
  record Owner(Context rows) implements Step {}

  /**
   * Null unless an equality links the sides.
   *
   * @param first binds the other side's first variable, unless that is the context item
   * @param inHand the variables that depend on the rows in hand
   */
  static @Nullable JoinClauses of(
      Clause.@Nullable For first, List<Clause> rest, Set<String> inHand) {
    return of(first, rest, inHand, false);
  }

  /**
   * The same, with loops that may change places if the tuples are {@linkplain LoopOrder sorted}
   * later.
   */
  static @Nullable JoinClauses of(
      Clause.@Nullable For first, List<Clause> rest, Set<String> inHand, boolean inAnyOrder) {
    return of(List.of(), first, rest, inHand, inAnyOrder);
  }

  private static @Nullable JoinClauses of(
      List<Step> start,
      Clause.@Nullable For first,
      List<Clause> rest,
      Set<String> inHand,
      boolean inAnyOrder) {
    List<Clause> clauses = rest.stream().flatMap(JoinClauses::conjuncts).toList();
    // In 'for $a, $b, $c' only $c may be linked to $a, and then $b and $c together are a side.
    for (boolean takesLoops : List.of(false, true)) {
      long keys =
          split(start, first, clauses, clauses.size(), inHand, takesLoops, inAnyOrder).keyCount();
      for (int end = 1; keys > 0 && end <= clauses.size(); end++) {
        JoinClauses join = split(start, first, clauses, end, inHand, takesLoops, inAnyOrder);
        if (join.keyCount() == keys
            && !(takesLoops && end < clauses.size() && isEquality(clauses.get(end)))) {
          return takesLoops && start.isEmpty()
              ? join
              : new JoinClauses(
                  join.left,
                  join.right,
                  join.variables,
                  join.steps,
                  join.after,
                  asWritten(start, first, clauses.subList(0, end), inHand));
        }
      }
    }
    return null;
  }

  /** The same for two sides inside each row of a context. */
  static @Nullable JoinClauses within(
      Context owner, Clause.For first, List<Clause> rest, Set<String> inHand) {
    return of(List.of(new Owner(owner)), first, rest, inHand, false);
  }

  private static @Nullable JoinClauses asWritten(
      List<Step> start, Clause.@Nullable For first, List<Clause> clauses, Set<String> inHand) {
    JoinClauses join = split(start, first, clauses, 0, inHand, false, false);
    for (int end = 1; end <= clauses.size(); end++) {
      JoinClauses longer = split(start, first, clauses, end, inHand, false, false);
      if (!join.steps.isEmpty() && longer.steps.size() <= join.steps.size()) {
        return join;
      }
      join = longer;
    }
    return null;
  }

  /** Without what is left for the pairs. */
  JoinClauses alone() {
    return new JoinClauses(left, right, variables, steps, List.of(), null);
  }

  /** Null unless it joins inside each row of a context. */
  @Nullable Context owner() {
    return steps.getFirst() instanceof Owner(Context rows) ? rows : null;
  }

  private long keyCount() {
    return steps.stream().filter(Key.class::isInstance).count();
  }

  private static Stream<Clause> conjuncts(Clause clause) {
    return clause instanceof Clause.Where(_, Expr.And(_, Expr left, Expr right))
        ? Stream.of(left, right).flatMap(it -> conjuncts(new Clause.Where(it.position(), it)))
        : Stream.of(clause);
  }

  private static JoinClauses split(
      List<Step> start,
      Clause.@Nullable For first,
      List<Clause> clauses,
      int end,
      Set<String> given,
      boolean takesLoops,
      boolean inAnyOrder) {
    JoinClauses join =
        new JoinClauses(
            new ArrayList<>(),
            new ArrayList<>(first == null ? List.of() : List.of(first)),
            new LinkedHashSet<>(first == null ? List.of(ITEM) : first.binds()),
            new ArrayList<>(start),
            new ArrayList<>(),
            null);
    Set<String> inHand = new HashSet<>(given);
    inHand.removeAll(join.variables);
    Set<String> late = new HashSet<>();
    Set<String> seen = new HashSet<>(join.variables);
    seen.addAll(first == null ? Set.of() : uses(first));
    int at = 0;
    // A clause that gives a name another meaning can't move.
    for (; at < end && Collections.disjoint(clauses.get(at).binds(), seen); at++) {
      Clause clause = clauses.get(at);
      Effort.spend(1);
      Set<String> uses = uses(clause);
      boolean ofLeft = !Collections.disjoint(uses, inHand);
      boolean ofRight = !Collections.disjoint(uses, join.variables);
      boolean overtakes =
          clause instanceof Clause.For
              && join.after.stream().anyMatch(Clause.For.class::isInstance);
      boolean canMove = Collections.disjoint(uses, late) && (inAnyOrder || !overtakes);
      clause.binds().forEach(inHand::remove);
      if (canMove && key(clause, inHand, join.variables) instanceof Expr.Comparison key) {
        join.steps.add(new Key(key));
      } else if (canMove
          && !(ofLeft && ofRight)
          && !join.steps.isEmpty()
          && !takesLoops
          && clause instanceof Clause.Where(_, Expr test)
          && clauses.subList(at, end).stream().allMatch(Clause.Where.class::isInstance)) {
        join.steps.add(new Condition(test, !ofRight));
      } else if (canMove && !ofLeft && (ofRight || (takesLoops && clause instanceof Clause.For))) {
        join.right.add(clause);
        join.variables.addAll(clause.binds());
      } else if (canMove
          && !ofRight
          && (!(clause instanceof Clause.For) || (inAnyOrder && ofLeft))) {
        join.left.add(clause);
        inHand.addAll(ofLeft ? clause.binds() : List.of());
      } else {
        join.after.add(clause);
        late.addAll(clause.binds());
      }
      seen.addAll(uses);
      seen.addAll(clause.binds());
    }
    join.after.addAll(clauses.subList(at, clauses.size()));
    return join;
  }

  private static Expr.@Nullable Comparison key(Clause clause, Set<String> left, Set<String> right) {
    if (!isEquality(clause) || !(clause instanceof Clause.Where(_, Expr.Comparison test))) {
      return null;
    }
    if (isOnlyOf(test.left(), left, right) && isOnlyOf(test.right(), right, left)) {
      return test;
    }
    return isOnlyOf(test.right(), left, right) && isOnlyOf(test.left(), right, left)
        ? new Expr.Comparison(
            test.position(), test.relation(), test.general(), test.right(), test.left())
        : null;
  }

  private static boolean isEquality(Clause clause) {
    return clause instanceof Clause.Where(_, Expr.Comparison test)
        && test.relation() == Expr.Relation.EQUAL;
  }

  private static boolean isOnlyOf(Expr expr, Set<String> own, Set<String> others) {
    return !Collections.disjoint(uses(expr), own) && Collections.disjoint(uses(expr), others);
  }

  /** The variables that a {@code for}, {@code let} or {@code where} mentions. */
  static Set<String> uses(Clause clause) {
    Set<String> names = new HashSet<>();
    var _ =
        clause.map(expr -> {
          names.addAll(uses(expr));
          return expr;
        });
    return names;
  }

  static Set<String> uses(Expr expr) {
    Set<String> names = new HashSet<>(Exprs.variables(expr));
    if (Exprs.usesContextItem(expr)) {
      names.add(ITEM);
    }
    return names;
  }
}
