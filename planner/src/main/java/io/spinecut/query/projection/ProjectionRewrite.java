package io.spinecut.query.projection;

import io.spinecut.query.logical.Clause;
import io.spinecut.query.logical.Expr;
import io.spinecut.query.logical.Exprs;
import io.spinecut.query.logical.Lazier;
import io.spinecut.query.logical.Program;
import io.spinecut.query.logical.Refusal;
import io.spinecut.query.projection.Coverage.Scope;
import io.spinecut.query.projection.Coverage.Shape;
import io.spinecut.query.projection.Projection.Part;
import io.spinecut.query.projection.Relation.Aggregate;
import io.spinecut.query.projection.Relation.Keys;
import io.spinecut.query.projection.Relation.Scan;
import io.spinecut.tree.VersionNames;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Turns a query on a document into one on its projection, where a group is a parent and a join is a
 * step to a sibling. That gives the same answer, and fails if the query does, though with an error
 * about the wrong document.
 *
 * <p>Whether strings are misleading depends on all the values that reach a comparison. So each
 * condition still meets exactly the rows that it meets in the query.
 */
public final class ProjectionRewrite {
  /** No query can write these variables. */
  private static final String GROUP = "projected group";

  private static final String ROWS = "projected rows";

  /** With more values in one node's set, a query runs twice, and costs more than on the source. */
  private static final int MOST_IN_SET = 4_096;

  private final Projection projection;
  private final Routes routes;
  private final Coverage coverage = new Coverage(this::read);

  /** In the order in which they are tried for rows that both sides have. */
  private final List<Part> parts;

  /** They are made last, once all the guards are known. */
  private final IdentityHashMap<Expr, Supplier<Expr>> replacements = new IdentityHashMap<>();

  /**
   * Conditions on a group that always hold, and evaluate a join's filters on unmatched rows too.
   */
  private final List<Expr> guards = new ArrayList<>();

  private final IdentityHashMap<Side, ColumnUses> uses = new IdentityHashMap<>();

  /** Counts of the projection's own keys, which read no row's copy of them. */
  private final Set<Expr> keyCounts = Collections.newSetFromMap(new IdentityHashMap<>());

  private final Joins joins;

  /** What the query shows the items of. */
  private final Set<Expr> listed = Collections.newSetFromMap(new IdentityHashMap<>());

  private boolean usesKey;

  private ProjectionRewrite(Projection projection, List<Part> parts, int at) {
    this.projection = projection;
    this.parts = parts;
    routes = new Routes(projection, at);
    joins = new Joins(this, coverage, routes);
  }

  /** Empty unless the query uses the key, and the projection has all that it reads. */
  public static Optional<Program> apply(Program query, Projection projection) {
    return of(query, projection).map(Rewritten::query);
  }

  /** A query on a projection, and its sides with just the columns that are read. */
  record Rewritten(Program query, List<Side> narrowed) {}

  static Optional<Rewritten> of(Program query, Projection projection) {
    Expr body = JoinLoops.asLookups(Inlining.bodyOf(query));
    if (Ancestry.isRead(body) || hasUnseenSort(body)) {
      return Optional.empty();
    }
    List<Part> parts = projection.parts();
    return attempt(body, projection, parts)
        .or(() ->
            parts.size() == 1 ? Optional.empty() : attempt(body, projection, parts.reversed()));
  }

  /** The source may run again without such a sort, and then gives no hint about it. */
  private static boolean hasUnseenSort(Expr body) {
    try {
      return sorts(body) > 0
          && sorts(Lazier.of(new Program(List.of(), body), Lazier.Reach.ONLY_USE).body())
              < sorts(body);
    } catch (Refusal _) {
      return true;
    }
  }

  private static long sorts(Expr expr) {
    List<Clause> clauses = expr instanceof Expr.Flwor flwor ? flwor.clauses() : List.of();
    return clauses.stream().filter(Clause.OrderBy.class::isInstance).count()
        + Exprs.operands(expr).stream().mapToLong(ProjectionRewrite::sorts).sum();
  }

  private static Optional<Rewritten> attempt(Expr body, Projection projection, List<Part> parts) {
    var rewrite = new ProjectionRewrite(projection, parts, body.position());
    rewrite.listed.add(RowOrder.listedBy(body));
    try {
      var _ = rewrite.coverage.shown(body, new Scope(Shape.DOCUMENT, Map.of()));
    } catch (Coverage.NotCovered _) {
      return Optional.empty();
    }
    if (!rewrite.usesKey) {
      return Optional.empty();
    }
    List<Side> narrowed =
        projection.parts().stream()
            .map(it -> it.side().naming(rewrite.usesOf(it).paths()))
            .toList();
    return Optional.of(new Rewritten(new Program(List.of(), rewrite.replaced(body)), narrowed));
  }

