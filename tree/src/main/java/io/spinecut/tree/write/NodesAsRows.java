package io.spinecut.tree.write;

import io.spinecut.tree.DocumentVisitor;
import io.spinecut.tree.JsonType;
import io.spinecut.tree.Label;
import io.spinecut.tree.NodeKind;
import io.spinecut.tree.Slice;
import io.spinecut.tree.format.v2.RowVisitor;

/** Passes on each node, and each fragment of a long one, as a row. */
public record NodesAsRows(RowVisitor rows) implements DocumentVisitor {
  @Override
  public void open(Label label) {
    rows.open(label.kind(), label.type(), Slice.of(label.name()));
  }

  @Override
  public void namespace(String name, Slice value) {
    rows.namespace(Slice.of(name), value);
  }

  @Override
  public void attribute(String name, Slice value) {
    rows.attribute(Slice.of(name), value);
  }

  @Override
  public void content(Slice part) {
    rows.value(part);
  }

  @Override
  public void fragment(NodeKind kind, Slice part) {
    rows.open(kind, JsonType.NONE, new Slice());
    rows.value(part);
    rows.close();
  }

  @Override
  public void close(Label label) {
    rows.close();
  }

  @Override
  public void hole() {
    rows.hole();
  }
}
