package io.spinecut.query.projection;

import io.spinecut.query.logical.Clause;
import io.spinecut.query.logical.Expr;
import io.spinecut.query.logical.Exprs;
import io.spinecut.query.projection.Relation.Aggregate;
import io.spinecut.query.projection.Relation.Join;
import io.spinecut.query.projection.Relation.Keys;
import io.spinecut.query.projection.Relation.Lookup;
import io.spinecut.query.projection.Relation.Loop;
import io.spinecut.query.projection.Relation.Scan;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads expressions as {@link Relation}s. Each method gives null for one of another form. */
final class Relations {
  private Relations() {}

  static @Nullable Scan scan(Expr expr) {
    return scan(steps(expr));
  }

  /** It moves the condition of {@code (a/b)[c]} to the step. */
  static List<Expr> steps(Expr expr) {
    if (expr instanceof Expr.Filter(_, Expr base, Expr test) && Forms.isCondition(test)) {
      List<Expr> steps = steps(base);
      return steps.getLast() instanceof Expr.Step
          ? Paths.filtered(steps, List.of(test))
          : List.of(expr);
    }
    return expr instanceof Expr.Path path
        ? Paths.both(steps(path.left()), List.of(path.right()))
        : List.of(expr);
  }

  static boolean startsAtRoot(Expr expr) {
    return steps(expr).getFirst() instanceof Expr.Root;
  }

  private static @Nullable Scan scan(List<Expr> steps) {
    if (!(steps.getFirst() instanceof Expr.Root && steps.getLast() instanceof Expr.Step last)
        || !last.predicates().stream().allMatch(Forms::isCondition)
        || !steps.subList(1, steps.size() - 1).stream().allMatch(Expr.Step.class::isInstance)) {
      return null;
    }
    List<Expr> path = Paths.unfiltered(steps);
    Scan rows =
        path.stream().skip(1).allMatch(Paths::goesDown)
            ? new Scan(Paths.joined(path), List.of())
            : Ancestry.scan(path);
    return rows == null
        ? null
        : rows.filtered(
            last.predicates().stream()
                .flatMap(it -> conjuncts(Paths.normalized(it)).stream())
                .toList());
  }

  /** Each as a predicate. A number would be a position there. */
  static List<Expr> conjuncts(Expr test) {
    return test instanceof Expr.And(_, Expr left, Expr right)
        ? Paths.both(conjuncts(left), conjuncts(right))
        : List.of(Forms.isCondition(test) ? test : Paths.call("boolean", test));
  }

  /** Every way to read a path as the keys of some rows, from the shortest path of rows on. */
  static List<Keys> keys(Expr expr) {
    List<Expr> steps = steps(expr);
    if (steps.stream().anyMatch(Exprs::usesPosition)) {
      // A position counts the nodes of all rows, and a key is made from one.
      return List.of();
    }
    List<Keys> found = new ArrayList<>();
    for (int length = 2; length <= steps.size(); length++) {
      if (scan(steps.subList(0, length)) instanceof Scan scan) {
        List<Expr> onward = steps.subList(length, steps.size());
        found.add(
            onward.isEmpty()
                ? new Keys(scan, new Expr.ContextItem(expr.position()))
                : keys(scan, onward));
      }
    }
    return List.copyOf(found);
  }

  /** A condition on the key's own value becomes one on its row. */
  static Keys keys(Scan scan, List<Expr> onward) {
    if (!(onward.getLast() instanceof Expr.Step last) || last.predicates().isEmpty()) {
      return new Keys(scan, Paths.normalized(Paths.joined(onward)));
    }
    Expr key = Paths.joined(Paths.unfiltered(onward));
    List<Expr> filters = new ArrayList<>(List.of(Paths.call("exists", key)));
    for (Expr test : last.predicates()) {
      if (!(Forms.isCondition(test) && Paths.withOwnValue(test, key) instanceof Expr onRow)) {
        return new Keys(scan, Paths.joined(onward));
      }
      filters.addAll(conjuncts(onRow));
    }
    return new Keys(scan.filtered(filters), key);
  }

  /** It goes by the first condition that has a variable. */
  static @Nullable Lookup lookup(Scan scan) {
    List<Expr> filters = scan.filters();
    int at = (int) filters.stream().takeWhile(it -> Exprs.variables(it).isEmpty()).count();
    for (List<Expr> sides :
        at < filters.size() ? equated(filters.get(at)) : List.<List<Expr>>of()) {
      if (Exprs.variables(sides.getFirst()).isEmpty()
          && !Exprs.usesContextItem(sides.getLast())
          && !Ancestry.isRead(sides.getFirst())) {
        return new Lookup(
            new Keys(
                new Scan(scan.rows(), filters.subList(0, at)), Paths.normalized(sides.getFirst())),
            sides.getLast(),
            filters.subList(at + 1, filters.size()));
      }
    }
    return null;
  }

  /** An equality's operands in both orders, or nothing for another expression. */
  static List<List<Expr>> equated(Expr test) {
    return test instanceof Expr.Comparison(_, var relation, _, Expr left, Expr right)
            && relation == Expr.Relation.EQUAL
        ? List.of(List.of(left, right), List.of(right, left))
        : List.of();
  }

