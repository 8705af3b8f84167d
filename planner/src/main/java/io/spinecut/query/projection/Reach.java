package io.spinecut.query.projection;

import io.spinecut.query.logical.Axis;
import io.spinecut.query.logical.Expr;
import io.spinecut.query.logical.NodeTest;
import io.spinecut.query.syntax.Parser;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A path from a row that goes up, or down by any number of levels, such as {@code ../@lang} or
 * {@code .//year}. A projection stores copies of its nodes as a column of the row.
 *
 * @param path from a row
 */
public record Reach(String path) {
  /** Stands for the column of every reach, in a projection that is only imagined. */
  static final Column ANY = new Column(Ancestry.reservedName("any reach"), Column.Kind.PARTIAL);

  private static final Set<Axis> UP = Set.of(Axis.PARENT, Axis.ANCESTOR, Axis.ANCESTOR_OR_SELF);
  private static final Set<Axis> DOWN = Set.of(Axis.DESCENDANT, Axis.DESCENDANT_OR_SELF);

  /**
   * A query's path.
   *
   * @param start what the first step starts at
   * @param conditions those of the last step, which are tested on the copies
   */
  record Use(Reach reach, Expr start, List<Expr> conditions) {}

  static @Nullable Use usedBy(Expr expr) {
    List<Expr> all = Paths.steps(expr);
    boolean hasStart = !(all.getFirst() instanceof Expr.Step);
    List<Expr> steps = all.subList(hasStart ? 1 : 0, all.size());
    if (steps.isEmpty()
        || !(steps.getLast() instanceof Expr.Step last)
        || steps.stream().noneMatch(Reach::isFar)) {
      return null;
    }
    List<Expr> positions = last.predicates().stream().takeWhile(Reach::isEnd).toList();
    List<Expr> conditions = last.predicates().subList(positions.size(), last.predicates().size());
    List<Expr> stored = Paths.filtered(Paths.unfiltered(steps), positions);
    if (!conditions.stream().allMatch(Forms::isCondition)
        || UP.contains(last.axis())
        || last.test().name() == null
        || mayRepeatAttribute(stored)
        || !IntStream.range(0, stored.size()).allMatch(at -> canStore(stored, at))) {
      return null;
    }
    return new Use(
        new Reach(Spelling.of(Paths.joined(stored))),
        hasStart ? all.getFirst() : new Expr.ContextItem(expr.position()),
        conditions);
  }

  /** A column has an attribute once, so the elements that have it are copied instead. */
  private static boolean mayRepeatAttribute(List<Expr> steps) {
    return steps.size() > 2
        && steps.getLast() instanceof Expr.Step last
        && last.axis() == Axis.ATTRIBUTE
        && steps.get(steps.size() - 2) instanceof Expr.Step owner
        && owner.axis() == Axis.CHILD
        && steps.stream().anyMatch(it -> isFar(it) && !leadsUpToOne(it));
  }

  private static boolean leadsUpToOne(Expr expr) {
    return expr instanceof Expr.Step step
        && UP.contains(step.axis())
        && (step.axis() == Axis.PARENT || step.predicates().stream().anyMatch(Reach::isEnd));
  }

  private static boolean isFar(Expr expr) {
    return expr instanceof Expr.Step step
        && (UP.contains(step.axis()) || DOWN.contains(step.axis()));
  }

  /** An array is copied whole, since whether a step to its items misleads depends on others too. */
  private static boolean canStore(List<Expr> steps, int at) {
    if (!(steps.get(at) instanceof Expr.Step step)
        || !step.predicates().stream().allMatch(it -> isEnd(it) || ownersIn(it) != null)) {
      return false;
    }
    if (isFar(step)) {
      return step.test().equals(NodeTest.ANY) || Spelling.isPlain(step);
    }
    boolean followsDoubleSlash = at > 0 && Paths.isDoubleSlash(steps.get(at - 1));
    return (step.axis() == Axis.CHILD || step.axis() == Axis.ATTRIBUTE)
        && Spelling.isPlain(step)
        && (followsDoubleSlash || !"_".equals(step.test().name()));
  }

  /** Whether a predicate is {@code [1]} or {@code [last()]}. */
  static boolean isEnd(Expr test) {
    return (test instanceof Expr.NumberLiteral number
            && number.value().compareTo(BigDecimal.ONE) == 0)
        || (test instanceof Expr.Call call
            && call.name().equals("last")
            && call.arguments().isEmpty());
  }

  /**
   * The steps back from the end of a path to the one node that it came from. Past a {@code //} that
   * is the nearest of those nodes, and a build makes sure that none of them lies in another.
   *
   * @param owners a path of names from the root
   * @param down the steps from there
   */
  static List<Expr> back(List<Expr> owners, List<Expr> down) {
    int at = down.getFirst().position();
    if (down.stream().noneMatch(Reach::isFar)) {
      return down.stream()
          .<Expr>map(_ -> new Expr.Step(at, Axis.PARENT, NodeTest.ANY, List.of()))
          .toList();
    }
    Expr isOwner =
        new Expr.SetOperation(
            at, Expr.SetOperator.INTERSECT, new Expr.ContextItem(at), Paths.joined(owners));
    return List.of(
        new Expr.Step(
            at,
            Axis.ANCESTOR_OR_SELF,
            ((Expr.Step) owners.getLast()).test(),
            List.of(isOwner, new Expr.NumberLiteral(at, BigDecimal.ONE))));
  }

  /** The path from the root in a test that {@link #back} has made, or else null. */
  static @Nullable Expr ownersIn(Expr test) {
    return test instanceof Expr.SetOperation(_, var operator, Expr.ContextItem _, Expr owners)
            && operator == Expr.SetOperator.INTERSECT
            && Side.isPathOfNames(Paths.steps(owners))
        ? owners
        : null;
  }

  private List<Expr> steps() {
    return Paths.steps(Paths.normalized(Parser.parse(path).body()));
  }

  /** The paths from the root of whose nodes none may lie in another. */
  public List<String> owners() {
    List<String> owners = new ArrayList<>();
    for (Expr step : steps()) {
      for (Expr test : ((Expr.Step) step).predicates()) {
        if (ownersIn(test) instanceof Expr found) {
          owners.add(Spelling.of(found));
        }
      }
    }
    return owners;
  }

  /** The paths to the named members that it passes through, of which none may be an array. */
  public List<String> passed() {
    List<Expr> steps = steps();
    return IntStream.range(1, steps.size())
        .filter(at ->
            ((Expr.Step) steps.get(at)).axis() == Axis.CHILD
                && ((Expr.Step) steps.get(at - 1)).test().name() instanceof String name
                && !name.equals("_"))
        .mapToObj(at -> Spelling.of(Paths.joined(steps.subList(0, at))))
        .toList();
  }

  /** Its first steps as far as they lead up to one node, which many rows may share. */
  public String upText() {
    return length() == 0 ? "." : Spelling.of(Paths.joined(steps().subList(0, length())));
  }

  /** The steps after those. */
  public String onwardText() {
    List<Expr> steps = steps();
    return Spelling.of(Paths.joined(steps.subList(length(), steps.size())));
  }

  private int length() {
    return (int) steps().stream().takeWhile(Reach::leadsUpToOne).count();
  }

  boolean goesUp() {
    return steps().stream().anyMatch(it -> UP.contains(((Expr.Step) it).axis()));
  }

  public String columnName() {
    return Ancestry.reservedName("reach " + path);
  }

  /**
   * It has the copies as its only member.
   *
   * @param repeats whether some row has several
   */
  public Column column(boolean repeats) {
    Column copy =
        Column.of(
            (Expr.Step) steps().getLast(), repeats ? Column.Kind.REPEATED : Column.Kind.WHOLE);
    return new Column(columnName(), Column.Kind.PARTIAL, List.of(copy));
  }

  @Override
  public String toString() {
    return path;
  }
}
