package io.spinecut.query.projection;

import io.spinecut.query.logical.Clause;
import io.spinecut.query.logical.Expr;
import io.spinecut.query.logical.Exprs;
import io.spinecut.query.projection.Relation.Scan;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Makes one loop of two where the second goes down from the first's node. {@code for $a in //t, $b
 * in $a/p} becomes {@code for $b in //t/p}, and {@code $a/@lang} then {@code $b/../@lang}.
 */
final class NestedLoops {
  private final String outer;
  private final Expr.Variable row;
  private final List<Expr> back;
  private boolean goesBack;

  private NestedLoops(String outer, Expr.Variable row, List<Expr> back) {
    this.outer = outer;
    this.row = row;
    this.back = back;
  }

  /**
   * Wherever they stand.
   *
   * @param keepsOrder whether to leave loops whose owners may lie inside one another, since one
   *     loop has their tuples in another order
   */
  static Expr merged(Expr written, boolean keepsOrder) {
    Expr expr = Exprs.map(written, it -> merged(it, keepsOrder));
    return expr instanceof Expr.Flwor flwor ? mergedFrom(flwor, 0, keepsOrder) : expr;
  }

  private static Expr.Flwor mergedFrom(Expr.Flwor flwor, int at, boolean keepsOrder) {
    if (at == flwor.clauses().size()) {
      return flwor;
    }
    return mergedAt(flwor, at, keepsOrder) instanceof Expr.Flwor merged
        ? mergedFrom(merged, at, keepsOrder)
        : mergedFrom(flwor, at + 1, keepsOrder);
  }

  /** What stands between the loops filters the first's path, or is bound after the second. */
  private static Expr.@Nullable Flwor mergedAt(Expr.Flwor flwor, int first, boolean keepsOrder) {
    List<Clause> clauses = flwor.clauses();
    if (!(clauses.get(first) instanceof Clause.For outer
        && outer.counter() == null
        && Relations.scan(outer.source()) instanceof Scan scan
        && Relations.lookup(scan) == null
        && !(keepsOrder && Paths.descends(Relations.steps(outer.source()))))) {
      return null;
    }
    List<Expr> owners = Relations.steps(outer.source());
    Map<String, Expr> values = new HashMap<>();
    values.put(outer.variable(), new Expr.ContextItem(outer.position()));
    List<Clause> lets = new ArrayList<>();
    for (int at = first + 1; at < clauses.size(); at++) {
      switch (clauses.get(at)) {
        case Clause.Where(_, Expr test) when Paths.fromRow(test, values) instanceof Expr filter ->
            owners = Paths.filtered(owners, Relations.conjuncts(filter));
        case Clause.Let let
            when !values.containsKey(let.variable())
                && Paths.fromRow(let.value(), values) instanceof Expr value
                && Forms.cannotFail(value) -> {
          // It then misses the owners that have no rows.
          values.put(let.variable(), value);
          lets.add(let);
        }
        case Clause.For inner
            when inner.counter() == null
                && !values.containsKey(inner.variable())
                && Paths.fromRow(inner.source(), values) instanceof Expr down
                && lets.stream().noneMatch(it -> mentions(it, inner.variable())) -> {
          List<Clause> after = clauses.subList(at + 1, clauses.size());
          var rest = new Expr.Flwor(flwor.position(), after, flwor.result());
          return merged(outer, owners, inner, Paths.steps(down), lets, rest)
                  instanceof Expr.Flwor one
              ? new Expr.Flwor(
                  flwor.position(),
                  Paths.both(clauses.subList(0, first), one.clauses()),
                  one.result())
              : null;
        }
        default -> {
          return null;
        }
      }
    }
    return null;
  }

  private static boolean mentions(Clause clause, String variable) {
    return clause instanceof Clause.Let let && Exprs.variables(let.value()).contains(variable);
  }

  private static Expr.@Nullable Flwor merged(
      Clause.For outer,
      List<Expr> owners,
      Clause.For inner,
      List<Expr> down,
      List<Clause> lets,
      Expr.Flwor rest) {
    Set<String> rebound = Inlining.boundIn(rest);
    if (!Paths.bare(down).stream().allMatch(Paths::goesDown)
        || rebound.contains(outer.variable())) {
      return null;
    }
    int at = inner.position();
    List<Clause> clauses = new ArrayList<>();
    // No query can write this name. The row stays at hand after a group by its own value.
    boolean isRenamed = rebound.contains(inner.variable());
    var row = new Expr.Variable(at, isRenamed ? "row " + inner.variable() : inner.variable());
    clauses.add(new Clause.For(at, row.name(), null, Paths.joined(Paths.both(owners, down))));
    if (isRenamed) {
      clauses.add(new Clause.Let(at, inner.variable(), row));
    }
    var loops = new NestedLoops(outer.variable(), row, Reach.back(Paths.bare(owners), down));
    boolean isGrouped = false;
    for (Clause clause : Paths.both(lets, rest.clauses())) {
      isGrouped |= clause instanceof Clause.GroupBy;
      boolean ofOne = !isGrouped;
      clauses.add(clause.map(it -> loops.fromRow(it, ofOne)));
    }
    var merged = new Expr.Flwor(at, clauses, loops.fromRow(rest.result(), !isGrouped));
    // A build checks that owners don't nest if it stores a path to them, or what filters them.
    boolean hasOneOwner =
        !Paths.descends(down)
            || !Paths.descends(owners)
            || loops.goesBack
            || !((Expr.Step) owners.getLast()).predicates().isEmpty();
    return hasOneOwner && !Exprs.variables(merged).contains(outer.variable()) ? merged : null;
  }

  /**
   * @param ofOne whether the variables have one tuple's nodes, and not a group's
   */
  private Expr fromRow(Expr expr, boolean ofOne) {
    int at = expr.position();
    if (expr instanceof Expr.Path(_, Expr start, Expr right) && isOuter(start)) {
      Expr onward = fromRow(right, ofOne);
      if (right instanceof Expr.Step) {
        goesBack = true;
        return new Expr.Path(at, Paths.from(row, back), onward);
      }
      if (ofOne && Paths.startingAt(back, onward) instanceof Expr lifted) {
        goesBack |= Exprs.usesContextItem(lifted);
        return new Expr.Path(at, row, lifted);
      }
    }
    if (Relations.onlyArgument(expr, "count") instanceof Expr counted && isOuter(counted)) {
      return Paths.call("count", row);
    }
    boolean groups =
        expr instanceof Expr.Flwor flwor
            && flwor.clauses().stream().anyMatch(Clause.GroupBy.class::isInstance);
    return Exprs.map(expr, it -> fromRow(it, ofOne && !groups));
  }

  private boolean isOuter(Expr expr) {
    return expr instanceof Expr.Variable variable && variable.name().equals(outer);
  }
}
