package io.spinecut.query.projection;

import io.spinecut.query.logical.Axis;
import io.spinecut.query.logical.Clause;
import io.spinecut.query.logical.Expr;
import io.spinecut.query.logical.Exprs;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A scan of a definition's rows, filters on them, and its key, however a query spells those.
 *
 * @param filters conditions that start at a row, in the order in which they guard one another
 * @param key starts at a row
 */
record KeyedRows(List<Expr> filters, Expr key) {
  /**
   * A FLWOR expression up to its first {@code group by}.
   *
   * @param values what each variable but the key's is from a row
   * @param rest the clauses that follow
   */
  record Grouping(KeyedRows rows, String key, Map<String, Expr> values, List<Clause> rest) {}

  /** Rows that pass filters, and the steps that go on from each. */
  private record Scan(List<Expr> filters, List<Expr> onward) {}

  /** Null unless the expression is the key of each of some of the rows. */
  static @Nullable KeyedRows ofKeys(Expr keys, Definition definition) {
    if (scan(keys, definition) instanceof Scan scan && !scan.onward.isEmpty()) {
      Expr key = Paths.joined(scan.onward);
      return definition.hasKey(key) ? new KeyedRows(scan.filters, key) : null;
    }
    return null;
  }

  /** Null unless the expression begins by grouping some of the rows by the key. */
  static @Nullable Grouping ofGroups(Expr.Flwor flwor, Definition definition) {
    List<Clause> clauses = flwor.clauses();
    if (!(clauses.getFirst() instanceof Clause.For loop
        && loop.counter() == null
        && scan(loop.source(), definition) instanceof Scan scan
        && scan.onward.isEmpty())) {
      return null;
    }
    List<Expr> filters = new ArrayList<>(scan.filters);
    Map<String, Expr> values = new HashMap<>();
    values.put(loop.variable(), new Expr.ContextItem(loop.position()));
    for (int at = 1; at < clauses.size(); at++) {
      switch (clauses.get(at)) {
        case Clause.Where(_, Expr condition)
            when Paths.fromRow(condition, values) instanceof Expr filter ->
            filters.add(asCondition(filter));
        case Clause.Let(_, String name, Expr value)
            when !values.containsKey(name)
                && !mentions(filters, name)
                && Paths.fromRow(value, values) instanceof Expr fromRow
                && (definition.hasKey(fromRow) || cannotFail(fromRow)) ->
            values.put(name, fromRow);
        case Clause.GroupBy(_, List<String> names)
            when names.size() == 1
                && values.get(names.getFirst()) instanceof Expr key
                && definition.hasKey(key) -> {
          values.remove(names.getFirst());
          return new Grouping(
              new KeyedRows(filters, key),
              names.getFirst(),
              values,
              clauses.subList(at + 1, clauses.size()));
        }
        default -> {
          return null;
        }
      }
    }
    return null;
  }

  private static boolean mentions(List<Expr> exprs, String variable) {
    return exprs.stream().anyMatch(it -> Exprs.variables(it).contains(variable));
  }

  /**
   * A {@code group by} evaluates each variable before it on every row, and the rewritten query only
   * where it is used. The key has been evaluated on every row by the projection's build.
   */
  private static boolean cannotFail(Expr fromRow) {
    return fromRow instanceof Expr.Step step
        && step.predicates().isEmpty()
        && (step.axis() == Axis.CHILD || step.axis() == Axis.ATTRIBUTE);
  }

  /** As a predicate, a number would be a position. */
  private static Expr asCondition(Expr test) {
    return Coverage.isCondition(test)
        ? test
        : new Expr.Call(test.position(), "boolean", List.of(test));
  }

  private static @Nullable Scan scan(Expr expr, Definition definition) {
    if (expr instanceof Expr.Filter(_, Expr base, Expr predicate)) {
      if (!(scan(base, definition) instanceof Scan inner
          && inner.onward.isEmpty()
          && Coverage.isCondition(predicate))) {
        return null;
      }
      List<Expr> filters = new ArrayList<>(inner.filters);
      filters.add(predicate);
      return new Scan(filters, List.of());
    }
    List<Expr> steps = new ArrayList<>(Paths.steps(expr));
    int length = definition.rows().size();
    if (steps.size() < length
        || !(steps.get(length - 1) instanceof Expr.Step last)
        || !last.predicates().stream().allMatch(Coverage::isCondition)) {
      return null;
    }
    steps.set(length - 1, new Expr.Step(last.position(), last.axis(), last.test(), List.of()));
    return Paths.areSame(Paths.joined(steps.subList(0, length)), Paths.joined(definition.rows()))
        ? new Scan(last.predicates(), steps.subList(length, steps.size()))
        : null;
  }
}
