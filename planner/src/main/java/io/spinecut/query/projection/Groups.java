package io.spinecut.query.projection;

import io.spinecut.query.logical.Clause;
import io.spinecut.query.logical.Expr;
import io.spinecut.query.logical.Exprs;
import io.spinecut.query.projection.Coverage.Scope;
import io.spinecut.query.projection.Coverage.Shape;
import io.spinecut.query.projection.DistinctCount.Way;
import io.spinecut.query.projection.Projection.Part;
import io.spinecut.query.projection.Relation.Aggregate;
import io.spinecut.tree.VersionNames;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The part of a {@link ProjectionRewrite} that turns a {@code group by} into a loop over parents.
 */
final class Groups {
  /** No query can write these variables. */
  private static final String GROUP = "projected group";

  private static final String PART = "projected part";
  private static final String ROWS = "projected rows";

  /** With more values in one node's set, a query runs twice, and costs more than on the source. */
  private static final int MOST_IN_SET = 4_096;

  private final ProjectionRewrite rewrite;
  private final Coverage coverage;
  private final Routes routes;
  private final Joins joins;
  private final Projection projection;

  /** The distinct counts that have become counts of children. */
  private final Set<Expr> counted = Collections.newSetFromMap(new IdentityHashMap<>());

  Groups(ProjectionRewrite rewrite, Coverage coverage, Routes routes, Joins joins) {
    this.joins = joins;
    this.rewrite = rewrite;
    this.coverage = coverage;
    this.routes = routes;
    projection = routes.projection();
  }

  boolean hasCounted(Expr expr) {
    return counted.contains(expr);
  }

  /** Null if it stays a {@code group by}, of the projection's rows. */
  @Nullable Shape read(Expr.Flwor flwor, Aggregate aggregate, Part part, Scope outer) {
    // Such a key is bound as a plain number, which is never refused for being a version.
    Coverage.require(
        projection.respelledKeys() == 0
            || projection.definition().namesInKey().stream().noneMatch(VersionNames::matches));
    if (Exprs.contains(
        flwor, it -> it instanceof Expr.Call call && call.name().matches("median|quantile"))) {
      // Only a group by has those. It finds each key's rows together, so a group is sent once.
      rewrite.useKey();
      return null;
    }
    rewrite.check(aggregate.keys().scan().filters(), part, outer);
    int countedBefore = counted.size();
    List<Clause> counts = counts(DistinctCount.allIn(flwor, aggregate), part, outer);
    boolean hasCounts = counted.size() > countedBefore;
    // A group has its rows in document order, and so their members unless rows lie in rows.
    boolean isInOrder = part.side().isFlat() && part.side().counted() == null;
    Shape rows = isInOrder ? rewrite.rowsOf(part).severalInOrder() : rewrite.rowsOf(part);
    Scope scope = outer.inLoop();
    Shape key =
        aggregate.variables().size() == 1
            ? joins.keyOf(part, new Expr.Variable(flwor.position(), PART))
            : Shape.VALUES;
    for (String variable : aggregate.variables()) {
      scope = scope.with(variable, key);
    }
    for (Map.Entry<String, Expr> it : aggregate.values().entrySet()) {
      Shape value = coverage.bound(it.getKey(), it.getValue(), outer.at(rows));
      scope = scope.with(it.getKey(), value.from(rows));
    }
    rewrite.useKey();
    rewrite.replace(flwor, () -> overGroups(flwor, aggregate, part, hasCounts, counts));
    Shape items = coverage.flwor(aggregate.rest(), flwor.result(), scope, false);
    if (items.items() == Coverage.Items.VALUES) {
      return items;
    }
    // Each of a row's words has its own copy of the row, so no node may leave the group.
    Coverage.require(part.side().words() == null);
    // The nodes of all groups come from several rows, and lie in the order of their keys.
    return items.several();
  }

  /**
   * Replaces those that the projection has a level for, and gives the bindings that this needs.
   * Sets of values are far dearer, so with no such level a projection serves only if it has all
   * columns, and so was asked for by a user.
   */
  private List<Clause> counts(List<DistinctCount> all, Part own, Scope scope) {
    List<Clause> lets = new ArrayList<>();
    boolean hasLevel = false;
    for (DistinctCount count : all) {
      if (ofChildren(count, own, scope) instanceof Expr number) {
        hasLevel = true;
        counted.add(count.call());
        if (count.hasConditions()) {
          // It stays in place, so that they meet no rows of the groups that the query drops.
          rewrite.replace(count.call(), () -> number);
        } else {
          int at = count.call().position();
          String name = "projected count " + lets.size();
          lets.add(new Clause.Let(at, name, number));
          rewrite.replace(count.call(), () -> new Expr.Variable(at, name));
        }
      }
    }
    Coverage.require(
        all.isEmpty() || hasLevel || (own.side().isWide() && own.mostRows() <= MOST_IN_SET));
    return lets;
  }

