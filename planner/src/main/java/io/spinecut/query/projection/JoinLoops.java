package io.spinecut.query.projection;

import io.spinecut.query.logical.Axis;
import io.spinecut.query.logical.Clause;
import io.spinecut.query.logical.Expr;
import io.spinecut.query.logical.Exprs;
import io.spinecut.query.projection.Relation.Scan;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Brings the spellings of a join to one: a look-up, {@code ROWS[filter][key = $row/key]}. A loop or
 * a {@code some} over a path from the root takes its own conditions and its first equalities with
 * the rows in hand as predicates. No condition then meets fewer rows than it did.
 */
final class JoinLoops {
  /** No query can write this variable. */
  private static final String ITEM = "item in hand";

  private JoinLoops() {}

  static Expr asLookups(Expr expr) {
    return asLookups(expr, Map.of());
  }

  /**
   * @param lets what some variables are from another
   */
  private static Expr asLookups(Expr expr, Map<String, Expr> lets) {
    if (asSemiJoin(expr) instanceof Expr other) {
      return asLookups(other, lets);
    }
    if (expr instanceof Expr.Flwor flwor) {
      return flwor(flwor, lets);
    }
    if (expr instanceof Expr.Quantified(int at, boolean every, String name, var source, var test)) {
      var loop = new Clause.For(at, name, null, source);
      List<Clause> clauses = List.of(loop, new Clause.Where(at, test));
      if (!every
          && (isLookup(source) || linked(Relations.withOneConditionEach(clauses), lets) != null)) {
        Expr one = new Expr.NumberLiteral(at, BigDecimal.ONE);
        return Paths.call("exists", asMatches(flwor(new Expr.Flwor(at, clauses, one), lets)));
      }
      return new Expr.Quantified(
          at, every, name, asLookups(source, lets), asLookups(test, after(loop, lets)));
    }
    if (expr instanceof Expr.Comparison(int at, var relation, boolean general, var left, var right)
        && general
        && relation == Expr.Relation.EQUAL) {
      return new Expr.Comparison(
          at, relation, true, asLookups(asSet(left), lets), asLookups(asSet(right), lets));
    }
    if (Exprs.withoutLastPredicate(expr) instanceof Exprs.Filtered(Expr base, Expr first)
        && first instanceof Expr.NumberLiteral
        && isLookup(base)
        && haveOneParent(base)) {
      return new Expr.Filter(expr.position(), asLookups(base, lets), first);
    }
    if (Relations.startsAtRoot(expr)) {
      return Exprs.map(withoutLets(expr, lets), it -> asLookups(it, lets));
    }
    return Exprs.map(expr, it -> asLookups(it, lets));
  }

  /** For {@code some $v in SET satisfies $v = x}, and for a filter on distinct values. Or null. */
  private static @Nullable Expr asSemiJoin(Expr expr) {
    return switch (expr) {
      case Expr.Quantified(int at, boolean every, String name, Expr set, Expr.Comparison test)
          when !every && test.general() && Relations.startsAtRoot(asSet(set)) ->
          Relations.equated(test).stream()
              .filter(it -> it.getFirst() instanceof Expr.Variable own && own.name().equals(name))
              .filter(it -> !Exprs.variables(it.getLast()).contains(name))
              .findFirst()
              .map(it -> new Expr.Comparison(at, test.relation(), true, it.getLast(), set))
              .orElse(null);
      case Expr.Filter(_, Expr values, Expr test) -> distinctAmong(values, test);
      case Expr.Flwor(_, List<Clause> clauses, Expr.Variable result)
          when clauses.size() == 2
              && clauses.getFirst() instanceof Clause.For loop
              && loop.counter() == null
              && loop.variable().equals(result.name())
              && clauses.getLast() instanceof Clause.Where where
              && Paths.ofOnly(loop.variable(), where.condition()) instanceof Expr test ->
          distinctAmong(loop.source(), test);
      default -> null;
    };
  }

  private static @Nullable Expr distinctAmong(Expr values, Expr test) {
    Expr equality = Relations.onlyArgument(test, "not") instanceof Expr inner ? inner : test;
    return Relations.onlyArgument(values, "distinct-values") instanceof Expr path
            && Relations.startsAtRoot(path)
            && Relations.equated(equality).stream()
                .anyMatch(it ->
                    it.getFirst() instanceof Expr.ContextItem
                        && Relations.startsAtRoot(asSet(it.getLast())))
        ? Paths.call("distinct-values", filtered(path, test))
        : null;
  }

  /** A path from the root that {@code =} finds the same values in, or else the expression. */
  static Expr asSet(Expr expr) {
    Expr set = expr;
    if (expr instanceof Expr.Call(_, String name, List<Expr> arguments)
        && name.matches("distinct-values|data")
        && arguments.size() == 1) {
      set = asSet(arguments.getFirst());
    } else if (expr instanceof Expr.Flwor flwor && asPath(flwor) instanceof Expr path) {
      set = path;
    }
    return Relations.startsAtRoot(set) ? set : expr;
  }

