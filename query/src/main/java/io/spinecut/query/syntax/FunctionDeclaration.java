package io.spinecut.query.syntax;

import java.util.List;

/** {@code declare function}. The name keeps its prefix; declared types are read and dropped. */
public record FunctionDeclaration(int position, String name, List<String> parameters, Expr body) {}
