package io.spinecut.query.lower;

import static io.spinecut.query.logical.Expr.Operator.ADD;
import static io.spinecut.query.logical.Expr.Operator.MULTIPLY;
import static io.spinecut.query.logical.Expr.Operator.SUBTRACT;

import io.spinecut.query.logical.Clause;
import io.spinecut.query.logical.Effort;
import io.spinecut.query.logical.Expr;
import io.spinecut.query.logical.Exprs;
import io.spinecut.query.lower.function.Library;
import io.spinecut.query.lower.function.NumberFunctions;
import io.spinecut.query.lower.path.Amounts;
import io.spinecut.query.lower.path.Mask;
import io.spinecut.query.lower.value.Atom;
import io.spinecut.query.lower.value.Atom.Numeric;
import io.spinecut.query.lower.value.Context;
import io.spinecut.query.lower.value.ItemTypes;
import io.spinecut.query.lower.value.KeyTotals;
import io.spinecut.query.lower.value.Sequences;
import io.spinecut.query.lower.value.Value;
import io.spinecut.query.operator.scalar.Arithmetic;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * {@code count}, {@code sum} and {@code avg} over a join, where the result is made of each side's
 * own numbers by {@code +}, {@code -} and {@code *}. That is a sum of products, each of which
 * {@link KeyTotals} can total. The plan {@linkplain Compilation#speculates speculates} that no
 * operand fails.
 */
final class JoinTotals {
  /** The most operands. Multiplying out may double the products with every second one. */
  private static final int MAX_OPERANDS = 8;

  private record Product(Amounts left, Amounts right) {}

  private final Translator translator;
  private Joiner join;
  private boolean isOfNumbers = true;
  private Mask leftPresent = Mask.ALL;
  private Mask rightPresent = Mask.ALL;

  /** For each operand that may be NaN, what counts the pairs on which it is. */
  private final List<Product> nans = new ArrayList<>();

  private JoinTotals(Joiner join) {
    this.translator = join.translator();
    this.join = join;
  }

  /** Null unless the call is such a total. */
  static @Nullable Value of(Translator translator, Context context, Expr.Call call) {
    if (!List.of("count", "sum", "avg").contains(call.name())
        || call.arguments().size() != 1
        || !context.focus().isSingle()
        || !context.compilation().speculates()
        || !(call.arguments().getFirst() instanceof Expr.Flwor written)) {
      return null;
    }
    Expr.Flwor flwor = FlatLoops.unnested(written);
    int checks = context.compilation().checkCount();
    Value total =
        new Flwors(translator, flwor).lastJoin(context) instanceof Joiner join
            ? new JoinTotals(join).total(call.name(), flwor.result())
            : null;
    if (total == null) {
      var _ = context.compilation().withdrawChecks(checks);
    }
    return total;
  }

  private @Nullable Value total(String function, Expr written) {
    boolean counts = function.equals("count");
    List<Clause> lets =
        join.clauses().after().reversed().stream().takeWhile(Clause.Let.class::isInstance).toList();
    Expr result = written;
    for (Clause clause : lets) {
      var let = (Clause.Let) clause;
      if (lets.size() > MAX_OPERANDS || !(withValue(let, result) instanceof Expr longer)) {
        return null;
      }
      result = longer;
    }
    if (operands(result) > MAX_OPERANDS) {
      return null;
    }
    Joiner.Matched matched = join.match(List.of());
    if (matched.rest().size() > lets.size()) {
      return null;
    }
    join = new Joiner(translator, matched.left(), matched.right(), join.clauses());
    // One side alone may give any number of items.
    boolean alone = isOfOneSide(result);
    List<Product> items =
        alone
            ? products(call("count", counts ? result : numbers(result)))
            : List.of(new Product(Amounts.ONE, Amounts.ONE));
    List<Product> values =
        alone && counts ? List.of() : products(alone ? call("sum", result) : result);
    if (!isOfNumbers
        || !(KeyTotals.of(matched.matches(), leftPresent, rightPresent)
            instanceof KeyTotals totals)) {
      return null;
    }
    Amounts total = sum(totals, counts ? items : values);
    if (function.equals("avg")) {
      total = Amounts.of(Arithmetic.divide(total.operator(), sum(totals, items).operator()));
    }
    if (counts || nans.isEmpty()) {
      return Numeric.of(total);
    }
    Mask isNan = sum(totals, nans).atLeast(1);
    return new Numeric(total.where(isNan.not()), isNan, Atom.Unit.NUMBER);
  }

  /** With a variable's value in its place. Null unless it is used only as a whole operand. */
  private static @Nullable Expr withValue(Clause.Let let, Expr expr) {
    Effort.spend(1);
    if (expr instanceof Expr.Arithmetic(int at, var operator, Expr left, Expr right)) {
      return withValue(let, left) instanceof Expr first
              && withValue(let, right) instanceof Expr second
          ? new Expr.Arithmetic(at, operator, first, second)
          : null;
    }
    if (!Exprs.variables(expr).contains(let.variable())) {
      return expr;
    }
    return expr instanceof Expr.Variable ? let.value() : null;
  }

  /** The items that a sum adds up, which leaves out null and blank values. */
  private static Expr numbers(Expr items) {
    return call(Library.NUMBERS, items);
  }

  private static Expr call(String function, Expr argument) {
    return new Expr.Call(argument.position(), function, List.of(argument));
  }

  private static Amounts sum(KeyTotals totals, List<Product> products) {
    return products.stream()
        .map(it -> totals.sum(it.left, it.right))
        .reduce(Amounts::plus)
        .orElseThrow();
  }

  private boolean usesRight(Expr expr) {
    return !Collections.disjoint(JoinClauses.uses(expr), join.clauses().variables());
  }

  private boolean isOfOneSide(Expr expr) {
    return !usesRight(expr) || !join.usesLeft(JoinClauses.uses(expr));
  }

  /** How many operands of one side each it is made of, or too many if it is made otherwise. */
  private int operands(Expr expr) {
    return switch (expr) {
      case Expr own when isOfOneSide(own) -> 1;
      case Expr.Negation(_, Expr operand) -> operands(operand);
      case Expr.Arithmetic(_, Expr.Operator operator, Expr left, Expr right)
          when List.of(ADD, SUBTRACT, MULTIPLY).contains(operator) ->
          operands(left) + operands(right);
      default -> MAX_OPERANDS + 1;
    };
  }

  private List<Product> products(Expr expr) {
    if (isOfOneSide(expr)) {
      return List.of(operand(expr));
    }
    if (!(expr instanceof Expr.Arithmetic(_, Expr.Operator operator, Expr left, Expr right))) {
      return negated(products(((Expr.Negation) expr).operand()));
    }
    List<Product> first = products(left);
    List<Product> second = products(right);
    if (operator != MULTIPLY) {
      return Stream.concat(first.stream(), (operator == ADD ? second : negated(second)).stream())
          .toList();
    }
    return first.stream()
        .flatMap(a ->
            second.stream().map(b -> new Product(a.left.times(b.left), a.right.times(b.right))))
        .toList();
  }

  private static List<Product> negated(List<Product> products) {
    return products.stream().map(it -> new Product(Amounts.ZERO.minus(it.left), it.right)).toList();
  }

  /** A pair gives nothing if any operand is missing. */
  private Product operand(Expr expr) {
    Context side = usesRight(expr) ? join.right() : join.left();
    Numeric number =
        side.compilation()
            .at(
                expr.position(),
                () -> {
                  Value value = Sequences.atomize(side, translator.translate(side, expr));
                  if (ItemTypes.sample(value) instanceof Numeric it
                      && it.unit() != Atom.Unit.NUMBER) {
                    // Dates and durations are added up pair by pair.
                    isOfNumbers = false;
                    return Numeric.of(Amounts.ZERO);
                  }
                  return (Numeric)
                      NumberFunctions.arithmetic(side, ADD, value, Numeric.of(Amounts.ZERO)).here();
                });
    if (usesRight(expr)) {
      rightPresent = rightPresent.and(number.present());
    } else {
      leftPresent = leftPresent.and(number.present());
    }
    if (number.nan().isNone()) {
      return ofSide(expr, number.amounts());
    }
    nans.add(ofSide(expr, number.nan().indicator().orZero()));
    return ofSide(expr, number.amounts().orZero());
  }

  private Product ofSide(Expr operand, Amounts amounts) {
    return usesRight(operand)
        ? new Product(Amounts.ONE, amounts)
        : new Product(amounts, Amounts.ONE);
  }
}
