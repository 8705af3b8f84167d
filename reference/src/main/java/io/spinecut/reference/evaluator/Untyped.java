package io.spinecut.reference.evaluator;

import io.spinecut.query.logical.Axis;
import io.spinecut.tree.JsonType;
import io.spinecut.tree.NodeKind;
import io.spinecut.tree.error.SpinecutException;
import java.math.BigDecimal;
import java.util.Optional;

/**
 * A node's value. From XML it takes its type from its use; from JSON it also has one of its own.
 */
record Untyped(String text, JsonType type, TreeNode node) {
  static Untyped of(TreeNode node) {
    TreeNode holder =
        switch (node.kind) {
          case TEXT -> node.along(Axis.PARENT).getFirst();
          case DOCUMENT -> node.children.getFirst();
          default -> node;
        };
    return new Untyped(node.stringValue(), holder.jsonType, node);
  }

  /** The value of a node that is in no document. */
  static Untyped ofText(String text) {
    return new Untyped(text, JsonType.NONE, new TreeNode(NodeKind.TEXT, "", JsonType.NONE, null));
  }

  /** Null, or text that is only white space: missing beside a number, a date or a Boolean. */
  boolean isBlank() {
    return !isContainer() && Values.trim(text).isEmpty();
  }

  boolean isContainer() {
    return type == JsonType.ARRAY || type == JsonType.OBJECT;
  }

  static boolean isFalseMember(TreeNode node) {
    return (node.jsonType == JsonType.BOOLEAN || node.jsonType == JsonType.STRING)
        && !node.name.equals("_")
        && node.stringValue().matches("false|False|FALSE");
  }

  /** Itself, unless it is an array or an object. */
  Untyped scalar() {
    if (isContainer()) {
      throw fault("TYPE_ERROR", type == JsonType.ARRAY ? "an array" : "an object");
    }
    return this;
  }

  /** Its number, or nothing if it is blank. */
  Optional<Object> asNumber() {
    if (scalar().isBlank()) {
      return Optional.empty();
    }
    if (Values.number(text) instanceof BigDecimal number) {
      return Optional.of(number);
    }
    throw fault("NOT_A_NUMBER", "not a number");
  }

  /** Its truth value, or nothing if it is blank. */
  Optional<Object> asBoolean() {
    return scalar().isBlank() ? Optional.empty() : Optional.of(Values.castToBoolean(text));
  }

  /** What it sorts, groups and prints as, which for null is nothing. */
  Optional<Object> typed() {
    return switch (scalar().type) {
      case NULL -> Optional.empty();
      case NUMBER -> asNumber();
      case BOOLEAN -> asBoolean();
      default -> Optional.of(text);
    };
  }

  /**
   * The value that stands for all that equal it: a JSON number is spelled as it prints, unless that
   * is too long to be a number.
   */
  Untyped canonical() {
    String printed = typed().map(Values::string).orElse("");
    boolean tooLong = type == JsonType.NUMBER && Values.number(printed) instanceof Values.Special;
    return tooLong ? this : new Untyped(printed, type, node);
  }

  SpinecutException fault(String code, String what) {
    if (node.kind == NodeKind.TEXT && node.parent == null) {
      return SpinecutException.invalid(code, "a value that is in no document is " + what);
    }
    String document =
        node.documents().size() > 1 ? " in the document '" + node.version().name() + "'" : "";
    return SpinecutException.invalid(
        code, "the value at position " + node.position + document + " is " + what);
  }
}
