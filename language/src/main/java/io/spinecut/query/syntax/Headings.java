package io.spinecut.query.syntax;

import io.spinecut.query.logical.Expr;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/** Names a table's columns after the expressions that fill them. */
final class Headings {
  private Headings() {}

  static List<String> of(List<Expr> members) {
    Set<String> headings = new LinkedHashSet<>();
    for (Expr member : members) {
      String name = name(member);
      for (int copy = 1; !headings.add(copy == 1 ? name : name + "_" + copy); ) {
        copy++;
      }
    }
    return List.copyOf(headings);
  }

  private static String name(Expr expr) {
    return switch (expr) {
      case Expr.Variable variable -> variable.name();
      case Expr.ContextItem _ -> "node";
      case Expr.Step step -> Objects.toString(step.test().name(), "value");
      case Expr.Path path -> name(path.right());
      case Expr.Filter filter -> name(filter.base());
      case Expr.Call call when call.name().equals(Constructors.ELEMENT) -> "concat";
      case Expr.Call(_, String name, List<Expr> arguments) ->
          List.of("string", "number", "data").contains(name) && arguments.size() == 1
              ? name(arguments.getFirst())
              : name;
      default -> "value";
    };
  }
}
