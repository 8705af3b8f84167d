package io.spinecut.query.lower;

import io.spinecut.query.logical.Axis;
import io.spinecut.query.logical.Expr;
import io.spinecut.query.logical.Exprs;
import io.spinecut.query.logical.RangeLoop;
import io.spinecut.query.logical.RangeLoop.Yield;
import io.spinecut.query.logical.Refusal;
import io.spinecut.query.lower.function.Library;
import io.spinecut.query.lower.path.Amounts;
import io.spinecut.query.lower.path.Mask;
import io.spinecut.query.lower.path.PositionRange;
import io.spinecut.query.lower.value.Atom.Numeric;
import io.spinecut.query.lower.value.Atom.Truth;
import io.spinecut.query.lower.value.Context;
import io.spinecut.query.lower.value.Durations;
import io.spinecut.query.lower.value.ItemRanges;
import io.spinecut.query.lower.value.ItemRanges.Share;
import io.spinecut.query.lower.value.Ordinal;
import io.spinecut.query.lower.value.OuterSequence;
import io.spinecut.query.lower.value.Sequences;
import io.spinecut.query.lower.value.Singles;
import io.spinecut.query.lower.value.Value;
import io.spinecut.query.operator.item.NumberCombiner;
import io.spinecut.query.operator.scalar.Arithmetic;
import io.spinecut.tree.NodeKind;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Running totals and moving windows: an aggregate of a {@link RangeLoop}, or its first or last
 * item. Each item's own aggregate is worked out once, and totalled over each row's range.
 */
final class RangeAggregates {
  private static final Value NOTHING = new Value.Items(List.of(), false);

  private final Translator translator;
  private final Context context;
  private final RangeLoop loop;
  private final Context owner;

  private RangeAggregates(Translator translator, Context context, RangeLoop loop) {
    this.translator = translator;
    this.context = context;
    this.loop = loop;
    this.owner = context.ownerOf(loop.sequence());
  }

  /** The value of a call, given its translation as any other. */
  static Value call(Translator translator, Context context, Expr.Call call, Supplier<Value> usual) {
    if (call.name().equals("subsequence")) {
      return context
          .compilation()
          .orElse(
              usual,
              () -> {
                refuseListing(context, call);
                return null;
              });
    }
    if (call.arguments().size() != 1) {
      return usual.get();
    }
    Expr items = call.arguments().getFirst();
    if (call.name().equals("head")) {
      return translate(translator, context, items, it -> it.pick(PositionRange.FIRST), usual);
    }
    return RangeLoop.AGGREGATES.contains(call.name())
        ? translate(translator, context, items, it -> it.total(call.name()), usual)
        : usual.get();
  }

  /** The same for a filter. */
  static Value filter(
      Translator translator, Context context, Expr.Filter filter, Supplier<Value> usual) {
    return PositionRange.of(filter.predicate()) instanceof PositionRange one && one.isSingle()
        ? translate(translator, context, filter.base(), it -> it.pick(one), usual)
        : usual.get();
  }

  /**
   * The same for a path whose last step has a range of values and then a position. Null unless it
   * has that form, and all of its items have one parent.
   */
  static @Nullable Value step(Translator translator, Context context, Expr.Path path) {
    return Exprs.withoutLastPredicate(path) instanceof Exprs.Filtered(Expr items, Expr test)
            && PositionRange.of(test) instanceof PositionRange one
            && one.isSingle()
            && path.right() instanceof Expr.Step step
            && step.axis() == Axis.CHILD
            && RangeLoop.byValue(items) instanceof RangeLoop loop
        ? new RangeAggregates(translator, context, loop.among(path.left())).pick(one)
        : null;
  }

  private static Value translate(
      Translator translator,
      Context context,
      Expr items,
      Function<RangeAggregates, @Nullable Value> use,
      Supplier<Value> usual) {
    if (RangeLoop.of(items) instanceof RangeLoop loop) {
      var ranges = new RangeAggregates(translator, context, loop);
      return ranges.orElse(() -> use.apply(ranges), usual);
    }
    return context
        .compilation()
        .orElse(
            usual,
            () ->
                RangeLoop.byValue(items) instanceof RangeLoop loop
                    ? use.apply(new RangeAggregates(translator, context, loop))
                    : null);
  }

