package io.spinecut.query.logical;

import io.spinecut.tree.NodeKind;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The places where a query would pass over the items of a JSON array, if a member that it names
 * turned out to be one: a position on that member, and a named child step from it. A named step
 * from its items would likewise pass over the member, if that were an object, and over the items'
 * own items, if they were arrays. They follow from the query alone. Whether it reaches such an
 * array is only seen while it runs.
 */
public final class ArrayUses {
  /** The name of an array's items. */
  public static final String ITEM = "_";

  /**
   * How deep in arrays of arrays a step's name is looked for in items alone. Below, it counts
   * anywhere.
   */
  public static final int MOST_NESTED = 4;

  /** The level of nodes among which an item's own items may be too, as they are in a search. */
  private static final int ANY_LEVEL = -1;

  private static final Set<String> BY_POSITION = Set.of("head", "tail", "subsequence");
  private static final Set<String> GIVING_ONE = Set.of("head", "exactly-one", "zero-or-one");
  private static final Set<String> GIVING_SOME =
      Set.of(
          "tail", "subsequence", "reverse", "unordered", "one-or-more", "outermost", "innermost");

  /** A rewrite for a projection puts these around paths, whose very nodes they give. */
  private static final Set<String> LOCAL_JOINS = Set.of("local join", "local join to one");

  /** A child step to some names, from members of some names. */
  public record Descent(Set<String> members, Set<String> names) {
    private Descent or(Descent other) {
      return new Descent(union(members, other.members), union(names, other.names));
    }
  }

  /** When a predicate takes a position on members of some names. */
  public record Subscript(Set<String> members, When when) {}

  /** What makes a predicate a position on one member. */
  public enum When {
    /** It calls {@code position()} or {@code last()}. */
    ALWAYS,
    /** On the nodes for which its value is a number. */
    IF_NUMBER,
    /** It is a number past 1, on a search or a union that turns out to have one item. */
    IF_ALONE
  }

  /**
   * What the query's text says of the nodes of an expression.
   *
   * @param members the names by which it asks for them
   * @param arrays the names of the members whose items they may be
   * @param itemSteps the places of the steps named _ that lead from those members to them
   * @param trail the same number for paths that are written alike, but for a last step to items
   * @param level how many steps to items or to any child the path ends in, or {@link #ANY_LEVEL}
   */
  private record Origin(
      Set<String> members,
      Set<String> arrays,
      Set<Integer> itemSteps,
      Extent extent,
      int trail,
      int level) {
    static final Origin ONE = new Origin(Set.of(), Set.of(), Set.of(), Extent.ONE, 0, 0);
    static final Origin ANY = ONE.as(Extent.ANY);

    Origin as(Extent other) {
      return new Origin(members, arrays, itemSteps, other, trail, level);
    }

    Origin or(Origin other) {
      return new Origin(
          union(members, other.members),
          union(arrays, other.arrays),
          Stream.concat(itemSteps.stream(), other.itemSteps.stream()).collect(Collectors.toSet()),
          extent == other.extent ? extent : Extent.ANY,
          trail == other.trail ? trail : 0,
          level == other.level || other.level == 0 ? level : level == 0 ? other.level : ANY_LEVEL);
    }

    /** The names of those that a named step from them would pass over, if they were arrays. */
    Set<String> passedOver() {
      return level > 0 && named(this).isEmpty() ? Set.of(ITEM) : without(named(this), arrays);
    }

    /** Their names, where a wildcard stands for items. */
    Set<String> asParents() {
      return level > 0 && members.isEmpty() ? Set.of(ITEM) : members;
    }
  }

  private enum Extent {
    /** At most one, unless an object repeats a key. */
    ONE,
    /** Many in form, but often one: a path from the root, a search below, or a union of members. */
    PERHAPS_ONE,
    ANY
  }

  private record Scope(Origin item, boolean atRoot, Map<String, Origin> variables) {
    Scope at(Origin nodes) {
      return new Scope(nodes.as(Extent.ONE), false, variables);
    }

    Origin variable(String name) {
      return variables.getOrDefault(name, Origin.ANY);
    }

    Scope with(String variable, Origin value) {
      Map<String, Origin> more = new HashMap<>(variables);
      more.put(variable, value);
      return new Scope(item, atRoot, more);
    }
  }

