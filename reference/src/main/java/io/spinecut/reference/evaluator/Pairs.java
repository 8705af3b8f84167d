package io.spinecut.reference.evaluator;

import io.spinecut.query.logical.Axis;
import io.spinecut.query.logical.Clause;
import io.spinecut.query.logical.Expr;
import io.spinecut.query.logical.Exprs;
import io.spinecut.query.logical.PlanWriter;
import io.spinecut.tree.NodeKind;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * After a join and {@code group by}, an aggregate of arithmetic on both sides goes over the pairs.
 */
final class Pairs {
  private static final Set<String> AGGREGATES =
      Set.of(
          "count",
          "sum",
          "avg",
          "min",
          "max",
          "median",
          "quantile",
          "variance",
          "variance-pop",
          "stddev",
          "stddev-pop");
  private static final Set<String> CONVERSIONS =
      Set.of(
          "number",
          "abs",
          "floor",
          "ceiling",
          "round",
          "round-half-to-even",
          "string",
          "string-length",
          "data",
          "to-unix-time",
          "from-unix-time",
          "parse-ietf-date",
          "day-of-week");

  /**
   * The tuples that a group's variable was gathered from.
   *
   * @param lineages each lists the loops that lead to some of its items, like folders in a path
   */
  record Gathered(List<Scope> tuples, int grouping, List<String> lineages) {}

  /** The lineages of one FLWOR expression's variables. */
  static final class Lineages {
    private final Map<String, List<String>> byName = new HashMap<>();
    private int lastGrouping;

    void note(Clause clause) {
      if (clause instanceof Clause.GroupBy) {
        lastGrouping = clause.position();
        byName.replaceAll((_, _) -> List.of("group/"));
      } else if (clause instanceof Clause.Let let) {
        byName.put(let.variable(), of(let.value()));
      } else if (clause instanceof Clause.For each) {
        String own = longest(of(each.source())) + each.position() + "/";
        each.binds().forEach(name -> byName.put(name, List.of(own)));
      }
    }

    Gathered gather(String name, List<Scope> members) {
      List<Gathered> earlier =
          members.stream().flatMap(it -> Stream.ofNullable(it.gathered().get(name))).toList();
      return earlier.isEmpty()
          ? new Gathered(members, lastGrouping, byName.getOrDefault(name, List.of()))
          : new Gathered(
              earlier.stream().flatMap(it -> it.tuples.stream()).toList(),
              earlier.getFirst().grouping,
              earlier.getFirst().lineages);
    }

    private List<String> of(Expr value) {
      if (value instanceof Expr.Variable(_, String name)) {
        return byName.getOrDefault(name, List.of());
      }
      List<Expr> parts = Exprs.operands(value);
      if (!(isPath(value) || value instanceof Expr.Flwor)) {
        return parts.stream().flatMap(it -> of(it).stream()).toList();
      }
      List<String> start = of(parts.getFirst());
      List<String> others =
          parts.stream()
              .skip(1)
              .flatMap(it -> of(it).stream())
              .filter(it -> !longest(start).startsWith(it))
              .toList();
      return others.isEmpty()
          ? start
          : List.of(longest(start) + "look-up " + value.position() + "/");
    }

    private static String longest(List<String> lineages) {
      return lineages.stream().max(Comparator.comparingInt(String::length)).orElse("");
    }
  }

  private final Scope group;
  private final Map<String, Expr> ofGroup = new LinkedHashMap<>();
  private final List<String> ofPair = new ArrayList<>();
  private final List<Expr> operands = new ArrayList<>();

  private Pairs(Scope group) {
    this.group = group;
  }

  /** The first argument of a call for each pair, or nothing if it is evaluated as usual. */
  static Optional<List<Object>> argument(Evaluator evaluator, Expr.Call call, Scope group) {
    return group.gathered().isEmpty() || !AGGREGATES.contains(call.name())
        ? Optional.empty()
        : new Pairs(group).evaluate(evaluator, call.arguments().getFirst());
  }

