package io.spinecut.query.logical;

import io.spinecut.tree.NodeKind;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** A parsed query: the user's functions, and the expression to evaluate at the document node. */
public record Program(Source source, List<FunctionDeclaration> functions, Expr body) {
  public Optional<FunctionDeclaration> function(String name, int arity) {
    return functions.stream()
        .filter(function -> function.name().equals(name) && function.parameters().size() == arity)
        .findFirst();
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
