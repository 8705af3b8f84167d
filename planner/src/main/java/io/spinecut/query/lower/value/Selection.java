package io.spinecut.query.lower.value;

import io.spinecut.query.logical.Refusal;
import io.spinecut.query.lower.path.Amounts;
import io.spinecut.query.lower.path.Mask;
import io.spinecut.query.lower.path.PositionRange;
import io.spinecut.query.lower.path.Positions;
import io.spinecut.query.lower.path.Route;
import io.spinecut.query.lower.value.Value.Arranged;
import io.spinecut.query.lower.value.Value.Each;
import io.spinecut.query.lower.value.Value.Items;
import io.spinecut.query.lower.value.Value.Members;
import io.spinecut.query.lower.value.Value.Nodes;
import io.spinecut.query.lower.value.Value.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Takes the items of a sequence by position. */
public final class Selection {
  private Selection() {}

  /** The items in a range of positions. */
  public static Value select(Context context, Value value, PositionRange range, boolean reverse) {
    if (range.isEmpty() || (Singles.isAtMostOne(value) && !(value instanceof Nodes))) {
      return value.where(Mask.of(range.low() == 1 && !range.isEmpty()));
    }
    return switch (value) {
      case Nodes nodes -> {
        Route route = targets(context, nodes, reverse ? range.mirrored() : range);
        if (route == null) {
          throw Positions.refusal();
        }
        yield nodes.along(route);
      }
      case Each each when PairedNodes.isOnPairs(each) -> {
        if (!each.isConstant()) {
          yield amongPairs(context, each, List.of(), range);
        }
        Tables.Flat flat = Tables.onePart(context, value, "a position");
        yield Tables.window(context, new Table(flat.rows(), flat.order(), flat.item()), range);
      }
      case Each(Nodes over, Value body) when Singles.isAtMostOne(body) || range.high() == 1 -> {
        Nodes giving = over.along(over.route().keep(Sequences.exists(context.enter(over), body)));
        Value own =
            Singles.isAtMostOne(body) ? body : select(context.enter(over), body, range, false);
        yield new Each((Nodes) select(context, giving, range, false), own);
      }
      case Each(Nodes over, Value body)
          when over.isConstant()
              && (body instanceof Arranged own
                  ? own.kind() == Arranged.Kind.SORTED
                  : PairedNodes.hasJoin(body)) -> {
        Tables.Flat flat = Tables.onePart(context, value, "a position");
        yield Tables.window(context, new Table(flat.rows(), flat.order(), flat.item()), range);
      }
      case Items(List<Value> items, boolean exclusive) when exclusive ->
          new Items(items.stream().map(item -> select(context, item, range, false)).toList(), true);
      case Items(List<Value> items, _) when range.high() == 1 -> {
        List<Value> firsts = new ArrayList<>();
        Mask found = Mask.NONE;
        for (Value item : range.fromEnd() ? items.reversed() : items) {
          firsts.add(select(context, item, range, false).where(found.not()));
          found = found.or(Sequences.exists(context, item));
        }
        yield new Items(List.copyOf(firsts), true);
      }
      case Items(List<Value> items, _) when items.stream().allMatch(Singles::isAtMostOne) -> {
        List<Value> kept = new ArrayList<>();
        Amounts position = Amounts.ONE;
        for (Value item : range.fromEnd() ? items.reversed() : items) {
          kept.add(item.where(range.holds(position)));
          position = position.plus(Sequences.count(context, item));
        }
        yield new Items(List.copyOf(range.fromEnd() ? kept.reversed() : kept), range.isSingle());
      }
      case Words words when range.isSingle() -> words.at(context, range);
      case Table table -> Tables.window(context, table, range);
      case Members members -> GroupMembers.select(context, members, range);
      case Arranged sorted when sorted.kind() == Arranged.Kind.SORTED ->
          OwnOrder.select(context, sorted, range);
      case Arranged reversed when reversed.kind() == Arranged.Kind.REVERSED ->
          Tables.reverse(select(context, reversed.items(), range.mirrored(), false));
      default ->
          Mapping.map(
              context,
              value,
              (_, item, place) -> item.where(range.holds(place.apply(range.fromEnd()))));
    };
  }

  /**
   * The nodes in a range of positions in document order, by scans if it can be. Null past the
   * limits.
   */
  public static @Nullable Route targets(Context context, Nodes nodes, PositionRange range) {
    Route route = Positions.select(nodes.route(), range, range.fromEnd());
    return route != null
        ? route
        : Leaders.among(context, nodes, List.of(SortKey.DOCUMENT_ORDER), range);
  }

  /** The position of each of a route's targets, from the first or the last. */
  public static Function<Boolean, Amounts> place(Route route, boolean reverse) {
    return fromLast ->
        Positions.itemsBefore(route, Amounts.ONE, fromLast ^ reverse).plus(Amounts.ONE);
  }

  /** Each row's own items in a range, where each is on a pair. */
  static Value amongPairs(Context context, Each each, List<SortKey> order, PositionRange range) {
    if (!Singles.isAtMostOne(each.body()) || !context.focus().leadsBack(each.over().route())) {
      throw Refusal.unsupported(
          "take the position among the matches first, as in (//b[@ref = $id])[1]");
    }
    Context all = context.reach(each.over());
    Context rows = all.where(Sequences.exists(all, each.body()));
    Amounts position = Ordinal.of(rows, OuterSequence.keys(context, rows), order, range.fromEnd());
    return new Each(each.over(), each.body().where(range.holds(position)));
  }
}
