package io.spinecut.reference.evaluator;

import io.spinecut.query.logical.Expr;
import io.spinecut.query.logical.Exprs;
import io.spinecut.query.logical.PlanWriter;
import io.spinecut.reference.evaluator.Values.Special;
import io.spinecut.tree.error.SpinecutException;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Variances and correlations, from the deviations of the values from their mean. */
final class Statistics {
  private Statistics() {}

  static List<Object> spread(String name, List<Object> values) {
    List<Object> numbers = Values.operands(values);
    long count = numbers.size();
    long freedom = name.endsWith("-pop") ? count : count - 1;
    if (freedom <= 0 || numbers.contains(Special.NAN)) {
      return freedom <= 0 ? List.of() : List.of(Special.NAN);
    }
    List<BigDecimal> deviations = deviations(numbers);
    List<Object> variance =
        List.of(
            Values.divide(
                dot(deviations, deviations),
                BigDecimal.valueOf(count * count).multiply(BigDecimal.valueOf(freedom))));
    return name.startsWith("stddev") ? MathFunction.call("math:sqrt", List.of(variance)) : variance;
  }

  static List<Object> correlation(Evaluator evaluator, Expr first, Expr second, Scope scope) {
    Set<String> others = starts(second).map(PlanWriter::key).collect(Collectors.toSet());
    Expr shared =
        starts(first)
            .filter(it -> others.contains(PlanWriter.key(it)))
            .findFirst()
            .orElseThrow(
                () -> SpinecutException.invalid("UNSUPPORTED", "the paths have no common start"));

    Expr toX = from(shared, first);
    Expr toY = from(shared, second);
    List<Object> items = evaluator.value(shared, scope);
    List<Object> nodes =
        Exprs.usesPosition(toX) || Exprs.usesPosition(toY) ? items : Values.inDocumentOrder(items);
    List<Object> xs = new ArrayList<>();
    List<Object> ys = new ArrayList<>();
    for (int at = 0; at < nodes.size(); at++) {
      List<Object> x = evaluator.value(toX, scope.at(nodes, at));
      List<Object> y = evaluator.value(toY, scope.at(nodes, at));
      List<Object> both =
          Stream.of(x, y).flatMap(it -> Values.operands(it).stream().limit(1)).toList();
      if (!x.isEmpty() && !y.isEmpty()) {
        Values.atMostOne(x);
        Values.atMostOne(y);
      }
      if (both.size() == 2) {
        xs.add(both.getFirst());
        ys.add(both.getLast());
      }
    }
    return xs.contains(Special.NAN) || ys.contains(Special.NAN)
        ? List.of(Special.NAN)
        : cosine(deviations(xs), deviations(ys));
  }

  /** What a path goes on from, the longest first. */
  private static Stream<Expr> starts(Expr path) {
    return path instanceof Expr.Path(_, Expr left, _)
        ? Stream.concat(Stream.of(left), starts(left))
        : Stream.empty();
  }

  /** A path without its start. */
  private static Expr from(Expr start, Expr whole) {
    Expr.Path path = (Expr.Path) whole;
    return starts(path.left()).count() == starts(start).count()
        ? path.right()
        : new Expr.Path(path.position(), from(start, path.left()), path.right());
  }

  private static List<Object> cosine(List<BigDecimal> x, List<BigDecimal> y) {
    BigDecimal lengths = dot(x, x).multiply(dot(y, y)).sqrt(new MathContext(60));
    return lengths.signum() == 0
        ? List.of()
        : List.of(dot(x, y).divide(lengths, 13, RoundingMode.HALF_EVEN));
  }

  /** Each is multiplied by the count, and so is exact. */
  private static List<BigDecimal> deviations(List<Object> numbers) {
    List<BigDecimal> values = numbers.stream().map(BigDecimal.class::cast).toList();
    BigDecimal sum = values.stream().reduce(BigDecimal.ZERO, BigDecimal::add);
    return values.stream()
        .map(it -> it.multiply(BigDecimal.valueOf(values.size())).subtract(sum))
        .toList();
  }

  private static BigDecimal dot(List<BigDecimal> x, List<BigDecimal> y) {
    return IntStream.range(0, x.size())
        .mapToObj(at -> x.get(at).multiply(y.get(at)))
        .reduce(BigDecimal.ZERO, BigDecimal::add);
  }
}