  private Optional<List<Object>> evaluate(Evaluator evaluator, Expr written) {
    Expr arithmetic = split(written);
    List<Gathered> sides = sides();
    if (sides.isEmpty()
        || !(areOfAJoin(sides) || hasOnePairForEachItem(evaluator, sides.getFirst()))) {
      return Optional.empty();
    }
    Scope scope = group;
    for (var operand : ofGroup.entrySet()) {
      Expr value = operand.getValue();
      if (areOfAJoin(sides) && divides(operand.getValue(), written)) {
        value = divisor(value, group, it -> isWeight(it, written));
      }
      scope =
          scope.with(
              operand.getKey(), Values.atom(evaluator.value(value, group)).stream().toList());
    }
    return Optional.of(forEachPair(evaluator, arithmetic, sides.getFirst(), scope));
  }

  /** Those of the pair's operands, or none if the arithmetic isn't one that may go over pairs. */
  private List<Gathered> sides() {
    List<Gathered> sides =
        ofPair.stream().map(it -> Objects.requireNonNull(group.gathered().get(it))).toList();
    return sides.size() < 2
            || !ofGroup.values().stream().allMatch(this::isPlainlyOfGroup)
            || sides.stream().map(Gathered::grouping).distinct().count() > 1
        ? List.of()
        : sides;
  }

  /** The right operand. In a weighted mean it takes a weight for each pair. */
  static Expr rightOperand(Expr.Arithmetic arithmetic, Scope group) {
    if (!Set.of(Expr.Operator.DIVIDE, Expr.Operator.INTEGER_DIVIDE).contains(arithmetic.operator())
        || group.gathered().isEmpty()) {
      return arithmetic.right();
    }
    Expr dividend = withSums(arithmetic.left(), group);
    return divisor(
        arithmetic.right(),
        group,
        weight -> scalesWith(dividend, it -> isWeightedSum(it, weight, group)));
  }

  private static Expr divisor(Expr written, Scope group, Predicate<Expr> isWeight) {
    Expr whole = withSums(written, group);
    Expr repeating = withRepeats(whole, isWeight);
    return repeating.equals(whole) ? written : repeating;
  }

  /** With what they stand for in place of the variables that have a sum in them. */
  private static Expr withSums(Expr expr, Scope group) {
    return switch (expr) {
      case Expr.Variable(_, String name) ->
          group
              .definition(name)
              .map(it -> withSums(it, group))
              .filter(it ->
                  Exprs.contains(
                      it, part -> part instanceof Expr.Call call && call.name().equals("sum")))
              .orElse(expr);
      case Expr.Arithmetic _, Expr.Negation _, Expr.Call _, Expr.Sequence _, Expr.If _ ->
          Exprs.map(expr, it -> withSums(it, group));
      case Expr.Filter _, Expr.SimpleMap _ -> withStart(expr, it -> withSums(it, group));
      default -> expr;
    };
  }

  private static boolean isWeightedSum(Expr expr, Expr weight, Scope group) {
    if (!(expr instanceof Expr.Call(_, String name, List<Expr> given)) || !name.equals("sum")) {
      return false;
    }
    Pairs pairs = new Pairs(group);
    var _ = pairs.split(given.getFirst());
    return areOfAJoin(pairs.sides()) && pairs.isWeight(weight, given.getFirst());
  }

  private boolean isWeight(Expr path, Expr arithmetic) {
    return variableOf(asPath(path)).isPresent()
        && scalesWith(arithmetic, it -> steps(it).equals(steps(path)));
  }

