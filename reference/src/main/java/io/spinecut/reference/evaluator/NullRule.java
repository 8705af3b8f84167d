package io.spinecut.reference.evaluator;

import io.spinecut.query.logical.Axis;
import io.spinecut.query.logical.Expr;
import io.spinecut.query.logical.Exprs;
import io.spinecut.query.logical.Program;
import io.spinecut.tree.JsonType;
import io.spinecut.tree.error.SpinecutException;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** A null is not taken in place of a default, and the word {@code null} is not a value. */
final class NullRule {
  private NullRule() {}

  static boolean isNull(Object item) {
    return item instanceof TreeNode node
        ? node.jsonType == JsonType.NULL
        : item instanceof Untyped value && value.type() == JsonType.NULL;
  }

  /** Whether a predicate is written so that it keeps just the first item. */
  static boolean takesFirst(Expr predicate) {
    return switch (predicate) {
      case Expr.NumberLiteral _ -> is(predicate, 1);
      case Expr.Comparison(_, var relation, _, Expr.Call call, Expr bound)
          when call.name().equals("position") ->
          switch (relation) {
            case EQUAL, LESS_OR_EQUAL -> is(bound, 1);
            case LESS -> is(bound, 2);
            default -> false;
          };
      default -> false;
    };
  }

  private static boolean is(Expr expr, int number) {
    return expr instanceof Expr.NumberLiteral(_, BigDecimal value)
        && value.compareTo(BigDecimal.valueOf(number)) == 0;
  }

  /** The items of a list of which only the first will be taken. */
  static List<Object> withDefault(Expr.Sequence list, Function<Expr, List<Object>> values) {
    List<Object> items = new ArrayList<>();
    int partsLeft = list.items().size();
    for (Expr part : list.items()) {
      List<Object> own = values.apply(part);
      partsLeft--;
      if (partsLeft > 0
          && items.isEmpty()
          && !own.isEmpty()
          && isNull(own.getFirst())
          && !asksForAny(part)) {
        throw ((Untyped) Values.atomize(own).getFirst()).fault("TYPE_ERROR", "null, and first");
      }
      items.addAll(own);
    }
    return items;
  }

  private static boolean asksForAny(Expr part) {
    return part instanceof Expr.Path path
        ? asksForAny(path.right())
        : part instanceof Expr.Step(_, _, var test, List<Expr> predicates)
            && predicates.isEmpty()
            && (test.name() == null || test.name().equals("_"));
  }

  /** Refuses a comparison with the step {@code null} on JSON that has no such key. */
  static void checkComparisons(Program program, List<TreeNode> documents) {
    if (program.contains(NullRule::comparesWithNull)
        && documents.stream().allMatch(it -> Untyped.of(it).isContainer())
        && documents.stream()
            .flatMap(it -> it.along(Axis.DESCENDANT).stream())
            .noneMatch(it -> it.name.equals("null"))) {
      throw SpinecutException.invalid("MISLEADING_PATH", "no key is called null");
    }
  }

  private static boolean comparesWithNull(Expr expr) {
    return (expr instanceof Expr.Comparison || expr instanceof Expr.NodeComparison)
        && Exprs.operands(expr).stream().anyMatch(NullRule::spellsNull);
  }

  private static boolean spellsNull(Expr side) {
    return side instanceof Expr.Sequence list
        ? list.items().stream().anyMatch(NullRule::spellsNull)
        : side instanceof Expr.Step step
            && step.axis() == Axis.CHILD
            && "null".equals(step.test().name());
  }
}
