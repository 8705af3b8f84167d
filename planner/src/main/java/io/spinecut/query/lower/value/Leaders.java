package io.spinecut.query.lower.value;

import io.spinecut.query.logical.Labels;
import io.spinecut.query.lower.path.Amounts;
import io.spinecut.query.lower.path.Gather;
import io.spinecut.query.lower.path.Gathers;
import io.spinecut.query.lower.path.Link;
import io.spinecut.query.lower.path.Mask;
import io.spinecut.query.lower.path.PositionRange;
import io.spinecut.query.lower.path.Positions;
import io.spinecut.query.lower.path.Route;
import io.spinecut.query.lower.path.Walks;
import io.spinecut.query.lower.value.Value.Nodes;
import io.spinecut.query.operator.order.ItemSet;
import io.spinecut.query.operator.order.Ranks;
import io.spinecut.query.physical.Field;
import io.spinecut.tree.JsonType;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Positions in any order, by gathering the keys of the first few rows. In classes that don't
 * overlap, such as groups, those are handed back, and a row is among them if it finds its own.
 */
final class Leaders {
  /** The farthest position that can be taken from either end. */
  static final int MAX_POSITION = 1_000;

  private Leaders() {}

  static boolean reach(PositionRange range) {
    return range.depth() <= MAX_POSITION;
  }

  /**
   * The rows of a context whose position in their class is in a range.
   *
   * @param order in which no two rows of a class tie
   * @param share gives each row the union of the sets in its class
   */
  static Mask inRange(
      Context rows, List<SortKey> order, PositionRange range, UnaryOperator<ItemSets> share) {
    List<SortKey> fromEnd = range.fromEnd() ? SortKey.reversed(order) : order;
    Mask upTo = range.isBounded() ? leading(rows, fromEnd, range.high(), share) : Mask.ALL;
    return upTo.and(leading(rows, fromEnd, range.low() - 1, share).not());
  }

  /**
   * A route's targets in a range of positions, in any order, or null if that is past the limits.
   */
  static @Nullable Route among(
      Context context, Nodes nodes, List<SortKey> order, PositionRange range) {
    Route route = nodes.route();
    if (range.low() == 1 && !range.isBounded()) {
      return route;
    }
    Context rows = context.enter(nodes);
    if (range.high() > 1 && reach(range) && context.focus().leadsBack(route)) {
      Route back = context.focus().back(context.wanted(), route);
      return route.keep(inRange(rows, order, range, sets -> sets.along(route).along(back)));
    }
    if (range.high() == 1
        && context.isInDocument()
        && route.levels() > 0
        && best(context, rows, route, range.fromEnd() ? SortKey.reversed(order) : order)
            instanceof Route first) {
      return first;
    }
    Route open = route.from(route.functionalPrefix());
    if (!range.isBounded() && PairedNodes.of(context, nodes) instanceof PairedNodes pairs) {
      return pairs.where(inRange(context, pairs, order, range)).nodes().route();
    }
    boolean oneStep = open.moves().size() == 1 && open.moves().getFirst() instanceof Link.Move;
    Route plain = range.isBounded() || oneStep ? Walks.unpicked(open) : Walks.once(open);
    // Each start now has its own list of the first few, which costs more where more are full.
    if (plain == null || range.depth() > Positions.MAX_HOPS) {
      return null;
    }
    List<SortKey> fromEnd = range.fromEnd() ? SortKey.reversed(order) : order;
    // Ranks break ties by the order of the document themselves, and without an object.
    boolean endsInPlace = fromEnd.getLast().value().equals(SortKey.DOCUMENT_ORDER.value());
    List<SortKey> sorting = fromEnd.subList(0, fromEnd.size() - (endsInPlace ? 1 : 0));
    List<Field> keys = sorting.stream().map(key -> Fields.key(rows, key.value())).toList();
    Ranks ranks =
        new Ranks(
            SortKey.ordering(sorting), fromEnd.getLast().descending(), range.low(), range.high());
    Route toStart = route.upTo(route.functionalPrefix());
    Context starts = toStart.moves().isEmpty() ? context : context.enter(new Nodes(toStart, null));
    UnaryOperator<Mask> throughPairs =
        open.hasJoin() && !starts.isInDocument()
            ? some -> targetsOfPairs(starts.where(some), open, order, range)
            : null;
    return toStart
        .then(new Link.Ranked(plain, ranks, keys, throughPairs))
        .keep(Mask.of(route.labelsFrom(Labels.ROWS)));
  }

  /** The matches that are in a range of positions for some wanted row, by numbering the pairs. */
  private static Mask targetsOfPairs(
      Context starts, Route toMatches, List<SortKey> order, PositionRange range) {
    if (!(PairedNodes.of(starts, new Nodes(toMatches, null)) instanceof PairedNodes pairs)) {
      throw Positions.refusal();
    }
    return pairs.node().route().forward(inRange(starts, pairs, order, range));
  }

  /** The pairs whose node is in a range of positions among the matches of their row. */
  private static Mask inRange(
      Context starts, PairedNodes pairs, List<SortKey> order, PositionRange range) {
    Context rows = pairs.reach(starts);
    List<SortKey> keys = order.stream().map(key -> key.via(pairs.node().route())).toList();
    return rows.wanted()
        .and(
            range.holds(Ordinal.of(rows, OuterSequence.keys(starts, rows), keys, range.fromEnd())));
  }

  /**
   * The first of each row's own targets by one number and then by position, which takes only scans
   * of numbers. Null for any other order.
   */
  private static @Nullable Route best(
      Context context, Context rows, Route route, List<SortKey> order) {
    SortKey key = order.getFirst();
    if (order.size() != 2
        || !order.getLast().value().equals(SortKey.DOCUMENT_ORDER.value())
        || !(numbers(rows, key.value().here()) instanceof Amounts numbers)) {
      return null;
    }
    Route back = context.focus().back(context.wanted(), route);
    Gather<Amounts> extreme = key.descending() ? Gathers.MAXIMUM : Gathers.MINIMUM;
    Amounts best = back.backward(extreme, route.backward(extreme, numbers));
    Mask lacking = numbers.valid().not();
    Mask lackingWin =
        key.descending() == key.emptyGreatest()
            ? back.backward(Gathers.ANY, route.backward(Gathers.ANY, lacking))
            : best.valid().not();
    Mask winners = lackingWin.and(lacking).or(lackingWin.not().and(numbers.equalTo(best)));
    boolean last = order.getLast().descending();
    return Positions.select(
        route.keep(winners), last ? PositionRange.FIRST.mirrored() : PositionRange.FIRST, last);
  }

  /** Null unless the values are numbers, and those that aren't valid all tie. */
  private static @Nullable Amounts numbers(Context rows, Atom value) {
    if (value instanceof Atom.Numeric number) {
      return number.nan().isNone() || number.present().isAll() ? number.amounts() : null;
    }
    return value instanceof Atom.Textual text
            && !text.types().mayBe(JsonType.STRING, JsonType.BOOLEAN, JsonType.NONE)
        ? Coercions.number(rows, Coercions.ofType(text, JsonType.NUMBER))
        : null;
  }

  private static Mask leading(
      Context rows, List<SortKey> order, int count, UnaryOperator<ItemSets> share) {
    if (count == 0) {
      return Mask.NONE;
    }
    ItemSet.Union union = new ItemSet.Union(SortKey.ordering(order), order.size(), count);
    ItemSets own = ItemSets.singletons(rows, union, order.stream().map(SortKey::value).toList());
    return own.meets(share.apply(own));
  }
}
