package io.spinecut.query.projection;

import io.spinecut.query.logical.Axis;
import io.spinecut.query.logical.Expr;
import io.spinecut.query.logical.NodeTest;
import io.spinecut.tree.NodeKind;
import java.util.List;
import java.util.stream.Collectors;

/** Writes a definition's expressions as text. It throws {@code BAD_PROJECTION} for any other. */
final class Spelling {
  private static final List<String> OPERATORS = List.of("+", "-", "*", "div", "idiv", "mod");

  private Spelling() {}

  static String of(Expr expr) {
    return switch (expr) {
      case Expr.NumberLiteral number -> number.value().toPlainString();
      case Expr.StringLiteral string -> "'" + string.value().replace("'", "''") + "'";
      case Expr.ContextItem _ -> ".";
      case Expr.Step step -> step(step) + predicates(step.predicates());
      case Expr.Path path -> path(Paths.steps(path));
      case Expr.SimpleMap(_, Expr left, Expr right) -> both(left, "!", right);
      case Expr.Filter(_, Expr base, Expr test) -> "(" + of(base) + ")" + predicates(List.of(test));
      case Expr.Sequence sequence -> "(" + list(sequence.items()) + ")";
      case Expr.ArrayConstructor array -> "[" + list(array.members()) + "]";
      case Expr.SetOperation _ when Reach.ownersIn(expr) instanceof Expr owners ->
          ". intersect " + of(owners);
      case Expr.Call call -> call.name() + "(" + list(call.arguments()) + ")";
      case Expr.Negation negation -> "-" + operand(negation.operand());
      case Expr.Arithmetic(_, var operator, Expr left, Expr right) ->
          both(left, OPERATORS.get(operator.ordinal()), right);
      case Expr.Comparison(_, var relation, boolean general, Expr left, Expr right) ->
          both(left, general ? relation.symbol() : relation.keyword(), right);
      case Expr.And(_, Expr left, Expr right) -> both(left, "and", right);
      case Expr.Or(_, Expr left, Expr right) -> both(left, "or", right);
      case Expr.If(_, Expr test, Expr then, Expr otherwise) ->
          "if (%s) then %s else %s".formatted(of(test), of(then), of(otherwise));
      default -> throw unwritable();
    };
  }

  static String list(List<Expr> exprs) {
    return exprs.stream().map(Spelling::of).collect(Collectors.joining(", "));
  }

  private static RuntimeException unwritable() {
    return Definition.refusal("a key is made of paths, literals, calls and operators");
  }

  private static String both(Expr left, String operator, Expr right) {
    return operand(left) + " " + operator + " " + operand(right);
  }

  private static String operand(Expr expr) {
    return switch (expr) {
      case Expr.NumberLiteral _, Expr.StringLiteral _, Expr.ContextItem _ -> of(expr);
      case Expr.Step _, Expr.Path _, Expr.Filter _, Expr.Sequence _, Expr.Call _ -> of(expr);
      default -> "(" + of(expr) + ")";
    };
  }

  private static String path(List<Expr> steps) {
    StringBuilder text = new StringBuilder();
    for (int at = 0; at < steps.size(); at++) {
      Expr step = steps.get(at);
      boolean isBetweenSlashes =
          at < steps.size() - 1
              && Paths.isDoubleSlash(step)
              && (at == 0 || !Paths.isDoubleSlash(steps.get(at - 1)));
      text.append(at > 0 ? "/" : isBetweenSlashes ? "./" : "");
      if (step instanceof Expr.Path) {
        text.append('(').append(of(step)).append(')');
      } else if (!isBetweenSlashes && !(at == 0 && step instanceof Expr.Root)) {
        text.append(operand(step));
      }
    }
    return text.toString();
  }

  /** Whether it selects elements or attributes, of any name or of one that is written as it is. */
  static boolean isPlain(Expr.Step step) {
    NodeTest test = step.test();
    return test.kind() == (step.axis() == Axis.ATTRIBUTE ? NodeKind.ATTRIBUTE : NodeKind.ELEMENT)
        && (test.name() == null || Column.isPlainName(test.name()));
  }

  private static String step(Expr.Step step) {
    NodeTest test = step.test();
    if (step.axis() == Axis.PARENT && test.equals(NodeTest.ANY)) {
      return "..";
    }
    String axis =
        switch (step.axis()) {
          case CHILD -> "";
          case ATTRIBUTE -> "@";
          default -> step.axis().keyword() + "::";
        };
    if (test.kind() == (step.axis() == Axis.ATTRIBUTE ? NodeKind.ATTRIBUTE : NodeKind.ELEMENT)) {
      return axis + (test.name() == null ? "*" : test.name());
    }
    if (test.kind() == null || test.kind() == NodeKind.TEXT) {
      return axis + (test.kind() == null ? "node()" : "text()");
    }
    throw unwritable();
  }

  private static String predicates(List<Expr> tests) {
    return tests.stream().map(it -> "[" + of(it) + "]").collect(Collectors.joining());
  }
}
