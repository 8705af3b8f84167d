package io.spinecut.query.compile;

import io.spinecut.query.compile.Value.Nodes;
import io.spinecut.query.operator.ItemSet;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Positions in classes of rows that don't overlap, such as groups, in any order. The keys of each
 * class's first few are gathered and handed back, and a row is among them if it finds its own.
 */
final class Leaders {
  /** The farthest position that can be taken from either end. */
  static final int MAX_POSITION = 1_000;

  private Leaders() {}

  static boolean reach(PositionRange range) {
    return (range.isBounded() ? range.high() : range.low() - 1) <= MAX_POSITION;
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

  /** The nodes in a range of positions, or null unless each has only one start. */
  static @Nullable Nodes among(
      Context context, Nodes nodes, List<SortKey> order, PositionRange range) {
    Route route = nodes.route();
    if (!reach(range) || !context.focus().leadsBack(route)) {
      return null;
    }
    Route back = context.focus().back(context.wanted(), route);
    return nodes.along(
        route.keep(
            inRange(context.enter(nodes), order, range, sets -> sets.along(route).along(back))));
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
