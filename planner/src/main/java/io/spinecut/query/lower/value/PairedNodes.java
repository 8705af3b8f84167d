package io.spinecut.query.lower.value;

import io.spinecut.query.lower.path.Amounts;
import io.spinecut.query.lower.path.Gathers;
import io.spinecut.query.lower.path.Link;
import io.spinecut.query.lower.path.Mask;
import io.spinecut.query.lower.path.Reach;
import io.spinecut.query.lower.path.Route;
import io.spinecut.query.operator.item.NumberCombiner;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Nodes that a join leads to, with a row for each pair of the row in hand and one of them. That is
 * what it takes to list them, or to use them together with the row in hand.
 */
public final class PairedNodes {
  /** The rows in hand that may have any. */
  private final Mask before;

  private final ThroughPairs join;
  private final @Nullable String attribute;

  private PairedNodes(Mask before, ThroughPairs join, @Nullable String attribute) {
    this.before = before;
    this.join = join;
    this.attribute = attribute;
  }

  /** Null unless a join leads to the nodes, there may be several, and each is below one match. */
  public static @Nullable PairedNodes of(Context context, Value value) {
    if (!(value instanceof Value.Nodes(Route route, var attribute))
        || !route.hasJoin()
        || route.isFunctional()
        || context.focus().leadsBack(route)) {
      return null;
    }
    Route start = route.upTo(route.functionalPrefix());
    return join(context, start, route.from(route.functionalPrefix())) instanceof ThroughPairs join
        ? new PairedNodes(start.moves().isEmpty() ? start.exists() : Mask.ALL, join, attribute)
        : null;
  }

  private static @Nullable ThroughPairs join(Context context, Route start, Route open) {
    Route rest = open.from(1);
    if (!(open.links().getFirst() instanceof Link.Joined(Crossing first)) || first.leadsBack()) {
      return below(context, start, open);
    }
    if (!first.targets().focus().leadsBack(rest)) {
      return null;
    }
    if (first instanceof KeyLookup lookup) {
      return ThroughPairs.of(lookup.from().from(context, start), lookup.to().below(rest));
    }
    ThroughPairs known = first instanceof CaseLookups cases ? cases.listed() : (ThroughPairs) first;
    ThroughPairs join =
        start.moves().isEmpty()
            ? known
            : Objects.requireNonNull(below(context, start, known.toPairs()))
                .onTo(known.toRows(), known.ends());
    if (rest.moves().isEmpty()) {
      return where(join, join.toRows().backward(Gathers.ANY, rest.exists()));
    }
    Context pairs = context.enter(new Value.Nodes(join.toPairs(), null));
    return below(pairs, join.toRows(), rest) instanceof ThroughPairs next ? join.then(next) : null;
  }

  /** Joins the rows in hand with those that a route has below the one that each leads to. */
  private static @Nullable ThroughPairs below(Context context, Route toOwner, Route route) {
    Context owners = context.enter(new Value.Nodes(toOwner, null));
    if (!owners.focus().leadsBack(route)) {
      return null;
    }
    KeyedRows own = KeyedRows.byIdentity(owners);
    return ThroughPairs.of(own.from(context, toOwner), own.below(route));
  }

  /** It stays a join even if no pair is left. */
  private static ThroughPairs where(ThroughPairs join, Mask pairs) {
    return join.along(join.toPairs().between(Mask.ALL, pairs), join.toRows());
  }

  /**
   * A named child of a join's one node, as at most one, in a plan that {@linkplain
   * Compilation#speculates speculates}. That saves joining again. Null for any other nodes.
   */
  static Value.@Nullable Nodes assumedOne(Context context, Value.Nodes nodes) {
    Route route = nodes.route();
    if (!route.hasJoin()
        || route.isFunctional()
        || !context.compilation().speculates()
        || !route.from(route.functionalPrefix()).isDownByLevels()
        || !Equijoin.areNamed(route)) {
      return null;
    }
    Equijoin.requireOne(context, nodes);
    return asOne(nodes);
  }

