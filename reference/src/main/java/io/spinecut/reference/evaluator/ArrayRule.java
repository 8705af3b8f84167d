package io.spinecut.reference.evaluator;

import io.spinecut.query.logical.ArrayUses;
import io.spinecut.query.logical.Axis;
import io.spinecut.query.logical.Expr;
import io.spinecut.query.logical.Program;
import io.spinecut.tree.JsonType;
import java.util.List;
import java.util.Set;

/** A path doesn't pass over an array in silence. */
final class ArrayRule {
  private static final String CODE = "MISLEADING_PATH";

  private final ArrayUses uses;

  ArrayRule(Program program) {
    this.uses = ArrayUses.of(program);
  }

  void checkStep(Expr.Step step, TreeNode from) {
    if (uses.descent(step) instanceof ArrayUses.Descent(Set<String> members, Set<String> names)
        && isArray(from, members)) {
      refuseInItems(from, names, ArrayUses.MOST_NESTED);
    }
    if (uses.throughItems(step) instanceof ArrayUses.Descent(Set<String> members, Set<String> names)
        && from.jsonType == JsonType.OBJECT
        && members.contains(from.name)) {
      for (TreeNode member : from.children) {
        if (names.contains(member.name)) {
          throw Untyped.of(member).fault(CODE, "in an object that was taken for an array");
        }
      }
    }
  }

  private static void refuseInItems(TreeNode array, Set<String> names, int levels) {
    for (TreeNode item : array.children) {
      if (item.jsonType == JsonType.ARRAY && levels > 1) {
        refuseInItems(item, names, levels - 1);
      }
      boolean isTooDeep = item.jsonType == JsonType.ARRAY && levels == 1;
      for (TreeNode member : isTooDeep ? item.along(Axis.DESCENDANT) : item.children) {
        if (names.contains(member.name) && member.jsonType != JsonType.NONE) {
          throw Untyped.of(member).fault(CODE, "in an item of an array");
        }
      }
    }
  }

  /** Before a predicate is tried on any item. */
  void checkPredicate(Expr predicate, List<Object> items) {
    if (uses.subscript(predicate) instanceof ArrayUses.Subscript(Set<String> members, var when)
        && (when == ArrayUses.When.ALWAYS
            || (when == ArrayUses.When.IF_ALONE && items.size() == 1))) {
      refuse(items, members);
    }
  }

  /** Once a predicate has given a number for an item. */
  void checkNumber(Expr predicate, Object item) {
    if (uses.subscript(predicate) instanceof ArrayUses.Subscript(Set<String> members, var when)
        && when == ArrayUses.When.IF_NUMBER) {
      refuse(List.of(item), members);
    }
  }

  void checkValue(Expr expr, List<Object> value) {
    refuse(value, uses.countedMembers(expr));
  }

  private static void refuse(List<Object> items, Set<String> members) {
    for (int at = 0; !members.isEmpty() && at < items.size(); at++) {
      if (items.get(at) instanceof TreeNode node && isArray(node, members)) {
        throw Untyped.of(node).fault(CODE, "an array, and has a position");
      }
    }
  }

  private static boolean isArray(TreeNode node, Set<String> members) {
    return node.jsonType == JsonType.ARRAY && members.contains(node.name);
  }
}
