package io.spinecut.query.projection;

import io.spinecut.query.logical.Axis;
import io.spinecut.query.logical.Clause;
import io.spinecut.query.logical.Expr;
import io.spinecut.query.logical.Exprs;
import io.spinecut.query.projection.Relation.Aggregate;
import io.spinecut.query.projection.Relation.Keys;
import io.spinecut.query.projection.Relation.Scan;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A count of a group's distinct values. A projection that nests the group's rows once more, under
 * that value, has only to count children.
 *
 * @param call the query's
 * @param hasConditions whether it has any of its own, beside those that choose the group's rows
 * @param ways from the group's own rows on, and then from ever deeper ones
 */
record DistinctCount(Expr call, boolean hasConditions, List<Way> ways) {
  /**
   * Rows of which each may have just one of the values.
   *
   * @param keys those rows, and their group's key
   * @param value from such a row
   * @param tested from one of the group's own rows, through the count's conditions on nodes that
   *     may lead to no such row. Null if it has none
   */
  record Way(Keys keys, Expr value, @Nullable Expr tested) {
    /** As a definition has it. */
    Expr sideKey() {
      return Side.keyCounting(keys.key(), value);
    }
  }

  /** Those before any further {@code group by}, in the order written. */
  static List<DistinctCount> allIn(Expr.Flwor flwor, Aggregate aggregate) {
    List<Clause> own =
        aggregate.rest().stream().takeWhile(it -> !(it instanceof Clause.GroupBy)).toList();
    boolean isRegrouped = own.size() < aggregate.rest().size();
    var rest =
        new Expr.Flwor(0, own, isRegrouped ? new Expr.Sequence(0, List.of()) : flwor.result());
    List<DistinctCount> counts = new ArrayList<>();
    if (Collections.disjoint(Inlining.boundIn(rest), aggregate.values().keySet())) {
      Exprs.operands(rest).forEach(it -> collect(it, flwor, aggregate, counts));
    }
    return counts;
  }

  private static void collect(
      Expr expr, Expr.Flwor flwor, Aggregate aggregate, List<DistinctCount> counts) {
    if (Relations.distinctlyCounted(expr) instanceof Expr values
        && ofMembers(values, aggregate.values().keySet()) instanceof Expr path
        && Paths.fromRow(path, aggregate.values()) instanceof Expr value
        && Collections.disjoint(Exprs.variables(value), Inlining.boundIn(flwor))
        && !Exprs.usesPosition(value)
        && !picksRow(Paths.steps(value).getFirst())
        && !(Exprs.contains(value, DistinctCount::isFiltered)
            && rebindsFilters(flwor, aggregate))) {
      counts.add(
          new DistinctCount(
              expr,
              Exprs.contains(value, DistinctCount::isFiltered),
              ways(flwor, aggregate, Paths.steps(value))));
    } else if (!(expr instanceof Expr.Flwor inner
        && inner.clauses().stream().anyMatch(Clause.GroupBy.class::isInstance))) {
      Exprs.operands(expr).forEach(it -> collect(it, flwor, aggregate, counts));
    }
  }

  /** Whether it is the row with a predicate that may be a position, as a {@code let} can have. */
  private static boolean picksRow(Expr start) {
    boolean hasPosition = false;
    Expr base = start;
    for (; base instanceof Expr.Filter filter; base = filter.base()) {
      hasPosition |= !Forms.isCondition(filter.predicate());
    }
    return hasPosition && base instanceof Expr.ContextItem;
  }

  /**
   * A count with conditions repeats the rows' filters where it stands, which is after the clauses.
   */
  private static boolean rebindsFilters(Expr.Flwor flwor, Aggregate aggregate) {
    Set<String> bound = Inlining.boundIn(flwor);
    return aggregate.keys().scan().filters().stream()
        .anyMatch(it -> !Collections.disjoint(Exprs.variables(it), bound));
  }

  private static boolean isFiltered(Expr expr) {
    return expr instanceof Expr.Filter
        || (expr instanceof Expr.Step step && !step.predicates().isEmpty());
  }

