package io.spinecut.query.projection;

import io.spinecut.query.logical.Expr;
import io.spinecut.query.logical.Exprs;
import io.spinecut.query.logical.Program;
import io.spinecut.query.projection.Relation.Scan;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What rows take along from an ancestor, so that a filter on that becomes one on them. A definition
 * names it in predicates: {@code //release[country][genres/genre]/tracks/track}.
 *
 * <p>What filters a still earlier step is taken along by way of that ancestor: {@code
 * /label/release[../@name][country]/track}.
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
   * Some nodes that need stand-ins.
   *
   * @param nodes a path from the root
   * @param onward from such a node. It needs one if this leads nowhere
   * @param paths from such a node to what it has of each {@link Carried#path}
   */
  public record Level(String nodes, String onward, Map<String, String> paths) {}

  /** A carried path, as one from the node of some step of the ancestors' path. */
  private record Origin(int step, List<Expr> down) {}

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
    if (at < 0 || steps.subList(0, at).stream().anyMatch(it -> !predicates(it).isEmpty())) {
      return null;
    }
    List<Expr> paths = predicates(steps.get(at)).stream().map(Paths::normalized).toList();
    var ancestry = new Ancestry(steps, at, paths);
    return paths.stream().allMatch(it -> canCarry(ancestry.originOf(it).down)) ? ancestry : null;
  }

  /** From the node of one step of a path to that of an earlier one. */
  private static List<Expr> back(List<Expr> steps, int from, int to) {
    return from == to
        ? List.of()
        : Reach.back(steps.subList(0, to + 1), steps.subList(to + 1, from + 1));
  }

  private Origin originOf(Expr path) {
    List<Expr> steps = Paths.steps(path);
    int last = toAncestors.size() - 1;
    for (int at = 1; at < last && toAncestors.get(at) instanceof Expr.Step; at++) {
      List<Expr> up = back(toAncestors, last, at);
      if (up.size() < steps.size()
          && !Paths.isDoubleSlash(toAncestors.get(at))
          && Paths.areSame(Paths.joined(up), Paths.joined(steps.subList(0, up.size())))) {
        return new Origin(at, steps.subList(up.size(), steps.size()));
      }
    }
    return new Origin(last, steps);
  }

  /** The ancestors, and then the earlier steps that something is carried from. */
  public List<Level> levels() {
    int last = toAncestors.size() - 1;
    List<Level> levels = new ArrayList<>();
    for (int at = last; at > 0; at--) {
      Map<String, String> had = new TreeMap<>();
      boolean isFiltered = false;
      for (Expr path : paths) {
        Origin origin = originOf(path);
        isFiltered |= origin.step == at;
        if (origin.step <= at) {
          List<Expr> steps = Paths.both(back(toAncestors, at, origin.step), origin.down);
          had.put(Spelling.of(path), Spelling.of(Paths.joined(steps)));
        }
      }
      if (isFiltered || at == last) {
        List<Expr> onward = at == last ? toRows : toAncestors.subList(at + 1, last + 1);
        String nodes = Spelling.of(Paths.joined(toAncestors.subList(0, at + 1)));
        levels.add(new Level(nodes, Spelling.of(Paths.joined(onward)), had));
      }
    }
    return levels;
  }

  /** The paths from the root of whose nodes none may lie in another. */
  public List<String> owners() {
    return Stream.concat(
            mayNest() ? Stream.empty() : Stream.of(ancestorsText()),
            paths.stream().flatMap(it -> new Reach(Spelling.of(it)).owners().stream()))
        .toList();
  }

  /** The latest step before the last that has predicates, or else -1. */
  private static int filteredStep(List<Expr> steps) {
    int at = steps.size() - 2;
    while (at >= 0 && predicates(steps.get(at)).isEmpty()) {
      at--;
    }
    return at;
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
   * A query's path with conditions on earlier steps, as filters on rows. Null if it isn't one.
   *
   * @param steps the last has no predicates
   */
  static @Nullable Scan scan(List<Expr> steps) {
    int at = filteredStep(steps);
    List<Expr> bare = Paths.bare(steps);
    if (at < 0 || !Side.isPathOfNames(bare)) {
      return null;
    }
    List<Expr> paths = new ArrayList<>();
    List<Expr> filters = new ArrayList<>();
    for (int step = 1; step <= at; step++) {
      List<Expr> written = predicates(steps.get(step));
      if (!written.stream().allMatch(Forms::isCondition)) {
        return null;
      }
      List<Expr> up = back(bare, at, step);
      for (Expr test :
          written.stream()
              .flatMap(it -> Relations.conjuncts(Paths.normalized(it)).stream())
              .toList()) {
        int before = paths.size();
        Expr rest =
            moved(
                test,
                true,
                path -> {
                  paths.add(Paths.joined(Paths.both(up, Paths.steps(path))));
                  return new Expr.Variable(0, PREFIX);
                });
        if (paths.size() == before || Exprs.usesContextItem(rest)) {
          return null;
        }
        filters.add(moved(test, true, it -> copyOf(Paths.joined(Paths.both(up, Paths.steps(it))))));
      }
    }
    filters.add(Paths.call("not", STAND_IN.step(steps.getLast().position())));
    return new Scan(new Ancestry(bare, at, paths).rows(), filters);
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
        || !tests.stream().allMatch(Forms::isCondition)
        || (Paths.descends(start) && !(isTested && bare == steps.size()))) {
      return path;
    }
    List<Expr> copy = Paths.steps(change.apply(Paths.joined(start)));
    return Paths.joined(
        Paths.both(
            copy.getLast() instanceof Expr.Step ? Paths.filtered(copy, tests) : copy,
            steps.subList(length, steps.size())));
  }

  private static Expr copyOf(Expr path) {
    Column column = columnOf(path);
    int at = path.position();
    return new Expr.Path(at, column.step(at), column.members().getFirst().step(at));
  }

  /** Descendants may be as many as the rows, so of those that are alike only one is kept. */
  public List<Carried> carried() {
    return paths.stream()
        .map(it -> new Carried(Spelling.of(it), Paths.descends(originOf(it).down), columnOf(it)))
        .toList();
  }

  private static Column columnOf(Expr path) {
    Column copy = Column.of((Expr.Step) Paths.steps(path).getLast(), Column.Kind.REPEATED);
    return new Column(nameOf(path), Column.Kind.PARTIAL, List.of(copy));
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
  private boolean mayNest() {
    return !Paths.descends(toRows)
        && paths.stream().noneMatch(it -> Paths.descends(originOf(it).down));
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
