package io.spinecut.tree.splice;

import io.spinecut.tree.DocumentVisitor;
import io.spinecut.tree.Label;
import io.spinecut.tree.NodeKind;
import io.spinecut.tree.Slice;

/** Makes one node of texts that follow each other, and tells two visitors of the result. */
final class TextJoiner implements DocumentVisitor {
  private final DocumentVisitor first;
  private final DocumentVisitor second;

  /** Whether a text has ended, whose close is still held back. */
  private boolean isAfterText;

  /** {@code isAfterText} if a text is open already, with which the first one goes on. */
  TextJoiner(DocumentVisitor first, DocumentVisitor second, boolean isAfterText) {
    this.first = first;
    this.second = second;
    this.isAfterText = isAfterText;
  }

  /** Closes a last text. Without this call it stays open. */
  void endText() {
    if (isAfterText) {
      isAfterText = false;
      first.close(Editor.TEXT);
      second.close(Editor.TEXT);
    }
  }

  @Override
  public void open(Label label) {
    if (isAfterText && label.kind() == NodeKind.TEXT) {
      isAfterText = false;
      return;
    }
    endText();
    first.open(label);
    second.open(label);
  }

  @Override
  public void namespace(String name, Slice value) {
    first.namespace(name, value);
    second.namespace(name, value);
  }

  @Override
  public void attribute(String name, Slice value) {
    first.attribute(name, value);
    second.attribute(name, value);
  }

  @Override
  public void content(Slice part) {
    first.content(part);
    second.content(part);
  }

  @Override
  public void fragment(NodeKind kind, Slice part) {
    first.fragment(kind, part);
    second.fragment(kind, part);
  }

  @Override
  public void close(Label label) {
    if (label.kind() == NodeKind.TEXT) {
      isAfterText = true;
      return;
    }
    endText();
    first.close(label);
    second.close(label);
  }
}
