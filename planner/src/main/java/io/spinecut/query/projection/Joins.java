package io.spinecut.query.projection;

import static java.util.Objects.requireNonNull;

import io.spinecut.query.logical.Clause;
import io.spinecut.query.logical.Expr;
import io.spinecut.query.logical.Exprs;
import io.spinecut.query.lower.value.LocalJoin;
import io.spinecut.query.projection.Coverage.Scope;
import io.spinecut.query.projection.Coverage.Shape;
import io.spinecut.query.projection.Projection.Part;
import io.spinecut.query.projection.Relation.Join;
import io.spinecut.query.projection.Relation.Keys;
import io.spinecut.query.projection.Relation.Lookup;
import io.spinecut.query.projection.Relation.Loop;
import io.spinecut.query.projection.Relation.Scan;
import java.util.Collections;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The part of a {@link ProjectionRewrite} that turns a row's matches into a path to its siblings.
 * Where those are used together with the row, the path becomes a {@link LocalJoin}.
 */
final class Joins {
  /** No query can write this variable. */
  private static final String OWNER = "row that is matched";

  private final ProjectionRewrite rewrite;
  private final Coverage coverage;
  private final Routes routes;

  /** The sequences whose items are each used together with something in hand. */
  private final Set<Expr> paired = Collections.newSetFromMap(new IdentityHashMap<>());

  /** The shapes of one row's matches, which a variable may have. */
  private final Set<Shape> ofMatches = Collections.newSetFromMap(new IdentityHashMap<>());

  /** The variables that have a row's one match, whose members other rows may share. */
  private final Set<String> matchedRows = new HashSet<>();

  /** The shapes of the keys of the groups in hand, and the node of each key's side. */
  private final IdentityHashMap<Shape, Group> ofKeys = new IdentityHashMap<>();

  private record Group(Part part, Expr node) {}

  Joins(ProjectionRewrite rewrite, Coverage coverage, Routes routes) {
    this.rewrite = rewrite;
    this.coverage = coverage;
    this.routes = routes;
  }

  /** The shape of a group's key, by which the other side's rows can be looked up. */
  Shape keyOf(Part part, Expr node) {
    Shape key = Shape.VALUES.one();
    ofKeys.put(key, new Group(part, node));
    return key;
  }

  /** A loop over rows that gives a row for each, in the source's order. Null for any other. */
  @Nullable Shape listing(Expr.Flwor flwor, Scope scope) {
    if (!(RowOrder.spelledOut(flwor) instanceof Expr.Flwor sorted)) {
      return null;
    }
    rewrite.replace(flwor, () -> sorted);
    return coverage.of(sorted, scope).one();
  }

  /** Null unless it is a semi-join, or the matches of a row. */
  @Nullable Shape read(Expr expr, Scope scope) {
    if (expr instanceof Expr.Comparison test) {
      return semiJoin(test, scope);
    }
    if (Relations.scan(expr) instanceof Scan scan
        && Relations.lookup(scan) instanceof Lookup lookup) {
      Lookup wide = Relations.withAllKeys(lookup);
      if (rewrite.partOf(wide.keys()) != null) {
        return matches(expr, wide, scope);
      }
      // One key alone could give far more pairs than the source has by all of them.
      return wide.equals(lookup) || hasUniqueSide(lookup, scope)
          ? matches(expr, lookup, scope)
          : null;
    }
    if (expr instanceof Expr.Variable(int at, String name)
        && paired.contains(expr)
        && scope.variables().get(name) instanceof Shape shape
        && ofMatches.contains(shape)) {
      rewrite.replace(
          expr, () -> locallyJoined(new Expr.Variable(at, name), requireNonNull(shape.part())));
      return shape;
    }
    if (expr instanceof Expr.Path
        && paired.contains(expr)
        && Paths.steps(expr).getFirst() instanceof Expr.Variable start
        && matchedRows.contains(start.name())) {
      Expr below = Exprs.map(expr, it -> it);
      rewrite.replace(expr, () -> Paths.call(LocalJoin.FUNCTION, below));
      return coverage.of(below, scope);
    }
    notePairedIn(expr);
    return null;
  }

  private boolean hasUniqueSide(Lookup lookup, Scope scope) {
    return (rewrite.partOf(lookup.keys()) instanceof Part part && part.isUnique())
        || isUnique(scope.variables().get(Exprs.variables(lookup.value()).getFirst()));
  }

  private static boolean isUnique(@Nullable Shape rows) {
    return rows != null && rows.part() instanceof Part part && part.isUnique();
  }

  private void notePairedIn(Expr expr) {
    switch (expr) {
      case Expr.Filter(_, Expr base, Expr test) when !Exprs.variables(test).isEmpty() -> {
        Expr start = base;
        while (start instanceof Expr.Filter inner) {
          start = inner.base();
        }
        paired.add(start);
      }
      case Expr.Quantified(_, _, String name, Expr source, Expr test)
          when usesMoreThan(Set.of(name), test) ->
          paired.add(source);
      case Expr.Flwor flwor -> notePairedIn(flwor.clauses(), flwor.result());
      default -> {}
    }
  }