  /**
   * A named child step, and the members from which it is known to start.
   *
   * @param members those whose items it leaves out
   * @param objects those of which it takes only the items
   */
  private record Found(
      int position, String name, Set<String> members, Set<String> objects, Origin from) {
    /** Without what another step, which is its other half, takes. */
    Found beside(Found other, Map<Integer, Integer> shaped) {
      if (other.name.equals(name) && Objects.equals(shaped.get(other.from.trail), from.trail)) {
        return new Found(position, name, members, without(objects, other.from.members), from);
      }
      return other.name.equals(name) && other.from.trail == from.trail
          ? new Found(
              position,
              name,
              without(
                  members,
                  other.from.level > from.level
                      ? other.from.arrays
                      : without(other.from.arrays, Set.of(ITEM))),
              without(objects, other.from.members),
              from)
          : this;
    }
  }

  private final Program program;
  private final List<Found> steps = new ArrayList<>();
  private final Map<String, Integer> trails = new HashMap<>();

  /** For a trail whose last step only tests its nodes' shape, the trail without that test. */
  private final Map<Integer, Integer> shaped = new HashMap<>();

  private final Map<Integer, Descent> descents = new HashMap<>();
  private final Map<Integer, Descent> throughItems = new HashMap<>();
  private final IdentityHashMap<Expr, Subscript> subscripts = new IdentityHashMap<>();
  private final IdentityHashMap<Expr, Set<String>> counted = new IdentityHashMap<>();

  /** By function: what any call passes for each parameter, and then what the function gives. */
  private final IdentityHashMap<FunctionDeclaration, Origin[]> signatures = new IdentityHashMap<>();

  private boolean isSettled;

  private ArrayUses(Program program) {
    this.program = program;
  }

  /** It answers for this very program's expressions, and not for copies of them. */
  public static ArrayUses of(Program program) {
    ArrayUses uses = new ArrayUses(program);
    while (!uses.isSettled) {
      uses.visitProgram();
    }
    for (Found step : uses.steps) {
      if (!step.members.isEmpty()) {
        uses.descents.merge(
            step.position, new Descent(step.members, Set.of(step.name)), Descent::or);
      }
      for (int items : step.objects.isEmpty() ? Set.<Integer>of() : step.from.itemSteps) {
        uses.throughItems.merge(items, new Descent(step.objects, Set.of(step.name)), Descent::or);
      }
    }
    return uses;
  }

  /**
   * Null unless the step goes from a named member, or from items of one level, to a named child.
   */
  public @Nullable Descent descent(Expr.Step step) {
    return step.axis() == Axis.CHILD ? descents.get(step.position()) : null;
  }

  /**
   * Null unless the step goes from a named member to its items, and another from those to a named
   * child.
   */
  public @Nullable Descent throughItems(Expr.Step step) {
    return step.axis() == Axis.CHILD ? throughItems.get(step.position()) : null;
  }

  /** Null unless the predicate may take a position on one named member. */
  public @Nullable Subscript subscript(Expr predicate) {
    return subscripts.get(predicate);
  }

  /**
   * The names of an expression that is one member, if a function or {@code at} counts its items.
   */
  public Set<String> countedMembers(Expr expr) {
    return counted.getOrDefault(expr, Set.of());
  }

  private void visitProgram() {
    isSettled = true;
    steps.clear();
    subscripts.clear();
    counted.clear();
    var _ = visit(program.body(), new Scope(Origin.ONE, true, Map.of()));
    for (FunctionDeclaration function : program.functions()) {
      Origin[] signature = signature(function);
      Scope scope = new Scope(Origin.ONE, false, Map.of());
      for (int at = 0; at < function.parameters().size(); at++) {
        scope = scope.with(function.parameters().get(at), signature[at]);
      }
      widen(signature, signature.length - 1, visit(function.body(), scope));
    }
  }

  private Origin[] signature(FunctionDeclaration function) {
    return signatures.computeIfAbsent(
        function,
        _ ->
            Collections.nCopies(function.parameters().size() + 1, Origin.ONE)
                .toArray(Origin[]::new));
  }

  private void widen(Origin[] signature, int at, Origin more) {
    Origin wider = signature[at].or(more);
    isSettled &= wider.equals(signature[at]);
    signature[at] = wider;
  }

