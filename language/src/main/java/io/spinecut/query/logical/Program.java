package io.spinecut.query.logical;

import io.spinecut.tree.DocumentName;
import io.spinecut.tree.NodeKind;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/**
 * A query's logical plan: the user's functions, and the expression to evaluate at the document
 * node.
 */
public record Program(List<FunctionDeclaration> functions, Expr body) {
  public Optional<FunctionDeclaration> function(String name, int arity) {
    return functions.stream()
        .filter(function -> function.name().equals(name) && function.parameters().size() == arity)
        .findFirst();
  }

  /** The same with another body for the query and for each function. */
  public Program map(UnaryOperator<Expr> change) {
    List<FunctionDeclaration> changed = new ArrayList<>();
    for (FunctionDeclaration it : functions) {
      changed.add(
          new FunctionDeclaration(
              it.position(),
              it.name(),
              it.parameters(),
              it.parameterTypes(),
              it.resultType(),
              change.apply(it.body())));
    }
    return new Program(changed, change.apply(body));
  }

  /** Whether any expression of the query or its functions passes the test. */
  public boolean contains(Predicate<Expr> test) {
    return Exprs.contains(body, test)
        || functions.stream().anyMatch(it -> Exprs.contains(it.body(), test));
  }

  /** What its {@code doc} and {@code collection} ask for, each once. */
  public List<DocumentName> documentNames() {
    Set<DocumentName> names = new LinkedHashSet<>();
    var _ =
        contains(it -> {
          if (it instanceof Expr.Documents(_, DocumentName name)) {
            names.add(name);
          }
          return false;
        });
    return List.copyOf(names);
  }

  /** Whether it has any of those, or asks for a document's name. */
  public boolean namesDocuments() {
    return contains(it ->
        it instanceof Expr.Documents
            || (it instanceof Expr.Call(_, String name, _)
                && (name.equals("document-uri") || name.equals("base-uri"))));
  }

  /** The steps that test the name of an element or an attribute, in the order written. */
  public List<Expr.Step> namedSteps() {
    List<Expr.Step> steps = new ArrayList<>();
    functions.forEach(function -> addNamedSteps(function.body(), steps));
    addNamedSteps(body, steps);
    return steps;
  }

  private static void addNamedSteps(Expr expr, List<Expr.Step> steps) {
    if (expr instanceof Expr.Step step
        && step.test().name() != null
        && (step.test().kind() == NodeKind.ELEMENT || step.test().kind() == NodeKind.ATTRIBUTE)) {
      steps.add(step);
    }
    Exprs.operands(expr).forEach(operand -> addNamedSteps(operand, steps));
  }
}
