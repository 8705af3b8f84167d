package io.spinecut.query;

import io.spinecut.query.logical.Clause;
import io.spinecut.query.logical.Expr;
import io.spinecut.query.logical.Exprs;
import io.spinecut.query.logical.Source;
import io.spinecut.query.lower.value.Coercions;
import io.spinecut.query.model.Answer;
import io.spinecut.tree.error.SpinecutException;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Where an equality between nodes has met a word and a number, its error quotes the word. The
 * number may be the odd one, so a second query finds it. Like any answer, that one can't depend on
 * the cut.
 */
final class StrayNumbers {
  private final Source source;
  private final String message;

  /** For each side of the equality that is a path, all the nodes that it may reach. */
  private final List<Expr> sides = new ArrayList<>();

  private StrayNumbers(Source source, String message) {
    this.source = source;
    this.message = message;
  }

  /**
   * The same error, with the number if it is of that kind.
   *
   * @param runner answers another query on the same documents
   */
  static SpinecutException explain(
      SpinecutException error, Source source, Expr body, Function<Expr, Answer> runner) {
    String message = String.valueOf(error.getMessage());
    if (!error.code().equals("NOT_A_NUMBER") || !message.contains(Coercions.EQUALITY_ADVICE)) {
      return error;
    }
    var search = new StrayNumbers(source, message);
    search.visit(body, new Expr.Root(body.position(), null), Map.of());
    return search
        .find(runner)
        .map(number ->
            SpinecutException.invalid(
                error.code(),
                "'%s' has the number %s, and %s".formatted(number.name(), number.text(), message)))
        .orElse(error);
  }

  /** The first number of a side, and best of the one that hasn't the word. */
  private Optional<Answer.Node> find(Function<Expr, Answer> runner) {
    try {
      return sides.stream()
          .map(StrayNumbers::firstNumber)
          .reduce((a, b) -> new Expr.SetOperation(a.position(), Expr.SetOperator.UNION, a, b))
          .stream()
          .flatMap(it -> ((Answer.Table) runner.apply(it)).rows().stream())
          .map(row -> (Answer.Node) row.getFirst())
          .min(Comparator.comparing(it -> message.contains("(at '" + it.name() + "'")));
    } catch (SpinecutException e) {
      if (e.kind() != SpinecutException.Kind.INVALID) {
        throw e;
      }
      return Optional.empty();
    }
  }

  private static Expr firstNumber(Expr nodes) {
    int at = nodes.position();
    var type = new Expr.Call(at, "json-type", List.of(new Expr.ContextItem(at)));
    var isNumber =
        new Expr.Comparison(
            at, Expr.Relation.EQUAL, true, type, new Expr.StringLiteral(at, "number"));
    return new Expr.Filter(
        at, new Expr.Filter(at, nodes, isNumber), new Expr.NumberLiteral(at, BigDecimal.ONE));
  }

  /** The focus and the variables are given as by {@link #reach}. */
  private void visit(Expr expr, @Nullable Expr focus, Map<String, @Nullable Expr> variables) {
    switch (expr) {
      case Expr.Comparison _ when isAtFault(expr) -> addSides(expr, focus, variables);
      case Expr.Quantified it when isAtFault(it) ->
          addSides(it.condition(), focus, bind(it.variable(), it.source(), focus, variables));
      case Expr.Step step ->
          step.predicates().forEach(it -> visit(it, reach(step, focus, variables), variables));
      case Expr.Path _, Expr.SimpleMap _, Expr.Filter _ -> {
        Expr left = Exprs.operands(expr).getFirst();
        visit(left, focus, variables);
        visit(Exprs.operands(expr).getLast(), reach(left, focus, variables), variables);
      }
      case Expr.Quantified it -> {
        visit(it.source(), focus, variables);
        visit(it.condition(), focus, bind(it.variable(), it.source(), focus, variables));
      }
      case Expr.Flwor flwor -> {
        Map<String, @Nullable Expr> bound = variables;
        for (Clause clause : flwor.clauses()) {
          switch (clause) {
            case Clause.For it -> {
              visit(it.source(), focus, bound);
              bound = bind(it.variable(), it.source(), focus, bound);
            }
            case Clause.Let it -> {
              visit(it.value(), focus, bound);
              bound = bind(it.variable(), it.value(), focus, bound);
            }
            case Clause.Where it -> visit(it.condition(), focus, bound);
            default -> {}
          }
        }
        visit(flwor.result(), focus, bound);
      }
      default -> Exprs.operands(expr).forEach(it -> visit(it, focus, variables));
    }
  }

  /** Of several equalities, the first is a join's key. */
  private void addSides(Expr test, @Nullable Expr focus, Map<String, @Nullable Expr> variables) {
    if (test instanceof Expr.And both) {
      addSides(both.left(), focus, variables);
    } else if (test instanceof Expr.Comparison) {
      for (Expr side : Exprs.operands(test)) {
        Optional.ofNullable(reach(side, focus, variables)).ifPresent(sides::add);
      }
    }
  }

  /** The error of a join that is written with {@code some} points at that word. */
  private boolean isAtFault(Expr expr) {
    return (expr instanceof Expr.Comparison || expr instanceof Expr.Quantified)
        && message.endsWith(source.pointAt(expr.position()));
  }

  private Map<String, @Nullable Expr> bind(
      String name, Expr value, @Nullable Expr focus, Map<String, @Nullable Expr> variables) {
    Map<String, @Nullable Expr> bound = new HashMap<>(variables);
    bound.put(name, reach(value, focus, variables));
    return bound;
  }

  /** A path from the root to every node that the expression may give, or null if it is no path. */
  private @Nullable Expr reach(
      Expr expr, @Nullable Expr focus, Map<String, @Nullable Expr> variables) {
    int at = expr.position();
    return switch (expr) {
      case Expr.Documents _ -> expr;
      case Expr.ContextItem _ -> focus;
      case Expr.Variable it -> variables.get(it.name());
      case Expr.Root _ when focus != null ->
          Exprs.contains(focus, Expr.Documents.class::isInstance)
              ? new Expr.Path(at, focus, expr)
              : expr;
      case Expr.Step it when focus != null -> {
        List<Expr> kept = it.predicates().stream().takeWhile(this::standsAlone).toList();
        yield new Expr.Path(at, focus, new Expr.Step(at, it.axis(), it.test(), kept));
      }
      case Expr.Path(_, Expr left, Expr right) ->
          reach(right, reach(left, focus, variables), variables);
      case Expr.SimpleMap(_, Expr left, Expr right) ->
          reach(right, reach(left, focus, variables), variables);
      case Expr.Filter it -> reach(it.base(), focus, variables);
      case Expr.Call it when it.name().equals("data") && it.arguments().size() == 1 ->
          reach(it.arguments().getFirst(), focus, variables);
      default -> null;
    };
  }

  private boolean standsAlone(Expr predicate) {
    return !Exprs.contains(predicate, it -> it instanceof Expr.Variable || isAtFault(it));
  }
}