  private void notePairedIn(List<Clause> clauses, Expr result) {
    for (int at = 0; at < clauses.size(); at++) {
      if (clauses.get(at) instanceof Clause.For loop) {
        List<Clause> rest = clauses.subList(at + 1, clauses.size());
        if (rest.stream()
                .anyMatch(it -> it instanceof Clause.GroupBy || it instanceof Clause.OrderBy)
            || usesMoreThan(Set.of(loop.variable()), new Expr.Flwor(0, rest, result))) {
          paired.add(loop.source());
        }
      }
    }
  }

  private static boolean usesMoreThan(Set<String> own, Expr expr) {
    Set<String> used = new HashSet<>(Exprs.variables(expr));
    used.removeAll(Inlining.boundIn(expr));
    return !own.containsAll(used) || Exprs.usesContextItem(expr);
  }

  private static Expr locallyJoined(Expr matches, Part part) {
    return Paths.call(part.isUnique() ? LocalJoin.TO_ONE : LocalJoin.FUNCTION, matches);
  }

  /**
   * Two loops that need no row for each pair, as one loop that looks its matches up. Null for any
   * others.
   *
   * @param count the call that counts the pairs, if that is what is read
   */
  @Nullable Shape pairs(Expr.Flwor flwor, @Nullable Expr count, Scope scope) {
    for (Join join : Relations.joins(flwor)) {
      if (rewrite.partOf(join.left().keys()) instanceof Part left
          && rewrite.partOf(join.right().keys()) instanceof Part right) {
        return pairs(flwor, count, join, left, right, scope);
      }
    }
    return null;
  }

  private @Nullable Shape pairs(
      Expr.Flwor flwor, @Nullable Expr count, Join join, Part left, Part right, Scope scope) {
    int at = flwor.position();
    if (left.isUnique() || right.isUnique()) {
      var rest = new Expr.Flwor(at, join.rest(), flwor.result());
      return count == null
          ? looped(flwor, right.isUnique() ? join : join.turned(), rest, it -> it, scope)
          : null;
    }
    for (Join way : List.of(join, join.turned())) {
      var pairs = new CountedPairs(way.left().variable(), way.right().variable());
      if (count == null && pairs.grouped(join.rest(), flwor.result()) instanceof Expr.Flwor rest) {
        return looped(flwor, way, rest, it -> it, scope);
      }
      if (count != null && pairs.countOfRow(join.rest(), flwor.result()) instanceof Expr each) {
        var rest = new Expr.Flwor(at, join.rest(), each);
        var _ = looped(count, way, rest, it -> Paths.call("sum", it), scope);
        return Shape.VALUES;
      }
    }
    return null;
  }

  /**
   * Replaces an expression by a loop over a join's left side.
   *
   * @param rest what follows once the right side's variable has a row's matches
   */
  private Shape looped(
      Expr replaced, Join join, Expr.Flwor rest, UnaryOperator<Expr> around, Scope scope) {
    int at = rest.position();
    Loop many = join.left();
    Loop one = join.right();
    Expr key =
        Side.keyOf(
            Side.membersOf(many.keys().key()).stream()
                .map(it -> Paths.from(new Expr.Variable(at, many.variable()), Paths.steps(it)))
                .toList());
    // These two only hold the places of what replaces them.
    Expr rows = new Expr.Sequence(at, List.of());
    Expr match = new Expr.Sequence(at, List.of());
    Part part = requireNonNull(rewrite.partOf(many.keys()));
    Shape row = rewrite.rows(rows, many.keys().scan(), part, scope).one();
    Scope inner = scope.with(many.variable(), row).inLoop();
    if (requireNonNull(rewrite.partOf(one.keys())).isUnique()) {
      paired.add(match);
    }
    if (!(matches(match, new Lookup(one.keys(), key, List.of()), inner) instanceof Shape matched)) {
      throw new Coverage.NotCovered();
    }
    List<Clause> clauses =
        Paths.both(
            List.of(
                new Clause.For(at, many.variable(), null, rows),
                new Clause.Let(at, one.variable(), match),
                new Clause.Where(at, Paths.call("exists", new Expr.Variable(at, one.variable())))),
            rest.clauses());
    Expr nested = around.apply(new Expr.Flwor(at, clauses, rest.result()));
    rewrite.replace(replaced, () -> nested);
    matchedRows.add(one.variable());
    notePairedIn(rest.clauses(), rest.result());
    return coverage.flwor(rest.clauses(), rest.result(), inner.with(one.variable(), matched), true);
  }

