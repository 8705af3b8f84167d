package io.spinecut.reference.evaluator;

import io.spinecut.query.logical.Axis;
import io.spinecut.tree.JsonType;
import java.util.stream.Collectors;

/** The function {@code path}. */
final class NodePath {
  private NodePath() {}

  static String of(TreeNode node) {
    return node.along(Axis.ANCESTOR_OR_SELF).reversed().stream()
        .skip(1)
        .map(NodePath::step)
        .collect(Collectors.joining("/", "/", ""));
  }

  private static String step(TreeNode node) {
    long before =
        node.along(Axis.PRECEDING_SIBLING).stream()
            .filter(it -> it.kind == node.kind && it.name.equals(node.name))
            .count();
    String position = "[" + (before + 1) + "]";
    return switch (node.kind) {
      case ATTRIBUTE -> "@" + node.name;
      case TEXT -> "text()" + position;
      case COMMENT -> "comment()" + position;
      case PROCESSING_INSTRUCTION -> "processing-instruction(" + node.name + ")" + position;
      default ->
          node.jsonType == JsonType.NONE || node.name.equals("_")
              ? node.name + position
              : member(node, position);
    };
  }

  private static String member(TreeNode node, String position) {
    long namesakes =
        node.along(Axis.PARENT).getFirst().children.stream()
            .filter(it -> it.name.equals(node.name))
            .count();
    return namesakes == 1 ? key(node.name) : "*[self::" + key(node.name) + "]" + position;
  }

  private static String key(String key) {
    return key.matches("[A-Za-z_][A-Za-z_0-9]*")
        ? key
        : "*[name() = '" + key.replace("'", "''") + "']";
  }
}