  /** The steps to a weight, less those at the end that only convert or bound it. */
  private static List<String> steps(Expr weight) {
    if (converts(weight) && Exprs.operands(weight).size() <= 1) {
      return Exprs.operands(weight).stream().flatMap(it -> steps(it).stream()).toList();
    }
    return switch (weight) {
      case Expr.ContextItem _ -> List.of();
      case Expr.Step step when step.predicates().stream().allMatch(Pairs::isBound) ->
          step.axis() == Axis.CHILD && step.test().kind() == NodeKind.TEXT
              ? List.of()
              : List.of(step.axis() + " " + step.test());
      case Expr.Path _, Expr.SimpleMap _ -> {
        Expr start = Exprs.operands(weight).getFirst();
        Expr end = Exprs.operands(weight).getLast();
        List<String> last =
            isOfItemAlone(end) && Exprs.usesContextItem(end) ? List.of() : steps(end);
        yield last.isEmpty()
            ? steps(start)
            : Stream.concat(
                    Stream.of(
                        PlanWriter.key(
                            start instanceof Expr.Filter filter
                                    && Exprs.isCondition(filter.predicate())
                                ? filter.base()
                                : start)),
                    last.stream())
                .toList();
      }
      default -> List.of(PlanWriter.key(weight));
    };
  }

  private static boolean converts(Expr expr) {
    return expr instanceof Expr.Call call
        && call.name().matches("data|number|xs:.*|abs|floor|ceiling|round.*");
  }

  private static boolean isBound(Expr test) {
    return Exprs.isCondition(test) && isOfItemAlone(test);
  }

  private static boolean isOfItemAlone(Expr expr) {
    return !Exprs.usesPosition(expr)
        && Exprs.variables(expr).isEmpty()
        && !Exprs.contains(expr, Expr.Step.class::isInstance);
  }

  private static Expr withStart(Expr path, UnaryOperator<Expr> change) {
    return Exprs.map(path, it -> it == Exprs.operands(path).getFirst() ? change.apply(it) : it);
  }

  /** Whether doubling some of its operands would double it, or more. */
  private static boolean scalesWith(Expr expr, Predicate<Expr> some) {
    return switch (expr) {
      case Expr.Arithmetic(_, var operator, Expr left, Expr right) ->
          switch (operator) {
            case MULTIPLY -> scalesWith(left, some) || scalesWith(right, some);
            case ADD, SUBTRACT -> scalesWith(left, some) && scalesWith(right, some);
            default -> operator == Expr.Operator.DIVIDE && scalesWith(left, some);
          };
      case Expr.Negation(_, Expr operand) -> scalesWith(operand, some);
      case Expr.Call call when converts(call) && !call.arguments().isEmpty() ->
          scalesWith(call.arguments().getFirst(), some);
      case Expr.Filter(_, Expr base, Expr test) when isBound(test) -> scalesWith(base, some);
      default -> some.test(expr);
    };
  }

  /** Whether an operand stands in one of a product's divisors. */
  private static boolean divides(Expr operand, Expr product) {
    return product instanceof Expr.Arithmetic(_, var operator, Expr left, Expr right)
        && switch (operator) {
          case MULTIPLY -> divides(operand, left) || divides(operand, right);
          case DIVIDE -> divides(operand, left) || Exprs.contains(right, operand::equals);
          default -> false;
        };
  }

  /** Each sum of a weight gets {@code !} in place of {@code /}, and so keeps repeated nodes. */
  private static Expr withRepeats(Expr divisor, Predicate<Expr> isWeight) {
    return switch (divisor) {
      case Expr.Call(_, String name, List<Expr> given)
          when name.equals("sum") && isWeight.test(given.getFirst()) ->
          Exprs.map(divisor, it -> it == given.getFirst() ? mapped(asPath(it)) : it);
      case Expr.Arithmetic _, Expr.Negation _, Expr.Call _, Expr.Sequence _, Expr.If _ ->
          Exprs.map(divisor, it -> withRepeats(it, isWeight));
      case Expr.Filter _, Expr.SimpleMap _ -> withStart(divisor, it -> withRepeats(it, isWeight));
      default -> divisor;
    };
  }

  /** With each conversion around a path as its last step. */
  private static Expr asPath(Expr weight) {
    return converts(weight) && Exprs.operands(weight).size() == 1
        ? new Expr.SimpleMap(
            weight.position(),
            asPath(Exprs.operands(weight).getFirst()),
            Exprs.map(weight, it -> new Expr.ContextItem(it.position())))
        : weight;
  }

