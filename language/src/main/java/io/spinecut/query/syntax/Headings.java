package io.spinecut.query.syntax;

import io.spinecut.query.logical.Expr;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/** Names a table's columns after the expressions that fill them. */
final class Headings {
  private Headings() {}

  /** A name from the data or of a variable goes before one that is made up. */
  static List<String> of(List<Expr> members) {
    String[] headings = new String[members.size()];
    Set<String> taken = new HashSet<>();
    for (int at = 0; at < headings.length; at++) {
      if (isNamed(members.get(at)) && taken.add(name(members.get(at)))) {
        headings[at] = name(members.get(at));
      }
    }
    for (int at = 0; at < headings.length; at++) {
      String name = name(members.get(at));
      for (int copy = 1; headings[at] == null; copy++) {
        String numbered = copy == 1 ? name : name + "_" + copy;
        if (taken.add(numbered)) {
          headings[at] = numbered;
        }
      }
    }
    return List.of(headings);
  }

  private static boolean isNamed(Expr member) {
    return namesake(member) instanceof Expr.Variable
        || (namesake(member) instanceof Expr.Step step && step.test().name() != null);
  }

  private static Expr namesake(Expr expr) {
    return switch (expr) {
      case Expr.Path path -> namesake(path.right());
      case Expr.Filter filter -> namesake(filter.base());
      case Expr.Call(_, String name, List<Expr> arguments)
          when List.of("string", "number", "data").contains(name) && arguments.size() == 1 ->
          namesake(arguments.getFirst());
      default -> expr;
    };
  }

  private static String name(Expr member) {
    return switch (namesake(member)) {
      case Expr.Variable variable -> variable.name();
      case Expr.ContextItem _ -> "node";
      case Expr.Step step -> Objects.toString(step.test().name(), "value");
      case Expr.Call call -> call.name().equals(Constructors.ELEMENT) ? "concat" : call.name();
      default -> "value";
    };
  }
}
