package io.spinecut.query.lower.function;

import io.spinecut.query.column.NumberMath;
import io.spinecut.query.column.Powers;
import io.spinecut.query.kernel.Relation;
import io.spinecut.query.lower.function.Traits.Gives;
import io.spinecut.query.lower.path.Amounts;
import io.spinecut.query.lower.path.Mask;
import io.spinecut.query.lower.value.Atom.Numeric;
import io.spinecut.query.lower.value.Atom.Unit;
import io.spinecut.query.lower.value.Atoms;
import io.spinecut.query.lower.value.Context;
import io.spinecut.query.operator.scalar.Arithmetic;
import io.spinecut.query.operator.scalar.RowFunctions;
import io.spinecut.query.physical.Operator;
import java.math.BigDecimal;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Roots, logarithms and powers. A result that isn't real is NaN, and an infinite one an error. */
final class MathFunctions {
  private MathFunctions() {}

  static void register(Library library) {
    add(library, "math:sqrt", MathFunctions::root);
    add(library, "math:log", (context, number) -> logarithm(context, number, Powers.Base.E));
    add(library, "math:log10", (context, number) -> logarithm(context, number, Powers.Base.TEN));
    add(library, "math:exp", MathFunctions::exponential);
    library.addOfNumbers(
        "math:pow",
        2,
        2,
        (context, both) ->
            power(
                context,
                Atoms.operand(context, both.getFirst()),
                Atoms.operand(context, both.getLast())));
    library.declare(
        Traits.ofValues(Gives.NUMBER), "math:sqrt math:log math:log10 math:exp math:pow");
  }

  private static void add(
      Library library, String name, BiFunction<Context, Numeric, Numeric> body) {
    library.addOfNumbers(
        name,
        1,
        1,
        (context, atoms) -> body.apply(context, Atoms.operand(context, atoms.getFirst())));
  }

  /** To the places of a quotient, rounded down. */
  static Numeric root(Context context, Numeric number) {
    Mask negative = number.amounts().compare(Relation.LESS, Amounts.ZERO);
    Amounts root = number.amounts().where(negative.not());
    root = root.map(context.candidates(root.isConstant()), "square root", NumberMath::root);
    return new Numeric(root, number.nan().or(negative), Unit.NUMBER);
  }

  private static Numeric logarithm(Context context, Numeric number, Powers.Base base) {
    Amounts given = number.amounts();
    context.check(
        given.equalTo(Amounts.ZERO),
        "NOT_A_NUMBER",
        "the logarithm of 0 is infinite: leave it out first, as in [. > 0], or add 1");
    Mask positive = given.compare(Relation.GREATER, Amounts.ZERO);
    var rows = context.candidates(given.isConstant()).and(positive).operator();
    var values = given.operator();
    var logarithms =
        Operator.local(
            "logarithm",
            List.of(base),
            List.of(values, rows),
            frame -> Powers.logarithms(frame.get(values).where(frame.get(rows)), base));
    return new Numeric(
        new Amounts(logarithms.costly(), positive, null),
        number.nan().or(given.compare(Relation.LESS, Amounts.ZERO)),
        Unit.NUMBER);
  }

  private static Numeric exponential(Context context, Numeric number) {
    Amounts result =
        finite(
            context,
            "math:exp",
            number.amounts().valid(),
            List.of(number.amounts()),
            row -> row.number(0) instanceof BigDecimal value ? Powers.exponential(value) : null);
    return new Numeric(result, number.nan(), Unit.NUMBER);
  }

  private static Numeric power(Context context, Numeric base, Numeric exponent) {
    Amounts a = base.amounts();
    Amounts b = exponent.amounts();
    Mask unreal =
        a.compare(Relation.LESS, Amounts.ZERO)
            .and(
                b.both(Arithmetic::remainder, Amounts.ONE)
                    .compare(Relation.NOT_EQUAL, Amounts.ZERO));
    Amounts result =
        finite(
            context,
            "math:pow",
            a.valid().and(b.valid()).and(unreal.not()),
            List.of(a, b),
            row ->
                row.number(0) instanceof BigDecimal x && row.number(1) instanceof BigDecimal y
                    ? Powers.power(x, y)
                    : null);
    Mask nan = base.nan().and(exponent.present()).or(exponent.nan().and(base.present()));
    Mask isOne = nan.and(a.equalTo(Amounts.ONE).or(b.equalTo(Amounts.ZERO)));
    return new Numeric(
        result.orElse(Amounts.ONE.where(isOne)), nan.and(isOne.not()).or(unreal), Unit.NUMBER);
  }

  /** Fails the query on those of some rows for which the body gives nothing. */
  private static Amounts finite(
      Context context,
      String name,
      Mask defined,
      List<Amounts> arguments,
      Function<RowFunctions.Row, @Nullable BigDecimal> body) {
    Mask rows = context.candidates(arguments.stream().allMatch(Amounts::isConstant)).and(defined);
    Amounts result =
        Amounts.of(
            RowFunctions.number(
                name, rows.operator(), arguments.stream().map(Amounts::operator).toList(), body));
    context.check(
        defined.and(result.valid().not()),
        "NOT_A_NUMBER",
        name + " is infinite here, or has more than 308 digits");
    return result;
  }
}
