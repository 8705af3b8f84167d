package io.spinecut.reference.evaluator;

import static java.util.Objects.requireNonNull;

import io.spinecut.tree.JsonType;
import io.spinecut.tree.NodeKind;
import java.util.LinkedHashMap;

/** Builds a tree from events in document order. Adjacent text merges, and empty text is no node. */
final class TreeBuilder {
  private final TreeNode document = new TreeNode(NodeKind.DOCUMENT, "", JsonType.NONE, null);
  private TreeNode current = document;

  void open(String name, JsonType type) {
    current = child(NodeKind.ELEMENT, name, type);
  }

  void close() {
    current.finish();
    current = requireNonNull(current.parent);
  }

  void attribute(String name, String value) {
    TreeNode attribute = new TreeNode(NodeKind.ATTRIBUTE, name, JsonType.NONE, current);
    attribute.content = value;
    current.attributes.add(attribute);
  }

  void declare(String name, String namespace) {
    current.declarations = new LinkedHashMap<>(current.declarations);
    current.declarations.put(name, namespace);
  }

  void text(String text) {
    if (text.isEmpty() || current.kind == NodeKind.DOCUMENT) {
      return;
    }
    if (current.children.isEmpty() || current.children.getLast().kind != NodeKind.TEXT) {
      child(NodeKind.TEXT, "", JsonType.NONE);
    }
    current.children.getLast().content += text;
  }

  void note(NodeKind kind, String name, String content) {
    child(kind, name, JsonType.NONE).content = content;
  }

  TreeNode finish() {
    document.finish();
    return document;
  }

  private TreeNode child(NodeKind kind, String name, JsonType type) {
    TreeNode child = new TreeNode(kind, name, type, current);
    current.children.add(child);
    return child;
  }
}
