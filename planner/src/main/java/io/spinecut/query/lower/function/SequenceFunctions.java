package io.spinecut.query.lower.function;

import io.spinecut.query.group.Brackets;
import io.spinecut.query.lower.function.Traits.Count;
import io.spinecut.query.lower.function.Traits.Flag;
import io.spinecut.query.lower.function.Traits.Gives;
import io.spinecut.query.lower.function.Traits.Takes;
import io.spinecut.query.lower.path.Amounts;
import io.spinecut.query.lower.path.Gather;
import io.spinecut.query.lower.path.Gathers;
import io.spinecut.query.lower.path.Mask;
import io.spinecut.query.lower.path.PositionRange;
import io.spinecut.query.lower.value.Atom;
import io.spinecut.query.lower.value.Atom.Numeric;
import io.spinecut.query.lower.value.Atom.Textual;
import io.spinecut.query.lower.value.Atom.Truth;
import io.spinecut.query.lower.value.Atoms;
import io.spinecut.query.lower.value.Coercions;
import io.spinecut.query.lower.value.Context;
import io.spinecut.query.lower.value.DistinctValues;
import io.spinecut.query.lower.value.Durations;
import io.spinecut.query.lower.value.Extremes;
import io.spinecut.query.lower.value.ItemTypes;
import io.spinecut.query.lower.value.Mapping;
import io.spinecut.query.lower.value.Nulls;
import io.spinecut.query.lower.value.Selection;
import io.spinecut.query.lower.value.Sequences;
import io.spinecut.query.lower.value.Singles;
import io.spinecut.query.lower.value.Tables;
import io.spinecut.query.lower.value.Truths;
import io.spinecut.query.lower.value.Value;
import io.spinecut.query.lower.value.VersionNumbers;
import io.spinecut.query.operator.scalar.Arithmetic;
import io.spinecut.query.syntax.Otherwise;
import java.util.ArrayList;
import java.util.List;

/** The aggregates, and the other functions of whole sequences. */
final class SequenceFunctions {
  private SequenceFunctions() {}

