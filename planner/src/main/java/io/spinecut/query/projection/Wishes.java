package io.spinecut.query.projection;

import io.spinecut.query.logical.Axis;
import io.spinecut.query.logical.Clause;
import io.spinecut.query.logical.Expr;
import io.spinecut.query.logical.Exprs;
import io.spinecut.query.logical.Program;
import io.spinecut.query.projection.DistinctCount.Way;
import io.spinecut.query.projection.Projection.Part;
import io.spinecut.query.projection.Relation.Aggregate;
import io.spinecut.query.projection.Relation.Join;
import io.spinecut.query.projection.Relation.Keys;
import io.spinecut.query.projection.Relation.Lookup;
import io.spinecut.query.projection.Relation.Scan;
import io.spinecut.tree.error.SpinecutException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Finds the definitions that would serve a query. It collects the rows and keys that the query has,
 * and tries the rewrite on each of those, and then on each pair.
 */
public final class Wishes {
  private static final int MOST_SIDES = 8;
  private static final int MOST_COUNTING = 16;
  private static final int MOST_WISHES = 3;

  private final Map<String, Side> sides = new LinkedHashMap<>();

  /** For groups that count distinct values. A later one is for rows that have several each. */
  private final List<List<Side>> counting = new ArrayList<>();

  private Wishes(List<Expr> bodies) {
    bodies.forEach(this::collect);
  }

  /**
   * Alternatives, the best first, each with just the columns that the query reads. It takes every
   * column to be narrow, and every key to be unique.
   *
   * @param isPlannable says whether the engine accepts a rewritten query
   */
  public static List<Definition> of(Program query, Predicate<Program> isPlannable) {
    List<Wishes> found = ProjectionRewrite.bounded(query, () -> in(query)).orElse(List.of());
    List<Definition> all = new ArrayList<>();
    for (int at = 0; at < found.size(); at++) {
      // Room is left for one of each later reading.
      int room = MOST_WISHES - all.size() - (found.size() - 1 - at);
      found.get(at).serving(query, isPlannable).stream().limit(room).forEach(all::add);
    }
    return List.copyOf(all);
  }

  /** The candidates of each way to read the query that needs projections of its own. */
  private static List<Wishes> in(Program query) {
    List<Expr> bodies = ProjectionRewrite.bodiesOf(query);
    Expr byOwners = SeveralKeys.byOwners(bodies.getFirst());
    // Only a build shows whether a row has several keys. If so, all of the first fail.
    return byOwners.equals(bodies.getFirst())
        ? List.of(new Wishes(bodies))
        : List.of(new Wishes(List.of(bodies.getFirst())), new Wishes(List.of(byOwners)));
  }

  private List<Definition> serving(Program query, Predicate<Program> isPlannable) {
    List<Definition> counting =
        serving(this.counting.stream().limit(MOST_COUNTING), query, isPlannable);
    if (!counting.isEmpty()) {
      return counting;
    }
    List<Side> sides = this.sides.values().stream().limit(MOST_SIDES).toList();
    Stream<List<Side>> pairs =
        IntStream.range(0, sides.size())
            .boxed()
            .flatMap(at -> sides.subList(0, at).stream().map(it -> List.of(it, sides.get(at))));
    List<Definition> alone = serving(sides.stream().map(List::of), query, isPlannable);
    return alone.isEmpty() ? serving(pairs, query, isPlannable) : alone;
  }

  private static List<Definition> serving(
      Stream<List<Side>> candidates, Program query, Predicate<Program> isPlannable) {
    return candidates
        .flatMap(sides -> imagined(sides, query))
        .flatMap(it -> ProjectionRewrite.of(query, it).stream())
        .filter(it -> isPlannable.test(it.query()))
        .flatMap(it -> defined(it.narrowed()))
        .sorted(Comparator.comparing(Wishes::copiesFromAfar))
        .limit(MOST_WISHES)
        .toList();
  }

  /** Such a build is dearer, and likelier to find the copies too long. */
  private static boolean copiesFromAfar(Definition definition) {
    return definition.sides().stream().anyMatch(it -> !it.reaches().isEmpty());
  }

  private static Stream<Definition> defined(List<Side> sides) {
    try {
      return Stream.of(Definition.of(sides));
    } catch (SpinecutException _) {
      return Stream.empty();
    }
  }

  /** The projection that has a column for each name in the query, if the sides can have one. */
  static Stream<Projection> imagined(List<Side> sides, Program query) {
    List<Column> columns =
        Paths.both(
            Paths.both(Column.forNamesIn(query), List.of(Reach.ANY)),
            Stream.concat(
                    ProjectionRewrite.bodiesOf(query).stream().flatMap(Total::allIn),
                    RowOrder.totals())
                .map(it -> it.column(true))
                .toList());
    try {
      Definition definition = Definition.of(sides);
      List<Part> parts =
          definition.sides().stream()
              .map(it ->
                  new Part(
                      it,
                      it.withAncestry(it.isScalar() ? List.of(it.ownColumn(), Reach.ANY) : columns),
                      1))
              .toList();
      parts.forEach(Part::keyColumns);
      List<Key> keys = sides.getFirst().keys();
      boolean isJoinable = keys.stream().noneMatch(it -> !it.kind().isJoinable());
      return Stream.of(new Projection(definition, true, parts, isJoinable, 0));
    } catch (SpinecutException _) {
      return Stream.empty();
    }
  }

