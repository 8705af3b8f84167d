package io.spinecut.query.syntax;

import static io.spinecut.query.logical.Expr.Operator.ADD;
import static io.spinecut.query.logical.Expr.Operator.DIVIDE;
import static io.spinecut.query.logical.Expr.Operator.MULTIPLY;
import static io.spinecut.query.logical.Expr.Operator.SUBTRACT;

import io.spinecut.query.logical.Expr;
import io.spinecut.query.logical.Exprs;
import io.spinecut.query.logical.PlanWriter;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Function;

/**
 * Writes variances and correlations as arithmetic on sums. Sums are exact, so the difference of two
 * large ones loses nothing, and one pass will do.
 */
final class Statistics {
  private static final Set<String> OF_ONE =
      Set.of("variance", "variance-pop", "stddev", "stddev-pop");
  private static final int CORRELATION_PLACES = 13;

  private final int position;
  private final Function<String, RuntimeException> refusal;

  private Statistics(int position, Function<String, RuntimeException> refusal) {
    this.position = position;
    this.refusal = refusal;
  }

  /** Any other call is given back. */
  static Expr expand(Expr.Call call, Function<String, RuntimeException> refusal) {
    Statistics writer = new Statistics(call.position(), refusal);
    List<Expr> arguments = call.arguments();
    if (OF_ONE.contains(call.name()) && arguments.size() == 1) {
      Expr variance = writer.variance(writer.checked(arguments.getFirst()), call.name());
      return call.name().startsWith("stddev") ? writer.call("math:sqrt", variance) : variance;
    }
    return call.name().equals("corr") && arguments.size() == 2
        ? writer.correlation(
            steps(writer.checked(arguments.getFirst())), steps(writer.checked(arguments.getLast())))
        : call;
  }

  /** An argument is repeated, so nesting would make a plan grow exponentially. */
  private Expr checked(Expr argument) {
    if (Exprs.contains(argument, Statistics::isExpanded)) {
      throw refusal.apply(
          "a variance or a correlation can't be inside another: bind the inner one with 'let'");
    }
    return argument;
  }

  /** No written {@code if} has the position of its condition. */
  private static boolean isExpanded(Expr expr) {
    return expr instanceof Expr.If choice && choice.position() == choice.condition().position();
  }

  private Expr variance(Expr values, String name) {
    Expr item = new Expr.ContextItem(position);
    Expr count = total("count", values, apply(item, ADD, number(0)));
    Expr freedom = name.endsWith("-pop") ? count : apply(count, SUBTRACT, number(1));
    return quotient(scatter(values, count, item, item), apply(count, MULTIPLY, freedom));
  }

  /** Pairs the values that two paths reach from each node at which they part. */
  private Expr correlation(List<Expr> first, List<Expr> second) {
    int shared = 0;
    while (shared + 1 < Math.min(first.size(), second.size())
        && PlanWriter.key(first.get(shared)).equals(PlanWriter.key(second.get(shared)))) {
      shared++;
    }
    if (shared == 0) {
      throw refusal.apply(
          "corr takes two paths with one start, such as corr(//post/@score, //post/@views)");
    }
    Expr rows = path(first.subList(0, shared));
    Expr one = path(first.subList(shared, first.size()));
    Expr other = path(second.subList(shared, second.size()));
    Expr x = onlyWith(one, other);
    Expr y = onlyWith(other, one);
    Expr count = total("count", rows, x);
    Expr both = apply(scatter(rows, count, x, x), MULTIPLY, scatter(rows, count, y, y));
    return call(
        "round-half-to-even",
        quotient(scatter(rows, count, x, y), call("math:sqrt", both)),
        number(CORRELATION_PLACES));
  }

  /** A number, but nothing where its partner is missing. */
  private Expr onlyWith(Expr value, Expr partner) {
    return apply(value, ADD, apply(partner, MULTIPLY, number(0)));
  }

  /** The covariance times the square of the count. */
  private Expr scatter(Expr rows, Expr count, Expr x, Expr y) {
    return apply(
        apply(count, MULTIPLY, total("sum", rows, apply(x, MULTIPLY, y))),
        SUBTRACT,
        apply(total("sum", rows, x), MULTIPLY, total("sum", rows, y)));
  }

  private Expr quotient(Expr dividend, Expr divisor) {
    return new Expr.If(
        position,
        new Expr.Comparison(position, Expr.Relation.GREATER, true, divisor, number(0)),
        apply(dividend, DIVIDE, divisor),
        new Expr.Sequence(position, List.of()));
  }

  private static List<Expr> steps(Expr path) {
    List<Expr> steps = new ArrayList<>();
    Expr rest = path;
    for (; rest instanceof Expr.Path(_, Expr left, Expr right); rest = left) {
      steps.add(right);
    }
    steps.add(rest);
    return steps.reversed();
  }

  private Expr path(List<Expr> steps) {
    return steps.stream().reduce((a, b) -> new Expr.Path(position, a, b)).orElseThrow();
  }

  private Expr total(String name, Expr rows, Expr each) {
    return call(name, new Expr.SimpleMap(position, rows, each));
  }

  private Expr apply(Expr left, Expr.Operator operator, Expr right) {
    return new Expr.Arithmetic(position, operator, left, right);
  }

  private Expr call(String name, Expr... arguments) {
    return new Expr.Call(position, name, List.of(arguments));
  }

  private Expr number(int value) {
    return new Expr.NumberLiteral(position, BigDecimal.valueOf(value));
  }
}
