package io.spinecut.query.compile;

import io.spinecut.query.compile.Value.Arranged;
import io.spinecut.query.compile.Value.Each;
import io.spinecut.query.compile.Value.Members;
import io.spinecut.query.compile.Value.Nodes;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/**
 * {@code order by} over each node's or group's own sequence. Nothing is sorted: the keys stay with
 * the sequence, for whatever takes its first item, joins it or lists it.
 */
final class OwnOrder {
  /** Translates the clauses after the {@code for}, given an item, and tells the keys. */
  interface Rest {
    Value at(Context context, Value item, Function<Boolean, Amounts> place, List<SortKey> keys);
  }

  private OwnOrder() {}

  static Value sort(Context context, Value source, Rest rest) {
    List<SortKey> keys = new ArrayList<>();
    if (source instanceof Members members
        && !members.inDocumentOrder()
        && isOnItsRow(members.body())) {
      Context inner = members.enter(context);
      Mask present = Sequences.exists(inner, members.body());
      Value body = rest.at(inner.where(present), members.body(), Mapping.UNKNOWN_PLACE, keys);
      return members.with(body.where(present)).sorted(SortKey.then(keys, members.order()));
    }
    if (!(source instanceof Nodes nodes)) {
      throw Refusal.unsupported(
          "inside a node or a group, 'for' has to range over a path or the group's members to sort");
    }
    Value body =
        rest.at(context.enter(nodes), nodes.each(), Predicates.place(nodes.route(), false), keys);
    List<SortKey> order = SortKey.then(keys, List.of(SortKey.DOCUMENT_ORDER));
    return new Arranged(new Each(nodes, body), Arranged.Kind.SORTED, order);
  }

  private static boolean isOnItsRow(Value item) {
    return item instanceof Atom || (item instanceof Nodes node && node.route().isFunctional());
  }

  /** The items of a node's sorted sequence in a range of positions. */
  static Value select(Context context, Arranged sorted, PositionRange range) {
    Each each = (Each) sorted.items();
    Context all = context.enter(each.over());
    if (!Singles.isAtMostOne(each.body())) {
      return select(context, onChildren(all, sorted), range);
    }
    Mask giving = Sequences.exists(all, each.body());
    Route among = each.over().route().keep(giving);
    Route kept = Leaders.among(context, each.over().along(among), sorted.keys(), range);
    if (kept == null) {
      throw Refusal.position();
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
