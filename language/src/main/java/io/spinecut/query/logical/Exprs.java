package io.spinecut.query.logical;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Walks over expressions. */
public final class Exprs {
  private Exprs() {}

  /** The expressions directly inside one, in the order written. */
  public static List<Expr> operands(Expr expr) {
    Walks.step();
    return switch (expr) {
      case Expr.NumberLiteral _, Expr.StringLiteral _, Expr.Variable _ -> List.of();
      case Expr.ContextItem _, Expr.LongList _, Expr.Parameter _ -> List.of();
      case Expr.Root _, Expr.Documents _ -> List.of();
      case Expr.UnquotedDate date -> List.of(date.value());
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

  /** The same expression, with each of its operands replaced in the order written. */
  public static Expr map(Expr expr, UnaryOperator<Expr> change) {
    Walks.step();
    int at = expr.position();
    return switch (expr) {
      case Expr.NumberLiteral _, Expr.StringLiteral _, Expr.Variable _ -> expr;
      case Expr.ContextItem _, Expr.LongList _, Expr.Parameter _ -> expr;
      case Expr.Root _, Expr.Documents _ -> expr;
      case Expr.UnquotedDate date ->
          new Expr.UnquotedDate(at, date.spelling(), change.apply(date.value()));
      case Expr.Step step ->
          new Expr.Step(at, step.axis(), step.test(), map(step.predicates(), change));
      case Expr.Path(_, Expr left, Expr right) ->
          new Expr.Path(at, change.apply(left), change.apply(right));
      case Expr.SimpleMap(_, Expr left, Expr right) ->
          new Expr.SimpleMap(at, change.apply(left), change.apply(right));
      case Expr.Filter(_, Expr base, Expr predicate) ->
          new Expr.Filter(at, change.apply(base), change.apply(predicate));
      case Expr.Sequence sequence -> new Expr.Sequence(at, map(sequence.items(), change));
      case Expr.ArrayConstructor array ->
          new Expr.ArrayConstructor(at, map(array.members(), change), array.headings());
      case Expr.Range(_, Expr from, Expr to) ->
          new Expr.Range(at, change.apply(from), change.apply(to));
      case Expr.Call call -> new Expr.Call(at, call.name(), map(call.arguments(), change));
      case Expr.Arithmetic(_, var operator, Expr left, Expr right) ->
          new Expr.Arithmetic(at, operator, change.apply(left), change.apply(right));
      case Expr.Negation(_, Expr operand) -> new Expr.Negation(at, change.apply(operand));
      case Expr.Comparison(_, var relation, boolean general, Expr left, Expr right) ->
          new Expr.Comparison(at, relation, general, change.apply(left), change.apply(right));
      case Expr.NodeComparison(_, var relation, Expr left, Expr right) ->
          new Expr.NodeComparison(at, relation, change.apply(left), change.apply(right));
      case Expr.And(_, Expr left, Expr right) ->
          new Expr.And(at, change.apply(left), change.apply(right));
      case Expr.Or(_, Expr left, Expr right) ->
          new Expr.Or(at, change.apply(left), change.apply(right));
      case Expr.SetOperation(_, var operator, Expr left, Expr right) ->
          new Expr.SetOperation(at, operator, change.apply(left), change.apply(right));
      case Expr.If(_, Expr condition, Expr then, Expr otherwise) ->
          new Expr.If(at, change.apply(condition), change.apply(then), change.apply(otherwise));
      case Expr.Quantified(_, boolean every, String variable, Expr source, Expr condition) ->
          new Expr.Quantified(at, every, variable, change.apply(source), change.apply(condition));
      case Expr.Flwor flwor ->
          new Expr.Flwor(
              at,
              flwor.clauses().stream().map(clause -> clause.map(change)).toList(),
              change.apply(flwor.result()));
    };
  }

  private static List<Expr> map(List<Expr> exprs, UnaryOperator<Expr> change) {
    Expr[] changed = new Expr[exprs.size()];
    for (int at = 0; at < changed.length; at++) {
      changed[at] = change.apply(exprs.get(at));
    }
    return List.of(changed);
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

  /** The same for a FLWOR expression, with those by which it groups. */
  public static Set<String> usedVariables(Expr.Flwor flwor) {
    Set<String> names = new HashSet<>(variables(flwor));
    for (Clause clause : flwor.clauses()) {
      if (clause instanceof Clause.GroupBy group) {
        names.addAll(group.variables());
      }
    }
    return names;
  }

  /** Whether the value may depend on the context item or its position. */
  public static boolean usesContextItem(Expr expr) {
    return switch (expr) {
      case Expr.Step _, Expr.ContextItem _ -> true;
      case Expr.Call call when call.arguments().isEmpty() ->
          !call.name().equals("true") && !call.name().equals("false");
      case Expr.Path path -> usesContextItem(path.left());
      case Expr.SimpleMap map -> usesContextItem(map.left());
      case Expr.Filter filter -> usesContextItem(filter.base());
      default -> operands(expr).stream().anyMatch(Exprs::usesContextItem);
    };
  }

  /** Whether it asks for the context item's position, or for the last. */
  public static boolean usesPosition(Expr expr) {
    return switch (expr) {
      case Expr.Call call when call.name().equals("position") || call.name().equals("last") -> true;
      case Expr.Step _ -> false;
      case Expr.Path path -> usesPosition(path.left());
      case Expr.SimpleMap map -> usesPosition(map.left());
      case Expr.Filter filter -> usesPosition(filter.base());
      default -> operands(expr).stream().anyMatch(Exprs::usesPosition);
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
        case Clause.GroupBy _, Clause.Count _ -> {}
      }
    }
    operands.add(flwor.result());
    return operands;
  }

  /**
   * The {@code a} of {@code a//b}, if {@code b} goes down, so that only elements and the document
   * matter in between. Otherwise null.
   */
  public static @Nullable Expr beforeDoubleSlash(Expr.Path path) {
    return path.left() instanceof Expr.Path(_, Expr start, Expr middle)
            && isDoubleSlash(middle)
            && goesDown(path.right())
        ? start
        : null;
  }

  /** Whether this is the step that {@code //} stands for. */
  private static boolean isDoubleSlash(Expr expr) {
    return expr instanceof Expr.Step step
        && step.axis() == Axis.DESCENDANT_OR_SELF
        && step.test().equals(NodeTest.ANY)
        && step.predicates().isEmpty();
  }

  /** Whether the expression gives nothing at a node that can have no children or attributes. */
  private static boolean goesDown(Expr expr) {
    return switch (expr) {
      case Expr.Step step ->
          List.of(Axis.CHILD, Axis.ATTRIBUTE, Axis.DESCENDANT).contains(step.axis());
      case Expr.Path path -> goesDown(path.left());
      case Expr.Filter filter -> goesDown(filter.base());
      case Expr.SetOperation operation -> goesDown(operation.left()) && goesDown(operation.right());
      case Expr.Sequence sequence -> sequence.items().stream().allMatch(Exprs::goesDown);
      default -> false;
    };
  }

  /** Whether it is written as a path or a variable, and so doesn't ask for a value. */
  public static boolean namesNodes(Expr expr) {
    return switch (expr) {
      case Expr.Variable _, Expr.ContextItem _, Expr.Step _ -> true;
      case Expr.Path path -> namesNodes(path.right());
      default -> false;
    };
  }

  /** Whether it is written so that, as a predicate, it can be no position. */
  public static boolean isCondition(Expr test) {
    return test instanceof Expr.Comparison
        || test instanceof Expr.And
        || test instanceof Expr.Or
        || test instanceof Expr.Step
        || (test instanceof Expr.Call call && call.name().matches("not|exists|empty"));
  }

  /** Whether it ends in a bare {@code *}, {@code _} or kind test. */
  public static boolean isAnyChild(Expr expr) {
    return switch (expr) {
      case Expr.Path path -> isAnyChild(path.right());
      case Expr.Step step ->
          step.predicates().isEmpty()
              && (step.test().name() == null || step.test().name().equals("_"));
      default -> false;
    };
  }
}
