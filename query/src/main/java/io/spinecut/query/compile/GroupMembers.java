package io.spinecut.query.compile;

import io.spinecut.query.column.Cells;
import io.spinecut.query.compile.Atom.Numeric;
import io.spinecut.query.compile.Value.Each;
import io.spinecut.query.compile.Value.Members;
import io.spinecut.query.compile.Value.Nodes;
import io.spinecut.query.operator.Carrying;
import io.spinecut.query.operator.Combiner;
import io.spinecut.query.operator.ItemSet;
import io.spinecut.query.operator.Lookup;
import io.spinecut.query.operator.Ordering;
import io.spinecut.query.plan.Field;
import io.spinecut.query.plan.Operator;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Takes values between groups and their members, by looking up their keys. */
final class GroupMembers {
  /** The farthest position that can be taken from either end of a group. */
  static final int MAX_POSITION = 1_000;

  private GroupMembers() {}

  /** Each group's total of the objects on its members. */
  static <V> Operator<Cells<V>> total(
      Groups groups, Combiner<V> combiner, Operator<Cells<V>> values) {
    return byKey(groups.members(), groups.memberKeys(), combiner, values)
        .at(groups.all().operator(), fields(groups.members(), groups.keys()));
  }

  private static <V> Lookup<V> byKey(
      Context rows, List<Atom> keys, Combiner<V> combiner, Operator<Cells<V>> values) {
    return new Lookup<>(
        combiner, fields(rows, keys), Carrying.where(rows.wanted().operator(), values));
  }

  /** The keys were checked when the groups were made. */
  private static List<Field> fields(Context context, List<Atom> keys) {
    return keys.stream().map(key -> Fields.key(context.where(Mask.NONE), key)).toList();
  }

  private static <V> Operator<Cells<V>> atMembers(Groups groups, Lookup<V> lookup) {
    Context members = groups.members();
    return lookup.at(members.wanted().operator(), fields(members, groups.memberKeys()));
  }

  /** A value of each group, on the rows of its members. */
  static Value send(Context context, Groups groups, Value value) {
    if (!Sequences.isAtMostOne(value) || !Sequences.isAtoms(value)) {
      throw Refusal.unsupported(
          "a group's members can use its keys and single values, but not all of its items. Name the"
              + " aggregate first, as in let $top := max($p/@w) return $p[@w = $top]");
    }
    Atom atom = Sequences.anyOne(context, value).here();
    ItemSet.Union one = new ItemSet.Union(Ordering.ASCENDING, 1, 1);
    ItemSets own = ItemSets.singletons(context.where(atom.present()), one, List.of(atom));
    return new ItemSets(one, atMembers(groups, byKey(context, groups.keys(), one, own.cells())))
        .first(atom);
  }

  /** The items in a range of positions, where each member gives at most one. */
  static Value select(Context context, Members members, PositionRange range) {
    if (members.overlapping()
        || (range.isBounded() ? range.high() : range.low() - 1) > MAX_POSITION) {
      throw Refusal.unsupported(
          "a group takes positions up to "
              + MAX_POSITION
              + " from either end, among its members or their children: write $p[1]/.. for ($p/..)[1]");
    }
    Context all = members.enter(context);
    Context giving = all.where(Sequences.exists(all, members.body()));
    List<SortKey> order = members.grouping().memberOrder();
    if (members.inDocumentOrder()) {
      Nodes nodes = members.body() instanceof Each each ? each.over() : (Nodes) members.body();
      order = List.of(SortKey.ascending(Numeric.of(Amounts.RANK).via(nodes.route())));
    }
    order = range.fromEnd() ? SortKey.reversed(order) : order;
    Mask upTo =
        range.isBounded() ? leading(members.grouping(), giving, order, range.high()) : Mask.ALL;
    Mask before = leading(members.grouping(), giving, order, range.low() - 1);
    return new Members(
        members.grouping(),
        members.body().where(upTo.and(before.not())),
        members.groups(),
        false,
        members.inDocumentOrder(),
        range.isSingle());
  }

  /** The first few of each group's rows in a context. */
  private static Mask leading(Groups groups, Context rows, List<SortKey> order, int count) {
    if (count == 0) {
      return Mask.NONE;
    }
    ItemSet.Union union = new ItemSet.Union(SortKey.ordering(order), order.size(), count);
    ItemSets own = ItemSets.singletons(rows, union, order.stream().map(SortKey::value).toList());
    Lookup<ItemSet> firsts = byKey(rows, groups.memberKeys(), union, own.cells());
    return own.meets(new ItemSets(union, atMembers(groups, firsts)));
  }

  /**
   * How many distinct values each group has, by grouping its members again with the value as one
   * more key. Null unless each value's row has one member.
   */
  static @Nullable Amounts countDistinct(Context context, Members members) {
    Context outer = members.enter(context);
    Context rows = outer;
    Value body = members.body();
    while (body instanceof Each(Nodes over, Value inner) && rows.focus().leadsBack(over.route())) {
      rows = rows.enter(over);
      body = inner;
    }
    if (!Sequences.isAtMostOne(body)) {
      return null;
    }
    Groups groups = members.grouping();
    List<Atom> keys = new ArrayList<>();
    for (Atom key : groups.memberKeys()) {
      keys.add((Atom) rows.adopt(key, outer.focus()));
    }
    keys.add(Sequences.anyOne(rows, body).here());
    Groups pairs = new Groups(rows.where(keys.getLast().present()), keys);
    Lookup<BigDecimal> counts =
        new Lookup<>(
            Combiner.OfNumbers.SUM,
            fields(rows, pairs.keys().subList(0, keys.size() - 1)),
            Carrying.ofNumbers(pairs.all().indicator().operator()));
    var found = counts.at(groups.all().operator(), fields(rows, groups.keys()));
    return Amounts.of(Carrying.numbers("result", found, count -> count))
        .where(members.groups())
        .orZero();
  }
}
