package io.spinecut.query.lower.value;

import io.spinecut.query.column.Cells;
import io.spinecut.query.logical.Refusal;
import io.spinecut.query.lower.path.Amounts;
import io.spinecut.query.lower.path.Carried;
import io.spinecut.query.lower.path.Link;
import io.spinecut.query.lower.path.Mask;
import io.spinecut.query.lower.path.PositionRange;
import io.spinecut.query.lower.path.Reach;
import io.spinecut.query.lower.path.Route;
import io.spinecut.query.lower.path.Walks;
import io.spinecut.query.lower.value.Value.Each;
import io.spinecut.query.lower.value.Value.Members;
import io.spinecut.query.lower.value.Value.Nodes;
import io.spinecut.query.operator.item.Combiner;
import io.spinecut.query.operator.item.NumberCombiner;
import io.spinecut.query.operator.item.Ordering;
import io.spinecut.query.operator.order.ItemSet;
import io.spinecut.query.operator.scan.Carrying;
import io.spinecut.query.operator.sink.Grouping;
import io.spinecut.query.operator.sink.Lookup;
import io.spinecut.query.operator.sink.Sharers;
import io.spinecut.query.physical.Field;
import io.spinecut.query.physical.Operator;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Takes values between groups and their members, by looking up their keys. */
public final class GroupMembers {
  private GroupMembers() {}

  /** Each group's total of the objects on its members. */
  static <V> Operator<Cells<V>> total(
      Groups groups, Combiner<V> combiner, Operator<Cells<V>> values) {
    return byKey(groups.members(), groups.memberKeys(), combiner, values)
        .at(groups.all().operator(), fields(groups.members(), groups.keys()), groups.sink());
  }

  static <V> Lookup<V> byKey(
      Context rows, List<Atom> keys, Combiner<V> combiner, Operator<Cells<V>> values) {
    return new Lookup<>(
        combiner, fields(rows, keys), Carrying.where(rows.wanted().operator(), values));
  }

  /** The keys were checked when the groups were made. */
  public static List<Field> fields(Context context, List<Atom> keys) {
    return keys.stream()
        .map(key -> Fields.key(context.where(Mask.NONE), Dates.comparable(key)))
        .toList();
  }

  /** A value of each group, on the rows of its members. */
  static Value send(Context context, Groups groups, Value value) {
    if (!Singles.isAtMostOne(value) || !ItemTypes.isAtoms(value)) {
      throw Refusal.unsupported(
          "a group's members can use its keys and single values, but not all of its items. Name the"
              + " aggregate first, as in let $top := max($p/@w) return $p[@w = $top]");
    }
    Atom atom = Singles.anyOne(context, value).here();
    Context members = groups.members();
    if (atom instanceof Atom.Numeric(Amounts amounts, Mask nan, Atom.Unit unit)
        && nan.isNone()
        && !amounts.valid().isNone()) {
      Groups sent = new Groups(context.where(amounts.valid()), groups.keys());
      return new Atom.Numeric(
          sent.totalAt(members, groups.memberKeys(), NumberCombiner.MAX, amounts), nan, unit);
    }
    ItemSet.Union one = ItemSets.ONE;
    Tagging tagging = new Tagging(atom);
    Context rows = context.where(atom.present());
    ItemSets own = ItemSets.singletons(rows, one, List.of(tagging.tagged(rows, atom)));
    var sent =
        byKey(context, groups.keys(), one, own.cells())
            .at(members.wanted().operator(), fields(members, groups.memberKeys()), null);
    return tagging.untagged(new ItemSets(one, sent).first(tagging.taggedModel()));
  }

  /** Each group's items in a range of positions. */
  static Value select(Context context, Members members, PositionRange range) {
    if (members.overlapping() || !Leaders.reach(range)) {
      throw refusePosition();
    }
    Context all = members.enter(context);
    List<Atom> keys = members.grouping().memberKeys();
    Value body = members.byNode();
    Value kept;
    if (body instanceof Each(Nodes over, Value item)
        && Singles.isAtMostOne(item)
        && all.focus().leadsBack(over.route())) {
      Context rows = all.enter(over);
      Mask inRange =
          inRange(
              members.grouping(),
              rows.where(Sequences.exists(rows, item)),
              adopted(rows, keys, all),
              orderOfNodes(members, all, rows),
              range);
      Nodes nodes = over.along(over.route().keep(inRange));
      kept = members.body() instanceof Nodes ? nodes : new Each(nodes, item);
    } else if (Singles.isAtMostOne(body) && (members.single() || members.followsMembers())) {
      Mask inRange =
          inRange(
              members.grouping(),
              all.where(Sequences.exists(all, body)),
              keys,
              members.order(),
              range);
      kept = members.body().where(inRange);
    } else {
      throw refusePosition();
    }
    if (range.isSingle() && !Singles.isAtMostOne(kept)) {
      // Only one item of the group is left, so each member's first is all that it has.
      kept = Selection.select(all, kept, PositionRange.FIRST, false);
    }
    return new Members(
        members.grouping(),
        kept,
        members.groups(),
        members.order(),
        false,
        members.nodeOrder(),
        range.isSingle());
  }

