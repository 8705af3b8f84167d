package io.spinecut.query.rewrite;

import io.spinecut.query.logical.Clause;
import io.spinecut.query.logical.Expr;
import io.spinecut.query.logical.Exprs;
import io.spinecut.query.logical.LetGuards;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The loops that each variable's items come from. Two loops are the sides of a join unless one goes
 * through what lies at or below the other's item, as {@code $l} does in {@code for $l in $o/line}.
 */
record Sides(Map<String, Origin> variables) {
  static final Sides NONE = new Sides(Map.of());

  /**
   * A {@code for}, a look-up or a grouping, known by its position.
   *
   * @param within the positions of all the loops whose items it starts from
   */
  record Loop(int position, Set<Integer> within) {}

  /**
   * @param grouping the first {@code group by} that has gathered its values, if any has
   */
  record Origin(Set<Loop> loops, Clause.@Nullable GroupBy grouping) {}

  /** The same after a clause, given the variables that its FLWOR expression has bound before. */
  Sides after(Clause clause, Set<String> bound) {
    Map<String, Origin> next = new HashMap<>(variables);
    Set<Loop> loops =
        switch (clause) {
          case Clause.For each -> Set.of(loop(each.position(), of(each.source())));
          case Clause.Let let -> of(LetGuards.valueOf(let));
          default -> Set.of(loop(clause.position(), Set.of()));
        };
    if (clause instanceof Clause.GroupBy group) {
      next.replaceAll((name, it) ->
          bound.contains(name) && it.grouping == null ? new Origin(it.loops, group) : it);
    }
    clause.binds().forEach(name -> next.put(name, new Origin(loops, null)));
    return new Sides(next);
  }

  /** Null unless the variable stands for all of a group's members. */
  Clause.@Nullable GroupBy grouping(String name) {
    return variables.get(name) instanceof Origin origin ? origin.grouping : null;
  }

  /** Whether one {@code group by} has gathered some variables, from tuples that a join has made. */
  boolean areOfOneJoin(List<String> names) {
    List<String> all =
        variables.keySet().stream()
            .filter(it -> Objects.equals(grouping(it), grouping(names.getFirst())))
            .toList();
    return all.containsAll(names) && areOfBoth(all);
  }

  /** Whether some variables of a group were those of both sides of a join. */
  boolean areOfBoth(List<String> names) {
    List<Origin> origins =
        names.stream().map(it -> Objects.requireNonNull(variables.get(it))).toList();
    List<Loop> loops = origins.stream().flatMap(it -> it.loops.stream()).distinct().toList();
    return loops.stream().anyMatch(a -> loops.stream().anyMatch(b -> areApart(a, b)));
  }

  private static boolean areApart(Loop a, Loop b) {
    return a.position != b.position
        && !a.within.contains(b.position)
        && !b.within.contains(a.position);
  }

  private static Loop loop(int position, Set<Loop> source) {
    Set<Integer> within = new HashSet<>();
    for (Loop outer : source) {
      within.add(outer.position);
      within.addAll(outer.within);
    }
    return new Loop(position, within);
  }

  private Set<Loop> of(Expr expr) {
    return switch (expr) {
      case Expr.Variable(_, String name) -> of(name);
      case Expr.ContextItem _ -> of(".");
      case Expr.Step step -> filtered(expr, of("."), step.predicates());
      case Expr.Filter(_, Expr base, Expr predicate) ->
          filtered(expr, of(base), List.of(predicate));
      case Expr.Path(_, Expr left, Expr right) -> at(left).of(right);
      case Expr.SimpleMap(_, Expr left, Expr right) -> at(left).of(right);
      case Expr.Call call when call.arguments().isEmpty() -> of(".");
      case Expr.Flwor(_, List<Clause> clauses, Expr result) -> {
        Sides inner = this;
        for (Clause clause : clauses) {
          inner = inner.after(clause, Set.of());
        }
        yield inner.of(result);
      }
      default ->
          Exprs.operands(expr).stream().flatMap(it -> of(it).stream()).collect(Collectors.toSet());
    };
  }

  private Set<Loop> of(String name) {
    if (!(variables.get(name) instanceof Origin origin)) {
      return Set.of();
    }
    return origin.grouping == null
        ? origin.loops
        : Set.of(loop(origin.grouping.position(), Set.of()));
  }

  private Sides at(Expr items) {
    return after(new Clause.Let(items.position(), ".", items), Set.of());
  }

  /** A predicate that uses another loop's item looks the items up, which makes a side of them. */
  private Set<Loop> filtered(Expr expr, Set<Loop> items, List<Expr> predicates) {
    Loop matches = loop(expr.position(), items);
    boolean looksUp =
        predicates.stream()
            .flatMap(it -> Exprs.variables(it).stream())
            .flatMap(name -> of(name).stream())
            .anyMatch(it -> !matches.within.contains(it.position));
    return looksUp ? Set.of(matches) : items;
  }
}
