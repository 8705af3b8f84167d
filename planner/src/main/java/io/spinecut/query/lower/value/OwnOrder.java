package io.spinecut.query.lower.value;

import io.spinecut.query.logical.Refusal;
import io.spinecut.query.lower.path.Amounts;
import io.spinecut.query.lower.path.Mask;
import io.spinecut.query.lower.path.PositionRange;
import io.spinecut.query.lower.path.Positions;
import io.spinecut.query.lower.path.Route;
import io.spinecut.query.lower.value.Value.Arranged;
import io.spinecut.query.lower.value.Value.Each;
import io.spinecut.query.lower.value.Value.Members;
import io.spinecut.query.lower.value.Value.Nodes;
import io.spinecut.query.operator.order.ItemSet;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * {@code order by} over each node's or group's own sequence. Nothing is sorted: the keys stay with
 * the sequence, for whatever takes its first item, joins it or lists it.
 */
public final class OwnOrder {
  /** Translates the clauses after the {@code for}, given an item, and tells the keys. */
  public interface Rest {
    Value at(Context context, Value item, Function<Boolean, Amounts> place, List<SortKey> keys);
  }

  private OwnOrder() {}

  public static Value sort(Context context, Value source, Rest rest) {
    if (source instanceof Members members) {
      return sort(members.enter(context), members, rest);
    }
    if (distinctMembers(context, source) instanceof Value listed) {
      return sort(context, listed, rest);
    }
    Arranged before =
        source instanceof Arranged arranged && arranged.kind() == Arranged.Kind.SORTED
            ? arranged
            : new Arranged(
                source,
                Arranged.Kind.SORTED,
                source instanceof Each each && PairedNodes.hasJoin(each.over())
                    ? context.enter(each.over()).naturalOrder()
                    : List.of(SortKey.DOCUMENT_ORDER));
    List<SortKey> keys = new ArrayList<>();
    if (before.items().leadsNowhere()) {
      return Mapping.map(
          context, before.items(), (rows, item, place) -> rest.at(rows, item, place, keys));
    }
    Each sorted = onNodes(context, before.items(), rest, keys);
    return new Arranged(sorted, Arranged.Kind.SORTED, SortKey.then(keys, before.keys()));
  }

  /** A group's distinct values in their order or the opposite one; null for anything else. */
  private static @Nullable Value distinctMembers(Context context, Value source) {
    if (!(source instanceof Arranged(Value items, Arranged.Kind kind, _))) {
      return null;
    }
    if (kind == Arranged.Kind.DISTINCT && items instanceof Members members) {
      return GroupMembers.distinct(context, members);
    }
    if (kind == Arranged.Kind.REVERSED
        && items instanceof Arranged(Members members, Arranged.Kind inner, _)
        && inner == Arranged.Kind.DISTINCT) {
      return sort(
          context,
          GroupMembers.distinct(context, members),
          (_, item, _, keys) -> {
            keys.addAll(SortKey.reversed(List.of(SortKey.ascending((Atom) item))));
            return item;
          });
    }
    return null;
  }

  private static Value sort(Context all, Members members, Rest rest) {
    List<SortKey> keys = new ArrayList<>();
    if (members.followsMembers() && isOneItem(members.body())) {
      Value body = onItem(all, members.body(), rest, keys);
      return members.with(body).sorted(SortKey.then(keys, members.order()));
    }
    Each sorted = onNodes(all, members.byNode(), rest, keys);
    List<SortKey> before = GroupMembers.orderOfNodes(members, all, all.enter(sorted.over()));
    return members.with(sorted).withNodesSorted(SortKey.then(keys, before));
  }

  /**
   * What the clauses make of a path's nodes, or of one item from each. The keys are on their rows.
   */
  private static Each onNodes(Context context, Value source, Rest rest, List<SortKey> keys) {
    if (source instanceof Nodes nodes) {
      var place = Selection.place(nodes.route(), false);
      return new Each(nodes, rest.at(context.enter(nodes), nodes.each(), place, keys));
    }
    if (source instanceof Each(Nodes over, Value body) && isOneItem(body)) {
      return new Each(over, onItem(context.enter(over), body, rest, keys));
    }
    throw Refusal.unsupported(
        "inside a node or a group, a sort takes one path, or one value from each of its nodes."
            + " Join several paths with '|'");
  }

  private static Value onItem(Context rows, Value one, Rest rest, List<SortKey> keys) {
    Value item = one instanceof Nodes ? one : Singles.anyOne(rows, one);
    Mask present = Sequences.exists(rows, item);
    return rest.at(rows.where(present), item, Mapping.UNKNOWN_PLACE, keys).where(present);
  }

  private static boolean isOneItem(Value value) {
    return Singles.isAtMostOne(value) && (value instanceof Nodes || ItemTypes.isAtoms(value));
  }

  /**
   * On the rows of a node's sorted sequence, each of which gives at most one item, how many items
   * come before it or after it.
   */
  static Amounts itemsBefore(Context context, Each each, List<SortKey> keys, boolean fromLast) {
    Route route = each.over().route();
    if (!context.isInDocument() || !context.focus().leadsBack(route)) {
      throw Positions.refusal();
    }
    Context rows = context.enter(each.over());
    List<SortKey> order = fromLast ? SortKey.reversed(keys) : keys;
    ItemSets own =
        ItemSets.singletons(
            rows.where(Sequences.exists(rows, each.body())),
            new ItemSet.Union(SortKey.ordering(order), order.size(), 0),
            order.stream().map(SortKey::value).toList());
    ItemSets all =
        own.along(route)
            .checked(
                context, "numbering a sorted sequence", "take a range, as in [position() <= 10]")
            .along(context.focus().back(context.wanted(), route));
    return Amounts.of(ItemSet.countBefore(own.cells(), all.cells())).orZero();
  }

  /** The items of a node's sorted sequence in a range of positions. */
  static Value select(Context context, Arranged sorted, PositionRange range) {
    Each each = (Each) sorted.items();
    Context all = context.enter(each.over());
    if (!Singles.isAtMostOne(each.body())) {
      return select(context, onChildren(all, sorted), range);
    }
    if (PairedNodes.isOnPairs(each)) {
      return sorted.with(Selection.amongPairs(context, each, sorted.keys(), range));
    }
    Mask giving = Sequences.exists(all, each.body());
    Route among = each.over().route().keep(giving);
    Route kept = Leaders.among(context, each.over().along(among), sorted.keys(), range);
    if (kept == null) {
      throw Positions.refusal();
    }
    if (!kept.isFunctional()) {
      return sorted.with(new Each(each.over().along(kept), each.body()));
    }
    return each.body() instanceof Nodes nodes
        ? nodes.via(kept)
        : new Each(each.over().along(kept), each.body());
  }

  /** The same sequence, going through the children that its nodes give instead. */
  private static Arranged onChildren(Context rows, Arranged sorted) {
    Each each = (Each) sorted.items();
    Value body = each.body() instanceof Nodes nodes ? new Each(nodes, nodes.each()) : each.body();
    if (!(body instanceof Each(Nodes children, Value item)) || !children.route().isDownByLevels()) {
      throw Refusal.unsupported(
          "a node's own sorted sequence takes positions if each node gives one item, or its children");
    }
    List<SortKey> keys = SortKey.adopted(rows.enter(children), sorted.keys(), rows.focus());
    return new Arranged(
        new Each(children.via(each.over().route()), item),
        Arranged.Kind.SORTED,
        SortKey.then(keys, List.of(SortKey.DOCUMENT_ORDER)));
  }
}
