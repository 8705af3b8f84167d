package io.spinecut.query.rewrite;

import io.spinecut.query.logical.Clause;
import io.spinecut.query.logical.Expr;
import io.spinecut.query.logical.Exprs;
import io.spinecut.query.logical.Program;
import io.spinecut.tree.DocumentName;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;

/**
 * A leading {@code /} stays in the document of the context item. This finds out from the text which
 * one that is, so that the path can still be taken once for all items.
 */
final class RootsOfItems {
  private static final DocumentName OWN = new DocumentName("", DocumentName.LATEST, false);
  private static final DocumentName ANY = DocumentName.collection("*");

  /** An expression, and the documents that its nodes may be in. */
  private record Placed(Expr expr, Set<DocumentName> documents) {}

  private record Scope(Set<DocumentName> item, Map<String, Set<DocumentName>> variables) {
    Scope at(Placed items) {
      return new Scope(items.documents, variables);
    }

    Scope with(String variable, Set<DocumentName> documents) {
      var more = new HashMap<>(variables);
      more.put(variable, documents);
      return new Scope(item, more);
    }
  }

  private final Program program;

  private RootsOfItems(Program program) {
    this.program = program;
  }

  static Program apply(Program program) {
    if (program.documentNames().isEmpty()) {
      return program;
    }
    RootsOfItems rule = new RootsOfItems(program);
    return program.map(body -> rule.place(body, new Scope(Set.of(OWN), Map.of())).expr);
  }

  private Placed place(Expr expr, Scope scope) {
    int at = expr.position();
    return switch (expr) {
      case Expr.Root _ -> {
        DocumentName within =
            scope.item.size() > 1 ? ANY : scope.item.stream().findAny().orElse(OWN);
        yield new Placed(new Expr.Root(at, within.equals(OWN) ? null : within), scope.item);
      }
      case Expr.Documents(_, DocumentName name) -> new Placed(expr, Set.of(name));
      case Expr.Variable(_, String name) ->
          new Placed(expr, scope.variables.getOrDefault(name, Set.of(ANY)));
      case Expr.ContextItem _, Expr.Step _ -> new Placed(ofOperands(expr, scope).expr, scope.item);
      case Expr.Path _, Expr.SimpleMap _, Expr.Filter _ -> {
        List<Placed> sides = new ArrayList<>();
        Expr both =
            Exprs.map(
                expr,
                side -> {
                  sides.add(place(side, sides.isEmpty() ? scope : scope.at(sides.getFirst())));
                  return sides.getLast().expr;
                });
        yield new Placed(both, sides.get(expr instanceof Expr.Filter ? 0 : 1).documents);
      }
      case Expr.Quantified(_, boolean every, String variable, Expr source, Expr condition) -> {
        Placed items = place(source, scope);
        Expr test = place(condition, scope.with(variable, items.documents)).expr;
        yield new Placed(new Expr.Quantified(at, every, variable, items.expr, test), Set.of());
      }
      case Expr.Flwor flwor -> flwor(flwor, scope);
      case Expr.Call(_, String name, List<Expr> arguments)
          when program.function(name, arguments.size()).isPresent() ->
          new Placed(ofOperands(expr, scope).expr, Set.of(ANY));
      case Expr.Call call when call.arguments().isEmpty() -> new Placed(expr, scope.item);
      default -> ofOperands(expr, scope);
    };
  }

  private Placed ofOperands(Expr expr, Scope scope) {
    Set<DocumentName> documents = new HashSet<>();
    return new Placed(Exprs.map(expr, collecting(scope, documents)), documents);
  }

  private UnaryOperator<Expr> collecting(Scope scope, Set<DocumentName> documents) {
    return operand -> {
      Placed placed = place(operand, scope);
      documents.addAll(placed.documents);
      return placed.expr;
    };
  }

  private Placed flwor(Expr.Flwor flwor, Scope outer) {
    Scope scope = outer;
    List<Clause> clauses = new ArrayList<>();
    for (Clause clause : flwor.clauses()) {
      Set<DocumentName> documents = new HashSet<>();
      clauses.add(clause.map(collecting(scope, documents)));
      for (String variable : clause.binds()) {
        scope = scope.with(variable, documents);
      }
    }
    Placed result = place(flwor.result(), scope);
    return new Placed(
        new Expr.Flwor(flwor.position(), List.copyOf(clauses), result.expr), result.documents);
  }
}
