package io.spinecut.query.lower;

import io.spinecut.query.logical.Expr;
import io.spinecut.query.lower.path.Amounts;
import io.spinecut.query.lower.path.PeriodicPositions;
import io.spinecut.query.lower.path.PositionRange;
import io.spinecut.query.lower.path.Positions;
import io.spinecut.query.lower.path.Route;
import io.spinecut.query.lower.path.SetOperations;
import io.spinecut.query.lower.value.Context;
import io.spinecut.query.lower.value.Mapping;
import io.spinecut.query.lower.value.Selection;
import io.spinecut.query.lower.value.Truths;
import io.spinecut.query.lower.value.Value;
import io.spinecut.query.lower.value.Value.Nodes;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Filters sequences, by position or by truth. */
final class Predicates {
  private Predicates() {}

  /**
   * The items that pass a predicate.
   *
   * @param reverse whether positions count against document order
   */
  static Value filter(
      Translator translator, Context context, Value items, Expr predicate, boolean reverse) {
    PositionRange range = PositionRange.of(predicate);
    if (range != null) {
      return Selection.select(context, items, range, reverse);
    }
    if (items instanceof Nodes nodes) {
      Route selected =
          Positions.dependOnStart(nodes.route())
              ? byForm(context, nodes, predicate, reverse)
              : null;
      if (selected != null) {
        return nodes.along(selected);
      }
      if (Mapping.isOutOfReach(nodes) && context.isUsedBy(predicate)) {
        Context inner = context.where(nodes.route().exists()).withItem(nodes, _ -> Amounts.ONE);
        return nodes.where(Truths.verdict(inner, translator.condition(inner, predicate)));
      }
      Context inner =
          context.enter(nodes).withItem(nodes.each(), Selection.place(nodes.route(), reverse));
      return nodes.along(
          nodes.route().keep(Truths.verdict(inner, translator.condition(inner, predicate))));
    }
    return Mapping.map(
        context,
        items,
        (each, item, place) -> {
          Context inner = each.withItem(item, place);
          return item.where(Truths.verdict(inner, translator.condition(inner, predicate)));
        });
  }

  /** The targets that pass a test of position that is no range, or null if it has no known form. */
  private static @Nullable Route byForm(
      Context context, Nodes nodes, Expr predicate, boolean reverse) {
    PeriodicPositions periodic = PeriodicPositions.of(predicate);
    if (periodic != null) {
      return periodic.select(nodes.route(), reverse);
    }
    PositionRange unwanted = PositionRange.excludedBy(predicate);
    if (unwanted == null) {
      return null;
    }
    boolean fromLast = unwanted.fromEnd() ^ reverse;
    Route near =
        Selection.targets(context, nodes, new PositionRange(fromLast, 1, unwanted.low() - 1));
    Route far =
        Selection.targets(
            context,
            nodes,
            new PositionRange(fromLast, unwanted.high() + 1, PositionRange.UNBOUNDED));
    return near == null || far == null ? null : SetOperations.fork(List.of(near, far), true);
  }
}
