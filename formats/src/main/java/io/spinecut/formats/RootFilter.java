package io.spinecut.formats;

import io.spinecut.tree.DocumentVisitor;
import io.spinecut.tree.Label;
import io.spinecut.tree.NodeKind;
import io.spinecut.tree.Slice;
import org.jspecify.annotations.Nullable;

/** Passes on the root element alone, with its attributes and namespace declarations. */
final class RootFilter implements DocumentVisitor {
  private final DocumentVisitor writer;
  private @Nullable Label root;
  private boolean done;

  RootFilter(DocumentVisitor writer) {
    this.writer = writer;
  }

  @Override
  public void open(Label label) {
    if (root == null && label.kind() == NodeKind.ELEMENT) {
      root = label;
      writer.open(label);
    } else {
      close(label);
    }
  }

  @Override
  public void namespace(String name, Slice value) {
    if (!done) {
      writer.namespace(name, value);
    }
  }

  @Override
  public void attribute(String name, Slice value) {
    if (!done) {
      writer.attribute(name, value);
    }
  }

  @Override
  public void content(Slice part) {}

  @Override
  public void close(Label label) {
    if (root != null && !done) {
      done = true;
      writer.close(root);
    }
  }

  @Override
  public boolean isDone() {
    return done;
  }
}
