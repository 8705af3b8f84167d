package io.spinecut.query.lower.value;

import io.spinecut.query.logical.RangeLoop;
import io.spinecut.query.logical.Refusal;
import io.spinecut.query.lower.path.Link;
import io.spinecut.query.lower.path.Link.Jump;
import io.spinecut.query.lower.path.Link.Move;
import io.spinecut.query.lower.path.Mask;
import io.spinecut.query.lower.path.Matching;
import io.spinecut.query.lower.path.Reach;
import io.spinecut.query.lower.path.Route;
import io.spinecut.query.physical.Operator;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The rows for which an expression is being translated: the targets of a route from the rows of the
 * focus around it. The outermost focus has one row, and all of its values are constants.
 */
public final class Focus {
  /** What is known of the rows. */
  private record Rows(
      boolean single, boolean apart, @Nullable PartRows parts, @Nullable PairRows pairs) {
    static final Rows ONE = new Rows(true, false, null, null);
    static final Rows ANY = new Rows(false, false, null, null);
  }

  private final @Nullable Focus outer;
  private final UnaryOperator<Value> inward;
  private final Rows rows;

  /** Whether they are some of the outer ones. */
  private boolean stays;

  /** Whether they are the parts of the outer ones. */
  private boolean splits;

  /** The context from which these rows were entered. */
  private @Nullable Context around;

  /** The context of the groups, if these rows are their members. */
  private final @Nullable Context groups;

  /** The operator brings in a value of the outer focus that isn't constant. */
  private Focus(
      @Nullable Focus outer, UnaryOperator<Value> inward, Rows rows, @Nullable Context groups) {
    this.outer = outer;
    this.inward = inward;
    this.rows = rows;
    this.groups = groups;
  }

  static Focus outermost() {
    return new Focus(null, UnaryOperator.identity(), Rows.ONE, null);
  }

  /** The targets of some rows of this focus. */
  Focus enter(Mask starts, Route route) {
    Focus inner =
        new Focus(
            this,
            value -> route.moves().isEmpty() ? value : value.via(back(starts, route)),
            targets(route),
            null);
    inner.stays = route.moves().isEmpty();
    return inner;
  }

  boolean isOnRowsOf(Focus other) {
    return equals(other) || (stays && outer != null && outer.isOnRowsOf(other));
  }

  private Rows targets(Route route) {
    for (int at = route.links().size() - 1; at >= 0; at--) {
      if (route.links().get(at) instanceof Link.Joined(Crossing join)) {
        Focus ends = join.targets().focus();
        Route rest = route.from(at + 1);
        return rest.moves().isEmpty() ? ends.several() : ends.targets(rest);
      }
    }
    boolean apart =
        !route.links().isEmpty() && route.links().getLast() instanceof Jump jump
            ? jump.apart()
            : rows.apart && route.isDownByLevels();
    return new Rows(false, apart, null, route.moves().isEmpty() ? rows.pairs : null);
  }

  /** A join's pairs, into which only constants can be brought. */
  Focus jump(PairRows pairs) {
    return new Focus(this, Focus::refuse, new Rows(false, false, null, pairs), null);
  }

  /** Null unless the rows are a join's pairs. */
  @Nullable PairRows pairs() {
    return rows.pairs;
  }

  /** The parts of this focus's rows. */
  Focus enter(PartRows parts) {
    Focus inner =
        new Focus(
            this, value -> value.via(parts.toOwner()), new Rows(false, false, parts, null), null);
    inner.splits = true;
    return inner;
  }

  /** Null unless the rows are the parts of those of the context around them. */
  @Nullable Context ownersOfParts() {
    return splits ? around : null;
  }

  void enteredFrom(Context context) {
    around = context;
  }

  @Nullable Context around() {
    return around;
  }

  /** Of this focus and those around it, the one that was entered from another, if any. */
  @Nullable Focus firstInside(Focus other) {
    return outer == null ? null : outer.equals(other) ? this : outer.firstInside(other);
  }

  /** Whether the rows are the members of the outer ones. */
  boolean isOfMembers() {
    return groups != null;
  }

  /** A focus of rows that have nothing to do with this one's. */
  Focus jump() {
    return new Focus(this, Focus::refuse, Rows.ANY, null);
  }

  /** A focus with the rows of another, into which only constants can be brought. */
  Focus jump(Focus other) {
    return new Focus(this, Focus::refuse, other.several(), null);
  }

  /** The members of the groups that are this focus's rows. */
  Focus members(Context context, Groups grouping) {
    return new Focus(
        this,
        value -> GroupMembers.send(context, grouping, value),
        grouping.members().focus().several(),
        context);
  }