  static void register(Library library) {
    library.add("true", 0, 0, (_, _) -> Truth.of(Mask.ALL));
    library.add("false", 0, 0, (_, _) -> Truth.of(Mask.NONE));
    library.add("boolean", (context, value) -> Truth.of(Truths.truth(context, value)));
    library.add("not", (context, value) -> Truth.of(Truths.truth(context, value).not()));
    library.add("exists", (context, value) -> Truth.of(Sequences.exists(context, value)));
    library.add("empty", (context, value) -> Truth.of(Sequences.exists(context, value).not()));
    library.add(Otherwise.IS_NULL, (context, item) -> Truth.of(Nulls.among(context, item)));
    library.add("count", (context, value) -> Numeric.of(Sequences.count(context, value)));
    library.add("sum", 1, 2, SequenceFunctions::sum);
    library.add(Library.NUMBERS, SequenceFunctions::addends);
    library.add("deep-equal", 2, 2, DeepEquality::test);
    library.add("avg", SequenceFunctions::average);
    library.add("median", (context, value) -> quantile(context, value, Quantiles.MEDIAN));
    library.add(
        "quantile",
        2,
        2,
        (context, both) -> quantile(context, both.getFirst(), Quantiles.share(both.getLast())));
    library.add("min", (context, value) -> extreme(context, value, false));
    library.add("max", (context, value) -> extreme(context, value, true));
    library.add("distinct-values", DistinctValues::distinct);
    library.addOfItem("data", Sequences::atomize);
    library.add("position", 0, 0, (context, _) -> context.position(false));
    library.add("last", 0, 0, (context, _) -> last(context));
    library.add("head", (context, value) -> slice(context, value, 1, 1));
    library.add("tail", (context, value) -> slice(context, value, 2, PositionRange.UNBOUNDED));
    library.add("subsequence", 2, 3, SequenceFunctions::subsequence);
    library.add("reverse", (_, value) -> Tables.reverse(value));
    library.add("unordered", (_, value) -> value);
    library.add("zero-or-one", (context, value) -> counted(context, value, false, true));
    library.add("one-or-more", (context, value) -> counted(context, value, true, false));
    library.add("exactly-one", (context, value) -> counted(context, value, true, true));
    library.declare(
        Traits.of(Takes.NOTHING, Gives.BOOLEAN, Count.ONE, Flag.NEVER_FAILS), "true false");
    library.declare(Traits.of(Takes.TRUTH, Gives.BOOLEAN, Count.ONE), "boolean not");
    library.declare(
        Traits.of(Takes.SIZE, Gives.BOOLEAN, Count.ONE, Flag.NEVER_FAILS, Flag.IGNORES_REPEATS),
        "exists empty");
    library.declare(
        Traits.of(Takes.SIZE, Gives.NUMBER, Count.ONE, Flag.NEVER_FAILS, Flag.KEY), "count");
    library.declare(Traits.of(Takes.POSITION, Gives.NUMBER, Count.ONE), "position last");
    library.declare(Traits.of(Takes.BAG, Gives.NUMBER, Count.AT_MOST_ONE), "avg median quantile");
    library.declare(Traits.of(Takes.BAG, Gives.NUMBER, Count.ANY), "sum");
    library.declare(
        Traits.of(
            Takes.BAG, Gives.VALUES, Count.AT_MOST_ONE, Flag.IGNORES_REPEATS, Flag.JUDGES_STRINGS),
        "min max");
    library.declare(Traits.of(Takes.EACH, Gives.VALUES, Count.ANY), "data");
    library.declare(
        Traits.of(Takes.LIST, Gives.VALUES, Count.ANY, Flag.JUDGES_STRINGS), "distinct-values");
    library.declare(Traits.of(Takes.LIST, Gives.ITEMS, Count.AT_MOST_ONE), "head");
    library.declare(Traits.of(Takes.LIST, Gives.ITEMS, Count.ANY), "tail subsequence reverse");
  }

  /** The items as numbers. A blank value is left out, and any other that isn't a number fails. */
  static Value numbers(Context context, Value value) {
    return numbers(context, Sequences.atomize(context, value), false);
  }

  /** The same, unless they are all durations of one kind. */
  private static Value addends(Context context, Value value) {
    Value atoms = Sequences.atomize(context, value);
    boolean areDurations =
        Durations.isDuration(ItemTypes.sample(atoms)) && ItemTypes.byOrder(atoms).size() == 1;
    return numbers(context, atoms, areDurations);
  }

  /** A quotient or a quantile, in the unit of the items that it is of. */
  private static Numeric like(Value items, Amounts amounts, Mask nan) {
    return ItemTypes.sample(items) instanceof Numeric sample && sample.unit().isDuration()
        ? Durations.rounded(amounts, sample.unit())
        : new Numeric(amounts, nan, Atom.Unit.NUMBER);
  }

  private static Value numbers(Context context, Value atoms, boolean datesToo) {
    return Mapping.map(
        context,
        atoms,
        (inner, item, _) -> {
          Atom atom = ((Atom) item).here();
          if (atom instanceof Textual text && text.untyped()) {
            String advice =
                datesToo
                    ? ", unless xs:date, xs:dateTime, xs:dayTimeDuration, parse-ietf-date or string converts it"
                    : "";
            return Coercions.operand(inner, text, advice);
          }
          return datesToo && atom instanceof Numeric ? atom : Atoms.operand(inner, atom);
        });
  }

  private static Numeric total(Context context, Value numbers, Gather<Amounts> gather) {
    Amounts total =
        Sequences.total(context, numbers, gather, (_, item) -> ((Numeric) item).amounts());
    Mask nan = anyNan(context, numbers);
    Atom.Unit unit =
        ItemTypes.sample(numbers) instanceof Numeric sample ? sample.unit() : Atom.Unit.NUMBER;
    return new Numeric((gather.counts() ? total.orZero() : total).where(nan.not()), nan, unit);
  }