  private @Nullable Expr ofChildren(DistinctCount count, Part own, Scope scope) {
    for (Way way : count.ways()) {
      for (Part part : projection.parts()) {
        Side side = part.side();
        if (side.hasRows(way.keys().scan().rows())
            && side.hasKey(way.keys().key())
            && side.counted() instanceof Key key
            && key.is(way.value())) {
          List<Expr> filters = way.keys().scan().filters();
          rewrite.check(filters, part, scope);
          Expr children =
              from(GROUP, Paths.both(routes.toPart(part), routes.toValues(part, filters)));
          Expr number = Paths.call("count", children);
          return way.tested() instanceof Expr path
              ? afterTesting(path, own, scope, number)
              : number;
        }
      }
    }
    return null;
  }

  /** The same number, for which a path from the group's own rows has to be evaluated. */
  private Expr afterTesting(Expr path, Part own, Scope scope, Expr number) {
    int at = number.position();
    var _ = coverage.of(path, scope.at(rewrite.rowsOf(own)));
    Expr passing = new Expr.SimpleMap(at, new Expr.Variable(at, ROWS), path);
    return new Expr.If(
        at,
        ProjectionRewrite.evaluating(passing),
        number,
        new Expr.NumberLiteral(at, BigDecimal.ZERO));
  }

  private Expr from(String variable, List<Expr> steps) {
    Expr start = new Expr.Variable(routes.at(), variable);
    return steps.isEmpty() ? start : Paths.from(start, steps);
  }

  private Expr overGroups(
      Expr.Flwor flwor, Aggregate aggregate, Part part, boolean hasCounts, List<Clause> counts) {
    int at = flwor.position();
    Expr rows = new Expr.Variable(at, ROWS);
    List<Expr> filters = aggregate.keys().scan().filters();
    List<Clause> clauses = new ArrayList<>();
    List<Expr> groups = Paths.steps(rewrite.groups());
    List<Expr> toPart = routes.toPart(part);
    if (!hasCounts) {
      clauses.add(new Clause.For(at, PART, null, Paths.joined(Paths.both(groups, toPart))));
    } else {
      clauses.add(new Clause.For(at, GROUP, null, Paths.joined(Paths.filtered(groups, toPart))));
      clauses.add(new Clause.Let(at, PART, from(GROUP, toPart)));
    }
    clauses.add(new Clause.Let(at, ROWS, from(PART, routes.toRows(part, filters))));
    if (!filters.isEmpty()) {
      clauses.add(new Clause.Where(at, Paths.call("exists", rows)));
    }
    List<Key> keys = part.side().keys();
    for (int index = 0; index < keys.size(); index++) {
      if (keys.get(index).kind() == Key.Kind.WORD) {
        // The rows that have no word are kept only for the errors of their filters.
        clauses.add(new Clause.Where(at, Paths.call("exists", valueOfKey(part, index))));
      }
    }
    clauses.addAll(counts);
    new TreeMap<>(aggregate.values())
        .forEach((name, value) -> {
          if (Forms.isPlainPath(value)) {
            clauses.add(new Clause.Let(at, name, Paths.from(rows, Paths.steps(value))));
          } else {
            // A group by evaluates it, even where nothing uses it.
            clauses.add(new Clause.Let(at, name, new Expr.SimpleMap(at, rows, value)));
            clauses.add(
                new Clause.Where(at, ProjectionRewrite.evaluating(new Expr.Variable(at, name))));
          }
        });
    for (int index = 0; index < aggregate.variables().size(); index++) {
      clauses.add(new Clause.Let(at, aggregate.variables().get(index), valueOfKey(part, index)));
    }
    clauses.addAll(aggregate.rest());
    return new Expr.Flwor(at, clauses, flwor.result());
  }

  private Expr valueOfKey(Part part, int index) {
    int at = routes.at();
    Expr key = from(PART, Paths.steps(routes.key(part, index)));
    return projection.isRespelled(index)
        ? new Expr.Path(at, key, Paths.call("number", new Expr.ContextItem(at)))
        : Paths.call("data", key);
  }
}