  /** The same nodes, given that each step to children has one at most. */
  static Value.Nodes asOne(Value.Nodes nodes) {
    return nodes.along(
        new Route(
            nodes.route().links().stream()
                .map(link -> link.is(Reach.CHILD) ? new Link.Move(Reach.CHILD, true) : link)
                .toList()));
  }

  /** Only some of the pairs. */
  public PairedNodes where(Mask pairs) {
    return new PairedNodes(before, where(join, pairs), attribute);
  }

  /** The nodes of each row in hand. */
  public Value.Nodes nodes() {
    return new Value.Nodes(join.route().between(before, Mask.ALL), attribute);
  }

  private Value.Nodes pairs() {
    return new Value.Nodes(join.toPairs().between(before, Mask.ALL), null);
  }

  /** The context of the pairs, which can use the values of the rows in hand. */
  public Context enter(Context context) {
    return context.enter(pairs());
  }

  /** The same, wanting only the pairs of the wanted rows. */
  Context reach(Context context) {
    return context.reach(pairs());
  }

  /** Each pair's node. */
  public Value.Nodes node() {
    return new Value.Nodes(join.toRows(), attribute);
  }

  /** What each pair gives, one after another. */
  public Value each(Value body) {
    return new Value.Each(pairs(), body);
  }

  /** What a mapper makes of each node, without leaving the pair's row. */
  public Value map(Context context, Mapping.Mapper mapper) {
    return each(mapper.map(enter(context), node(), Mapping.UNKNOWN_PLACE));
  }

  /**
   * As {@link Mapping#bind}, for a body that uses the row in hand even if a join gives the items.
   */
  public static Value bind(Context context, Value items, Mapping.Mapper body) {
    if (items instanceof Value.Each(Value.Nodes over, Value each) && over.route().hasJoin()) {
      if (of(context, over) instanceof PairedNodes pairs) {
        return pairs.map(
            context,
            (rows, _, _) ->
                bind(
                    rows,
                    each.via(pairs.node().route()),
                    (inner, item, _) -> body.map(inner, item, Mapping.UNKNOWN_PLACE)));
      }
      // Parts stay with their owner, so carrying them would give the same items again.
      if (over.route().isFunctional() && !(each instanceof Value.Parted)) {
        return bind(context, each.via(over.route()), body);
      }
    }
    if (items instanceof Value.Arranged(Value inner, Value.Arranged.Kind kind, _)
        && kind == Value.Arranged.Kind.REVERSED
        && comesByJoin(inner)) {
      return Tables.reverse(
          bind(
              context,
              inner,
              (rows, item, place) ->
                  Tables.reverse(body.map(rows, item, fromLast -> place.apply(!fromLast)))));
    }
    if (items instanceof Value.Items list && comesByJoin(list)) {
      Mapping.Mapper each =
          list.exclusive() ? body : (rows, item, _) -> body.map(rows, item, Mapping.UNKNOWN_PLACE);
      return list.withSources(list.items().stream().map(it -> bind(context, it, each)).toList());
    }
    if (!(items instanceof Value.Arranged)
        && items.sources().stream().anyMatch(PairedNodes::comesByJoin)
        && !(items instanceof Value.Members members && !members.followsMembers())) {
      return bindOnRows(context, items, body);
    }
    return of(context, items) instanceof PairedNodes pairs
        ? pairs.map(context, body)
        : Mapping.bind(context, items, body);
  }

  /** Goes to the rows of a sequence, and binds there the items that a join gives each of them. */
  private static Value bindOnRows(Context context, Value items, Mapping.Mapper body) {
    Value each = items.sources().getFirst();
    boolean isPlaced = each instanceof Value.Nodes one && one.route().isFunctional();
    Value mark = new Value.Row(isPlaced ? ((Value.Nodes) each).route().exists() : Mask.ALL);
    Mapping.Mapper onRows =
        (rows, _, place) ->
            bind(
                rows,
                each,
                (inner, item, _) ->
                    body.map(inner, item, isPlaced ? place : Mapping.UNKNOWN_PLACE));
    return Mapping.map(context, items.withSources(List.of(mark)), onRows);
  }