  private ColumnUses usesOf(Part part) {
    return uses.computeIfAbsent(part.side(), _ -> new ColumnUses());
  }

  Shape rowsOf(Part part) {
    return Shape.rowsOf(part, part.rowColumns(), usesOf(part));
  }

  /** The other is made last, and has its own parts replaced in turn. */
  void replace(Expr expr, Supplier<Expr> other) {
    replacements.put(expr, other);
  }

  /** Notes that the query steps from rows to those of a side, whose filters all its rows meet. */
  void joinTo(Part part, List<Expr> filters) {
    usesKey = true;
    if (!filters.isEmpty()) {
      guards.add(
          evaluating(Paths.joined(Paths.both(routes.toPart(part), routes.toRows(part, filters)))));
    }
  }

  private Expr replaced(Expr expr) {
    return replacements.get(expr) instanceof Supplier<Expr> other
        ? replaced(other.get())
        : Exprs.map(expr, this::replaced);
  }

  private @Nullable Shape read(Expr expr, Scope scope) {
    if (keyCounts.contains(expr)) {
      return Shape.VALUES;
    }
    if (Total.usedBy(expr) instanceof Total.Use use && isStored(expr, use, scope)) {
      return Shape.VALUES;
    }
    if (joins.read(expr, scope) instanceof Shape joined) {
      return joined;
    }
    Scan scan = Relations.scan(expr);
    if (!scope.isOutermost()) {
      return null;
    }
    if (expr instanceof Expr.Flwor flwor) {
      if (listed.contains(flwor) && joins.listing(flwor, scope) instanceof Shape rows) {
        return rows;
      }
      if (!(Relations.aggregate(flwor) instanceof Aggregate aggregate)) {
        return joins.pairs(flwor, null, scope);
      }
      return partOf(aggregate.keys()) instanceof Part part
          ? groups(flwor, aggregate, part, scope)
          : keysByGroup(flwor, aggregate, scope);
    }
    if (Relations.onlyArgument(expr, "count") instanceof Expr.Flwor counted) {
      return joins.pairs(counted, expr, scope);
    }
    if (Relations.distinctlyCounted(expr) instanceof Expr values) {
      return countOfKeys(expr, values, scope);
    }
    return scan == null
        ? null
        : parts.stream()
            .filter(it -> it.side().hasRows(scan.rows()))
            .findFirst()
            .map(it -> rows(expr, scan, it, scope))
            .orElse(null);
  }

  /** If it is, the call is replaced by the sum of that column. */
  private boolean isStored(Expr call, Total.Use use, Scope scope) {
    Shape rows =
        use.start() instanceof Expr.Variable(_, String name)
            ? scope.variables().get(name)
            : scope.item();
    Total total = use.total();
    if (rows == null
        || !(rows.part() instanceof Part part)
        || (part.side().named() instanceof ColumnPaths named && !named.totals().contains(total))
        || !(rows.columns().contains(total.column(true))
            || (!rows.ofSeveralRows() && rows.columns().contains(total.column(false))))) {
      return false;
    }
    usesOf(part).need(total);
    Expr column = Paths.from(use.start(), List.of(total.column(true).step(call.position())));
    replacements.put(call, () -> Paths.call("sum", column));
    return true;
  }

  @Nullable Part partOf(Keys keys) {
    return parts.stream()
        .filter(it -> it.side().hasRows(keys.scan().rows()) && it.side().hasKey(keys.key()))
        .findFirst()
        .orElse(null);
  }

  void check(List<Expr> filters, Part part, Scope scope) {
    Shape stored = new Shape(Coverage.Items.ROWS, part.columns(), null);
    filters.forEach(
        it -> coverage.condition(it, scope.at(Ancestry.isRead(it) ? stored : rowsOf(part))));
  }

  /** The steps from the document to what each group has of a side. */
  private List<Expr> toParts(Part part) {
    return Paths.both(Paths.steps(routes.groups(guards)), routes.toPart(part));
  }

  Shape rows(Expr expr, Scan scan, Part part, Scope scope) {
    check(scan.filters(), part, scope);
    replacements.put(
        expr, () -> Paths.joined(Paths.both(toParts(part), routes.toRows(part, scan.filters()))));
    return rowsOf(part);
  }