  private Origin visit(Expr expr, Scope scope) {
    return switch (expr) {
      case Expr.Root _ -> Origin.ONE;
      case Expr.Documents(_, var name) -> name.isCollection() ? Origin.ANY : Origin.ONE;
      case Expr.ContextItem _ -> scope.item;
      case Expr.Variable variable -> scope.variable(variable.name());
      case Expr.Step step -> step(step, scope);
      case Expr.Path(_, Expr left, Expr right) -> path(left, right, scope);
      case Expr.SimpleMap(_, Expr left, Expr right) -> path(left, right, scope);
      case Expr.Filter(_, Expr.Call(_, String name, List<Expr> arguments), Expr predicate)
          when name.equals("data")
              && arguments.size() == 1
              && (predicate instanceof Expr.NumberLiteral || Exprs.usesPosition(predicate)) -> {
        count(arguments.getFirst(), visit(arguments.getFirst(), scope));
        yield filter(Origin.ANY, predicate, scope);
      }
      case Expr.Filter(_, Expr base, Expr predicate) -> {
        Origin kept = filter(visit(base, scope), predicate, scope);
        if (testsShape(predicate)) {
          shaped.put(trail(kept, predicate), kept.trail);
        }
        yield new Origin(
            kept.members,
            kept.arrays,
            kept.itemSteps,
            kept.extent,
            trail(kept, predicate),
            kept.level);
      }
      case Expr.Call call -> call(call, scope);
      case Expr.Flwor flwor -> flwor(flwor, scope);
      case Expr.Quantified(_, _, String variable, Expr source, Expr condition) -> {
        var _ = visit(condition, scope.with(variable, visit(source, scope).as(Extent.ONE)));
        yield Origin.ONE;
      }
      case Expr.If choice -> {
        List<Origin> parts = alternatives(choice, scope);
        yield parts.get(1).or(parts.get(2));
      }
      case Expr.SetOperation(_, var operator, Expr left, Expr right)
          when operator != Expr.SetOperator.UNION -> {
        Origin kept = visit(left, scope);
        var _ = visit(right, scope);
        yield kept;
      }
      case Expr.SetOperation _ -> {
        List<Origin> sides = alternatives(expr, scope);
        boolean many = sides.stream().anyMatch(side -> side.extent == Extent.ANY);
        yield sides.getFirst().or(sides.getLast()).as(many ? Extent.ANY : Extent.PERHAPS_ONE);
      }
      case Expr.Sequence _ -> alternatives(expr, scope).stream().reduce(Origin.ANY, Origin::or);
      case Expr.Or _, Expr.And _, Expr.Arithmetic _, Expr.ArrayConstructor _ -> {
        var _ = alternatives(expr, scope);
        yield Origin.ONE;
      }
      default -> {
        var _ = visitAll(Exprs.operands(expr), scope);
        yield Origin.ANY;
      }
    };
  }

  private List<Origin> visitAll(List<Expr> exprs, Scope scope) {
    List<Origin> origins = new ArrayList<>();
    for (Expr expr : exprs) {
      origins.add(visit(expr, scope));
    }
    return origins;
  }

  /**
   * In {@code line/qty | line/_/qty} and the like, the first path leaves the arrays to the other.
   */
  private List<Origin> alternatives(Expr expr, Scope scope) {
    int first = steps.size();
    List<Origin> origins = visitAll(Exprs.operands(expr), scope);
    List<Found> inside = steps.subList(first, steps.size());
    for (int items = 0; items < inside.size(); items++) {
      for (int at = 0; !inside.get(items).from.arrays.isEmpty() && at < inside.size(); at++) {
        inside.set(at, inside.get(at).beside(inside.get(items), shaped));
        inside.set(items, inside.get(items).beside(inside.get(at), shaped));
      }
    }
    return origins;
  }

  private Origin path(Expr left, Expr right, Scope scope) {
    Origin starts = visit(left, scope);
    Origin targets = visit(right, scope.at(starts));
    if (starts.extent == Extent.ONE && targets.extent != Extent.ANY) {
      return targets;
    }
    boolean isFixed = starts.extent == Extent.PERHAPS_ONE || startsAtRoot(left, scope);
    return targets.as(isFixed && right instanceof Expr.Step ? Extent.PERHAPS_ONE : Extent.ANY);
  }

  private static boolean startsAtRoot(Expr expr, Scope scope) {
    return switch (expr) {
      case Expr.Root _ -> true;
      case Expr.Documents(_, var name) -> !name.isCollection();
      case Expr.Step _, Expr.ContextItem _ -> scope.atRoot;
      case Expr.Path(_, Expr left, Expr.Step _) -> startsAtRoot(left, scope);
      default -> false;
    };
  }

