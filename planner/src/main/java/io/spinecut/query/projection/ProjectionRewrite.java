package io.spinecut.query.projection;

import io.spinecut.query.logical.Clause;
import io.spinecut.query.logical.Expr;
import io.spinecut.query.logical.Exprs;
import io.spinecut.query.logical.Lazier;
import io.spinecut.query.logical.Program;
import io.spinecut.query.logical.Refusal;
import io.spinecut.query.logical.Walks;
import io.spinecut.query.projection.Coverage.Scope;
import io.spinecut.query.projection.Coverage.Shape;
import io.spinecut.query.projection.Projection.Part;
import io.spinecut.query.projection.Relation.Aggregate;
import io.spinecut.query.projection.Relation.Keys;
import io.spinecut.query.projection.Relation.Scan;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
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
  /** The rules walk a query again and again. Everyday ones take under a tenth of this. */
  private static final long MOST_STEPS_A_NODE = 1_000;

  private final Routes routes;
  private final Coverage coverage;

  /** In the order in which they are tried for rows that both sides have. */
  private final List<Part> parts;

  /** They are made last, once all the guards are known. */
  private final IdentityHashMap<Expr, Supplier<Expr>> replacements = new IdentityHashMap<>();

  /**
   * Conditions on a group that always hold, and evaluate a join's filters on unmatched rows too.
   */
  private final List<Expr> guards = new ArrayList<>();

  /** Those on the path to the groups. A total inside a guard finds its groups without any. */
  private List<Expr> rewrittenGuards = List.of();

  private final IdentityHashMap<Side, ColumnUses> uses = new IdentityHashMap<>();

  private final Groups groups;
  private final Joins joins;

  /** What the query shows the items of. */
  private final Set<Expr> listed = Collections.newSetFromMap(new IdentityHashMap<>());

  private boolean usesKey;

  private ProjectionRewrite(Projection projection, List<Part> parts, int at) {
    this.parts = parts;
    routes = new Routes(projection, at);
    coverage = new Coverage(this::read, List.of(routes.toHolder()));
    joins = new Joins(this, coverage, routes);
    groups = new Groups(this, coverage, routes, joins);
  }

  /** Empty unless the query uses the key, and the projection has all that it reads. */
  public static Optional<Program> apply(Program query, Projection projection) {
    return of(query, projection).map(Rewritten::query);
  }

  /** A query on a projection, and its sides with just the columns that are read. */
  record Rewritten(Program query, List<Side> narrowed) {}

  static Optional<Rewritten> of(Program query, Projection projection) {
    return bounded(
            query,
            () -> bodiesOf(query).stream().flatMap(it -> of(it, projection).stream()).findFirst())
        .flatMap(it -> it);
  }

  /** Empty if the rules don't know all of a query, or take more than linear time in its size. */
  static <T> Optional<T> bounded(Program query, Supplier<T> rules) {
    long nodes =
        Inlining.size(query.body())
            + query.functions().stream().mapToLong(it -> Inlining.size(it.body())).sum();
    return Forms.areKnown(query)
        ? Walks.within(MOST_STEPS_A_NODE * nodes, rules)
        : Optional.empty();
  }

  /** The ways to read a query, which mean the same. */
  static List<Expr> bodiesOf(Program query) {
    Expr body = Inlining.bodyOf(query);
    Expr joined = JoinLoops.asLookups(body);
    Expr merged = JoinLoops.asLookups(NestedLoops.merged(body, false));
    if (RowOrder.isShownBy(merged)) {
      merged = JoinLoops.asLookups(NestedLoops.merged(body, true));
    }
    return Stream.of(joined, merged, SeveralKeys.byOwners(joined)).distinct().toList();
  }

  private static Optional<Rewritten> of(Expr body, Projection projection) {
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
    rewrite.rewrittenGuards = rewrite.guards.stream().map(rewrite::replaced).toList();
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
        : Exprs.map(coverage.onCopies(expr), this::replaced);
  }

  private @Nullable Shape read(Expr expr, Scope scope) {
    if (groups.hasCounted(expr)) {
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
          ? groups.read(flwor, aggregate, part, scope)
          : null;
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
            .filter(it -> it.side().hasRows(scan.rows()) && it.side().words() == null)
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

  void useKey() {
    usesKey = true;
  }

  /** The path from the document to all groups. It is complete only once the query has been read. */
  Expr groups() {
    return routes.groups(rewrittenGuards);
  }

  /** The steps from the document to what each group has of a side. */
  private List<Expr> toParts(Part part) {
    return Paths.both(Paths.steps(groups()), routes.toPart(part));
  }

  Shape rows(Expr expr, Scan scan, Part part, Scope scope) {
    check(scan.filters(), part, scope);
    replacements.put(
        expr, () -> Paths.joined(Paths.both(toParts(part), routes.toRows(part, scan.filters()))));
    return rowsOf(part);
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
