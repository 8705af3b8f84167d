package io.spinecut.query.logical;

import io.spinecut.query.logical.Expr.Relation;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * What the items of a sequence in a range of positions give, one after another. It is the common
 * form of {@code $s[position() <= $i]/x}, {@code subsequence($s, 1, $i) ! x} and {@code for $y at
 * $j in $s where $j <= $i return $y/x}.
 *
 * @param parent null unless the positions count among each of these nodes' children, so that the
 *     form holds only if there is at most one
 * @param key null unless the range is of this value of each item, as in {@code $s[t <= $x/t]}
 * @param item the variable by which the body knows an item
 * @param counter the same for its position
 */
public record RangeLoop(
    Expr sequence,
    @Nullable Expr parent,
    @Nullable Expr key,
    List<Bound> bounds,
    String item,
    String counter,
    Expr body,
    Yield gives) {
  /** The functions that take such a range in linear time. */
  public static final Set<String> AGGREGATES =
      Set.of("sum", "count", "avg", "min", "max", "exists", "empty");

  /** Those in words, for a refusal. */
  public static final String USES =
      "count, sum, avg, exists, empty, min and max of numbers, dates or durations, [1] and [last()]";

  // No variable that a query can write has a space in its name.
  private static final String ITEM = "item in range";
  private static final String COUNTER = "position in range";

  /** The functions that are often a path's last step, and give no nodes. */
  private static final Set<String> GIVING_VALUES =
      Set.of(
          "number data string string-length count sum avg min max abs round floor ceiling to-unix-time"
              .split(" "));

  /** An item's position or key has to stand in the relation to the limit. */
  public record Bound(Relation relation, Expr limit) {
    public boolean isUpper() {
      return relation == Relation.LESS || relation == Relation.LESS_OR_EQUAL;
    }

    public boolean isStrict() {
      return relation == Relation.LESS || relation == Relation.GREATER;
    }
  }

  /** What the body gives. A path drops a node that it has already, and a loop doesn't. */
  public enum Yield {
    /** The item or nothing. */
    ITEM,
    /** A path's nodes, which items share only if they are the same node. */
    OWN_NODES,
    /** Something made of those. */
    OF_OWN_NODES,
    /** Something made of nodes that several items may share. */
    OF_SHARED_NODES,
    /** Anything else, with no path from several items at once. */
    ANY
  }

  /** Null unless the expression has this form, with a range of positions. */
  public static @Nullable RangeLoop of(Expr expr) {
    return continuing(expr, RangeLoop::ofPositions);
  }

  /** The same with a range of values. */
  public static @Nullable RangeLoop byValue(Expr expr) {
    return continuing(expr, RangeLoop::ofValues);
  }

  /** A range that a function finds, and whatever is then made of its items. */
  private static @Nullable RangeLoop continuing(
      Expr expr, Function<Expr, @Nullable RangeLoop> start) {
    if (start.apply(expr) instanceof RangeLoop loop) {
      return loop;
    }
    int at = expr.position();
    return switch (expr) {
      case Expr.Filter(_, Expr base, Expr test)
          when continuing(base, start) instanceof RangeLoop loop ->
          loop.filtered(test);
      case Expr.Call(_, String name, List<Expr> given)
          when name.equals("data")
              && given.size() == 1
              && continuing(given.getFirst(), start) instanceof RangeLoop loop ->
          loop.mapped(new Expr.Call(at, name, List.of(loop.body)));
      case Expr.Path path
          when !Exprs.usesPosition(path.right())
              && continuing(path.left(), start) instanceof RangeLoop loop ->
          loop.along(path);
      case Expr.SimpleMap(_, Expr left, Expr right)
          when !Exprs.usesPosition(right)
              && continuing(left, start) instanceof RangeLoop loop
              && !loop.captures(right) ->
          loop.mapped(new Expr.SimpleMap(at, loop.body, right));
      case Expr.Flwor flwor
          when firstLoop(flwor) instanceof Clause.For first
              && first.counter() == null
              && continuing(first.source(), start) instanceof RangeLoop loop ->
          loop.looped(flwor, first);
      default -> null;
    };
  }

  private static Clause.@Nullable For firstLoop(Expr.Flwor flwor) {
    return !flwor.clauses().isEmpty()
            && flwor.clauses().getFirst() instanceof Clause.For first
            && flwor.clauses().stream().noneMatch(Clause::takesAllTuples)
        ? first
        : null;
  }

  private static @Nullable RangeLoop ofPositions(Expr expr) {
    return switch (expr) {
      case Expr.Filter(_, Expr base, Expr test) -> onPositions(base, null, test);
      case Expr.Path path -> onChildren(path);
      case Expr.Call(int at, String name, List<Expr> given)
          when name.equals("subsequence") && (given.size() == 2 || given.size() == 3) ->
          subsequence(at, given);
      case Expr.Flwor flwor
          when firstLoop(flwor) instanceof Clause.For first
              && first.counter() instanceof String counter ->
          onCounter(flwor, first, counter);
      default -> null;
    };
  }

  /** The bounds are in the last predicates, and all on the key of the first. */
  private static @Nullable RangeLoop ofValues(Expr expr) {
    if (!(Exprs.withoutLastPredicate(expr) instanceof Exprs.Filtered(Expr base, Expr test))
        || !Exprs.isCondition(test)
        || Exprs.usesPosition(test)) {
      return null;
    }
    RangeLoop earlier = ofValues(base);
    Expr key = earlier == null ? firstKey(test) : earlier.key;
    if (key == null) {
      return null;
    }
    String spelling = PlanWriter.key(key);
    List<Bound> bounds = new ArrayList<>(earlier == null ? List.of() : earlier.bounds);
    List<Expr> others =
        takeBounds(
            test,
            it -> isKey(it) && PlanWriter.key(it).equals(spelling),
            RangeLoop::isLimit,
            bounds);
    RangeLoop start = earlier == null ? plain(base, null, bounds) : earlier;
    return new RangeLoop(
            start.sequence, null, key, List.copyOf(bounds), ITEM, COUNTER, start.body, Yield.ITEM)
        .filtered(others);
  }

  /** What the first inequality between an item and some variables has on the item's side. */
  private static @Nullable Expr firstKey(Expr test) {
    if (test instanceof Expr.And(_, Expr left, Expr right)) {
      return firstKey(left) instanceof Expr key ? key : firstKey(right);
    }
    if (!(test instanceof Expr.Comparison(_, Relation relation, _, Expr left, Expr right))
        || converse(relation) == relation) {
      return null;
    }
    Expr key = isKey(left) ? left : right;
    Expr limit = isKey(left) ? right : left;
    return isKey(key) && isLimit(limit) ? key : null;
  }

  private static boolean isLimit(Expr expr) {
    return !Exprs.usesContextItem(expr)
        && !FreeVariables.of(expr).isEmpty()
        && !(expr instanceof Expr.Range);
  }

  private static boolean isKey(Expr expr) {
    return Exprs.usesContextItem(expr)
        && FreeVariables.of(expr).isEmpty()
        && !Exprs.contains(expr, Expr.LongList.class::isInstance);
  }

  /** The variables from outside that the body uses. */
  public Set<String> usedByBody() {
    Set<String> names = FreeVariables.of(body);
    names.remove(item);
    names.remove(counter);
    return names;
  }

  /** The same for the bounds. */
  public Set<String> usedByBounds() {
    return FreeVariables.of(new Expr.Sequence(0, bounds.stream().map(Bound::limit).toList()));
  }

  /** With its positions counted among each of some nodes' children. */
  public RangeLoop among(Expr parents) {
    return new RangeLoop(sequence, parents, key, bounds, item, counter, body, gives);
  }

  /** Whether {@code min} and {@code max} of the body are sure to be no strings or Booleans. */
  public boolean givesNoText() {
    return givesNoText(body);
  }

  private static boolean givesNoText(Expr expr) {
    return switch (expr) {
      case Expr.Step _ -> true;
      case Expr.Filter filter -> givesNoText(filter.base());
      case Expr.Path path -> givesNoText(path.right());
      case Expr.SimpleMap map -> givesNoText(map.right());
      case Expr.Flwor flwor -> givesNoText(flwor.result());
      case Expr.Call(_, String name, _) ->
          givesValues(expr) && !name.matches("string|data|min|max|xs:string|xs:boolean");
      default -> givesValues(expr) && !(expr instanceof Expr.Parameter);
    };
  }

  public RangeLoop mapped(Expr other) {
    return with(
        other,
        switch (gives) {
          case ITEM, ANY -> Yield.ANY;
          case OWN_NODES, OF_OWN_NODES -> Yield.OF_OWN_NODES;
          case OF_SHARED_NODES -> Yield.OF_SHARED_NODES;
        });
  }

  private RangeLoop with(Expr other, Yield kind) {
    return new RangeLoop(sequence, parent, key, bounds, item, counter, other, kind);
  }

  private @Nullable RangeLoop filtered(List<Expr> tests) {
    RangeLoop loop = this;
    for (Expr test : tests) {
      loop = loop == null ? null : loop.filtered(test);
    }
    return loop;
  }

  private @Nullable RangeLoop filtered(Expr test) {
    return Exprs.isCondition(test) && !Exprs.usesPosition(test) && !captures(test)
        ? with(new Expr.Filter(test.position(), body, test), gives)
        : null;
  }

  private @Nullable RangeLoop along(Expr.Path path) {
    if (captures(path.right())) {
      return null;
    }
    Expr longer = new Expr.Path(path.position(), body, path.right());
    if (gives != Yield.ITEM && gives != Yield.OWN_NODES) {
      return with(longer, Yield.OF_SHARED_NODES);
    }
    return with(
        longer,
        staysOwn(path.right())
            ? Yield.OWN_NODES
            : givesValues(path.right()) ? Yield.OF_OWN_NODES : Yield.OF_SHARED_NODES);
  }

  private @Nullable RangeLoop looped(Expr.Flwor flwor, Clause.For first) {
    List<Clause> clauses = new ArrayList<>(flwor.clauses());
    clauses.set(0, new Clause.For(first.position(), first.variable(), null, body));
    return captures(flwor)
        ? null
        : mapped(new Expr.Flwor(flwor.position(), List.copyOf(clauses), flwor.result()));
  }

  /** Whether an expression would mean something else inside the body. */
  private boolean captures(Expr expr) {
    return !Collections.disjoint(FreeVariables.of(expr), List.of(item, counter));
  }

  private static boolean staysOwn(Expr step) {
    return step instanceof Expr.Step(_, Axis axis, _, _)
        && (axis == Axis.CHILD || axis == Axis.ATTRIBUTE || axis == Axis.SELF);
  }

  private static boolean givesValues(Expr step) {
    return switch (step) {
      case Expr.Arithmetic _, Expr.Negation _, Expr.NumberLiteral _, Expr.Parameter _ -> true;
      case Expr.Call(_, String name, _) -> name.startsWith("xs:") || GIVING_VALUES.contains(name);
      default -> false;
    };
  }

  private static RangeLoop plain(Expr sequence, @Nullable Expr parent, List<Bound> bounds) {
    Expr item = new Expr.Variable(sequence.position(), ITEM);
    return new RangeLoop(
        sequence, parent, null, List.copyOf(bounds), ITEM, COUNTER, item, Yield.ITEM);
  }

  private static RangeLoop subsequence(int at, List<Expr> given) {
    Expr start = new Expr.Call(at, "round", List.of(given.get(1)));
    List<Bound> bounds = new ArrayList<>(List.of(new Bound(Relation.GREATER_OR_EQUAL, start)));
    if (given.size() == 3) {
      Expr length = new Expr.Call(at, "round", List.of(given.getLast()));
      bounds.add(
          new Bound(Relation.LESS, new Expr.Arithmetic(at, Expr.Operator.ADD, start, length)));
    }
    return plain(given.getFirst(), null, bounds);
  }

  private static @Nullable RangeLoop onChildren(Expr.Path path) {
    return path.right() instanceof Expr.Step step
            && step.axis() == Axis.CHILD
            && Exprs.withoutLastPredicate(path) instanceof Exprs.Filtered(Expr base, Expr test)
        ? onPositions(base, path.left(), test)
        : null;
  }

  private static @Nullable RangeLoop onPositions(Expr base, @Nullable Expr parent, Expr test) {
    List<Bound> bounds = new ArrayList<>();
    List<Expr> others =
        takeBounds(
            test,
            it ->
                it instanceof Expr.Call(_, String name, var none)
                    && name.equals("position")
                    && none.isEmpty(),
            it -> !Exprs.usesContextItem(it),
            bounds);
    return bounds.isEmpty() ? null : plain(base, parent, bounds).filtered(others);
  }

  private static @Nullable RangeLoop onCounter(Expr.Flwor flwor, Clause.For first, String counter) {
    List<Bound> bounds = new ArrayList<>();
    List<Clause> rest = new ArrayList<>();
    boolean isLeading = true;
    for (Clause clause : flwor.clauses().subList(1, flwor.clauses().size())) {
      isLeading &= clause instanceof Clause.Where;
      if (isLeading && clause instanceof Clause.Where(int at, Expr test)) {
        takeBounds(
                test,
                it -> it instanceof Expr.Variable(_, String name) && name.equals(counter),
                it -> Collections.disjoint(FreeVariables.of(it), first.binds()),
                bounds)
            .forEach(other -> rest.add(new Clause.Where(at, other)));
      } else {
        rest.add(clause);
      }
    }
    boolean givesItem =
        flwor.result() instanceof Expr.Variable(_, String name)
            && name.equals(first.variable())
            && isLeading;
    Expr body =
        rest.isEmpty()
            ? flwor.result()
            : new Expr.Flwor(flwor.position(), List.copyOf(rest), flwor.result());
    return bounds.isEmpty()
        ? null
        : new RangeLoop(
            first.source(),
            null,
            null,
            List.copyOf(bounds),
            first.variable(),
            counter,
            body,
            givesItem ? Yield.ITEM : Yield.ANY);
  }

  /** Adds the bounds among the conditions that {@code and} joins, and returns the others. */
  private static List<Expr> takeBounds(
      Expr test, Predicate<Expr> isPosition, Predicate<Expr> isLimit, List<Bound> bounds) {
    if (test instanceof Expr.And(_, Expr left, Expr right)) {
      List<Expr> others = new ArrayList<>(takeBounds(left, isPosition, isLimit, bounds));
      others.addAll(takeBounds(right, isPosition, isLimit, bounds));
      return List.copyOf(others);
    }
    if (!(test
        instanceof Expr.Comparison(_, Relation written, boolean general, Expr left, Expr right))) {
      return List.of(test);
    }
    boolean isTurned = isPosition.test(right);
    Expr limit = isTurned ? left : right;
    Relation relation = isTurned ? converse(written) : written;
    if (!(isTurned || isPosition.test(left))
        || !isLimit.test(limit)
        || relation == Relation.NOT_EQUAL) {
      return List.of(test);
    }
    if (relation != Relation.EQUAL) {
      bounds.add(new Bound(relation, limit));
    } else if (general && limit instanceof Expr.Range(_, Expr from, Expr to)) {
      bounds.add(new Bound(Relation.GREATER_OR_EQUAL, from));
      bounds.add(new Bound(Relation.LESS_OR_EQUAL, to));
    } else {
      return List.of(test);
    }
    return List.of();
  }

  /** The relation that holds with the sides exchanged. */
  public static Relation converse(Relation relation) {
    return switch (relation) {
      case LESS -> Relation.GREATER;
      case LESS_OR_EQUAL -> Relation.GREATER_OR_EQUAL;
      case GREATER -> Relation.LESS;
      case GREATER_OR_EQUAL -> Relation.LESS_OR_EQUAL;
      case EQUAL, NOT_EQUAL -> relation;
    };
  }
}