  static Mask anyNan(Context context, Value numbers) {
    return Sequences.total(context, numbers, Gathers.ANY, (_, item) -> ((Numeric) item).nan());
  }

  private static Value quantile(Context context, Value value, Brackets.Target target) {
    VersionNumbers.refuseExtremes(context, Sequences.atomize(context, value));
    Value numbers = addends(context, value);
    Mask nan = anyNan(context, numbers);
    return like(numbers, Quantiles.of(context, numbers, target).where(nan.not()), nan);
  }

  private static Value sum(Context context, List<Value> arguments) {
    Value numbers = addends(context, arguments.getFirst());
    Numeric sum = total(context, numbers, Gathers.SUM);
    return arguments.size() == 1
        ? sum
        : Sequences.choose(
            Sequences.exists(context, numbers),
            sum,
            Sequences.atomize(context, arguments.getLast()));
  }

  private static Value average(Context context, Value value) {
    Value numbers = addends(context, value);
    Numeric sum = total(context, numbers, Gathers.SUM);
    Amounts count = Sequences.count(context, numbers);
    return like(
        numbers,
        Amounts.of(Arithmetic.divide(sum.amounts().operator(), count.operator())),
        sum.nan());
  }

  /** Items of different types can't be compared, which matters only where both occur. */
  private static Value extreme(Context context, Value value, boolean greatest) {
    Value atoms = Sequences.atomize(context, value);
    List<Value> kinds = ItemTypes.byOrder(atoms);
    if (kinds.size() <= 1) {
      return extremeOfOneType(context, atoms, greatest);
    }
    List<Value> extremes = new ArrayList<>();
    Mask found = Mask.NONE;
    for (Value kind : kinds) {
      Value extreme = extremeOfOneType(context, kind, greatest);
      Mask present = Sequences.exists(context, extreme);
      context.check(
          found.and(present),
          "TYPE_ERROR",
          "min and max can't compare items of different types, and take a node's value as a"
              + " number: convert them all with number(), string(), xs:date() or xs:dateTime()");
      extremes.add(extreme.where(found.not()));
      found = found.or(present);
    }
    return new Value.Items(List.copyOf(extremes), true);
  }

  private static Value extremeOfOneType(Context context, Value atoms, boolean greatest) {
    Atom sample = ItemTypes.sample(atoms);
    if (sample instanceof Truth || (sample instanceof Textual text && !text.untyped())) {
      return Singles.isAtMostOne(atoms) ? atoms : Extremes.extremeOfAll(context, atoms, greatest);
    }
    VersionNumbers.refuseExtremes(context, atoms);
    return total(
        context, numbers(context, atoms, true), greatest ? Gathers.MAXIMUM : Gathers.MINIMUM);
  }

  private static Value last(Context context) {
    Amounts before = ((Numeric) context.position(false)).amounts();
    Amounts after = ((Numeric) context.position(true)).amounts();
    return Numeric.of(before.plus(after).minus(Amounts.ONE));
  }

  private static Value slice(Context context, Value value, int low, int high) {
    return Selection.select(
        context, value, new PositionRange(false, Math.max(low, 1), Math.max(high, 0)), false);
  }

  private static Value subsequence(Context context, List<Value> arguments) {
    int start = NumberFunctions.wholeLiteral(arguments.get(1), "subsequence");
    return slice(
        context,
        arguments.getFirst(),
        start,
        arguments.size() == 2
            ? PositionRange.UNBOUNDED
            : start + NumberFunctions.wholeLiteral(arguments.getLast(), "subsequence") - 1);
  }

  private static Value counted(
      Context context, Value value, boolean atLeastOne, boolean atMostOne) {
    if (atLeastOne) {
      context.check(
          Sequences.exists(context, value).not(), "NO_ITEM", "expected an item but found none");
    }
    if (atMostOne) {
      Singles.requireAtMostOne(context, value);
    }
    return value;
  }
}
