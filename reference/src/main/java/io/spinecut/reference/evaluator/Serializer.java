package io.spinecut.reference.evaluator;

import static java.util.stream.Collectors.joining;

import io.spinecut.query.logical.Axis;
import io.spinecut.tree.JsonType;
import io.spinecut.tree.NodeKind;
import io.spinecut.tree.error.SpinecutException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** {@code serialize}, by recursion and with none of the product's writers. */
final class Serializer {
  private static final int SHOWN_LEVELS = 201;

  private Serializer() {}

  static String of(TreeNode node) {
    if (node.kind != NodeKind.ELEMENT && node.kind != NodeKind.DOCUMENT) {
      throw SpinecutException.invalid("TYPE_ERROR", "serialize takes an element");
    }
    return alone(node, false);
  }

  /** An element that is taken out of its document declares all that is in scope. */
  private static String alone(TreeNode node, boolean isBelowDefault) {
    if (node.kind != NodeKind.ELEMENT || node.jsonType != JsonType.NONE) {
      return text(node);
    }
    var scope = new LinkedHashMap<String, String>();
    node.along(Axis.ANCESTOR_OR_SELF).reversed().forEach(it -> scope.putAll(it.declarations));
    if (isBelowDefault && !scope.containsKey("xmlns")) {
      scope.putFirst("xmlns", "");
    }
    return element(node, scope);
  }

  /** The start of an array's, an object's or their document's text: more than a page shows. */
  static String start(TreeNode node) {
    return json(node.kind == NodeKind.DOCUMENT ? node.children.getLast() : node, SHOWN_LEVELS);
  }

  private static String text(TreeNode node) {
    return switch (node.kind) {
      case ELEMENT ->
          node.jsonType == JsonType.NONE
              ? element(node, node.declarations)
              : json(node, Integer.MAX_VALUE);
      case TEXT -> inContent(node.content);
      case COMMENT -> "<!--" + node.content + "-->";
      case PROCESSING_INSTRUCTION -> "<?" + node.name + " " + node.content + "?>";
      case ATTRIBUTE -> attribute(node.name, node.content);
      default -> children(node);
    };
  }

  private static String attribute(String name, String value) {
    return " %s=\"%s\"".formatted(name, inAttribute(value));
  }

  private static String children(TreeNode node) {
    return node.children.stream().map(Serializer::text).collect(joining());
  }

  private static String element(TreeNode node, Map<String, String> declarations) {
    String start =
        "<"
            + node.name
            + declarations.entrySet().stream()
                .map(it -> attribute(it.getKey(), it.getValue()))
                .collect(joining())
            + node.attributes.stream().map(Serializer::text).collect(joining());
    return start + (node.children.isEmpty() ? "/>" : ">" + children(node) + "</" + node.name + ">");
  }

  /** The content of a new element. */
  static String content(List<Object> items, boolean isBelowDefault) {
    if (items.stream().noneMatch(TreeNode.class::isInstance)) {
      return inContent(spaced(items));
    }
    List<TreeNode> nodes = items.stream().map(Values::node).toList();
    if (!nodes.stream()
        .allMatch(it ->
            it.kind == NodeKind.TEXT
                || (it.kind == NodeKind.ELEMENT && it.jsonType == JsonType.NONE))) {
      throw Values.typeError("a new element takes XML elements and text");
    }
    return nodes.stream().map(it -> alone(it, isBelowDefault)).collect(joining());
  }

  static String spaced(List<Object> items) {
    return Values.atomize(items).stream().map(Functions::scalarText).collect(joining(" "));
  }

  private static String inContent(String text) {
    return escaped(text).replace(">", "&gt;");
  }

  static String inAttribute(String text) {
    return escaped(text).replace("\"", "&quot;").replace("\t", "&#9;").replace("\n", "&#10;");
  }

  private static String escaped(String text) {
    return text.replace("&", "&amp;").replace("<", "&lt;").replace("\r", "&#13;");
  }

  private static String json(TreeNode node, int levels) {
    if (levels == 0) {
      return "";
    }
    return switch (node.jsonType) {
      case OBJECT ->
          node.children.stream()
              .map(member -> quoted(member.name) + ":" + json(member, levels - 1))
              .collect(joining(",", "{", "}"));
      case ARRAY ->
          node.children.stream()
              .map(item -> json(item, levels - 1))
              .collect(joining(",", "[", "]"));
      case STRING -> quoted(node.stringValue());
      case NULL -> "null";
      default -> node.stringValue();
    };
  }

  private static String quoted(String text) {
    return text.codePoints()
        .mapToObj(character ->
            switch (character) {
              case '"', '\\' -> "\\" + (char) character;
              case '\n' -> "\\n";
              case '\r' -> "\\r";
              case '\t' -> "\\t";
              default ->
                  character < ' ' ? "\\u%04x".formatted(character) : Character.toString(character);
            })
        .collect(joining("", "\"", "\""));
  }
}
