package io.spinecut.query.syntax;

import java.util.List;
import java.util.Optional;

/** A parsed query: the user's functions, and the expression to evaluate at the document node. */
public record Program(Source source, List<FunctionDeclaration> functions, Expr body) {
  public Optional<FunctionDeclaration> function(String name, int arity) {
    return functions.stream()
        .filter(function -> function.name().equals(name) && function.parameters().size() == arity)
        .findFirst();
  }
}
