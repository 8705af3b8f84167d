package io.spinecut.tree.splice;

import io.spinecut.tree.DocumentVisitor;
import io.spinecut.tree.Label;
import io.spinecut.tree.NodeKind;

/** Makes one node of texts that follow each other, and tells two visitors of the result. */
final class TextJoiner extends Tee {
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

  @Override
  DocumentVisitor first() {
    return first;
  }

  @Override
  DocumentVisitor second() {
    return second;
  }

  /** Closes a last text. Without this call it stays open. */
  void endText() {
    if (isAfterText) {
      isAfterText = false;
      super.close(Editor.TEXT);
    }
  }

  @Override
  public void open(Label label) {
    if (isAfterText && label.kind() == NodeKind.TEXT) {
      isAfterText = false;
      return;
    }
    endText();
    super.open(label);
  }

  @Override
  public void close(Label label) {
    if (label.kind() == NodeKind.TEXT) {
      isAfterText = true;
      return;
    }
    endText();
    super.close(label);
  }
}
