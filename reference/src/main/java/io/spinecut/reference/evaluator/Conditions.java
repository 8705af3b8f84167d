package io.spinecut.reference.evaluator;

import io.spinecut.query.logical.Axis;
import io.spinecut.query.logical.Expr;
import java.util.List;

/** The truth of a condition. */
final class Conditions {
  private Conditions() {}

  /** The effective Boolean value, but a bare member that is false or null could mean two things. */
  static boolean truth(Expr condition, List<Object> value) {
    if (!asksForExistence(condition)) {
      for (Object item : value) {
        if (item instanceof TreeNode node && Untyped.isFalseMember(node)) {
          throw Untyped.of(node).fault("TYPE_ERROR", "false, and it exists");
        }
        if (item instanceof TreeNode node && NullRule.isNull(node) && !node.name.equals("_")) {
          throw Untyped.of(node).fault("TYPE_ERROR", "null, and it exists");
        }
      }
    }
    return Values.truth(value);
  }

  private static boolean asksForExistence(Expr expr) {
    return switch (expr) {
      case Expr.Step step ->
          !step.predicates().isEmpty() || step.axis() == Axis.SELF || step.test().name() == null;
      case Expr.Filter _ -> true;
      case Expr.Path path -> asksForExistence(path.right());
      case Expr.SimpleMap map -> asksForExistence(map.right());
      case Expr.Flwor flwor -> asksForExistence(flwor.result());
      case Expr.SetOperation set -> asksForExistence(set.left()) && asksForExistence(set.right());
      case Expr.Sequence list -> list.items().stream().allMatch(Conditions::asksForExistence);
      case Expr.If choice ->
          asksForExistence(choice.then()) && asksForExistence(choice.otherwise());
      default -> false;
    };
  }
}
