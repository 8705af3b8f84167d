package io.spinecut.query.lower.function;

import io.spinecut.query.analyze.ColumnTypes;
import io.spinecut.query.lower.function.Traits.Count;
import io.spinecut.query.lower.function.Traits.Gives;
import io.spinecut.query.lower.function.Traits.Takes;
import io.spinecut.query.lower.path.Amounts;
import io.spinecut.query.lower.path.Gathers;
import io.spinecut.query.lower.path.Mask;
import io.spinecut.query.lower.value.Atom;
import io.spinecut.query.lower.value.Atom.Numeric;
import io.spinecut.query.lower.value.Atoms;
import io.spinecut.query.lower.value.Context;
import io.spinecut.query.lower.value.Mapping;
import io.spinecut.query.lower.value.Sequences;
import io.spinecut.query.lower.value.Singles;
import io.spinecut.query.lower.value.Value;
import io.spinecut.query.operator.scalar.Arithmetic;
import io.spinecut.query.operator.scalar.RowFunctions;
import io.spinecut.query.rewrite.Correlations;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Variances and correlations, as arithmetic on sums. Sums are exact, so the difference of two large
 * ones loses nothing, and one pass will do.
 */
final class Statistics {
  private static final MathContext WORKING_DIGITS = new MathContext(40);

  private Statistics() {}

  static void register(Library library) {
    library.add("variance", (context, values) -> variance(context, values, true));
    library.add("variance-pop", (context, values) -> variance(context, values, false));
    library.add(
        "stddev",
        (context, values) -> MathFunctions.root(context, variance(context, values, true)));
    library.add(
        "stddev-pop",
        (context, values) -> MathFunctions.root(context, variance(context, values, false)));
    library.add(Correlations.FUNCTION, Statistics::correlation);
    library.declare(
        Traits.of(Takes.BAG, Gives.NUMBER, Count.AT_MOST_ONE),
        "variance variance-pop stddev stddev-pop");
  }

  private static Numeric variance(Context context, Value values, boolean ofSample) {
    Value numbers = SequenceFunctions.numbers(context, values);
    Function<Value, Amounts> x = item -> ((Numeric) item).amounts();
    Amounts count = Sequences.count(context, numbers);
    Amounts sum = sum(context, numbers, x);
    Amounts scatter = count.times(sum(context, numbers, product(x, x))).minus(sum.times(sum));
    Amounts divisor = count.times(ofSample ? count.minus(Amounts.ONE) : count);
    Mask nan = SequenceFunctions.anyNan(context, numbers);
    return new Numeric(
        Amounts.of(Arithmetic.divide(scatter.operator(), divisor.operator())).where(nan.not()),
        nan.and(divisor.atLeast(1)),
        Atom.Unit.NUMBER);
  }

  private static Numeric correlation(Context context, Value arrays) {
    Value pairs = Mapping.map(context, arrays, (rows, item, _) -> complete(rows, (Value.Row) item));
    Function<Value, Amounts> x = pair -> member(pair, 0).amounts();
    Function<Value, Amounts> y = pair -> member(pair, 1).amounts();
    Amounts count = Sequences.count(context, pairs);
    Amounts sumX = sum(context, pairs, x);
    Amounts sumY = sum(context, pairs, y);
    // The covariance and the variances, times the square of the count.
    Amounts both = count.times(sum(context, pairs, product(x, y))).minus(sumX.times(sumY));
    Amounts ofX = count.times(sum(context, pairs, product(x, x))).minus(sumX.times(sumX));
    Amounts ofY = count.times(sum(context, pairs, product(y, y))).minus(sumY.times(sumY));
    Mask nan =
        Sequences.total(
            context,
            pairs,
            Gathers.ANY,
            (_, pair) -> member(pair, 0).nan().or(member(pair, 1).nan()));
    var quotient =
        RowFunctions.number(
            "correlation",
            context.candidates(count.isConstant()).operator(),
            List.of(both.operator(), ofX.operator(), ofY.operator()),
            Statistics::quotient);
    return new Numeric(Amounts.of(quotient).where(nan.not()), nan, Atom.Unit.NUMBER);
  }

  private static @Nullable BigDecimal quotient(RowFunctions.Row row) {
    return row.number(0) instanceof BigDecimal both
            && row.number(1) instanceof BigDecimal x
            && row.number(2) instanceof BigDecimal y
            && x.signum() > 0
            && y.signum() > 0
        ? both.divide(
            x.multiply(y, WORKING_DIGITS).sqrt(WORKING_DIGITS),
            ColumnTypes.CORRELATION_PLACES,
            RoundingMode.HALF_EVEN)
        : null;
  }

  /** A pair as numbers, and only where it has both. */
  private static Value complete(Context rows, Value.Row pair) {
    List<Value> atoms = pair.members().stream().map(it -> Sequences.atomize(rows, it)).toList();
    Singles.requireOperands(rows, atoms.getFirst(), atoms.getLast());
    List<Numeric> numbers =
        atoms.stream()
            .map(it -> Atoms.operand(rows, NumberFunctions.operand(rows, it).here()))
            .toList();
    Mask both = numbers.getFirst().present().and(numbers.getLast().present());
    return new Value.Row(List.copyOf(numbers), pair.headings(), Set.of(), both);
  }

  private static Numeric member(Value item, int index) {
    Value.Row pair = (Value.Row) item;
    return ((Numeric) pair.members().get(index)).where(pair.present());
  }

  private static Function<Value, Amounts> product(
      Function<Value, Amounts> x, Function<Value, Amounts> y) {
    return item -> x.apply(item).times(y.apply(item));
  }

  private static Amounts sum(Context context, Value items, Function<Value, Amounts> each) {
    return Sequences.total(context, items, Gathers.SUM, (_, item) -> each.apply(item)).orZero();
  }
}