  private @Nullable Shape groups(Expr.Flwor flwor, Aggregate aggregate, Part part, Scope outer) {
    // Such a key is bound as a plain number, which is never refused for being a version.
    Coverage.require(
        !projection.hasRespelledKeys()
            || projection.definition().namesInKey().stream().noneMatch(VersionNames::matches));
    Coverage.require(
        part.mostRows() <= MOST_IN_SET
            || Relations.distinctCounts(aggregate, flwor.result()).isEmpty());
    if (Exprs.contains(
        flwor, it -> it instanceof Expr.Call call && call.name().matches("median|quantile"))) {
      // Only a group by has those. It finds each key's rows together, so a group is sent once.
      usesKey = true;
      return null;
    }
    check(aggregate.keys().scan().filters(), part, outer);
    Shape rows = rowsOf(part);
    Shape key = joins.keyOf(part, new Expr.Variable(flwor.position(), GROUP));
    Scope scope = outer.with(aggregate.variable(), key).inLoop();
    for (Map.Entry<String, Expr> it : aggregate.values().entrySet()) {
      Shape value = coverage.bound(it.getKey(), it.getValue(), outer.at(rows));
      scope = scope.with(it.getKey(), value.from(rows));
    }
    usesKey = true;
    replacements.put(flwor, () -> overGroups(flwor, aggregate, part));
    return coverage.flwor(aggregate.rest(), flwor.result(), scope, false);
  }

  private Expr overGroups(Expr.Flwor flwor, Aggregate aggregate, Part part) {
    int at = flwor.position();
    Expr group = new Expr.Variable(at, GROUP);
    Expr rows = new Expr.Variable(at, ROWS);
    List<Expr> filters = aggregate.keys().scan().filters();
    List<Clause> clauses = new ArrayList<>();
    clauses.add(new Clause.For(at, GROUP, null, Paths.joined(toParts(part))));
    clauses.add(new Clause.Let(at, ROWS, Paths.from(group, routes.toRows(part, filters))));
    if (!filters.isEmpty()) {
      clauses.add(new Clause.Where(at, Paths.call("exists", rows)));
    }
    Expr key = Paths.from(group, Paths.steps(routes.key(part)));
    Expr number = new Expr.Path(at, key, Paths.call("number", new Expr.ContextItem(at)));
    clauses.add(
        new Clause.Let(
            at,
            aggregate.variable(),
            projection.hasRespelledKeys() ? number : Paths.call("data", key)));
    new TreeMap<>(aggregate.values())
        .forEach((name, value) -> {
          if (Relations.cannotFail(value)) {
            clauses.add(new Clause.Let(at, name, Paths.from(rows, Paths.steps(value))));
          } else {
            // A group by evaluates it, even where nothing uses it.
            clauses.add(new Clause.Let(at, name, new Expr.SimpleMap(at, rows, value)));
            clauses.add(new Clause.Where(at, evaluating(new Expr.Variable(at, name))));
          }
        });
    clauses.addAll(aggregate.rest());
    return new Expr.Flwor(at, clauses, flwor.result());
  }

  /**
   * Groups by a second key that only count the projection's keys. Each of those has its own
   * distinct second keys, so the groups have only to add up.
   */
  private @Nullable Shape keysByGroup(Expr.Flwor flwor, Aggregate aggregate, Scope outer) {
    IdentityHashMap<Expr, Expr> counts = Relations.distinctCounts(aggregate, flwor.result());
    Scan scan = aggregate.keys().scan();
    Expr rest = new Expr.Flwor(0, aggregate.rest(), flwor.result());
    Set<String> members = aggregate.values().keySet();
    if (counts.isEmpty()
        || !(partOf(new Keys(scan, counts.values().iterator().next())) instanceof Part part)
        || !counts.values().stream().allMatch(part.side()::hasKey)
        || !aggregate.values().values().stream().allMatch(Relations::cannotFail)
        || Exprs.variables(rest).stream().filter(members::contains).count() != counts.size()
        || !Collections.disjoint(Inlining.boundIn(rest), members)
        || aggregate.rest().stream().anyMatch(Clause.GroupBy.class::isInstance)) {
      return null;
    }
    check(scan.filters(), part, outer);
    Expr second = aggregate.keys().key();
    boolean followsFromKey = part.side().determines(second);
    Shape owner =
        followsFromKey ? Shape.rowsOf(part, part.columns(), new ColumnUses()) : rowsOf(part);
    var _ = coverage.values(second, outer.at(owner));
    Coverage.require(!coverage.mayBeTime(second));
    Expr total = Paths.call("sum", new Expr.Variable(flwor.position(), ROWS));
    keyCounts.addAll(counts.keySet());
    counts.keySet().forEach(it -> replacements.put(it, () -> total));
    usesKey = true;
    replacements.put(
        flwor,
        () ->
            followsFromKey
                ? overOwnKeys(flwor, aggregate, part)
                : overSecondKeys(flwor, aggregate, part));
    Scope scope = outer.with(aggregate.variable(), Shape.VALUES).inLoop();
    for (Map.Entry<String, Expr> it : aggregate.values().entrySet()) {
      Shape rows = rowsOf(part);
      scope = scope.with(it.getKey(), coverage.of(it.getValue(), outer.at(rows)).several());
    }
    return coverage.flwor(aggregate.rest(), flwor.result(), scope, false);
  }