  private void collect(Expr expr) {
    if (expr instanceof Expr.Flwor flwor) {
      if (Relations.aggregate(flwor) instanceof Aggregate aggregate) {
        addGroups(aggregate.keys(), DistinctCount.allIn(flwor, aggregate));
      }
      for (Join join : Relations.joins(flwor)) {
        add(join.left().keys());
        add(join.right().keys());
      }
      flwor
          .clauses()
          .forEach(clause -> {
            if (clause instanceof Clause.For loop
                && Relations.scan(loop.source()) instanceof Scan scan) {
              addEquated(flwor, scan, loop.variable());
            }
          });
    }
    if (Relations.distinctlyCounted(expr) instanceof Expr values) {
      addLikely(values);
    }
    Relations.equated(expr).forEach(it -> addLikely(it.getFirst()));
    if (Relations.scan(expr) instanceof Scan scan) {
      if (Relations.lookup(scan) instanceof Lookup lookup) {
        add(Relations.withAllKeys(lookup).keys());
        add(lookup.keys());
      }
      scan.filters().forEach(it -> addSemiJoined(it, scan));
    }
    Exprs.operands(expr).forEach(this::collect);
  }

  /** A group by has at most one key a row, or else fails. */
  private void addGroups(Keys keys, List<DistinctCount> counts) {
    if (!(sideOf(keys.scan(), keys.key()).orElse(null) instanceof Side plain)) {
      return;
    }
    List<Side> own = new ArrayList<>();
    List<Side> deeper = new ArrayList<>();
    for (DistinctCount count : counts) {
      for (Way way : count.ways()) {
        if (!maySelectSeveral(way.value())) {
          sideOf(way.keys().scan(), way.sideKey())
              .ifPresent(it -> (way.equals(count.ways().getFirst()) ? own : deeper).add(it));
        }
      }
    }
    if (own.size() > 1) {
      counting.add(own.subList(0, 2));
    }
    own.forEach(it -> counting.add(List.of(it)));
    // The deepest rows have one value for certain, so they must be among the few wishes.
    Stream.of(deeper.stream().limit(1), deeper.reversed().stream().limit(1))
        .flatMap(it -> it)
        .distinct()
        .forEach(it -> counting.add(List.of(plain, it)));
    own.forEach(it -> sides.merge(it.family(), it, Side::plus));
    sides.merge(plain.family(), plain, Side::plus);
  }

  private static boolean maySelectSeveral(Expr value) {
    return isPlainlySeveral(Paths.steps(value)) || hasCondition(value);
  }

  private static boolean hasCondition(Expr path) {
    return Exprs.contains(
        path,
        it ->
            it instanceof Expr.Step step
                && step.predicates().stream().anyMatch(Forms::isCondition));
  }

  /** The values of a loop's row that something is equal to. */
  private void addEquated(Expr expr, Scan scan, String variable) {
    if (Relations.scan(expr) instanceof Scan other
        && Relations.lookup(other) instanceof Lookup lookup
        && Paths.ofOnly(variable, Relations.withAllKeys(lookup).value()) instanceof Expr key) {
      add(new Keys(scan, key));
    }
    for (List<Expr> two : Relations.equated(expr)) {
      if (!isLiteral(two.getLast()) && Paths.ofOnly(variable, two.getFirst()) instanceof Expr key) {
        add(new Keys(scan, key));
      }
    }
    Exprs.operands(expr).forEach(it -> addEquated(it, scan, variable));
  }

  private static boolean isLiteral(Expr expr) {
    return expr instanceof Expr.StringLiteral || expr instanceof Expr.NumberLiteral;
  }

  private void addSemiJoined(Expr test, Scan scan) {
    for (List<Expr> two : Relations.equated(test)) {
      if (Relations.startsAtRoot(two.getLast())) {
        add(new Keys(scan, two.getFirst()));
      }
    }
    Exprs.operands(test).forEach(it -> addSemiJoined(it, scan));
  }

  /**
   * A row has one key at most, and the wider it is, the more queries it serves. So rows end at the
   * last step that plainly has several nodes, or else just before the key.
   */
  private void addLikely(Expr values) {
    List<Keys> all = Relations.keys(values);

    for (int at = 0; at < all.size(); at++) {
      Keys keys = all.get(at);
      if (!hasCondition(keys.key()) && (at >= all.size() - 2 || endsInSeveral(keys.scan()))) {
        add(keys);
      }
    }
  }

  private static boolean isPlainlySeveral(List<Expr> steps) {
    return steps.stream()
        .anyMatch(it ->
            it instanceof Expr.Step step
                && step.predicates().isEmpty()
                && ("_".equals(step.test().name())
                    || step.axis() == Axis.DESCENDANT
                    || step.axis() == Axis.DESCENDANT_OR_SELF));
  }

  private static boolean endsInSeveral(Scan scan) {
    List<Expr> steps = Paths.steps(scan.rows());
    return !scan.filters().stream().allMatch(Ancestry::isRead)
        || isPlainlySeveral(List.of(steps.getLast()))
        || Paths.isDoubleSlash(steps.get(steps.size() - 2));
  }

  private void add(Keys keys) {
    if (!isPlainlySeveral(Paths.steps(keys.key()))) {
      sideOf(keys.scan(), keys.key()).ifPresent(it -> sides.merge(it.family(), it, Side::plus));
    }
  }

  /** Empty if no projection can have it. */
  private static Optional<Side> sideOf(Scan scan, Expr key) {
    try {
      var side = new Side(scan.rows(), key);
      var _ = side.family();
      return Optional.of(side);
    } catch (SpinecutException _) {
      return Optional.empty();
    }
  }
}