  private static @Nullable Expr asPath(Expr.Flwor flwor) {
    List<Clause> clauses = Relations.withOneConditionEach(flwor.clauses());
    if (!(clauses.getFirst() instanceof Clause.For loop
        && loop.counter() == null
        && Relations.scan(loop.source()) != null
        && Exprs.variables(flwor.result()).contains(loop.variable())
        && Paths.ofOnly(loop.variable(), flwor.result()) instanceof Expr value)) {
      return null;
    }
    Expr rows = loop.source();
    for (Clause clause : clauses.subList(1, clauses.size())) {
      if (!(clause instanceof Clause.Where(_, Expr test)
          && Paths.ofOnly(loop.variable(), test) instanceof Expr filter)) {
        return null;
      }
      rows = filtered(rows, filter);
    }
    return Paths.from(rows, Paths.steps(value));
  }

  /** Whether they are children of the root element, or items of the top-level array. */
  private static boolean haveOneParent(Expr rows) {
    return Paths.steps(rows) instanceof List<Expr> steps
        && steps.size() == 3
        && steps.stream()
            .skip(1)
            .allMatch(it -> it instanceof Expr.Step step && step.axis() == Axis.CHILD);
  }

  private static boolean isLookup(Expr expr) {
    return Relations.scan(expr) instanceof Scan scan && Relations.lookup(scan) != null;
  }

  /** Spells out a look-up's value, if a {@code let} has named it. */
  private static Expr withoutLets(Expr path, Map<String, Expr> lets) {
    return Relations.scan(path) instanceof Scan scan
            && Relations.lookup(scan) instanceof Relation.Lookup lookup
            && lookup.value() instanceof Expr.Variable(int at, String name)
            && lets.get(name) instanceof Expr value
            && Inlining.boundIn(path).isEmpty()
        ? replacing(path, at, name, value)
        : path;
  }

  private static Expr replacing(Expr expr, int at, String name, Expr value) {
    return expr instanceof Expr.Variable it && it.position() == at && it.name().equals(name)
        ? Paths.copy(value)
        : Exprs.map(expr, it -> replacing(it, at, name, value));
  }

  /** The rows that pass the conditions of one loop, or else the same loops. */
  private static Expr asMatches(Expr.Flwor flwor) {
    List<Clause> clauses = Relations.withOneConditionEach(flwor.clauses());
    if (!(clauses.getFirst() instanceof Clause.For(int at, String row, _, Expr source))) {
      return flwor;
    }
    Expr rows = source;
    for (Clause clause : clauses.subList(1, clauses.size())) {
      if (!(clause instanceof Clause.Where(_, Expr test)
          && Paths.fromRow(test, Map.of(row, new Expr.ContextItem(at))) instanceof Expr filter)) {
        return flwor;
      }
      rows = filtered(rows, filter);
    }
    return rows;
  }

  private static Expr.Flwor flwor(Expr.Flwor flwor, Map<String, Expr> outer) {
    if (flwor.result() instanceof Expr.Flwor inner
        && inner.clauses().getFirst() instanceof Clause.For loop
        && Relations.scan(loop.source()) != null
        && Stream.concat(flwor.clauses().stream(), inner.clauses().stream())
            .noneMatch(it -> it instanceof Clause.GroupBy || it instanceof Clause.OrderBy)) {
      List<Clause> both = Paths.both(flwor.clauses(), inner.clauses());
      return flwor(new Expr.Flwor(flwor.position(), both, inner.result()), outer);
    }
    List<Clause> clauses = flwor.clauses();
    List<Clause> done = new ArrayList<>();
    Map<String, Expr> lets = outer;
    for (int at = 0; at < clauses.size(); at++) {
      List<Clause> rest = Relations.withOneConditionEach(clauses.subList(at, clauses.size()));
      if (linked(rest, lets) instanceof List<Clause> linked) {
        clauses = Paths.both(clauses.subList(0, at), linked);
      }
      Map<String, Expr> known = lets;
      done.add(clauses.get(at).map(it -> asLookups(it, known)));
      lets = after(clauses.get(at), lets);
    }
    return new Expr.Flwor(flwor.position(), done, asLookups(flwor.result(), lets));
  }

  private static Map<String, Expr> after(Clause clause, Map<String, Expr> lets) {
    Map<String, Expr> known = new HashMap<>(clause instanceof Clause.GroupBy ? Map.of() : lets);
    known.keySet().removeAll(clause.binds());
    known.values().removeIf(it -> !Collections.disjoint(Exprs.variables(it), clause.binds()));
    if (clause instanceof Clause.Let(_, String name, Expr value)
        && Exprs.variables(value) instanceof List<String> used
        && !used.isEmpty()
        && !used.contains(name)
        && Paths.ofOnly(used.getFirst(), value) != null) {
      known.put(name, value);
    }
    return known;
  }