  /** Where the second key is computed from the first, a group has only one. */
  private Expr overOwnKeys(Expr.Flwor flwor, Aggregate aggregate, Part part) {
    int at = flwor.position();
    Expr group = new Expr.Variable(at, GROUP);
    Expr rows = Paths.joined(routes.toRows(part, aggregate.keys().scan().filters()));
    Expr groups = Paths.joined(Paths.filtered(toParts(part), List.of(Paths.call("exists", rows))));
    Expr keyed = new Expr.Filter(at, group, Paths.call("exists", routes.key(part)));
    List<Clause> clauses =
        List.of(
            new Clause.For(at, GROUP, null, groups),
            new Clause.Let(at, ROWS, Paths.call("count", keyed)),
            new Clause.Let(
                at, aggregate.variable(), Paths.from(group, List.of(aggregate.keys().key()))),
            new Clause.GroupBy(at, List.of(aggregate.variable())));
    return new Expr.Flwor(at, Paths.both(clauses, aggregate.rest()), flwor.result());
  }

  /** It fails if a row lacks a second key, whose group would be lost, or has several. */
  private Expr overSecondKeys(Expr.Flwor flwor, Aggregate aggregate, Part part) {
    int at = flwor.position();
    Expr group = new Expr.Variable(at, GROUP);
    Expr second = aggregate.keys().key();
    List<Expr> rows = routes.toRows(part, aggregate.keys().scan().filters());
    Expr isOdd =
        new Expr.Comparison(
            at, Expr.Relation.NOT_EQUAL, true, Paths.call("count", second), number(at, "1"));
    if (Exprs.namesNodes(second) && !projection.isXml()) {
      Expr isNull =
          new Expr.Comparison(
              at,
              Expr.Relation.EQUAL,
              true,
              Paths.call("json-type", second),
              new Expr.StringLiteral(at, "null"));
      isOdd = new Expr.Or(at, isOdd, isNull);
    }
    Expr divisor =
        new Expr.If(
            at,
            Paths.call("exists", Paths.joined(Paths.filtered(rows, List.of(isOdd)))),
            number(at, "0"),
            number(at, "1"));
    Expr check =
        Paths.call(
            "boolean",
            new Expr.Arithmetic(at, Expr.Operator.INTEGER_DIVIDE, number(at, "1"), divisor));
    Expr keyed = new Expr.Filter(at, group, Paths.call("exists", routes.key(part)));
    Expr values = Paths.from(Paths.from(group, rows), Paths.steps(second));
    List<Clause> clauses =
        List.of(
            new Clause.For(
                at, GROUP, null, Paths.joined(Paths.filtered(toParts(part), List.of(check)))),
            new Clause.Let(at, ROWS, Paths.call("count", keyed)),
            new Clause.For(at, aggregate.variable(), null, Paths.call("distinct-values", values)),
            new Clause.GroupBy(at, List.of(aggregate.variable())));
    return new Expr.Flwor(at, Paths.both(clauses, aggregate.rest()), flwor.result());
  }

  private static Expr number(int at, String digits) {
    return new Expr.NumberLiteral(at, new BigDecimal(digits));
  }

  /** The filters may fail on the rows without a key too, so they come first. */
  private @Nullable Shape countOfKeys(Expr count, Expr values, Scope scope) {
    for (Keys keys : Relations.keys(values)) {
      if (partOf(keys) instanceof Part part) {
        List<Expr> filters = keys.scan().filters();
        check(filters, part, scope);
        List<Expr> tests = new ArrayList<>();
        if (!filters.isEmpty()) {
          tests.add(Paths.call("exists", Paths.joined(routes.toRows(part, filters))));
        }
        tests.add(Paths.call("exists", routes.key(part)));
        usesKey = true;
        replacements.put(
            count, () -> Paths.call("count", Paths.joined(Paths.filtered(toParts(part), tests))));
        return Shape.VALUES;
      }
    }
    return null;
  }

  /**
   * A condition that always holds, but that the planner doesn't see through: no count is a half.
   */
  static Expr evaluating(Expr items) {
    int at = items.position();
    Expr count = Paths.call("count", items);
    Expr half = number(at, "0.5");
    return new Expr.Comparison(at, Expr.Relation.NOT_EQUAL, true, count, half);
  }
}
