package io.spinecut.query.projection;

import io.spinecut.query.logical.Axis;
import io.spinecut.query.logical.Expr;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Paths of names from a row to its columns, its totals and its reaches. A definition has them as
 * the predicates of its rows: {@code //post[@score][owner/name][count(.//reply)]}, or {@code
 * //post[.]} for none.
 */
public final class ColumnPaths {
  private final SortedSet<String> paths;

  private final List<Total> totals;

  private final List<Reach> reaches;

  ColumnPaths(Collection<String> paths, Collection<Total> totals, Collection<Reach> reaches) {
    this.reaches = reaches.stream().distinct().sorted(Comparator.comparing(Reach::path)).toList();
    this.paths = new TreeSet<>(paths);
    this.totals = totals.stream().distinct().sorted(Comparator.comparing(Total::toString)).toList();
  }

  /** Null unless each predicate is such a path, a total, a reach, or the row itself. */
  static @Nullable ColumnPaths of(List<Expr> predicates) {
    List<String> paths = new ArrayList<>();
    List<Total> totals = new ArrayList<>();
    List<Reach> reaches = new ArrayList<>();
    for (Expr predicate : predicates) {
      Expr path = Paths.normalized(predicate);
      if (Total.usedBy(predicate) instanceof Total.Use(Total total, Expr.ContextItem _)) {
        totals.add(total);
      } else if (Reach.usedBy(path) instanceof Reach.Use(Reach reach, Expr.ContextItem _, var tests)
          && tests.isEmpty()) {
        reaches.add(reach);
      } else if (Paths.steps(path).stream().allMatch(ColumnPaths::isName)
          && !isToItems(Paths.steps(path).getFirst())) {
        paths.add(Spelling.of(path));
      } else if (!(path instanceof Expr.ContextItem)) {
        return null;
      }
    }
    return new ColumnPaths(paths, totals, reaches);
  }

  private static boolean isName(Expr expr) {
    return expr instanceof Expr.Step step && step.predicates().isEmpty() && leadsToColumn(step);
  }

  /** No path starts so, since a row is no array. */
  static boolean isToItems(Expr expr) {
    return expr instanceof Expr.Step step && "_".equals(step.test().name());
  }

  static boolean leadsToColumn(Expr.Step step) {
    return (step.axis() == Axis.ATTRIBUTE || step.axis() == Axis.CHILD)
        && Spelling.isPlain(step)
        && step.test().name() instanceof String name
        && !Ancestry.isReserved(name);
  }

  public ColumnPaths plus(ColumnPaths others) {
    return new ColumnPaths(
        Paths.both(List.copyOf(paths), List.copyOf(others.paths)),
        Paths.both(totals, others.totals),
        Paths.both(reaches, others.reaches));
  }

  public List<Total> totals() {
    return totals;
  }

  public List<Reach> reaches() {
    return reaches;
  }

  /** Null if there are none. */
  @Nullable ColumnPaths onlyReaches() {
    return reaches.isEmpty() ? null : new ColumnPaths(List.of(), List.of(), reaches);
  }

  int size() {
    return paths.size() + totals.size() + reaches.size();
  }

  /** Each path's first step, once: a name, or {@code @} and a name. Attributes come first. */
  public List<String> firstSteps() {
    return paths.stream().map(it -> it.split("/", 2)[0]).distinct().toList();
  }

  /** How many of the paths end at an attribute. */
  public long attributes() {
    return paths.stream().filter(it -> it.contains("@")).count();
  }

  public boolean endsAt(String step) {
    return paths.contains(step);
  }

  /** The rest of those that go on from a step. */
  public ColumnPaths below(String step) {
    return new ColumnPaths(
        paths.stream()
            .filter(it -> it.startsWith(step + "/"))
            .map(it -> it.substring(step.length() + 1))
            .toList(),
        List.of(),
        List.of());
  }

  /** Those of some columns that these lead to or through. */
  List<Column> among(List<Column> columns) {
    List<String> steps = Paths.both(firstSteps(), totals.stream().map(Total::columnName).toList());
    List<Column> found = new ArrayList<>();
    for (Column it : columns) {
      if (it.equals(Reach.ANY)
          || reaches.stream().anyMatch(reach -> reach.columnName().equals(it.name()))) {
        found.add(it);
      } else if (steps.contains(it.step())) {
        found.add(
            it.isPruned()
                ? it
                : new Column(it.name(), it.kind(), below(it.step()).among(it.members())));
      }
    }
    return List.copyOf(found);
  }

  /** As predicates. */
  @Override
  public String toString() {
    return size() == 0
        ? "[.]"
        : Stream.of(paths, totals, reaches)
            .flatMap(Collection::stream)
            .map(Object::toString)
            .collect(Collectors.joining("][", "[", "]"));
  }
}