  /** The position in its group of the item on each of some rows, which lie inside the members'. */
  static Amounts place(Members members, Context all, Context inner, boolean fromLast) {
    List<Atom> keys = members.grouping().memberKeys();
    Value body = members.byNode();
    if (members.overlapping()) {
      return Mapping.UNKNOWN_PLACE.apply(fromLast);
    }
    if (Singles.isAtMostOne(body) && (members.single() || members.followsMembers())) {
      return inner.adopt(
          Ordinal.of(all.where(Sequences.exists(all, body)), keys, members.order(), fromLast), all);
    }
    if (body instanceof Each(Nodes over, Value item)
        && Singles.isAtMostOne(item)
        && all.focus().leadsBack(over.route())
        && inner.focus().firstInside(all.focus()) instanceof Focus nodes) {
      Context rows = all.enter(over);
      Amounts position =
          Ordinal.of(
              rows.where(Sequences.exists(rows, item)),
              adopted(rows, keys, all),
              orderOfNodes(members, all, rows),
              fromLast);
      return ((Atom.Numeric) inner.adopt(Atom.Numeric.of(position), nodes)).amounts();
    }
    return Mapping.UNKNOWN_PLACE.apply(fromLast);
  }

  /** Each group's distinct values, ascending: each on the first of its rows that has it. */
  static Value distinct(Context context, Members atoms) {
    Members firsts =
        (Members)
            Mapping.map(
                context,
                atoms,
                (rows, item, _) -> {
                  Atom value = ((Atom) item).here();
                  List<Atom> keys = OuterSequence.keyed(context, rows, value).atoms();
                  return value.where(InstantKeys.isFirst(rows, keys));
                });
    return OwnOrder.sort(
        context,
        firsts.withoutOverlap(firsts.body()),
        (_, item, _, keys) -> {
          keys.add(SortKey.ascending((Atom) item));
          return item;
        });
  }

  /** The order in each group of the nodes that the body starts with, on their own rows. */
  static List<SortKey> orderOfNodes(Members members, Context all, Context nodes) {
    return members.followsMembers()
        ? SortKey.then(SortKey.adopted(nodes, members.order(), all.focus()), nodes.naturalOrder())
        : members.nodeOrder();
  }

  private static Refusal refusePosition() {
    return Refusal.unsupported(
        "a group takes positions up to "
            + Leaders.MAX_POSITION
            + " from either end, among its members or their children: write $p[1]/.. for ($p/..)[1]");
  }

  static List<Atom> adopted(Context rows, List<Atom> keys, Context owner) {
    return keys.stream().map(key -> (Atom) rows.adopt(key, owner.focus())).toList();
  }

  /** The rows of a context whose position among those with the same keys is in a range. */
  private static Mask inRange(
      Groups owner, Context rows, List<Atom> keys, List<SortKey> order, PositionRange range) {
    if (range.high() == 1
        && rows.isInDocument()
        && order.getFirst().value().equals(SortKey.DOCUMENT_ORDER.value())) {
      boolean last = range.fromEnd() != order.getFirst().descending();
      Groups ends = new Groups(rows, keys);
      ends.sink().serve(owner.sink());
      return ends.onMembers(last ? NumberCombiner.MAX : NumberCombiner.MIN, Amounts.RANK)
          .equalTo(Amounts.RANK);
    }
    return Leaders.inRange(
        rows,
        order,
        range,
        own -> {
          var leaders = byKey(rows, keys, own.union(), own.cells());
          List<Field> fields = fields(rows, keys);
          owner.sink().add(new Grouping.Detail(leaders, fields));
          return new ItemSets(own.union(), leaders.at(rows.wanted().operator(), fields, null));
        });
  }

  /**
   * The same items, each from one member only. The members that lead to one node meet there, and in
   * each group the first of them keeps it, with its children.
   */
  public static Members withoutOverlap(Context context, Members members) {
    return withoutOverlap(members.enter(context), members.grouping().memberKeys(), members);
  }

