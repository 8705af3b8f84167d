package io.spinecut.query.compile;

import io.spinecut.query.compile.Value.Arranged;
import io.spinecut.query.compile.Value.Each;
import io.spinecut.query.compile.Value.Items;
import io.spinecut.query.compile.Value.Members;
import io.spinecut.query.compile.Value.Nodes;
import io.spinecut.query.compile.Value.Table;
import io.spinecut.query.syntax.Expr;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Function;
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
      return select(context, items, range, reverse);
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
        return nodes.where(verdict(inner, translator.condition(inner, predicate)));
      }
      Context inner = context.enter(nodes).withItem(nodes.each(), place(nodes.route(), reverse));
      return nodes.along(
          nodes.route().keep(verdict(inner, translator.condition(inner, predicate))));
    }
    return Mapping.map(
        context,
        items,
        (each, item, place) -> {
          Context inner = each.withItem(item, place);
          return item.where(verdict(inner, translator.condition(inner, predicate)));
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
    Route near = targets(context, nodes, new PositionRange(fromLast, 1, unwanted.low() - 1));
    Route far =
        targets(
            context,
            nodes,
            new PositionRange(fromLast, unwanted.high() + 1, PositionRange.UNBOUNDED));
    return near == null || far == null ? null : SetOperations.fork(List.of(near, far), true);
  }

  /**
   * The nodes in a range of positions in document order, by scans if it can be. Null past the
   * limits.
   */
  private static @Nullable Route targets(Context context, Nodes nodes, PositionRange range) {
    Route route = Positions.select(nodes.route(), range, range.fromEnd());
    return route != null
        ? route
        : Leaders.among(context, nodes, List.of(SortKey.DOCUMENT_ORDER), range);
  }

  /** The position of each of a route's targets, from the first or the last. */
  static Function<Boolean, Amounts> place(Route route, boolean reverse) {
    return fromLast ->
        Positions.itemsBefore(route, Amounts.ONE, fromLast ^ reverse).plus(Amounts.ONE);
  }

  /** The items in a range of positions. */
  static Value select(Context context, Value value, PositionRange range, boolean reverse) {
    if (range.isEmpty() || (Singles.isAtMostOne(value) && !(value instanceof Nodes))) {
      return value.where(Mask.of(range.low() == 1 && !range.isEmpty()));
    }
    return switch (value) {
      case Nodes nodes -> {
        Route route = targets(context, nodes, reverse ? range.mirrored() : range);
        if (route == null) {
          throw Refusal.position();
        }
        yield nodes.along(route);
      }
      case Each(Nodes over, Value body) when Singles.isAtMostOne(body) || range.high() == 1 -> {
        Nodes giving = over.along(over.route().keep(Sequences.exists(context.enter(over), body)));
        Value own =
            Singles.isAtMostOne(body) ? body : select(context.enter(over), body, range, false);
        yield new Each((Nodes) select(context, giving, range, false), own);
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

  /** The effective Boolean value. */
  static Mask truth(Context context, Value value) {
    return decide(context, value, Atoms::truth);
  }

  /** A number in a predicate asks for that position. */
  private static Mask verdict(Context context, Value value) {
    return decide(
        context,
        value,
        (inner, atom) ->
            atom.here() instanceof Atom.Numeric number && Atoms.isNumber(number)
                ? Atoms.number(inner, Singles.single(inner, inner.position(false)))
                    .amounts()
                    .equalTo(number.amounts())
                : Atoms.truth(inner, atom));
  }

  private static Mask decide(Context context, Value value, BiFunction<Context, Atom, Mask> ofAtom) {
    if (ItemTypes.isNodes(value)) {
      return Sequences.exists(context, value);
    }
    if (value instanceof Value.Row) {
      throw Refusal.type("an array is neither true nor false");
    }
    if (!(value instanceof Items(List<Value> items, boolean exclusive))) {
      if (!ItemTypes.isAtoms(value)) {
        throw Refusal.unsupported(
            "this is neither all nodes nor all values: test it with exists()");
      }
      return ofAtom.apply(context, Singles.single(context, value));
    }
    Mask truth = Mask.NONE;
    Mask started = Mask.NONE;
    Mask startedWithAtom = Mask.NONE;
    for (Value item : items) {
      Mask present = Sequences.exists(context, item);
      context.check(
          startedWithAtom.and(present),
          "MORE_THAN_ONE",
          "several values are neither true nor false");
      truth = truth.or(started.not().and(decide(context.where(started.not()), item, ofAtom)));
      if (!exclusive) {
        startedWithAtom =
            startedWithAtom.or(ItemTypes.isNodes(item) ? Mask.NONE : started.not().and(present));
        started = started.or(present);
      }
    }
    return truth;
  }
}
