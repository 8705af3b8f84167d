package io.spinecut.query.lower.value;

import io.spinecut.query.logical.Expr;
import io.spinecut.query.logical.Exprs;
import io.spinecut.query.logical.Labels;
import io.spinecut.query.logical.Refusal;
import io.spinecut.query.lower.path.Amounts;
import io.spinecut.query.lower.path.Link;
import io.spinecut.query.lower.path.Mask;
import io.spinecut.query.lower.path.Route;
import io.spinecut.query.lower.value.Atom.Numeric;
import io.spinecut.query.lower.value.Value.Nodes;
import io.spinecut.tree.DocumentName;
import io.spinecut.tree.NodeKind;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Where an expression stands.
 *
 * @param live the rows for which it is really evaluated, and so those on which it can fail
 * @param wanted the rows for which values are computed. It is the live ones, except that a
 *     document-wide sequence, and the members of groups, don't wait to learn whether anything asks
 *     for them, and nor does the end of a {@linkplain #guardedBy long series} of conditions. So
 *     {@code enter} serves to compute values, and {@code reach} where the wanted rows stand for a
 *     sequence's items
 * @param grouping the groups, if they are the rows in hand
 * @param item the context item, which a function's body lacks
 */
public record Context(
    Compilation compilation,
    Focus focus,
    Mask live,
    Mask wanted,
    @Nullable Groups grouping,
    @Nullable Item item,
    Map<String, Binding> variables) {

  /** Among the names of variables, the context item. */
  public static final String ITEM = ".";

  /**
   * A value and the focus whose rows it is for.
   *
   * @param ofRows whether it is made of those rows' values, though it may be constant on this
   *     document
   */
  public record Binding(Value value, Focus focus, boolean ofRows) {}

  /** A context item. Given whether to count from the last, its place gives its position. */
  record Item(Binding binding, Function<Boolean, Amounts> place) {}

  public static Context outermost(Compilation compilation) {
    return new Context(compilation, Focus.outermost(), Mask.ALL, Mask.ALL, null, null, Map.of())
        .withItem(new Nodes(compilation.root(), null), _ -> Amounts.ONE);
  }

  /** The context for the rows of some nodes. The context item and variables stay what they were. */
  public Context enter(Nodes nodes) {
    Route route = nodes.route();
    if (route.hasJoin()) {
      return at(
          focus.enter(wanted, route),
          live.isNone()
              ? live
              : compilation.speculates() ? route.candidates(live) : route.forward(live),
          route.candidates(wanted),
          Crossing.ending(route) instanceof Crossing join ? join.targets().grouping : null);
    }
    Mask targets = route.forward(live);
    Mask computed;
    if (jumpsAhead(route) && route.links().getLast() instanceof Link.Jump jump) {
      computed = jump.rows();
    } else {
      computed = wanted.equals(live) ? targets : route.forward(wanted);
    }
    return at(focus.enter(wanted, route), targets, computed, null);
  }

  /** The same, wanting only the rows to which the wanted ones lead. */
  Context reach(Nodes nodes) {
    Context inner = enter(nodes);
    return jumpsAhead(nodes.route()) || nodes.route().hasJoin()
        ? inner.where(nodes.route().forward(wanted))
        : inner;
  }

  /** Whether the route ends in rows that are known without those where it starts. */
  private boolean jumpsAhead(Route route) {
    return !wanted.isConstant()
        && !route.links().isEmpty()
        && route.links().getLast() instanceof Link.Jump;
  }

  /** A context of one row, for what doesn't depend on the rows in hand. */
  public Context detach() {
    return focus.isSingle() ? this : at(focus.detach(), live.any(), Mask.ALL, null);
  }

  /**
   * The same context of one row, wanting it only if it is live. That may take a pass, and is for
   * listings, which fail as soon as they are too long.
   */
  public Context ifAsked() {
    return where(live);
  }

  /** The context whose rows are groups. Only constants can be brought in from this one. */
  public Context enter(Groups groups) {
    Mask asked = live.equals(wanted) ? Mask.ALL : live.any();
    return at(focus.jump(), groups.all().and(asked), groups.all(), groups);
  }

  /** The context for the rows of another, which doesn't depend on the rows in hand. */
  Context enter(Context rows) {
    if (groupsOf(rows) instanceof Groups groups) {
      return at(
          focus.members(this, groups),
          rows.live.and(groups.membersOf(live)),
          rows.wanted,
          rows.grouping);
    }
    return at(focus.jump(rows.focus), rows.live.and(live.any()), rows.wanted, rows.grouping);
  }

  /** The same, wanting only the rows to which the wanted ones lead. */
  Context reach(Context rows) {
    return enter(rows)
        .where(groupsOf(rows) instanceof Groups groups ? groups.membersOf(wanted) : wanted.any());
  }

  /** The groups in hand, if the rows of another context are their members. */
  private @Nullable Groups groupsOf(Context rows) {
    return grouping != null && grouping.members().focus.equals(rows.focus) ? grouping : null;
  }

  /**
   * The same tuples on rows that a sink can tell from others: a single one on the document node.
   */
  public Context onRows() {
    return focus.isSingle() ? enter(new Nodes(compilation.root(), null)) : this;
  }

  /** The context for the parts of the rows in hand. */
  Context enter(PartRows parts) {
    return at(focus.enter(parts), parts.ownedBy(live), parts.ownedBy(wanted), null);
  }

  /** The context for some of a join's pairs. Only constants can be brought in from this one. */
  Context enter(PairRows pairs, Mask rows) {
    return at(focus.jump(pairs), rows, rows, null);
  }

  /** The same rows, of which only some can fail. */
  public Context liveOnly(Mask rows) {
    return at(focus, live.and(rows), wanted, grouping);
  }

  /** Whether the rows in hand are the document's own. */
  public boolean isInDocument() {
    return !focus.isSingle() && grouping == null && focus.parts() == null && focus.pairs() == null;
  }

  public Context where(Mask rows) {
    return at(focus, live.and(rows), wanted.and(rows), grouping);
  }

  /**
   * The context for what a condition guards, whose value the caller takes only where that holds. In
   * a long series the later guards {@linkplain Guarding may} only say where it can fail.
   */
  public Context guardedBy(Mask guard) {
    compilation.passGuard();
    return isLeftOut(guard) && !guard.isConstant()
        ? at(focus, live.and(guard.sealed()), wanted.and(guard.loosened()), grouping)
        : where(guard);
  }

  /** The same for a series of predicates, given the context of an earlier one. */
  public Context after(Context earlier) {
    compilation.passGuard();
    return isLeftOut(wanted) && focus.isApart() == earlier.focus.isApart()
        ? at(focus, live.sealed(), earlier.wanted.and(wanted.loosened()), grouping)
        : this;
  }

  private boolean isLeftOut(Mask guard) {
    if (compilation.guarding() == Guarding.SHORT_GUARDS) {
      return guard.isTall();
    }
    if (guard.isTooTall()) {
      throw Refusal.tooComplex("too many conditions wait for one another");
    }
    return false;
  }

  /** The wanted rows and perhaps more, for work that is linear on any rows. */
  Mask searched() {
    return compilation.guarding() == Guarding.EXACT ? wanted : wanted.belowATest();
  }

  /**
   * The rows that need their whole string values, where those of all the wanted ones overlap too
   * much. Only the nodes in hand, and others of their name, wait for every guard: their fields are
   * many, and wait only in a test that {@link ExactChecks} lists.
   */
  Mask essential() {
    boolean inHand =
        (item != null && focus.isOnRowsOf(item.binding.focus))
            || variables.values().stream().anyMatch(it -> focus.isOnRowsOf(it.focus));
    boolean mayNest =
        focus.around() instanceof Context outer && outer.wanted.labels().equals(wanted.labels());
    return (inHand || mayNest || compilation.isExactTest())
            && compilation.guarding() == Guarding.SHORT_GUARDS
        ? wanted.and(live)
        : wanted;
  }

  private Context at(Focus place, Mask liveRows, Mask wantedRows, @Nullable Groups groups) {
    if (!place.equals(focus)) {
      place.enteredFrom(this);
    }
    return new Context(compilation, place, liveRows, wantedRows, groups, item, variables);
  }

  public Context withItem(Value value, Function<Boolean, Amounts> place) {
    Item next = new Item(new Binding(value, focus, false), place);
    return new Context(compilation, focus, live, wanted, grouping, next, variables);
  }

  public Context with(String name, Value value) {
    return with(name, new Binding(value, focus, false));
  }

  /** The same for a value that depends on the row in hand on some document. */
  public Context withOfRows(String name, Value value) {
    return with(name, new Binding(value, focus, true));
  }

  /** The names of the variables that depend on the row in hand, and {@link #ITEM} if that does. */
  public Set<String> variablesOfRows() {
    Set<String> names = new HashSet<>();
    variables.forEach((name, binding) -> {
      if (binding.ofRows || !binding.value.isConstant()) {
        names.add(name);
      }
    });
    if (item != null && !item.binding.value.isConstant()) {
      names.add(ITEM);
    }
    return names;
  }

  /** Those of them that a context around this one doesn't have. */
  public Set<String> variablesInside(Context owner) {
    Set<String> names = variablesOfRows();
    names.removeIf(name ->
        name.equals(ITEM) ? item == owner.item : variables.get(name) == owner.variables.get(name));
    return names;
  }

  /**
   * A context around this one, with the constants that have been bound since, and nothing hidden
   * since.
   */
  public Context outTo(Context owner) {
    Set<String> inside = variablesInside(owner);
    Map<String, Binding> seen = new HashMap<>(owner.variables);
    seen.putAll(variables);
    seen.keySet().removeAll(inside);
    return new Context(
        compilation,
        owner.focus,
        owner.live,
        owner.wanted,
        owner.grouping,
        inside.contains(ITEM) ? null : item,
        seen);
  }

  private Context with(String name, Binding binding) {
    Map<String, Binding> more = new HashMap<>(variables);
    more.put(name, binding);
    return new Context(compilation, focus, live, wanted, grouping, item, more);
  }

  /** The context in which a function's body starts. */
  public Context forFunction() {
    return new Context(compilation, focus, live, wanted, grouping, null, Map.of());
  }

  public Value adopt(Value value, Focus owner) {
    return focus.adopt(value, owner);
  }

  /** A number of a context around this one. */
  Amounts adopt(Amounts amounts, Context owner) {
    return ((Numeric) ((Atom) adopt(Numeric.of(amounts), owner.focus)).here()).amounts();
  }

  /** The order of the rows in hand where nothing else decides it. */
  public List<SortKey> naturalOrder() {
    if (focus.pairs() instanceof PairRows pairs) {
      return pairs.order();
    }
    if (focus.parts() instanceof PartRows parts) {
      return List.of(
          SortKey.ascending(SortKey.DOCUMENT_ORDER.value().via(parts.toOwner())), parts.order());
    }
    return grouping == null
        ? List.of(SortKey.DOCUMENT_ORDER)
        : grouping.keys().stream().map(SortKey::ascending).toList();
  }

  public Value variable(String name) {
    Binding binding = variables.get(name);
    if (binding == null
        && name.matches(".+-[0-9]+")
        && variables.containsKey(name.substring(0, name.lastIndexOf('-')))) {
      throw new Refusal(
          "UNKNOWN_VARIABLE", "$" + name + " is one name: to subtract, put a space before the '-'");
    }
    if (binding == null) {
      throw new Refusal(
          "UNKNOWN_VARIABLE",
          "no variable $%1$s is bound here; for a JSON key, write *[name() = '$%1$s']"
              .formatted(name));
    }
    return adopt(binding.value(), binding.focus());
  }

  /** Whether an expression mentions a variable whose value depends on the row. */
  public boolean isUsedBy(Expr expr) {
    return Exprs.contains(
        expr,
        inner ->
            inner instanceof Expr.Variable(_, String name)
                && variables.get(name) instanceof Binding binding
                && !binding.value().isConstant());
  }

  /**
   * The context of the groups around this one, if an expression is about a whole group and uses
   * nothing else that is in hand here. Otherwise null.
   */
  public @Nullable Context groupOf(Expr expr) {
    Context groups = focus.groupsAround();
    if (groups == null || Exprs.usesContextItem(expr)) {
      return null;
    }
    List<String> names = Exprs.variables(expr);
    boolean same =
        names.stream().allMatch(name -> variables.get(name) == groups.variables.get(name));
    boolean whole =
        names.stream()
            .anyMatch(
                name -> variables.get(name) instanceof Binding known && isOfMembers(known.value));
    return same && whole ? groups : null;
  }

  private static boolean isOfMembers(Value value) {
    return value instanceof Value.Arranged arranged
        ? isOfMembers(arranged.items())
        : value instanceof Value.Members;
  }

  /** The outermost context, of this and those around it, in which an expression means the same. */
  public Context ownerOf(Expr expr) {
    List<String> names = Exprs.variables(expr);
    boolean usesItem =
        Exprs.usesContextItem(expr)
            || Exprs.contains(expr, it -> it instanceof Expr.Root root && root.within() != null);
    Context owner = this;
    while (owner.focus.around() instanceof Context outer
        && (!usesItem || outer.item == item)
        && names.stream().allMatch(name -> variables.get(name) == outer.variables.get(name))) {
      owner = outer;
    }
    return owner;
  }

  /** Whether the rows in hand are some of those of a context around this one. */
  public boolean isOnRowsOf(Context outer) {
    return focus.isOnRowsOf(outer.focus);
  }

  public Value contextItem() {
    Binding binding = requireItem().binding();
    return adopt(binding.value(), binding.focus());
  }

  /** The document node of the context item, which is known to be in some documents. */
  public Nodes root(@Nullable DocumentName within) {
    if (requireItem().binding().value() instanceof Atom atom) {
      throw Refusal.type("a path can't start at " + atom.type() + ": bind '/' to a variable first");
    }
    return new Nodes(
        within != null && within.isCollection()
            ? NodeSets.nodes(this, contextItem()).route().then(compilation.toOwnRoot())
            : compilation.roots(within),
        null);
  }

  /** The context item's position, counted from the first item or from the last. */
  public Value position(boolean fromLast) {
    Item known = requireItem();
    return adopt(Atom.Numeric.of(known.place().apply(fromLast)), known.binding().focus());
  }

  private Item requireItem() {
    if (item == null) {
      throw new Refusal(
          "NO_CONTEXT_ITEM", "a function's body has no context item: start from a parameter");
    }
    return item;
  }

  /** The labels that the nodes of a route from the rows in hand may have. */
  public Labels labelsOf(Nodes nodes) {
    if (nodes.isOwnText()) {
      return Labels.of(NodeKind.TEXT);
    }
    return nodes.attribute() != null
        ? Labels.named(NodeKind.ATTRIBUTE, nodes.attribute())
        : nodes.route().labelsFrom(wanted.labels());
  }

  /** The rows on which a value is worth computing: more than the live ones, but free to find. */
  public Mask candidates(boolean constant) {
    return constant ? Mask.ALL : Mask.of(wanted.labels());
  }

  /** Makes the query fail if any live row is in the mask. */
  public void check(Mask failing, String code, String message) {
    compilation.check(live.and(failing), code, message, null);
  }
}