  private static boolean comesByJoin(Value items) {
    return hasJoin(items) || items.sources().stream().anyMatch(PairedNodes::comesByJoin);
  }

  /**
   * The same sequence. If it is document-wide and its items are on pairs, it is now a table of
   * those, so that totals need not go back to the rows that the pairs come from.
   */
  public static Value asTable(Context context, Value value) {
    List<Value> bodies = new ArrayList<>();
    if (!value.isConstant()
        || !(upToPairs(context.detach(), value, bodies) instanceof Value pairs)) {
      return value;
    }
    Tables.Flat flat = Tables.onePart(context, pairs, "a join");
    return new Value.Table(flat.rows(), flat.order(), bodies.getFirst());
  }

  private static @Nullable Value upToPairs(Context context, Value value, List<Value> bodies) {
    if (!(value instanceof Value.Each(Value.Nodes over, Value body))
        || !hasJoin(value)
        || !(context.focus().isSingle() || context.focus().leadsBack(over.route()))) {
      return null;
    }
    if (upToPairs(context.enter(over), body, bodies) instanceof Value inner) {
      return new Value.Each(over, inner);
    }
    return over.route().hasJoin() && bodies.add(body)
        ? new Value.Each(over, new Value.Row(Mask.ALL))
        : null;
  }

  /** Whether it goes through pairs, which unlike nodes have no place in the document. */
  static boolean isOnPairs(Value value) {
    if (value instanceof Value.Arranged arranged) {
      return isOnPairs(arranged.items());
    }
    return value instanceof Value.Each each
        && ((Crossing.ending(each.over().route()) instanceof Crossing join && join.leadsBack())
            || isOnPairs(each.body()));
  }

  /** Whether a join leads to the items of some paths. */
  static boolean hasJoin(Value value) {
    return value instanceof Value.Each each
        ? hasJoin(each.over()) || hasJoin(each.body())
        : value instanceof Value.Nodes nodes && nodes.route().hasJoin();
  }

  /** A group's nodes that a join leads to, each from only one of the members, or null. */
  static @Nullable Value withoutOverlap(
      Context members, List<Atom> keys, Value.Nodes nodes, Value body) {
    Route route = nodes.route();
    Route shared = route.upTo(route.functionalPrefix());
    if (route.from(route.functionalPrefix()).isDownByLevels()) {
      return body.where(first(members, keys, shared));
    }
    if (!(of(members, nodes) instanceof PairedNodes pairing)) {
      return null;
    }
    Context pairs = pairing.enter(members);
    Mask first = first(pairs, GroupMembers.adopted(pairs, keys, members), pairing.node().route());
    Value.Nodes kept = pairing.where(first).nodes();
    return body instanceof Value.Each each ? new Value.Each(kept, each.body()) : kept;
  }

  /** One of the rows with the same keys and the same target. */
  private static Mask first(Context rows, List<Atom> keys, Route route) {
    Mask alone = Mask.ALL;
    for (Link link : route.moves().reversed()) {
      alone =
          link instanceof Link.Joined(PairRows.Side side)
              ? side.alone().and(side.any(alone))
              : link.is(Reach.CHILD) ? alone : Mask.NONE;
    }
    List<Atom> both = new ArrayList<>(keys);
    both.add(SortKey.DOCUMENT_ORDER.value().via(route));
    Amounts own =
        rows.focus().pairs() instanceof PairRows pairs
            ? pairs.numbers()
            : rows.focus().parts() instanceof PartRows parts ? parts.numbers() : Amounts.RANK;
    Groups sharing = new Groups(rows.where(alone.not().and(route.exists())), both);
    return alone.or(sharing.onMembers(NumberCombiner.MIN, own).equalTo(own));
  }
}