  private static Expr mapped(Expr path) {
    return switch (path) {
      case Expr.Path(int at, Expr left, Expr right) -> new Expr.SimpleMap(at, mapped(left), right);
      case Expr.SimpleMap(int at, Expr left, Expr right) ->
          new Expr.SimpleMap(at, mapped(left), right);
      case Expr.Filter(int at, Expr base, Expr test) -> new Expr.Filter(at, mapped(base), test);
      default -> path;
    };
  }

  private static boolean areOfAJoin(List<Gathered> variables) {
    List<String> lineages = variables.stream().flatMap(it -> it.lineages.stream()).toList();
    return !lineages.stream().allMatch(Lineages.longest(lineages)::startsWith);
  }

  /** Whether the tuples are a join's, and some operand has several items, each from one of them. */
  private boolean hasOnePairForEachItem(Evaluator evaluator, Gathered side) {
    return areOfAJoin(
            group.gathered().values().stream().filter(it -> it.grouping == side.grouping).toList())
        && operands.stream()
            .anyMatch(operand -> {
              int items = evaluator.value(operand, group).size();
              return items > 1 && items == forEachPair(evaluator, operand, side, group).size();
            });
  }

  private List<Object> forEachPair(Evaluator evaluator, Expr expr, Gathered side, Scope around) {
    List<Object> values = new ArrayList<>();
    Scope scope = around;
    for (Scope pair : side.tuples) {
      for (String name : ofPair) {
        scope = scope.with(name, pair.variable(name));
      }
      values.addAll(evaluator.value(expr, scope));
    }
    return values;
  }

  /** Notes each operand as the pair's or the group's, and puts variables in place of the latter. */
  private Expr split(Expr expr) {
    boolean converts =
        expr instanceof Expr.Call(_, String name, List<Expr> arguments)
            && !arguments.isEmpty()
            && (CONVERSIONS.contains(name)
                || name.startsWith("xs:")
                || name.startsWith("math:")
                || name.contains("-from-date"));
    if (converts || expr instanceof Expr.Arithmetic || expr instanceof Expr.Negation) {
      return Exprs.map(expr, this::split);
    }
    if (variableOf(expr).orElse(null) instanceof String name) {
      ofPair.add(name);
      operands.add(expr);
      return expr;
    }
    String name = "#" + ofGroup.size();
    ofGroup.put(name, expr);
    return new Expr.Variable(expr.position(), name);
  }

  private Optional<String> variableOf(Expr path) {
    Expr start = path;
    while (isPath(start) && takesItemsOneByOne(start)) {
      start = Exprs.operands(start).getFirst();
    }
    return start instanceof Expr.Variable(_, String name) && group.gathered().containsKey(name)
        ? Optional.of(name)
        : Optional.empty();
  }

  private boolean isPlainlyOfGroup(Expr operand) {
    return Collections.disjoint(Exprs.variables(operand), group.gathered().keySet())
        || (operand instanceof Expr.Call call
            && AGGREGATES.contains(call.name())
            && variableOf(call.arguments().getFirst()).isPresent());
  }

  private boolean takesItemsOneByOne(Expr path) {
    Expr last = Exprs.operands(path).getLast();
    boolean mayBePosition =
        path instanceof Expr.Filter
            && !(last instanceof Expr.Comparison
                || last instanceof Expr.And
                || last instanceof Expr.Or
                || last instanceof Expr.Step
                || (last instanceof Expr.Call call
                    && Set.of("not", "exists", "empty").contains(call.name())));
    return !mayBePosition
        && !Exprs.usesPosition(last)
        && Collections.disjoint(Exprs.variables(last), group.gathered().keySet());
  }

  private static boolean isPath(Expr expr) {
    return expr instanceof Expr.Path
        || expr instanceof Expr.Filter
        || expr instanceof Expr.SimpleMap;
  }
}