  /** Null unless it is a path that takes each member's values by themselves. */
  private static @Nullable Expr ofMembers(Expr values, Set<String> members) {
    Expr path =
        values instanceof Expr.SimpleMap(int at, Expr.Variable left, Expr right)
            ? new Expr.Path(at, left, right)
            : values;
    List<Expr> steps = Paths.steps(path);
    Expr start = steps.getFirst();
    while (start instanceof Expr.Filter(_, Expr base, Expr test) && Forms.isCondition(test)) {
      start = base;
    }
    return start instanceof Expr.Variable(_, String name)
            && members.contains(name)
            && steps.stream().skip(1).noneMatch(Exprs::usesPosition)
        ? path
        : null;
  }

  private static List<Way> ways(Expr.Flwor flwor, Aggregate aggregate, List<Expr> value) {
    List<Expr> conditions = new ArrayList<>();
    Expr start = value.getFirst();
    for (; start instanceof Expr.Filter(_, Expr base, Expr test); start = base) {
      conditions.addAll(0, Relations.conjuncts(test));
    }
    boolean startsAtRow = start instanceof Expr.ContextItem;
    List<Expr> onward = value.subList(startsAtRow ? 1 : 0, value.size());
    Scan scan = aggregate.keys().scan().filtered(startsAtRow ? conditions : List.of());
    Expr key = aggregate.keys().key();
    List<Way> ways = new ArrayList<>(List.of(way(scan, key, onward, null)));

    Expr source = ((Clause.For) flwor.clauses().getFirst()).source();
    int inPath = Relations.scan(source) instanceof Scan own ? own.filters().size() : 0;
    List<Expr> rows =
        Paths.filtered(
            Relations.steps(source), scan.filters().subList(inPath, scan.filters().size()));
    for (int length = 1; length <= onward.size(); length++) {
      List<Expr> down = onward.subList(0, length);
      if (!Paths.goesDown(Paths.bare(down).getLast())) {
        break;
      }
      if (down.getLast() instanceof Expr.Step last
          && last.axis() != Axis.ATTRIBUTE
          && !Paths.isDoubleSlash(last)
          && fromLastStep(Paths.both(rows, down)) instanceof Scan deeper
          && Paths.startingAt(Reach.back(Paths.bare(rows), down), key) instanceof Expr lifted) {
        List<Expr> above = value.subList(0, value.size() - onward.size() + length - 1);
        ways.add(way(deeper, lifted, onward.subList(length, onward.size()), toLastFilter(above)));
      }
    }
    return ways;
  }

  private static @Nullable Expr toLastFilter(List<Expr> steps) {
    int length = steps.size();
    while (length > 0 && !isFiltered(steps.get(length - 1))) {
      length--;
    }
    return length == 0 ? null : Paths.copy(Paths.joined(steps.subList(0, length)));
  }

  private static Way way(Scan scan, Expr key, List<Expr> onward, @Nullable Expr tested) {
    Keys values =
        onward.isEmpty()
            ? new Keys(scan, new Expr.ContextItem(key.position()))
            : Relations.keys(scan, onward);
    return new Way(new Keys(values.scan(), key), values.key(), tested);
  }

  /**
   * A path's conditions as filters on its last step. They then miss the nodes that lead to no row,
   * so it is left to the group's own rows to meet the errors there: see {@link Way#tested}.
   */
  private static @Nullable Scan fromLastStep(List<Expr> steps) {
    List<Expr> bare = Paths.bare(steps);
    List<Expr> filters = new ArrayList<>();
    for (int at = 1; at < steps.size(); at++) {
      List<Expr> down = bare.subList(at + 1, bare.size());
      for (Expr test : ((Expr.Step) steps.get(at)).predicates()) {
        Expr filter =
            down.isEmpty()
                ? test
                : Paths.startingAt(Reach.back(bare.subList(0, at + 1), down), test);
        if (filter == null || !Forms.isCondition(test)) {
          return null;
        }
        filters.addAll(Relations.conjuncts(Paths.normalized(filter)));
      }
    }
    return new Scan(Paths.joined(bare), filters);
  }
}