  /** Throws if an expression is a range that moves with the row in hand, once all else failed. */
  static void refuseListing(Context context, Expr expr) {
    if (RangeLoop.of(expr) instanceof RangeLoop loop && moves(context, loop)) {
      throw Refusal.join(
          "the items of ranges that may overlap can't be listed in linear time. A moving range takes "
              + RangeLoop.USES
              + ", of what each item gives by itself. A tumbling window takes any use");
    }
  }

  /** Whether rows with one sequence have ranges of their own. */
  private static boolean moves(Context context, RangeLoop loop) {
    Context owner = context.ownerOf(loop.sequence());
    return !context.focus().isSingle()
        && !context.isOnRowsOf(owner)
        && !Collections.disjoint(loop.usedByBounds(), context.variablesInside(owner));
  }

  /** Where the range moves, the usual translation lists pairs, if it works at all. */
  private Value orElse(Supplier<@Nullable Value> ranged, Supplier<Value> usual) {
    if (loop.usedByBounds().isEmpty()) {
      return usual.get();
    }
    if (!moves(context, loop)) {
      return context.compilation().orElse(usual, ranged);
    }
    int checks = context.compilation().checkCount();
    return context
        .compilation()
        .orElse(
            () -> {
              if (ranged.get() instanceof Value value) {
                return value;
              }
              var _ = context.compilation().withdrawChecks(checks);
              return usual.get();
            },
            () -> usual.get());
  }

  private @Nullable Value total(String function) {
    int at = loop.body().position();
    boolean counts = Set.of("count", "sum", "avg").contains(function);
    return withRanges(
        counts,
        switch (function) {
          case "count", "sum" -> Numeric.of(Amounts.ZERO);
          case "exists", "empty" -> Truth.of(Mask.of(function.equals("empty")));
          default -> NOTHING;
        },
        ranges -> {
          Context rows = bound(ranges);
          return switch (function) {
            case "count" -> Numeric.of(sum(ranges, count(rows, loop.body())));
            case "exists", "empty" -> {
              Mask any = sum(ranges, gives(rows).indicator()).atLeast(1);
              yield Truth.of(function.equals("exists") ? any : any.not());
            }
            default -> {
              String own = function.equals("avg") ? "sum" : function;
              Value value =
                  translator.translate(rows, new Expr.Call(at, own, List.of(loop.body())));
              yield Singles.single(rows, value).here() instanceof Numeric number
                      && !(counts && number.unit().isDate())
                  ? ofNumbers(function, ranges, rows, number)
                  : Sequences.exists(rows, value).isNone() ? NOTHING : null;
            }
          };
        });
  }

  private Value ofNumbers(String function, ItemRanges ranges, Context rows, Numeric own) {
    NumberCombiner kind =
        switch (function) {
          case "min" -> NumberCombiner.MIN;
          case "max" -> NumberCombiner.MAX;
          default -> NumberCombiner.SUM;
        };
    Expr numbers = new Expr.Call(loop.body().position(), Library.NUMBERS, List.of(loop.body()));
    List<Amounts> totals =
        ranges.totals(
            List.of(
                new Share(kind, own.amounts()),
                new Share(NumberCombiner.SUM, Amounts.ONE.where(own.nan())),
                new Share(
                    NumberCombiner.SUM,
                    function.equals("avg") ? count(rows, numbers) : Amounts.NONE)));
    Mask nan = totals.get(1).atLeast(1);
    Amounts total =
        (kind == NumberCombiner.SUM ? totals.getFirst().orZero() : totals.getFirst())
            .where(nan.not());
    if (function.equals("avg")) {
      total = Amounts.of(Arithmetic.divide(total.operator(), totals.getLast().orZero().operator()));
      if (own.unit().isDuration()) {
        return Durations.rounded(total, own.unit());
      }
    }
    return new Numeric(total, nan, own.unit());
  }

