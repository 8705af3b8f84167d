package io.spinecut.tree.splice;

import io.spinecut.tree.DocumentVisitor;
import io.spinecut.tree.Label;
import io.spinecut.tree.NodeKind;
import io.spinecut.tree.Slice;

/** Shows each node to two visitors. It passes on no hole, and skips nothing. */
abstract class Tee implements DocumentVisitor {
  abstract DocumentVisitor first();

  abstract DocumentVisitor second();

  @Override
  public void open(Label label) {
    first().open(label);
    second().open(label);
  }

  @Override
  public void namespace(String name, Slice value) {
    first().namespace(name, value);
    second().namespace(name, value);
  }

  @Override
  public void attribute(String name, Slice value) {
    first().attribute(name, value);
    second().attribute(name, value);
  }

  @Override
  public void content(Slice part) {
    first().content(part);
    second().content(part);
  }

  @Override
  public void fragment(NodeKind kind, Slice part) {
    first().fragment(kind, part);
    second().fragment(kind, part);
  }

  @Override
  public void close(Label label) {
    first().close(label);
    second().close(label);
  }
}
