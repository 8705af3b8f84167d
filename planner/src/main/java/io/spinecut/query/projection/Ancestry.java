package io.spinecut.query.projection;

import io.spinecut.query.logical.Expr;
import io.spinecut.query.logical.Exprs;
import io.spinecut.query.logical.Program;
import io.spinecut.query.projection.Relation.Scan;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * What rows take along from an ancestor, so that a filter on that becomes one on them. A definition
 * names it in predicates: {@code //release[country][genres/genre]/tracks/track}.
 *
 * <p>A filter can fail on an ancestor that has no rows. So each of those is stored as a stand-in
 * row, which has no key, and which is passed over after that filter.
 */
public final class Ancestry {
  /** No column of a row is copied whose name begins so, and no query with such a name is served. */
  private static final String PREFIX = "spinecut.";

  /** The column that only a stand-in has. */
  public static final Column STAND_IN = new Column(PREFIX + "stand-in", Column.Kind.PARTIAL);

  private final List<Expr> toAncestors;
  private final List<Expr> toRows;
  private final List<Expr> paths;

  /** One path from the ancestor, and the column that has its nodes as its only member. */
  public record Carried(String path, boolean isDistinct, Column column) {}

  /**
   * @param steps the rows' path, whose step {@code at} has the only predicates
   */
  private Ancestry(List<Expr> steps, int at, List<Expr> paths) {
    toAncestors = Paths.unfiltered(steps.subList(0, at + 1));
    toRows = steps.subList(at + 1, steps.size());
    var sorted = new TreeMap<String, Expr>();
    paths.forEach(it -> sorted.put(Spelling.of(it), it));
    this.paths = List.copyOf(sorted.values());
  }

  /** Null unless one step before the last has predicates, and each is a path of names. */
  static @Nullable Ancestry of(List<Expr> steps) {
    int at = filteredStep(steps);
    if (at < 0) {
      return null;
    }
    List<Expr> paths = predicates(steps.get(at)).stream().map(Paths::normalized).toList();
    return paths.stream().allMatch(it -> canCarry(Paths.steps(it)))
        ? new Ancestry(steps, at, paths)
        : null;
  }

  /** The only step before the last that has predicates, or else -1. */
  private static int filteredStep(List<Expr> steps) {
    List<Expr> earlier = steps.subList(0, steps.size() - 1);
    List<Expr> filtered = earlier.stream().filter(it -> !predicates(it).isEmpty()).toList();
    return filtered.size() == 1 ? earlier.indexOf(filtered.getFirst()) : -1;
  }

  private static List<Expr> predicates(Expr expr) {
    return expr instanceof Expr.Step step ? step.predicates() : List.of();
  }

  private static boolean canCarry(List<Expr> steps) {
    return steps.stream().allMatch(Paths::goesDown)
        && steps.getLast() instanceof Expr.Step last
        && last.test().name() instanceof String name
        && Column.isPlainName(name)
        && !Paths.isDoubleSlash(last);
  }

  /**
   * A query's path with conditions on one earlier step, as filters on rows. Null if it isn't one.
   *
   * @param steps the last has no predicates
   */
  static @Nullable Scan scan(List<Expr> steps) {
    int at = filteredStep(steps);
    if (at < 0 || !predicates(steps.get(at)).stream().allMatch(Coverage::isCondition)) {
      return null;
    }
    List<Expr> tests =
        predicates(steps.get(at)).stream()
            .flatMap(it -> Relations.conjuncts(Paths.normalized(it)).stream())
            .toList();
    List<Expr> paths = new ArrayList<>();
    for (Expr test : tests) {
      int before = paths.size();
      Expr rest =
          moved(
              test,
              true,
              path -> {
                paths.add(path);
                return new Expr.Variable(0, PREFIX);
              });
      if (paths.size() == before || Exprs.usesContextItem(rest)) {
        return null;
      }
    }
    var ancestry = new Ancestry(steps, at, paths);
    Expr isRow = Paths.call("not", STAND_IN.step(steps.getLast().position()));
    return new Scan(
        ancestry.rows(),
        Paths.both(
            tests.stream().map(it -> moved(it, true, ancestry::copyOf)).toList(), List.of(isRow)));
  }

  /**
   * Replaces the beginning of each path from the context item that can be carried.
   *
   * @param isTested whether it makes no difference if an item of the expression is repeated
   */
  private static Expr moved(Expr expr, boolean isTested, UnaryOperator<Expr> change) {
    return switch (expr) {
      case Expr.Step _, Expr.Path _ -> movedPath(expr, isTested, change);
      case Expr.Comparison test -> Exprs.map(expr, it -> moved(it, test.general(), change));
      case Expr.And _, Expr.Or _ -> Exprs.map(expr, it -> moved(it, true, change));
      case Expr.Call call ->
          Exprs.map(expr, it -> moved(it, call.name().matches("not|exists|empty"), change));
      case Expr.Arithmetic _, Expr.Negation _, Expr.If _ ->
          Exprs.map(expr, it -> moved(it, false, change));
      default -> expr;
    };
  }

  private static Expr movedPath(Expr path, boolean isTested, UnaryOperator<Expr> change) {
    List<Expr> steps = Paths.steps(path);
    int bare = (int) steps.stream().takeWhile(Paths::goesDown).count();
    int length = bare < steps.size() && steps.get(bare) instanceof Expr.Step ? bare + 1 : bare;
    if (length == 0) {
      return path;
    }
    List<Expr> start = Paths.unfiltered(steps.subList(0, length));
    List<Expr> tests = predicates(steps.get(length - 1));
    // Whether a path through items misleads depends on the members that aren't arrays too.
    boolean goesOnFromItems =
        bare < steps.size()
            && start.stream()
                .anyMatch(it -> it instanceof Expr.Step step && "_".equals(step.test().name()));
    if (!canCarry(start)
        || goesOnFromItems
        || !tests.stream().allMatch(Coverage::isCondition)
        || (Paths.descends(start) && !(isTested && bare == steps.size()))) {
      return path;
    }
    List<Expr> copy = Paths.steps(change.apply(Paths.joined(start)));
    return Paths.joined(
        Paths.both(
            copy.getLast() instanceof Expr.Step ? Paths.filtered(copy, tests) : copy,
            steps.subList(length, steps.size())));
  }

  private Expr copyOf(Expr path) {
    String text = Spelling.of(path);
    Column column =
        carried().stream().filter(it -> it.path.equals(text)).findFirst().orElseThrow().column;
    int at = path.position();
    return new Expr.Path(at, column.step(at), column.members().getFirst().step(at));
  }

  /** Descendants may be as many as the rows, so of those that are alike only one is kept. */
  public List<Carried> carried() {
    List<Carried> all = new ArrayList<>();
    for (Expr path : paths) {
      List<Expr> steps = Paths.steps(path);
      Column copy = Column.of((Expr.Step) steps.getLast(), Column.Kind.REPEATED);
      var column = new Column(nameOf(path), Column.Kind.PARTIAL, List.of(copy));
      all.add(new Carried(Spelling.of(path), Paths.descends(steps), column));
    }
    return all;
  }

  /** It doesn't depend on the other paths, so a projection that has more serves the same query. */
  private static String nameOf(Expr path) {
    return reservedName(Spelling.of(path));
  }

  /** For a column that the source lacks, and that has the value of some expression. */
  static String reservedName(String expression) {
    return PREFIX + Definition.digestOf(expression);
  }

  boolean includes(Ancestry other) {
    return Paths.areSame(bareRows(), other.bareRows())
        && toAncestors.size() == other.toAncestors.size()
        && carried().containsAll(other.carried());
  }

  /** With the paths of both, which have the same ancestors and rows. */
  Ancestry plus(Ancestry other) {
    return new Ancestry(
        Paths.both(toAncestors, toRows), toAncestors.size() - 1, Paths.both(paths, other.paths));
  }

  public List<Column> columns() {
    return Paths.both(carried().stream().map(Carried::column).toList(), List.of(STAND_IN));
  }

  /** As a definition has it. */
  Expr rows() {
    return Paths.joined(Paths.both(Paths.filtered(toAncestors, paths), toRows));
  }

  /** With no predicates. */
  Expr bareRows() {
    return Paths.joined(Paths.both(toAncestors, toRows));
  }

  public String ancestorsText() {
    return Spelling.of(Paths.joined(toAncestors));
  }

  /** The path from an ancestor to its rows. */
  public String toRowsText() {
    return Spelling.of(Paths.joined(toRows));
  }

  /** The path from a row to its ancestor. Unless that is a fixed way up, none lies in another. */
  public String fromRowText() {
    return Paths.descends(toRows)
        ? "ancestor-or-self::*[. intersect (%s)][1]".formatted(ancestorsText())
        : String.join("/", Collections.nCopies(toRows.size(), ".."));
  }

  /** Whether ancestors may lie inside one another, since no path here reaches into another's. */
  public boolean mayNest() {
    return !Paths.descends(toRows)
        && paths.stream().noneMatch(it -> Paths.descends(Paths.steps(it)));
  }

  public static boolean isReserved(String name) {
    return name.startsWith(PREFIX);
  }

  /** Whether an expression has a step to one of the columns that this adds. */
  static boolean isRead(Expr expr) {
    return new Program(List.of(), expr)
        .namedSteps().stream().anyMatch(it -> isReserved(String.valueOf(it.test().name())));
  }
}
