package io.spinecut.query.projection;

import io.spinecut.query.logical.Clause;
import io.spinecut.query.logical.Expr;
import io.spinecut.query.logical.Exprs;
import io.spinecut.query.logical.Program;
import io.spinecut.query.projection.Coverage.Items;
import io.spinecut.query.projection.Coverage.Scope;
import io.spinecut.query.projection.Coverage.Shape;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Turns a query on a document into one on its projection, where a group is a parent. That gives the
 * same answer, and fails if the query does, though with an error about the wrong document.
 */
public final class ProjectionRewrite {
  /** No query can write these variables. */
  private static final String GROUP = "projected group";

  private static final String ROWS = "projected rows";

  private final Projection projection;
  private final IdentityHashMap<Expr, Expr> replacements = new IdentityHashMap<>();

  private ProjectionRewrite(Projection projection) {
    this.projection = projection;
  }

  /** Empty unless the projection has all that the query reads of its document. */
  public static Optional<Program> apply(Program query, Projection projection) {
    var rewrite = new ProjectionRewrite(projection);
    try {
      var _ = new Coverage(rewrite::read).shown(query.body(), new Scope(Shape.DOCUMENT, Map.of()));
    } catch (Coverage.NotCovered _) {
      return Optional.empty();
    }
    return rewrite.replacements.isEmpty() || !query.functions().isEmpty()
        ? Optional.empty()
        : Optional.of(new Program(List.of(), rewrite.replaced(query.body())));
  }

  private Expr replaced(Expr expr) {
    return Exprs.map(replacements.getOrDefault(expr, expr), this::replaced);
  }

  private @Nullable Shape read(Expr expr, Scope scope, Coverage coverage) {
    Definition definition = projection.definition();
    if (expr instanceof Expr.Flwor flwor
        && KeyedRows.ofGroups(flwor, definition) instanceof KeyedRows.Grouping grouping) {
      check(grouping.rows(), scope, coverage);
      replacements.put(expr, overGroups(flwor, grouping));
      return coverage.flwor(grouping.rest(), flwor.result(), grouped(grouping, scope, coverage));
    }
    if (onlyArgument(expr, "count") instanceof Expr counted
        && onlyArgument(counted, "distinct-values") instanceof Expr keys
        && KeyedRows.ofKeys(keys, definition) instanceof KeyedRows rows) {
      check(rows, scope, coverage);
      replacements.put(expr, countOfGroups(expr.position(), rows));
      return Shape.VALUES;
    }
    return null;
  }

  private static @Nullable Expr onlyArgument(Expr expr, String function) {
    return expr instanceof Expr.Call(_, String name, List<Expr> arguments)
            && name.equals(function)
            && arguments.size() == 1
        ? arguments.getFirst()
        : null;
  }

  private Shape rows() {
    return new Shape(Items.ROWS, projection.columns(), true);
  }

  private void check(KeyedRows rows, Scope scope, Coverage coverage) {
    rows.filters().forEach(it -> coverage.condition(it, scope.at(rows())));
  }

  private Scope grouped(KeyedRows.Grouping grouping, Scope outer, Coverage coverage) {
    Scope scope = outer.with(grouping.key(), Shape.VALUES);
    for (Map.Entry<String, Expr> value : grouping.values().entrySet()) {
      scope =
          scope.with(value.getKey(), coverage.of(value.getValue(), outer.at(rows())).from(rows()));
    }
    return scope;
  }

  private Expr overGroups(Expr.Flwor flwor, KeyedRows.Grouping grouping) {
    int at = flwor.position();
    Expr group = new Expr.Variable(at, GROUP);
    Expr rows = new Expr.Variable(at, ROWS);
    List<Expr> filters = grouping.rows().filters();
    List<Clause> clauses = new ArrayList<>();
    clauses.add(new Clause.For(at, GROUP, null, projection.groups(at, List.of())));
    clauses.add(new Clause.Let(at, ROWS, from(group, projection.rows(at, filters))));
    if (!filters.isEmpty()) {
      clauses.add(new Clause.Where(at, call("exists", rows)));
    }
    Expr key = from(group, Paths.steps(grouping.rows().key()));
    clauses.add(new Clause.Let(at, grouping.key(), call("data", key)));
    new TreeMap<>(grouping.values())
        .forEach((name, value) ->
            clauses.add(
                new Clause.Let(
                    at,
                    name,
                    value instanceof Expr.ContextItem ? rows : from(rows, Paths.steps(value)))));
    clauses.addAll(grouping.rest());
    return new Expr.Flwor(at, clauses, flwor.result());
  }

  /** The group of the rows without a key has no column of it, but the filters may fail there. */
  private Expr countOfGroups(int at, KeyedRows rows) {
    List<Expr> predicates = new ArrayList<>();
    if (!rows.filters().isEmpty()) {
      predicates.add(call("exists", Paths.joined(projection.rows(at, rows.filters()))));
    }
    predicates.add(call("exists", rows.key()));
    return call("count", projection.groups(at, predicates));
  }

  private static Expr from(Expr start, List<Expr> steps) {
    List<Expr> all = new ArrayList<>(List.of(start));
    all.addAll(steps);
    return Paths.joined(all);
  }

  private static Expr call(String function, Expr argument) {
    return new Expr.Call(argument.position(), function, List.of(argument));
  }
}
