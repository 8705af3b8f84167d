package io.spinecut.query.syntax;

import io.spinecut.query.logical.Axis;
import io.spinecut.query.logical.NodeTest;
import io.spinecut.tree.NodeKind;
import java.util.Map;

/** Parses name tests and kind tests. */
final class NodeTests {
  private static final Map<String, NodeKind> KINDS =
      Map.of(
          "document-node", NodeKind.DOCUMENT,
          "element", NodeKind.ELEMENT,
          "attribute", NodeKind.ATTRIBUTE,
          "text", NodeKind.TEXT,
          "comment", NodeKind.COMMENT,
          "processing-instruction", NodeKind.PROCESSING_INSTRUCTION);

  private NodeTests() {}

  static boolean atKindTest(Tokens tokens) {
    Token name = tokens.peek();
    return name.kind() == Token.Kind.NAME
        && (name.is("node") || KINDS.containsKey(name.text()))
        && tokens.peek(1).is("(");
  }

  static NodeTest parse(Tokens tokens, Axis axis) {
    if (atKindTest(tokens)) {
      return kindTest(tokens);
    }
    NodeKind principal = axis == Axis.ATTRIBUTE ? NodeKind.ATTRIBUTE : NodeKind.ELEMENT;
    if (tokens.accept("*")) {
      return new NodeTest(principal, null);
    }
    if (tokens.peek().kind() != Token.Kind.NAME) {
      throw tokens.expected("a name, '*' or a test such as text()");
    }
    return new NodeTest(principal, tokens.take().text());
  }

  private static NodeTest kindTest(Tokens tokens) {
    NodeKind kind = KINDS.get(tokens.take().text());
    tokens.expect("(");
    String name = null;
    if (kind == NodeKind.ELEMENT || kind == NodeKind.ATTRIBUTE) {
      name = tokens.at(")") || tokens.accept("*") ? null : tokens.name("a name");
      if (tokens.at(",")) {
        throw tokens.unsupported("documents have no schema types: leave the type out");
      }
    } else if (kind == NodeKind.PROCESSING_INSTRUCTION && !tokens.at(")")) {
      boolean quoted = tokens.peek().kind() == Token.Kind.STRING;
      if (quoted && tokens.peek().text().contains("*")) {
        throw tokens.expected("a target's name");
      }
      name = quoted ? tokens.take().text().strip() : tokens.name("a target's name");
    } else if (kind == NodeKind.DOCUMENT && !tokens.at(")")) {
      throw tokens.unsupported("document-node() takes no test: write document-node()[name]");
    }
    tokens.expect(")");
    return new NodeTest(kind, name);
  }
}