  private @Nullable Shape matches(Expr expr, Lookup lookup, Scope scope) {
    List<Expr> own =
        lookup.after().stream().takeWhile(it -> Exprs.variables(it).isEmpty()).toList();
    List<Expr> onPairs = lookup.after().subList(own.size(), lookup.after().size());
    if (!(rewrite.partOf(lookup.keys()) instanceof Part part
        && toMatches(new Lookup(lookup.keys(), lookup.value(), own), part, scope)
            instanceof Expr path)) {
      return null;
    }
    rewrite.check(onPairs, part, scope);
    List<Expr> back = steppingBack(onPairs, lookup.value(), part, scope);
    Expr start = back == null ? path : Paths.joined(Paths.filtered(Paths.steps(path), back));
    boolean isPlain = (onPairs.isEmpty() || back != null) && !paired.contains(expr);
    Expr matches = isPlain ? start : locallyJoined(start, part);
    for (Expr test : back == null ? onPairs : List.<Expr>of()) {
      matches = new Expr.Filter(test.position(), matches, test);
    }
    Expr filtered = matches;
    rewrite.replace(expr, () -> filtered);
    Shape shape = part.isUnique() ? rewrite.rowsOf(part).one() : rewrite.rowsOf(part);
    coverage.noteKeyed(shape);
    if (isPlain) {
      ofMatches.add(shape);
    }
    return shape;
  }

  /**
   * Where no other row has the key of the one in hand, its matches can step back to it, and need no
   * pairs. Null unless that is so, and the conditions on them use only that row.
   */
  private @Nullable List<Expr> steppingBack(List<Expr> tests, Expr value, Part part, Scope scope) {
    String row = Exprs.variables(value).stream().findFirst().orElse("");
    if (tests.isEmpty()
        || part.isUnique()
        || !(scope.variables().get(row) instanceof Shape shape
            && shape.part() instanceof Part own
            && own.isUnique())
        || !tests.stream().flatMap(it -> Exprs.variables(it).stream()).allMatch(row::equals)
        || tests.stream().anyMatch(it -> !Inlining.boundIn(it).isEmpty())) {
      return null;
    }
    Expr back = locallyJoined(Paths.joined(routes.toMatches(part, own, List.of())), own);
    List<Clause> binding = List.of(new Clause.Let(value.position(), OWNER, back));
    tests.forEach(it -> rename(it, row));
    return tests.stream()
        .map(it -> Paths.call("boolean", new Expr.Flwor(it.position(), binding, it)))
        .toList();
  }

  private void rename(Expr expr, String row) {
    if (expr instanceof Expr.Variable(int at, String name) && name.equals(row)) {
      rewrite.replace(expr, () -> new Expr.Variable(at, OWNER));
    }
    Exprs.operands(expr).forEach(it -> rename(it, row));
  }

  /** Any other equality with a path from the root would need an exchange on the projection too. */
  private @Nullable Shape semiJoin(Expr.Comparison test, Scope scope) {
    for (List<Expr> sides : Relations.equated(test)) {
      if (Relations.startsAtRoot(sides.getLast())) {
        for (Keys keys : Relations.keys(sides.getLast())) {
          if (test.general()
              && rewrite.partOf(keys) instanceof Part part
              && toMatches(new Lookup(keys, sides.getFirst(), List.of()), part, scope)
                  instanceof Expr path) {
            rewrite.replace(test, () -> Paths.call("exists", path));
            return Shape.VALUES;
          }
        }
        throw new Coverage.NotCovered();
      }
    }
    return null;
  }

  /** A path is, but {@code string($row/key)} is an empty string, which has matches. */
  private static boolean isEmptyWithoutRow(Expr value) {
    return Side.membersOf(value).stream()
        .anyMatch(it -> Paths.steps(it).getFirst() instanceof Expr.Variable);
  }

  /** Null unless the value that is looked up is the key of one row. */
  private @Nullable Expr toMatches(Lookup lookup, Part part, Scope scope) {
    Expr value = lookup.value();
    List<String> variables = Exprs.variables(value);
    List<Expr> filters = lookup.keys().scan().filters();
    Shape row = variables.isEmpty() ? scope.item() : scope.variables().get(variables.getFirst());
    if (!routes.projection().isJoinable()
        || row == null
        || filters.stream().anyMatch(it -> !Exprs.variables(it).isEmpty())) {
      return null;
    }
    List<Expr> all = Paths.both(filters, lookup.after());
    int at = value.position();
    Expr path;
    if (value instanceof Expr.Variable && ofKeys.get(row) instanceof Group group) {
      path = Paths.from(group.node, routes.fromPart(group.part, part, all));
    } else if (!row.ofSeveralRows()
        && row.part() instanceof Part own
        && (variables.isEmpty() ? value : Paths.ofOnly(variables.getFirst(), value))
            instanceof Expr key
        && own.side().hasKey(key)
        && (variables.stream().noneMatch(coverage::mayBeEmpty) || isEmptyWithoutRow(value))) {
      Expr start =
          variables.isEmpty()
              ? new Expr.ContextItem(at)
              : new Expr.Variable(at, variables.getFirst());
      path = Paths.from(start, routes.toMatches(own, part, all));
    } else {
      return null;
    }
    rewrite.check(all, part, scope);
    rewrite.joinTo(part, filters);
    return path;
  }
}