  private Origin step(Expr.Step step, Scope scope) {
    Origin from = scope.item;
    Set<String> names = namesOf(step);
    Set<String> members = without(names, Set.of(ITEM));
    boolean isChild = step.axis() == Axis.CHILD;
    boolean searches = step.axis() == Axis.DESCENDANT || step.axis() == Axis.DESCENDANT_OR_SELF;
    for (String member : isChild ? members : Set.<String>of()) {
      steps.add(
          new Found(
              step.position(),
              member,
              from.passedOver(),
              without(from.arrays, union(from.members, Set.of(ITEM))),
              from));
    }
    boolean isOne =
        step.axis() == Axis.SELF || step.axis() == Axis.PARENT || (isChild && members.size() == 1);
    Extent extent =
        isOne ? Extent.ONE : isChild && !members.isEmpty() ? Extent.PERHAPS_ONE : Extent.ANY;
    Origin nodes =
        step.axis() == Axis.SELF && names.isEmpty()
            ? from
            : isChild && members.isEmpty()
                ? new Origin(
                    names,
                    from.asParents(),
                    names.isEmpty() ? Set.of() : Set.of(step.position()),
                    extent,
                    items(from, step),
                    from.level == ANY_LEVEL ? ANY_LEVEL : from.level + 1)
                : new Origin(
                    names,
                    Set.of(),
                    Set.of(),
                    extent,
                    trail(from, step),
                    searches && members.isEmpty() ? ANY_LEVEL : 0);
    if (!step.predicates().isEmpty()
        && step.predicates().stream().allMatch(ArrayUses::testsShape)) {
      shaped.put(
          trail(from, step),
          trail(from, new Expr.Step(step.position(), step.axis(), step.test(), List.of())));
    }
    for (Expr predicate : step.predicates()) {
      nodes = filter(nodes, predicate, scope);
    }
    return searches && nodes.extent == Extent.ANY ? nodes.as(Extent.PERHAPS_ONE) : nodes;
  }

  /** As {@code not(_)} and {@code json-type(.) = 'object'} do. */
  private static boolean testsShape(Expr predicate) {
    return !Exprs.contains(
            predicate, it -> it instanceof Expr.Step step && !ITEM.equals(step.test().name()))
        && Exprs.contains(
            predicate,
            it ->
                it instanceof Expr.Step
                    || (it instanceof Expr.Call call && call.name().equals("json-type")));
  }

  /** Items keep the trail of their array, unless a condition chooses among them. */
  private int items(Origin from, Expr.Step step) {
    return step.predicates().stream().allMatch(ArrayUses::keepsOne)
        ? from.trail
        : trail(from, step);
  }

  private int trail(Origin from, Expr next) {
    return trails.computeIfAbsent(from.trail + " " + PlanWriter.key(next), _ -> trails.size() + 1);
  }

  /**
   * The names that its test spells, or else its first predicate, as in {@code *[name() = 'a key']}.
   */
  private static Set<String> namesOf(Expr.Step step) {
    String name = step.test().name();
    if (step.test().kind() != NodeKind.ELEMENT) {
      return Set.of();
    }
    if (name != null) {
      return name.endsWith("*") ? Set.of() : Set.of(name.replace("*:", ""));
    }
    return step.predicates().isEmpty() ? Set.of() : namesIn(step.predicates().getFirst());
  }

  private static Set<String> namesIn(Expr condition) {
    return switch (condition) {
      case Expr.Or(_, Expr left, Expr right) -> union(namesIn(left), namesIn(right));
      case Expr.Comparison(_, Expr.Relation relation, _, Expr left, Expr right)
          when relation == Expr.Relation.EQUAL && (isOwnName(left) || isOwnName(right)) ->
          strings(isOwnName(left) ? right : left);
      default -> Set.of();
    };
  }

  private static Set<String> strings(Expr literals) {
    return switch (literals) {
      case Expr.StringLiteral(_, String key) -> Set.of(key);
      case Expr.Sequence(_, List<Expr> items) ->
          items.stream().map(ArrayUses::strings).reduce(Set.of(), ArrayUses::union);
      default -> Set.of();
    };
  }

  /** An item is no member. It matters only where a position is taken on one alone. */
  private static Set<String> named(Origin nodes) {
    return without(nodes.members, Set.of(ITEM));
  }