  /** The same clauses with their first as a look-up, or null if it is no join. */
  private static @Nullable List<Clause> linked(List<Clause> clauses, Map<String, Expr> outer) {
    if (!(clauses.getFirst() instanceof Clause.For(int at, String row, var counter, Expr source))
        || counter != null
        || Relations.scan(source) == null
        || !Exprs.variables(source).isEmpty()) {
      return null;
    }
    Map<String, Expr> lets = after(clauses.getFirst(), outer);
    Map<String, Expr> own = new HashMap<>(Map.of(row, new Expr.ContextItem(at)));
    Set<String> inner = new HashSet<>(own.keySet());
    List<Clause> before = new ArrayList<>();
    List<Clause> passed = new ArrayList<>();
    Expr rows = source;
    for (int next = 1; next < clauses.size(); next++) {
      Clause clause = clauses.get(next);
      List<Clause> earlier = clauses.subList(0, next);
      switch (clause) {
        case Clause.Where(_, Expr test) when Collections.disjoint(Exprs.variables(test), inner) ->
            before.add(clause);
        case Clause.Where(_, Expr test) when ofRow(test, own) instanceof Expr filter ->
            rows = filtered(rows, filter);
        case Clause.Where _ -> {
          int end = next;
          for (;
              end < clauses.size()
                  && clauses.get(end) instanceof Clause.Where(_, Expr test)
                  && link(test, own, inner, lets, before) instanceof Expr link;
              end++) {
            rows = filtered(rows, link);
          }
          before.add(new Clause.For(at, row, null, rows));
          before.addAll(passed);
          return end == next ? null : Paths.both(before, clauses.subList(end, clauses.size()));
        }
        case Clause.Let(_, String name, Expr value) when isFresh(name, earlier) -> {
          if (Collections.disjoint(Exprs.variables(value), inner)) {
            before.add(clause);
            lets = after(clause, lets);
          } else if (ofRow(value, own) instanceof Expr path && Forms.isPlainPath(path)) {
            own.put(name, path);
            inner.add(name);
            passed.add(clause);
          } else {
            return null;
          }
        }
        case Clause.For loop
            when loop.counter() == null
                && isFresh(loop.variable(), earlier)
                && Relations.scan(loop.source()) != null
                && Exprs.variables(loop.source()).isEmpty() -> {
          inner.add(loop.variable());
          passed.add(clause);
        }
        default -> {
          return null;
        }
      }
    }
    return null;
  }

  /**
   * An equality of a loop's row and those in hand as a predicate on the first, or else null.
   *
   * @param own what some variables are from the loop's row
   * @param inner those, and the others that are bound after it
   */
  private static @Nullable Expr link(
      Expr test,
      Map<String, Expr> own,
      Set<String> inner,
      Map<String, Expr> lets,
      List<Clause> before) {
    for (List<Expr> sides : Relations.equated(test)) {
      if (test instanceof Expr.Comparison(int at, var relation, boolean general, _, _)
          && ofRow(sides.getFirst(), own) instanceof Expr key
          && Collections.disjoint(Exprs.variables(sides.getLast()), inner)
          && inHand(sides.getLast(), lets, before) instanceof Expr value) {
        return new Expr.Comparison(at, relation, general, key, value);
      }
    }
    return null;
  }

  /** Whether none of some clauses has that name. */
  private static boolean isFresh(String name, List<Clause> clauses) {
    var earlier = new Expr.Flwor(0, clauses, new Expr.Sequence(0, List.of()));
    return !Exprs.variables(earlier).contains(name) && !Inlining.boundIn(earlier).contains(name);
  }

  private static @Nullable Expr ofRow(Expr expr, Map<String, Expr> own) {
    List<String> used = Exprs.variables(expr);
    return !used.isEmpty() && own.keySet().containsAll(used) ? Paths.fromRow(expr, own) : null;
  }

  /** A value of the rows in hand as a predicate can have it, which may take a further clause. */
  private static @Nullable Expr inHand(Expr value, Map<String, Expr> lets, List<Clause> before) {
    int at = value.position();
    if (value instanceof Expr.Variable(_, String name) && lets.get(name) instanceof Expr named) {
      return Paths.copy(named);
    }
    if (!Exprs.usesContextItem(value)) {
      return Exprs.variables(value).isEmpty() ? null : value;
    }
    if (Exprs.usesPosition(value)) {
      return null;
    }
    if (before.stream().noneMatch(it -> it.binds().contains(ITEM))) {
      before.add(new Clause.Let(at, ITEM, new Expr.ContextItem(at)));
    }
    return Paths.from(new Expr.Variable(at, ITEM), Paths.steps(Paths.normalized(value)));
  }

  private static Expr filtered(Expr rows, Expr test) {
    return new Expr.Filter(test.position(), rows, Relations.conjuncts(test).getFirst());
  }
}
