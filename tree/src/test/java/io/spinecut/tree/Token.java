package io.spinecut.tree;

import java.util.ArrayList;
import java.util.List;

/** One event of a document, as a {@link DocumentVisitor} would see it. */
record Token(Type type, Label label, String value) {
  static final Label DOCUMENT = new Label(NodeKind.DOCUMENT, "", JsonType.NONE);
  static final Label TEXT = new Label(NodeKind.TEXT, "", JsonType.NONE);
  static final Label COMMENT = new Label(NodeKind.COMMENT, "", JsonType.NONE);

  enum Type {
    OPEN,
    ATTRIBUTE,
    CONTENT,
    CLOSE
  }

  static Label element(String name) {
    return new Label(NodeKind.ELEMENT, name, JsonType.NONE);
  }

  static Token open(Label label) {
    return new Token(Type.OPEN, label, "");
  }

  static Token close(Label label) {
    return new Token(Type.CLOSE, label, "");
  }

  static Token attribute(String name, String value) {
    return new Token(Type.ATTRIBUTE, new Label(NodeKind.ATTRIBUTE, name, JsonType.NONE), value);
  }

  /** A part of the content of the open node, which has the given label. */
  static Token content(Label label, String value) {
    return new Token(Type.CONTENT, label, value);
  }

  /** Joins neighbouring parts of content, whose boundaries mean nothing. */
  static List<Token> joined(List<Token> tokens) {
    List<Token> joined = new ArrayList<>();
    for (Token token : tokens) {
      if (token.type == Type.CONTENT && joined.getLast().type == Type.CONTENT) {
        joined.add(content(token.label, joined.removeLast().value + token.value));
      } else {
        joined.add(token);
      }
    }
    return joined;
  }
}
