package io.spinecut.query.lower.value;

import io.spinecut.query.logical.Refusal;
import io.spinecut.query.lower.path.Amounts;
import io.spinecut.query.lower.path.Mask;
import io.spinecut.query.lower.path.Positions;
import io.spinecut.query.lower.value.Value.Arranged;
import io.spinecut.query.lower.value.Value.Each;
import io.spinecut.query.lower.value.Value.Items;
import io.spinecut.query.lower.value.Value.Members;
import io.spinecut.query.lower.value.Value.Nodes;
import io.spinecut.query.lower.value.Value.Parted;
import io.spinecut.query.lower.value.Value.Row;
import io.spinecut.query.lower.value.Value.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** Makes one sequence of what each item of another gives, and tells each item its position. */
public final class Mapping {
  /**
   * What a map makes of one item. Given whether to count from the last, the place is its position.
   */
  public interface Mapper {
    Value map(Context context, Value item, Function<Boolean, Amounts> place);
  }

  public static final Function<Boolean, Amounts> UNKNOWN_PLACE =
      _ -> {
        throw Refusal.unsupported(
            "positions aren't known in a sequence like this one: take them on a path, as in"
                + " (//a)[2]/@w");
      };

  private Mapping() {}

  /** The results for each item, one after another. An item is an atom, a row or the row's node. */
  public static Value map(Context context, Value value, Mapper mapper) {
    return map(context, value, mapper, true);
  }

  private static Value map(Context context, Value value, Mapper mapper, boolean alone) {
    context.compilation().spend();
    Function<Boolean, Amounts> first = alone ? _ -> Amounts.ONE : UNKNOWN_PLACE;
    return switch (value) {
      case Nodes nodes -> {
        var place = alone ? Selection.place(nodes.route(), false) : UNKNOWN_PLACE;
        yield new Each(nodes, mapper.map(context.enter(nodes), nodes.each(), place));
      }
      case Each(Nodes over, Value body) -> {
        Context rows = context.enter(over);
        yield new Each(
            over,
            mapAfter(
                rows,
                body,
                mapper,
                alone,
                fromLast ->
                    Positions.itemsBefore(over.route(), Sequences.count(rows, body), fromLast)));
      }
      case Parted parted -> {
        Context rows = parted.enter(context);
        yield parted.with(
            mapAfter(
                rows,
                parted.body(),
                mapper,
                alone,
                fromLast ->
                    parted.rows().sumOfOthers(Sequences.count(rows, parted.body()), fromLast)));
      }
      case Atom atom -> mapOne(context, atom, atom.present(), mapper, first);
      case Row row -> mapOne(context, row, row.present(), mapper, first);
      case Items items -> mapItems(context, items, mapper, alone);
      case Table table -> {
        Context rows = context.enter(table.rows());
        Mapper placed =
            (inner, item, _) ->
                mapper.map(
                    inner, item, fromLast -> Tables.place(context, table, rows, inner, fromLast));
        yield new Table(
            table.rows(), table.order(), map(rows, table.body(), alone ? placed : mapper, false));
      }
      case Members members -> {
        Context all = members.enter(context);
        Mapper placed =
            (rows, item, _) ->
                mapper.map(
                    rows, item, fromLast -> GroupMembers.place(members, all, rows, fromLast));
        yield members.with(map(all, members.body(), alone ? placed : mapper, false));
      }
      case Arranged reversed when reversed.kind() == Arranged.Kind.REVERSED -> {
        // What each item gives is turned round twice, and so keeps its own order.
        Mapper mirrored =
            (inner, item, place) ->
                Tables.reverse(mapper.map(inner, item, fromLast -> place.apply(!fromLast)));
        yield reversed.with(map(context, reversed.items(), mirrored, alone));
      }
      case Arranged distinct when distinct.kind() == Arranged.Kind.DISTINCT ->
          map(context, DistinctValues.eachDistinct(context, distinct.items()), mapper, alone);
      case Arranged(Each each, var kind, List<SortKey> keys)
          when Singles.isAtMostOne(each.body()) ->
          new Arranged(
              new Each(
                  each.over(),
                  mapAfter(
                      context.enter(each.over()),
                      each.body(),
                      mapper,
                      alone,
                      fromLast -> OwnOrder.itemsBefore(context, each, keys, fromLast))),
              kind,
              keys);
      case Arranged sorted -> sorted.with(map(context, sorted.items(), mapper, false));
      case Words words -> map(context, words.onRows(context), mapper, alone);
    };
  }

  /** Maps a run of a longer sequence, given how many items come before it or after it. */
  private static Value mapAfter(
      Context rows, Value run, Mapper mapper, boolean alone, Function<Boolean, Amounts> others) {
    boolean single = Singles.isAtMostOne(run);
    Mapper shifted =
        (inner, item, place) ->
            mapper.map(
                inner,
                item,
                fromLast ->
                    (single ? Amounts.ONE : place.apply(fromLast))
                        .plus(inner.adopt(others.apply(fromLast), rows)));
    return map(rows, run, alone ? shifted : mapper, alone);
  }

  private static Value mapOne(
      Context context, Value item, Mask present, Mapper mapper, Function<Boolean, Amounts> place) {
    return mapper.map(context.where(present), item, place).where(present);
  }

  private static Value mapItems(Context context, Items all, Mapper mapper, boolean alone) {
    List<Value> items = all.items();
    List<Value> results = new ArrayList<>();
    for (int i = 0; i < items.size(); i++) {
      Items before = new Items(items.subList(0, i), false);
      Items after = new Items(items.subList(i + 1, items.size()), false);
      results.add(
          all.exclusive()
              ? map(context, items.get(i), mapper, alone)
              : mapAfter(
                  context,
                  items.get(i),
                  mapper,
                  alone,
                  fromLast -> Sequences.count(context, fromLast ? after : before)));
    }
    return new Items(List.copyOf(results), all.exclusive());
  }

  /**
   * The results for each item bound to a variable. At most one node stays where it is, so that the
   * body can still see the row in hand.
   */
  public static Value bind(Context context, Value value, Mapper body) {
    if (value instanceof Table(Context rows, List<SortKey> order, Nodes node)
        && isOutOfReach(node)) {
      Value present = new Row(node.route().exists());
      return map(
          context,
          new Table(rows, order, present),
          (inner, _, place) -> body.map(inner, node, place));
    }
    return value instanceof Nodes node && staysInPlace(node)
        ? inPlace(context, node, body)
        : map(context, value, body);
  }

  /** Whether a variable is bound to the node without moving to its row. */
  public static boolean staysInPlace(Nodes node) {
    return isOutOfReach(node) && !node.isConstant();
  }

  /** The result for at most one node, on the rows in hand. */
  public static Value inPlace(Context context, Nodes node, Mapper body) {
    return mapOne(context, node, node.route().exists(), body, _ -> Amounts.ONE);
  }

  /**
   * Whether there is at most one node, to whose row the values of the row in hand can't be taken.
   */
  public static boolean isOutOfReach(Nodes nodes) {
    return nodes.route().isFunctional() && !nodes.route().isDownByLevels();
  }
}