  /** The same look-up, with the equalities that follow its first as further keys. */
  static Lookup withAllKeys(Lookup lookup) {
    List<Expr> keys = new ArrayList<>(List.of(lookup.keys().key()));
    List<Expr> values = new ArrayList<>(List.of(lookup.value()));
    Set<String> inHand = Set.copyOf(Exprs.variables(lookup.value()));
    Expr rows = lookup.keys().scan().rows();
    for (Expr test : lookup.after()) {
      if (inHand.size() != 1
          || !(lookup(new Scan(rows, List.of(test))) instanceof Lookup next)
          || !inHand.equals(Set.copyOf(Exprs.variables(next.value())))
          || Exprs.contains(test, Relations::leadsToSeveral)) {
        break;
      }
      keys.add(next.keys().key());
      values.add(next.value());
    }
    return new Lookup(
        new Keys(lookup.keys().scan(), Side.keyOf(keys)),
        Side.keyOf(values),
        lookup.after().subList(keys.size() - 1, lookup.after().size()));
  }

  private static boolean leadsToSeveral(Expr expr) {
    return expr instanceof Expr.Step step
        && ("_".equals(step.test().name()) || Paths.isDoubleSlash(step));
  }

  /** By all of its first equalities, and by the first alone. */
  static List<Join> joins(Expr.Flwor flwor) {
    return Stream.concat(
            Stream.ofNullable(join(flwor, Relations::withAllKeys)),
            Stream.ofNullable(join(flwor, it -> it)))
        .toList();
  }

  private static @Nullable Join join(Expr.Flwor flwor, UnaryOperator<Lookup> keys) {
    List<Clause> clauses = withOneConditionEach(flwor.clauses());
    if (!(clauses.getFirst() instanceof Clause.For first && loop(first) instanceof Scan outer)) {
      return null;
    }
    String a = first.variable();
    int at = 1;
    for (; at < clauses.size() && clauses.get(at) instanceof Clause.Where(_, Expr test); at++) {
      if (!(Paths.ofOnly(a, test) instanceof Expr filter)) {
        return null;
      }
      outer = outer.filtered(List.of(filter));
    }
    if (!(at < clauses.size()
        && clauses.get(at) instanceof Clause.For second
        && !second.variable().equals(a)
        && loop(second) instanceof Scan inner)) {
      return null;
    }
    List<Clause> rest = clauses.subList(at + 1, clauses.size());
    return lookup(inner) instanceof Lookup lookup
        ? joinByPredicate(a, outer, second, keys.apply(lookup), rest)
        : null;
  }

  private static @Nullable Scan loop(Clause.For loop) {
    return loop.counter() == null ? scan(loop.source()) : null;
  }

  static List<Clause> withOneConditionEach(List<Clause> clauses) {
    List<Clause> split = new ArrayList<>();
    for (Clause clause : clauses) {
      if (clause instanceof Clause.Where(int at, Expr test)) {
        conjuncts(test).forEach(it -> split.add(new Clause.Where(at, it)));
      } else {
        split.add(clause);
      }
    }
    return split;
  }

  private static @Nullable Join joinByPredicate(
      String a, Scan outer, Clause.For second, Lookup lookup, List<Clause> rest) {
    if (!(Paths.ofOnly(a, lookup.value()) instanceof Expr key)) {
      return null;
    }
    int at = second.position();
    List<Clause> after = new ArrayList<>();
    for (Expr test : lookup.after()) {
      Expr passing = new Expr.Filter(at, new Expr.Variable(at, second.variable()), test);
      after.add(new Clause.Where(at, Paths.call("exists", passing)));
    }
    return new Join(
        new Loop(a, new Keys(outer, key)),
        new Loop(second.variable(), lookup.keys()),
        Paths.both(after, rest));
  }

  static @Nullable Aggregate aggregate(Expr.Flwor flwor) {
    List<Clause> clauses = flwor.clauses();
    if (clauses.stream().noneMatch(Clause.GroupBy.class::isInstance)
        || !(clauses.getFirst() instanceof Clause.For first && loop(first) instanceof Scan scan)) {
      return null;
    }
    List<Expr> filters = new ArrayList<>(scan.filters());
    Map<String, Expr> values = new HashMap<>();
    values.put(first.variable(), new Expr.ContextItem(first.position()));
    for (int at = 1; at < clauses.size(); at++) {
      switch (clauses.get(at)) {
        case Clause.Where(_, Expr condition)
            when Paths.fromRow(condition, values) instanceof Expr filter ->
            filters.addAll(conjuncts(filter));
        case Clause.Let(_, String name, Expr value)
            when !values.containsKey(name)
                && !mentions(filters, name)
                && !mentions(List.copyOf(values.values()), name)
                && Paths.fromRow(value, values) instanceof Expr fromRow ->
            values.put(name, fromRow);
        case Clause.GroupBy(_, List<String> names)
            when values.keySet().containsAll(names) && Set.copyOf(names).size() == names.size() -> {
          Expr key = Side.keyOf(names.stream().map(values::remove).toList());
          return new Aggregate(
              new Keys(new Scan(scan.rows(), filters), key),
              names,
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

  /** What {@code count(distinct-values(…))} counts. */
  static @Nullable Expr distinctlyCounted(Expr expr) {
    return onlyArgument(expr, "count") instanceof Expr counted
        ? onlyArgument(counted, "distinct-values")
        : null;
  }

  static @Nullable Expr onlyArgument(Expr expr, String function) {
    return expr instanceof Expr.Call(_, String name, List<Expr> arguments)
            && name.equals(function)
            && arguments.size() == 1
        ? arguments.getFirst()
        : null;
  }
}
