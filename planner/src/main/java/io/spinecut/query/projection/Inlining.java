package io.spinecut.query.projection;

import io.spinecut.query.logical.Clause;
import io.spinecut.query.logical.Expr;
import io.spinecut.query.logical.Exprs;
import io.spinecut.query.logical.FunctionDeclaration;
import io.spinecut.query.logical.Program;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Puts declared functions, and the literals and paths from the root that a {@code let} names, where
 * they are used. What it can't move safely stays.
 */
final class Inlining {
  /** It ends recursion, and keeps calls inside calls from multiplying. */
  private static final int MOST_CALLS = 12;

  private static final int MOST_NODES_IN_PATH = 50;

  private final Program program;
  private int callsLeft = MOST_CALLS;

  private Inlining(Program program) {
    this.program = program;
  }

  static Expr bodyOf(Program program) {
    return asUsual(new Inlining(program).inlined(program.body()));
  }

  private static Expr asUsual(Expr expr) {
    return GroupSpellings.usual(Exprs.map(expr, Inlining::asUsual));
  }

  private Expr inlined(Expr written) {
    return switch (Exprs.map(written, this::inlined)) {
      case Expr.Call call -> called(call);
      case Expr.Flwor flwor -> withoutLeadingPaths(flwor);
      case Expr other -> other;
    };
  }

  private Expr called(Expr.Call call) {
    if (!(program.function(call.name(), call.arguments().size()).orElse(null)
            instanceof FunctionDeclaration function)
        || callsLeft-- <= 0) {
      return call;
    }
    List<String> parameters = function.parameters();
    Set<String> bound = boundIn(function.body());
    if (!Collections.disjoint(bound, parameters)
        || !Collections.disjoint(bound, Exprs.variables(call))
        || !Exprs.variables(function.body()).stream()
            .allMatch(it -> bound.contains(it) || parameters.contains(it))
        || !function.converted(call.arguments()).stream().allMatch(this::cannotFail)) {
      return call;
    }
    Map<String, Expr> arguments = new HashMap<>();
    List<Expr> converted = function.converted(call.arguments());
    for (int at = 0; at < parameters.size(); at++) {
      String name = parameters.get(at);
      if (Exprs.usesContextItem(converted.get(at))
          && Paths.fromRow(function.body(), Map.of(name, new Expr.ContextItem(0))) == null) {
        return call;
      }
      arguments.put(name, converted.get(at));
    }
    return inlined(function.resultType().convert(substituted(function.body(), arguments)));
  }

  /** A call evaluates its arguments whether it needs them or not, and a {@code let} with them. */
  private boolean cannotFail(Expr argument) {
    return switch (argument) {
      case Expr.NumberLiteral _, Expr.StringLiteral _ -> true;
      case Expr.Call(_, String name, List<Expr> cast) when name.equals("xs:decimal") ->
          cast.getFirst() instanceof Expr.NumberLiteral;
      case Expr.Call(_, String name, List<Expr> cast) when name.equals("xs:string") ->
          cast.getFirst() instanceof Expr.StringLiteral;
      case Expr.Variable(_, String name) -> !program.contains(it -> lets(it, name));
      case Expr.Path(_, Expr left, Expr right) -> cannotFail(left) && Forms.isPlainPath(right);
      default -> Forms.isPlainPath(argument);
    };
  }

  private static boolean lets(Expr expr, String name) {
    return expr instanceof Expr.Flwor flwor
        && flwor.clauses().stream()
            .anyMatch(it -> it instanceof Clause.Let let && let.variable().equals(name));
  }

  private static Expr withoutLeadingPaths(Expr.Flwor flwor) {
    if (!(flwor.clauses().getFirst() instanceof Clause.Let(_, String name, Expr path))
        || !(isLiteral(path) || Relations.startsAtRoot(JoinLoops.asSet(path)))
        || !Exprs.variables(JoinLoops.asSet(path)).isEmpty()) {
      return flwor;
    }
    List<Clause> clauses = flwor.clauses().subList(1, flwor.clauses().size());
    Expr rest =
        clauses.isEmpty()
            ? flwor.result()
            : new Expr.Flwor(flwor.position(), clauses, flwor.result());
    int uses = count(rest, it -> isVariable(it, name));
    if (uses == 0
        || uses > MOST_CALLS
        || size(path) > MOST_NODES_IN_PATH
        || boundIn(rest).contains(name)
        || !survivesGrouping(name, path, uses, clauses)) {
      return flwor;
    }
    Expr inlined = substituted(rest, Map.of(name, path));
    return inlined instanceof Expr.Flwor next ? withoutLeadingPaths(next) : inlined;
  }

  private static boolean isLiteral(Expr expr) {
    return expr instanceof Expr.NumberLiteral || expr instanceof Expr.StringLiteral;
  }

  /**
   * A {@code group by} repeats a variable for each member, and evaluates it whether it is needed or
   * not. So do a semi-join on a projection, and the first loop.
   */
  private static boolean survivesGrouping(String name, Expr value, int uses, List<Clause> clauses) {
    List<Clause> before =
        clauses.stream().takeWhile(it -> !(it instanceof Clause.GroupBy)).toList();
    Expr ungrouped = new Expr.Flwor(0, before, new Expr.Sequence(0, List.of()));
    if (before.size() == clauses.size()) {
      return true;
    }
    boolean isEvaluated =
        isLiteral(value)
            || (clauses.getFirst() instanceof Clause.For first && startsAt(first.source(), name))
            || (Relations.scan(value) instanceof Relation.Scan scan && scan.filters().isEmpty())
            || Exprs.contains(
                ungrouped,
                it ->
                    Relations.equated(it).stream().anyMatch(two -> startsAt(two.getFirst(), name)));
    return isEvaluated && uses == count(ungrouped, it -> isVariable(it, name));
  }

  private static boolean startsAt(Expr expr, String name) {
    return switch (expr) {
      case Expr.Filter filter -> startsAt(filter.base(), name);
      case Expr.Path path -> startsAt(path.left(), name);
      default -> isVariable(expr, name);
    };
  }

  private static boolean isVariable(Expr expr, String name) {
    return expr instanceof Expr.Variable variable && variable.name().equals(name);
  }

  static int size(Expr expr) {
    return count(expr, _ -> true);
  }

  private static int count(Expr expr, Predicate<Expr> test) {
    return (test.test(expr) ? 1 : 0)
        + Exprs.operands(expr).stream().mapToInt(it -> count(it, test)).sum();
  }

  static Set<String> boundIn(Expr expr) {
    List<String> names = new ArrayList<>();
    if (expr instanceof Expr.Flwor flwor) {
      flwor.clauses().forEach(it -> names.addAll(it.binds()));
    } else if (expr instanceof Expr.Quantified quantified) {
      names.add(quantified.variable());
    }
    Exprs.operands(expr).forEach(it -> names.addAll(boundIn(it)));
    return new HashSet<>(names);
  }

  private static Expr substituted(Expr expr, Map<String, Expr> values) {
    return expr instanceof Expr.Variable variable && values.get(variable.name()) instanceof Expr it
        ? Paths.copy(it)
        : Exprs.map(expr, inner -> substituted(inner, values));
  }
}