  private Rows several() {
    return new Rows(false, rows.apart, rows.parts, rows.pairs);
  }

  /** A focus of one row, into which only constants can be brought. */
  Focus detach() {
    return new Focus(
        this,
        _ -> {
          throw Refusal.join(
              "this works on the whole document, and can't depend"
                  + " on the node or group in hand. Move the 'for' to the outside, and 'group by' both"
                  + " keys at once. A second 'group by' can then drop one of them");
        },
        Rows.ONE,
        null);
  }

  /** Null unless the rows are parts. */
  @Nullable PartRows parts() {
    return rows.parts;
  }

  /** The context of the groups whose members this focus is at or inside, if any. */
  @Nullable Context groupsAround() {
    return groups != null || outer == null ? groups : outer.groupsAround();
  }

  public boolean isSingle() {
    return rows.single;
  }

  /** Whether none of the rows is above another. */
  boolean isApart() {
    return rows.apart;
  }

  /**
   * Whether each target of a route from these rows has only one start, whose values it can so use.
   */
  public boolean leadsBack(Route route) {
    return isFromOneLevel(route) || (rows.apart && route.staysInside()) || isToPairs(route);
  }

  private static boolean isToPairs(Route route) {
    return route.hasJoin()
        && route.moves().stream()
            .allMatch(it -> it instanceof Link.Joined(Matching join) && join.leadsBack());
  }

  private static boolean isFromOneLevel(Route route) {
    return route.isEmpty() || route.levels() >= 0;
  }

  /** A value of a focus around this one, for the rows of this one. */
  Value adopt(Value value, Focus owner) {
    if (owner == this || outer == null) {
      return value;
    }
    Value outside = outer.adopt(value, owner);
    return outside.isConstant() ? outside : inward.apply(outside);
  }

  /** The route from each target to its one start. */
  Route back(Mask starts, Route route) {
    if (isToPairs(route)) {
      return route.moves().reversed().stream()
          .map(it -> ((Link.Joined) it).matching().reversed().route())
          .reduce(Route.SELF, Route::then);
    }
    if (route.hasJoin()) {
      throw Refusal.unsupported(
          "a path from a join's matches can't use the item in hand here: go through the matches with 'for'");
    }
    if (!leadsBack(route)) {
      throw route.anyLink(Jump.class::isInstance) ? joinByValue() : joinByPath(route);
    }
    if (route.isEmpty() && starts.scope() != Operator.Scope.DOCUMENT) {
      // Groups and parts are nobody's parents.
      return Route.NOWHERE;
    }
    if (!isFromOneLevel(route)) {
      return Route.SELF.then(new Move(Reach.ANCESTOR_OR_SELF, true)).keep(starts);
    }
    Route back = Route.SELF;
    // Among records, names keep each scan in its piece. Where rows nest, one scan for all is
    // better.
    List<Mask> between =
        rows.apart && !route.isEmpty() && route.isDownByLevels()
            ? route.labelsByLevel()
            : List.of();
    for (int level = route.isEmpty() ? 1 : route.levels(); level > 0; level--) {
      back = back.then(Route.move(Reach.PARENT));
      back = level > 1 && !between.isEmpty() ? back.keep(between.get(level - 2)) : back;
    }
    return back.keep(Mask.of(starts.labels()));
  }

  private static Value refuse(Value value) {
    throw joinByValue();
  }

  private static Refusal joinByValue() {
    return Refusal.join(
        "this goes through the document again for each item in hand, which can take quadratic time. A"
            + " join needs an equality between its sides, as in for $a in //a, $b in //b where $b/@ref"
            + " = $a/@id, or //b[@ref = $a/@id]. Other conditions may follow it, after 'and'. Without one, a range such as //b[@t < $a/@t] takes only "
            + RangeLoop.USES);
  }

  private static Refusal joinByPath(Route route) {
    return Refusal.join(
        "this pairs every node of a path with the node where the path starts, which is a join and"
            + " can take quadratic time. "
            + (route.staysInside()
                ? "Start from nodes of which none is inside another, such as /a/b or outermost(//b),"
                    + " or take child steps. Or compare with the whole path, as in @k = .//a/@k"
                : "Compare with the whole path, as in @k = ancestor::a/@k, with an aggregate, as in"
                    + " @w > max(ancestor::a/@w), or with the nearest node, ancestor::a[1]")
            + ". To count the nodes that share a value, use 'group by'");
  }
}