  private static boolean isOwnName(Expr expr) {
    return expr instanceof Expr.Call(_, String name, List<Expr> arguments)
        && (name.equals("name") || name.equals("local-name"))
        && arguments.stream().allMatch(Expr.ContextItem.class::isInstance);
  }

  private Origin filter(Origin nodes, Expr predicate, Scope scope) {
    var _ = visit(predicate, scope.at(nodes));
    if (!nodes.members.isEmpty() && nodes.extent == Extent.ONE) {
      When when = Exprs.usesPosition(predicate) ? When.ALWAYS : When.IF_NUMBER;
      subscripts.put(predicate, new Subscript(nodes.members, when));
    } else if (!named(nodes).isEmpty()
        && nodes.extent == Extent.PERHAPS_ONE
        && predicate instanceof Expr.NumberLiteral(_, BigDecimal position)
        && position.compareTo(BigDecimal.ONE) > 0) {
      subscripts.put(predicate, new Subscript(named(nodes), When.IF_ALONE));
    }
    return keepsOne(predicate) ? nodes.as(Extent.ONE) : nodes;
  }

  private static boolean keepsOne(Expr predicate) {
    return predicate instanceof Expr.NumberLiteral
        || (predicate instanceof Expr.Call call && call.name().equals("last"));
  }

  private Origin call(Expr.Call call, Scope scope) {
    List<Origin> arguments = visitAll(call.arguments(), scope);
    if (program.function(call.name(), arguments.size()).orElse(null)
        instanceof FunctionDeclaration function) {
      Origin[] signature = signature(function);
      for (int at = 0; at < arguments.size(); at++) {
        widen(signature, at, arguments.get(at));
      }
      return signature[arguments.size()];
    }
    if (arguments.isEmpty()) {
      return Origin.ONE;
    }
    Origin first = arguments.getFirst();
    if (LOCAL_JOINS.contains(call.name())) {
      return first;
    }
    if (BY_POSITION.contains(call.name())) {
      count(call.arguments().getFirst(), first);
    }
    return GIVING_ONE.contains(call.name())
        ? first.as(Extent.ONE)
        : GIVING_SOME.contains(call.name())
            ? first.as(first.extent == Extent.ONE ? Extent.ONE : Extent.ANY)
            : Origin.ONE;
  }

  private void count(Expr expr, Origin nodes) {
    if (nodes.extent == Extent.ONE) {
      counted.put(expr, nodes.members);
    }
  }

  private Origin flwor(Expr.Flwor flwor, Scope outer) {
    Scope scope = outer;
    List<String> bound = new ArrayList<>();
    boolean repeats = false;
    for (Clause clause : flwor.clauses()) {
      switch (clause) {
        case Clause.For(_, String variable, String counter, Expr source) -> {
          Origin items = visit(source, scope);
          scope = scope.with(variable, items.as(Extent.ONE));
          if (counter != null) {
            count(source, items);
            scope = scope.with(counter, Origin.ONE);
          }
          bound.add(variable);
          repeats |= items.extent != Extent.ONE;
        }
        case Clause.Let(_, String variable, Expr value) -> {
          scope = scope.with(variable, visit(value, scope));
          bound.add(variable);
        }
        case Clause.Where where -> {
          var _ = visit(where.condition(), scope);
        }
        case Clause.OrderBy order -> {
          var _ = visitAll(order.keys().stream().map(Clause.OrderKey::value).toList(), scope);
        }
        case Clause.Count count -> scope = scope.with(count.variable(), Origin.ONE);
        case Clause.GroupBy _ -> {
          for (String variable : bound) {
            scope = scope.with(variable, scope.variable(variable).as(Extent.ANY));
          }
        }
      }
    }
    Origin result = visit(flwor.result(), scope);
    return repeats || result.extent != Extent.ONE ? result.as(Extent.ANY) : result;
  }

  private static Set<String> union(Set<String> some, Set<String> others) {
    return some.containsAll(others)
        ? some
        : sorted(Stream.concat(some.stream(), others.stream()).toList());
  }

  private static Set<String> without(Set<String> some, Set<String> others) {
    return Collections.disjoint(some, others)
        ? some
        : sorted(some.stream().filter(name -> !others.contains(name)).toList());
  }

  /** Every worker has to make the same plan of them. */
  private static SortedSet<String> sorted(Collection<String> names) {
    return Collections.unmodifiableSortedSet(new TreeSet<>(names));
  }
}
