package io.spinecut.query.projection;

import io.spinecut.query.logical.Axis;
import io.spinecut.query.logical.Expr;
import io.spinecut.tree.NodeKind;
import java.util.Collection;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Paths of names from a row to its columns. A definition has them as the predicates of its rows:
 * {@code //post[@score][owner/name]}, or {@code //post[.]} for none.
 */
public final class ColumnPaths {
  private final SortedSet<String> paths;

  ColumnPaths(Collection<String> paths) {
    this.paths = new TreeSet<>(paths);
  }

  /** Null unless each predicate is such a path, or the row itself. */
  static @Nullable ColumnPaths of(List<Expr> predicates) {
    List<Expr> paths =
        predicates.stream()
            .filter(it -> !(it instanceof Expr.ContextItem))
            .map(Paths::normalized)
            .toList();
    return paths.stream().flatMap(it -> Paths.steps(it).stream()).allMatch(ColumnPaths::isName)
        ? new ColumnPaths(paths.stream().map(Spelling::of).toList())
        : null;
  }

  private static boolean isName(Expr expr) {
    return expr instanceof Expr.Step step && step.predicates().isEmpty() && leadsToColumn(step);
  }

  /** An array is copied whole, so its items are no columns. */
  static boolean leadsToColumn(Expr.Step step) {
    boolean isAttribute = step.axis() == Axis.ATTRIBUTE;
    return (isAttribute || step.axis() == Axis.CHILD)
        && step.test().kind() == (isAttribute ? NodeKind.ATTRIBUTE : NodeKind.ELEMENT)
        && step.test().name() instanceof String name
        && Column.isPlainName(name)
        && !name.equals("_")
        && !Ancestry.isReserved(name);
  }

  public ColumnPaths plus(ColumnPaths others) {
    return new ColumnPaths(Paths.both(List.copyOf(paths), List.copyOf(others.paths)));
  }

  public boolean isEmpty() {
    return paths.isEmpty();
  }

  int size() {
    return paths.size();
  }

  /** Each path's first step, once: a name, or {@code @} and a name. Attributes come first. */
  public List<String> firstSteps() {
    return paths.stream().map(it -> it.split("/", 2)[0]).distinct().toList();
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
            .toList());
  }

  /** Those of some columns that these lead to or through. */
  List<Column> among(List<Column> columns) {
    List<String> steps = firstSteps();
    return columns.stream()
        .filter(it -> steps.contains(it.step()))
        .map(it -> new Column(it.name(), it.kind(), below(it.step()).among(it.members())))
        .toList();
  }

  /** As predicates. */
  @Override
  public String toString() {
    return paths.isEmpty() ? "[.]" : paths.stream().collect(Collectors.joining("][", "[", "]"));
  }
}