  /** The same, given the members' rows, and on them the keys of the outermost group. */
  private static Members withoutOverlap(Context rows, List<Atom> keys, Members members) {
    Value body = members.body();
    if (body instanceof Members inner) {
      Context below = inner.reach(rows);
      return members.withoutOverlap(withoutOverlap(below, adopted(below, keys, rows), inner));
    }
    Nodes nodes = body instanceof Each each ? each.over() : body instanceof Nodes all ? all : null;
    Route route = nodes == null ? Route.NOWHERE : nodes.route();
    if (nodes != null
        && route.hasJoin()
        && (rows.isInDocument() || rows.focus().pairs() != null || LocalJoin.isIn(route))
        && PairedNodes.withoutOverlap(rows, keys, nodes, body) instanceof Value own) {
      return members.withoutOverlap(own);
    }
    Route toShared = route.upTo(route.functionalPrefix());
    Route plain = Walks.unpicked(toShared);
    if (route.isEmpty() && nodes != null && rows.focus().pairs() != null) {
      return members.withoutOverlap(body);
    }
    if (nodes == null
        || plain == null
        || route.hasJoin()
        || !route.from(route.functionalPrefix()).isDownByLevels()) {
      throw new Refusal(
          "AMBIGUOUS_PATH",
          "the members of a group may share the nodes of this path, as when one is inside another."
              + " If each is to count them all, write sum($p/count(.//a)). Or group nodes of which none"
              + " is inside another, such as /a/b or outermost(//b). min, max and exists take any path");
    }
    List<Atom> item = new ArrayList<>(keys.stream().map(Dates::comparable).toList());
    rows.naturalOrder().forEach(key -> item.add(key.value()));
    Sharers near = sharers(rows, toShared);
    Context far = near == null ? rows : rows.where(Mask.of(near.settled()).not());
    ItemSets own =
        ItemSets.singletons(far, new ItemSet.Union(Ordering.ASCENDING, item.size(), 0), item);
    ItemSets sharing =
        new ItemSets(own.union(), plain.spread(new Carried<>(own.union()), own.cells()))
            .along(toShared)
            .checked(
                rows,
                "counting a node that members share",
                "count the distinct values of an ID, or let each member count it with sum($p/count(..))");
    Mask first = Mask.of(ItemSet.comesFirst(own.cells(), sharing.cells(), keys.size()));
    return members.withoutOverlap(
        body.where(near == null ? first : first.or(Mask.of(near.firstByKey(fields(rows, keys))))));
  }

  /** Null unless the route climbs to an ancestor or a word's owner, and then only goes down. */
  private static @Nullable Sharers sharers(Context rows, Route toShared) {
    List<Link> links = toShared.links();
    int top = links.size() - 1;
    while (top >= 0 && toShared.from(top).isDownByLevels()) {
      top--;
    }
    List<Link> climb = toShared.upTo(top + 1).moves();
    if (climb.size() == 1 && climb.getFirst() instanceof Link.Owner owner) {
      return Sharers.of(owner.parts(), rows.wanted().and(toShared.upTo(top).exists()).operator());
    }
    return rows.isInDocument() && top >= 0 && climb.stream().allMatch(it -> it.is(Reach.PARENT))
        ? Sharers.below(climb.size(), rows.wanted().and(toShared.upTo(top).exists()).operator())
        : null;
  }

  /** At most one item on each of some rows, and the keys of the row's group. */
  public record Flat(Context rows, List<Atom> keys, Value item) {}

  /** A group's items on rows of their own. Null unless each of those rows has one member. */
  public static @Nullable Flat flatten(Context context, Members members) {
    return flatten(members.enter(context), members.grouping().memberKeys(), members.body());
  }

  /** The same for the items of any rows, which have some keys. */
  static @Nullable Flat flatten(Context owners, List<Atom> ownKeys, Value items) {
    Context rows = owners;
    List<Atom> keys = ownKeys;
    Value body = items;
    while (body instanceof Each(Nodes over, Value inner) && rows.focus().leadsBack(over.route())) {
      Context outer = rows;
      rows = outer.enter(over);
      keys = adopted(rows, keys, outer);
      body = inner;
    }
    if (body instanceof Each(Nodes over, Value inner)) {
      if (PairedNodes.assumedOne(rows, over) instanceof Nodes one) {
        return flatten(rows, keys, new Each(one, inner));
      }
      if (PairedNodes.of(rows, over) instanceof PairedNodes pairs) {
        return flatten(rows, keys, pairs.each(inner.via(pairs.node().route())));
      }
    }
    return Singles.isAtMostOne(body) ? new Flat(rows, keys, body) : null;
  }

  /** How many distinct values each group has, or null if its items can't be {@link #flatten}ed. */
  static @Nullable Amounts countDistinct(Context context, Members members) {
    if (!(flatten(context, members) instanceof Flat flat)) {
      return null;
    }
    List<Field> keys = fields(context, members.grouping().keys());
    return DistinctValues.countByKeys(flat, keys, members.grouping().sink())
        .where(members.groups())
        .orZero();
  }
}
