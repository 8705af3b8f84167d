package io.spinecut.query.logical;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Walks over expressions. */
public final class Exprs {
  private Exprs() {}

  /** The expressions directly inside one, in the order written. */
  public static List<Expr> operands(Expr expr) {
    return switch (expr) {
      case Expr.NumberLiteral _, Expr.StringLiteral _, Expr.Variable _ -> List.of();
      case Expr.ContextItem _, Expr.Root _, Expr.LongList _ -> List.of();
      case Expr.Step step -> step.predicates();
      case Expr.Path path -> List.of(path.left(), path.right());
      case Expr.SimpleMap map -> List.of(map.left(), map.right());
      case Expr.Filter filter -> List.of(filter.base(), filter.predicate());
      case Expr.Sequence sequence -> sequence.items();
      case Expr.ArrayConstructor array -> array.members();
      case Expr.Range range -> List.of(range.from(), range.to());
      case Expr.Call call -> call.arguments();
      case Expr.Arithmetic arithmetic -> List.of(arithmetic.left(), arithmetic.right());
      case Expr.Negation negation -> List.of(negation.operand());
      case Expr.Comparison comparison -> List.of(comparison.left(), comparison.right());
      case Expr.NodeComparison comparison -> List.of(comparison.left(), comparison.right());
      case Expr.And and -> List.of(and.left(), and.right());
      case Expr.Or or -> List.of(or.left(), or.right());
      case Expr.SetOperation operation -> List.of(operation.left(), operation.right());
      case Expr.If choice -> List.of(choice.condition(), choice.then(), choice.otherwise());
      case Expr.Quantified quantified -> List.of(quantified.source(), quantified.condition());
      case Expr.Flwor flwor -> operandsOf(flwor);
    };
  }

  /** Whether the expression, or any inside it, passes the test. */
  public static boolean contains(Expr expr, Predicate<Expr> test) {
    return test.test(expr) || operands(expr).stream().anyMatch(inner -> contains(inner, test));
  }

  /** The names of all the variables that the expression mentions. */
  public static List<String> variables(Expr expr) {
    return expr instanceof Expr.Variable variable
        ? List.of(variable.name())
        : operands(expr).stream().flatMap(inner -> variables(inner).stream()).toList();
  }

  /** Whether the value may depend on the context item or its position. */
  public static boolean usesContextItem(Expr expr) {
    return switch (expr) {
      case Expr.Step _, Expr.ContextItem _ -> true;
      case Expr.Call call when call.arguments().isEmpty() -> true;
      case Expr.Path path -> usesContextItem(path.left());
      case Expr.SimpleMap map -> usesContextItem(map.left());
      case Expr.Filter filter -> usesContextItem(filter.base());
      default -> operands(expr).stream().anyMatch(Exprs::usesContextItem);
    };
  }

  /** Some items and a predicate that they have to pass. */
  public record Filtered(Expr base, Expr predicate) {}

  /**
   * Null unless the expression ends in a predicate. Its positions may count otherwise when apart.
   */
  public static @Nullable Filtered withoutLastPredicate(Expr expr) {
    return switch (expr) {
      case Expr.Filter filter -> new Filtered(filter.base(), filter.predicate());
      case Expr.Step(int position, Axis axis, NodeTest test, List<Expr> all) when !all.isEmpty() ->
          new Filtered(
              new Expr.Step(position, axis, test, all.subList(0, all.size() - 1)), all.getLast());
      case Expr.Path(int position, Expr left, Expr.Step step)
          when withoutLastPredicate(step) instanceof Filtered last ->
          new Filtered(new Expr.Path(position, left, last.base()), last.predicate());
      default -> null;
    };
  }

  private static List<Expr> operandsOf(Expr.Flwor flwor) {
    List<Expr> operands = new ArrayList<>();
    for (Clause clause : flwor.clauses()) {
      switch (clause) {
        case Clause.For binding -> operands.add(binding.source());
        case Clause.Let binding -> operands.add(binding.value());
        case Clause.Where where -> operands.add(where.condition());
        case Clause.OrderBy order -> order.keys().forEach(key -> operands.add(key.value()));
        case Clause.GroupBy _ -> {}
      }
    }
    operands.add(flwor.result());
    return operands;
  }
}
