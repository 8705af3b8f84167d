package io.spinecut.query.projection;

import io.spinecut.query.logical.Axis;
import io.spinecut.query.logical.Expr;
import io.spinecut.query.logical.Exprs;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A count or a sum over a row's descendants, ancestors or predecessors, or over the items of its
 * lists, such as {@code count(.//reply)}, which a projection stores as a column. A build computes
 * it for every row, so no query meets an error there that the build hasn't.
 *
 * @param path from a row
 */
public record Total(String function, String path) {
  private static final Set<Axis> NEAR = Set.of(Axis.CHILD, Axis.ATTRIBUTE, Axis.PARENT);
  private static final Set<Axis> FAR =
      Set.of(
          Axis.DESCENDANT,
          Axis.DESCENDANT_OR_SELF,
          Axis.ANCESTOR,
          Axis.ANCESTOR_OR_SELF,
          Axis.PRECEDING);

  /**
   * A query's call.
   *
   * @param start a variable, or the context item
   */
  record Use(Total total, Expr start) {}

  static @Nullable Use usedBy(Expr expr) {
    if (!(expr instanceof Expr.Call(int at, String name, List<Expr> arguments))
        || !name.matches("count|sum")
        || arguments.size() != 1) {
      return null;
    }
    List<Expr> all = Paths.steps(arguments.getFirst());
    boolean hasStart =
        all.getFirst() instanceof Expr.Variable || all.getFirst() instanceof Expr.ContextItem;
    List<Expr> steps = all.subList(hasStart ? 1 : 0, all.size());
    if (!steps.stream().allMatch(it -> isPlain(it, NEAR) || isPlain(it, FAR))
        || !(steps.stream().anyMatch(it -> isPlain(it, FAR)) || goesThroughList(steps))) {
      return null;
    }
    return new Use(
        new Total(name, Spelling.of(Paths.joined(steps))),
        hasStart ? all.getFirst() : new Expr.ContextItem(at));
  }

  /** The list would otherwise be copied whole, which is dear to build. */
  private static boolean goesThroughList(List<Expr> steps) {
    return steps.stream().allMatch(Paths::goesDown)
        && steps.stream().anyMatch(it -> "_".equals(((Expr.Step) it).test().name()));
  }

  private static boolean isPlain(Expr expr, Set<Axis> axes) {
    return expr instanceof Expr.Step step
        && axes.contains(step.axis())
        && step.predicates().isEmpty()
        && (Paths.isDoubleSlash(step) || Spelling.isPlain(step));
  }

  /** Those that a query's calls might read. */
  static Stream<Total> allIn(Expr expr) {
    return Stream.concat(
        Stream.ofNullable(usedBy(expr)).map(Use::total),
        Exprs.operands(expr).stream().flatMap(Total::allIn));
  }

  public String columnName() {
    return Ancestry.reservedName(toString());
  }

  /**
   * @param isDisjoint whether no two rows' paths lead to one node
   */
  public Column column(boolean isDisjoint) {
    return new Column(columnName(), isDisjoint ? Column.Kind.DISJOINT_TOTAL : Column.Kind.TOTAL);
  }

  @Override
  public String toString() {
    return function + "(" + path + ")";
  }
}
