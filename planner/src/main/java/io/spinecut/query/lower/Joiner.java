package io.spinecut.query.lower;

import io.spinecut.query.logical.Clause;
import io.spinecut.query.logical.Expr;
import io.spinecut.query.lower.path.Mask;
import io.spinecut.query.lower.path.Route;
import io.spinecut.query.lower.value.Context;
import io.spinecut.query.lower.value.Equijoin;
import io.spinecut.query.lower.value.Mapping;
import io.spinecut.query.lower.value.Selection;
import io.spinecut.query.lower.value.SortKey;
import io.spinecut.query.lower.value.Value;
import io.spinecut.query.lower.value.Value.Nodes;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Translates the equalities of a join, and the conditions on one side that follow them.
 *
 * @param right the tuples of the other side, with its variables
 */
record Joiner(Translator translator, Context left, Context right, JoinClauses clauses) {
  /**
   * The matches of each row in hand, the clauses that they still have to pass, and the rows that
   * the steps have left each side.
   */
  record Matched(Nodes matches, List<Clause> rest, Context left, Context right) {}

  /** Those of some document-wide nodes that pass a predicate, or null unless it looks a key up. */
  static @Nullable Nodes lookUp(
      Translator translator, Context context, Nodes nodes, Expr predicate) {
    List<Clause> test = List.of(new Clause.Where(predicate.position(), predicate));
    if (!(JoinClauses.of(null, test, context.variablesOfRows()) instanceof JoinClauses clauses)) {
      return null;
    }
    Context left = where(translator, context, clauses.left());
    Context all = left.enter(nodes).withItem(nodes.each(), Selection.place(nodes.route(), false));
    Context right = where(translator, all, clauses.right());
    Matched matched = new Joiner(translator, left, right, clauses).match(List.of());
    Nodes kept = nodes.along(matched.matches.route());
    for (Clause clause : matched.rest) {
      Expr condition = ((Clause.Where) clause).condition();
      Expr truth = new Expr.Call(condition.position(), "boolean", List.of(condition));
      kept = (Nodes) new Predicates(translator, context, false).filter(kept, truth);
    }
    return kept;
  }

  private static Context where(Translator translator, Context context, List<Clause> conditions) {
    Context kept = context;
    for (Clause clause : conditions) {
      kept = kept.where(translator.test(kept, ((Clause.Where) clause).condition()));
    }
    return kept;
  }

  /** Some keys may come before the other side's natural order. */
  Matched match(List<SortKey> order) {
    return match(equalities(), order);
  }

  Matched match(Equijoin join, List<SortKey> order) {
    Nodes matches = join.matches(order);
    List<Clause> rest = clauses.after();
    for (;
        !rest.isEmpty() && rest.getFirst() instanceof Clause.Where where;
        rest = rest.subList(1, rest.size())) {
      Set<String> uses = JoinClauses.uses(where);
      if (Collections.disjoint(uses, clauses.variables())) {
        Context asked =
            left.compilation().speculates() ? join.left() : left.liveOnly(matches.route().exists());
        matches = keep(translator.test(asked, where.condition()), matches, Mask.ALL);
      } else if (!usesLeft(uses)) {
        matches = keep(Mask.ALL, matches, translator.test(onMatches(matches), where.condition()));
      } else {
        break;
      }
    }
    return new Matched(matches, rest, join.left(), join.right());
  }

  /** Takes every step, and makes all the checks that those ask for. */
  Equijoin equalities() {
    Equijoin join = new Equijoin(left, right);
    take(join, clauses.steps().getFirst());
    int checks = left.compilation().checkCount();
    clauses.steps().stream().skip(1).forEach(step -> take(join, step));
    if (!left.compilation().speculates()) {
      left.compilation().recheck(checks, this::checkOnlyPaired);
    }
    return join;
  }

  /**
   * Lets each step fail only on the rows that those before it pair. No row is read for that unless
   * a constant says that some step fails on all rows.
   */
  private void checkOnlyPaired(Mask failsOnAll) {
    Equijoin join = new Equijoin(left.where(failsOnAll), right.where(failsOnAll));
    int checks = left.compilation().checkCount();
    take(join, clauses.steps().getFirst());
    var _ = left.compilation().withdrawChecks(checks);
    for (JoinClauses.Step step : clauses.steps().subList(1, clauses.steps().size())) {
      join.spareUnpaired();
      take(join, step);
    }
  }

  private void take(Equijoin join, JoinClauses.Step step) {
    switch (step) {
      case JoinClauses.Owner(Context owner) -> join.within(owner);
      case JoinClauses.Condition(Expr test, boolean ofLeft) ->
          join.keep(
              ofLeft ? translator.test(join.left(), test) : Mask.ALL,
              ofLeft ? Mask.ALL : translator.test(join.right(), test));
      case JoinClauses.Key(Expr.Comparison key) -> {
        var _ =
            left.compilation()
                .at(
                    key.position(),
                    () -> {
                      join.on(
                          translator.translate(join.left(), key.left()),
                          translator.translate(join.right(), key.right()),
                          key.general());
                      return join;
                    });
      }
    }
  }

  /** It stays a join even where no row can pass. */
  private static Nodes keep(Mask starts, Nodes matches, Mask targets) {
    return matches.along(matches.route().between(starts, targets));
  }

  /** Whether any of some variables is one of the rows in hand. */
  boolean usesLeft(Set<String> names) {
    Set<String> inHand = left.variablesOfRows();
    return names.stream().anyMatch(it -> inHand.contains(it) && !clauses.variables().contains(it));
  }

  /** The context of the matches' own rows. */
  Context onMatches(Nodes matches) {
    return bind(left.enter(matches), Route.SELF);
  }

  /** With the other side's variables, given the route to its rows. */
  Context bind(Context context, Route toRight) {
    Context bound = context;
    for (String name : clauses.variables()) {
      boolean isItem = name.equals(JoinClauses.ITEM);
      Value there = isItem ? right.contextItem() : right.variable(name);
      Value value = there.isConstant() || toRight.links().isEmpty() ? there : there.via(toRight);
      bound = isItem ? bound.withItem(value, Mapping.UNKNOWN_PLACE) : bound.withOfRows(name, value);
    }
    return bound;
  }
}
