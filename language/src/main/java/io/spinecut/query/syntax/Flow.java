package io.spinecut.query.syntax;

import io.spinecut.query.logical.Clause;
import io.spinecut.query.logical.Expr;
import io.spinecut.query.logical.Exprs;
import io.spinecut.query.logical.FunctionDeclaration;
import io.spinecut.query.logical.Program;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A data-flow analysis: which expressions may give a value that begins at a source, through
 * variables, branches, paths and declared functions. All calls of a function count together.
 */
final class Flow {
  /** What an expression does to the values that are followed. */
  interface Rules {
    /** Whether one begins here. */
    boolean isSource(Expr expr);

    /** Whether the expression gives on those of its parts, of a call its first argument's. */
    boolean passesOn(Expr expr);

    /** Whether each item is such a value, as opposed to the sequence as a whole. */
    boolean followsItems();
  }

  /** The functions that give some of their first argument's items as they are. */
  static final Set<String> SELECTIONS =
      Set.of(
          "min max head tail reverse subsequence distinct-values data unordered zero-or-one one-or-more exactly-one"
              .split(" "));

  private static final String CONTEXT_ITEM = ".";

  private record Scope(String name, boolean isReached, @Nullable Scope outer) {}

  private record Signature(String name, int arity) {
    static Signature of(FunctionDeclaration function) {
      return new Signature(function.name(), function.parameters().size());
    }
  }

  /** A parameter by its index, or the result as the one after the last. */
  private record Port(Signature function, int index) {}

  private final Rules rules;
  private final Map<Signature, FunctionDeclaration> functions = new HashMap<>();
  private final Set<Port> ports = new HashSet<>();
  private final Set<Expr> reached = Collections.newSetFromMap(new IdentityHashMap<>());
  private boolean hasGrown;

  Flow(Program program, Rules rules) {
    this.rules = rules;
    program.functions().forEach(it -> functions.put(Signature.of(it), it));
    do {
      hasGrown = false;
      var _ = visit(program.body(), null);
      program.functions().forEach(this::visit);
    } while (hasGrown);
  }

  /** For an expression of the program. A call without arguments stands for its context item. */
  boolean reaches(Expr expr) {
    return reached.contains(expr);
  }

  /** For a function's parameter. */
  boolean reaches(FunctionDeclaration function, int parameter) {
    return ports.contains(new Port(Signature.of(function), parameter));
  }

  private void visit(FunctionDeclaration function) {
    var signature = Signature.of(function);
    Scope scope = null;
    for (int at = 0; at < signature.arity; at++) {
      scope = new Scope(function.parameters().get(at), reaches(function, at), scope);
    }
    pass(visit(function.body(), scope), new Port(signature, signature.arity));
  }

  private void pass(boolean isReached, Port port) {
    hasGrown |= isReached && ports.add(port);
  }

  private boolean visit(Expr expr, @Nullable Scope scope) {
    boolean isReached = (fromParts(expr, scope) && rules.passesOn(expr)) || rules.isSource(expr);
    if (isReached) {
      reached.add(expr);
    }
    return isReached;
  }

  private boolean fromParts(Expr expr, @Nullable Scope scope) {
    return switch (expr) {
      case Expr.Variable(_, String name) -> find(name, scope);
      case Expr.ContextItem _ -> find(CONTEXT_ITEM, scope);
      case Expr.Path(_, Expr left, Expr right) ->
          visit(right, each(CONTEXT_ITEM, visit(left, scope), scope));
      case Expr.SimpleMap(_, Expr left, Expr right) ->
          visit(right, each(CONTEXT_ITEM, visit(left, scope), scope));
      case Expr.Filter(_, Expr base, Expr predicate) -> {
        boolean items = visit(base, scope);
        var _ = visit(predicate, each(CONTEXT_ITEM, items, scope));
        yield items;
      }
      case Expr.Step step -> {
        var _ = visit(step.predicates(), each(CONTEXT_ITEM, false, scope));
        yield false;
      }
      case Expr.Quantified(_, _, String variable, Expr source, Expr condition) -> {
        var _ = visit(condition, each(variable, visit(source, scope), scope));
        yield false;
      }
      case Expr.Sequence(_, List<Expr> items) -> visit(items, scope).contains(true);
      case Expr.If _ -> visit(Exprs.operands(expr), scope).lastIndexOf(true) > 0;
      case Expr.Flwor flwor -> fromClauses(flwor, scope);
      case Expr.Call call -> fromArguments(call, scope);
      default -> {
        var _ = visit(Exprs.operands(expr), scope);
        yield false;
      }
    };
  }

  private List<Boolean> visit(List<Expr> exprs, @Nullable Scope scope) {
    List<Boolean> results = new ArrayList<>();
    for (Expr expr : exprs) {
      results.add(visit(expr, scope));
    }
    return results;
  }

  private boolean fromClauses(Expr.Flwor flwor, @Nullable Scope outer) {
    Scope scope = outer;
    for (Clause clause : flwor.clauses()) {
      switch (clause) {
        case Clause.For(_, String variable, var counter, Expr source) -> {
          scope = each(variable, visit(source, scope), scope);
          scope = counter == null ? scope : each(counter, false, scope);
        }
        case Clause.Let(_, String variable, Expr value) ->
            scope = new Scope(variable, visit(value, scope), scope);
        case Clause.Count count -> scope = each(count.variable(), false, scope);
        default -> {
          Scope current = scope;
          var _ =
              clause.map(part -> {
                var _ = visit(part, current);
                return part;
              });
        }
      }
    }
    return visit(flwor.result(), scope);
  }

  private boolean fromArguments(Expr.Call call, @Nullable Scope scope) {
    List<Boolean> arguments = visit(call.arguments(), scope);
    var signature = new Signature(call.name(), arguments.size());
    if (functions.containsKey(signature)) {
      for (int at = 0; at < signature.arity; at++) {
        pass(arguments.get(at), new Port(signature, at));
      }
      return ports.contains(new Port(signature, signature.arity));
    }
    return arguments.isEmpty()
        ? Exprs.usesContextItem(call) && !Exprs.usesPosition(call) && find(CONTEXT_ITEM, scope)
        : SELECTIONS.contains(call.name()) && arguments.getFirst();
  }

  private Scope each(String name, boolean isReached, @Nullable Scope outer) {
    return new Scope(name, isReached && rules.followsItems(), outer);
  }

  private static boolean find(String name, @Nullable Scope innermost) {
    for (Scope scope = innermost; scope != null; scope = scope.outer) {
      if (scope.name.equals(name)) {
        return scope.isReached;
      }
    }
    return false;
  }
}