  /**
   * The item at one place from either end of a range. Of a filtered one, or one of values, only the
   * ends are known.
   */
  private @Nullable Value pick(PositionRange place) {
    if (loop.gives() != Yield.ITEM
        || (place.low() > 1 && (loop.key() != null || !(loop.body() instanceof Expr.Variable)))) {
      return null;
    }
    return withRanges(
        false,
        NOTHING,
        ranges -> {
          Amounts own = ranges.item().position().where(gives(bound(ranges)));
          Amounts end =
              ranges
                  .totals(
                      List.of(
                          new Share(
                              place.fromEnd() ? NumberCombiner.MAX : NumberCombiner.MIN, own)))
                  .getFirst();
          if (place.low() == 1) {
            return ranges.item().at(owner, context, end);
          }
          Amounts position = end.plus(Amounts.of((place.low() - 1L) * (place.fromEnd() ? -1 : 1)));
          return ranges.item().at(owner, context, position.where(ranges.holds(position)));
        });
  }

  /**
   * Null unless the items have rows of one kind, and the body can be worked out on those alone.
   *
   * @param counts whether it matters that a path has each node only once
   */
  private @Nullable Value withRanges(
      boolean counts, Value ofNoItems, Function<ItemRanges, @Nullable Value> body) {
    Set<String> used = loop.usedByBody();
    if (Exprs.usesContextItem(loop.body())) {
      used.add(Context.ITEM);
    }
    if (!Collections.disjoint(used, context.variablesInside(owner))
        || (counts && loop.gives() == Yield.OF_SHARED_NODES)
        || !hasOneParent()) {
      return null;
    }
    List<OuterSequence.Item> items =
        OuterSequence.of(
                context, context.outTo(owner), rows -> translator.translate(rows, loop.sequence()))
            .kindsOfItems();
    if (items.size() != 1) {
      return items.isEmpty() ? ofNoItems : null;
    }
    OuterSequence.Item item = items.getFirst();
    boolean isPath = loop.gives() == Yield.OWN_NODES || loop.gives() == Yield.OF_OWN_NODES;
    return (!counts || !isPath || item.isEachNodeOnce())
            && extent(item) instanceof ItemRanges.Extent extent
        ? body.apply(new ItemRanges(context, owner, item, extent))
        : null;
  }

  private ItemRanges.@Nullable Extent extent(OuterSequence.Item item) {
    if (loop.key() instanceof Expr key) {
      return new RangeKeys(translator, context, owner, item, key).extent(loop.bounds());
    }
    var ends = new RangeEnds(translator, context, item.position());
    return ends.of(loop.bounds(), false) instanceof Ordinal.End first
            && ends.of(loop.bounds(), true) instanceof Ordinal.End last
        ? new ItemRanges.Positions(first, last)
        : null;
  }

  private boolean hasOneParent() {
    return loop.parent() == null
        || loop.parent() instanceof Expr.Path(_, Expr.Root root, Expr.Step step)
            && root.within() == null
            && step.axis() == Axis.CHILD
            && step.test().kind() == NodeKind.ELEMENT
        || Singles.isAtMostOne(translator.translate(owner, loop.parent()));
  }

  private Context bound(ItemRanges ranges) {
    Context rows = ranges.itemRows().with(loop.item(), ranges.item().value());
    return loop.key() != null
        ? rows
        : rows.withOfRows(loop.counter(), Numeric.of(ranges.item().position()));
  }

  private Mask gives(Context rows) {
    return Sequences.exists(rows, translator.translate(rows, loop.body()));
  }

  private Amounts count(Context rows, Expr items) {
    Expr call = new Expr.Call(items.position(), "count", List.of(items));
    return ((Numeric) translator.translate(rows, call)).amounts();
  }

  private static Amounts sum(ItemRanges ranges, Amounts own) {
    return ranges.totals(List.of(new Share(NumberCombiner.SUM, own))).getFirst().orZero();
  }
}
