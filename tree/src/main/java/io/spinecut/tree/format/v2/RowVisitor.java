package io.spinecut.tree.format.v2;

import io.spinecut.tree.JsonType;
import io.spinecut.tree.NodeKind;
import io.spinecut.tree.Slice;

/**
 * Receives the rows of an old tile in preorder. A row is an open, its namespace declarations, its
 * attributes, its own value or its child rows, and a close. A slice is valid only during the call.
 */
public interface RowVisitor {
  default void open(NodeKind kind, JsonType type, Slice name) {}

  default void namespace(Slice name, Slice value) {}

  default void attribute(Slice name, Slice value) {}

  default void value(Slice value) {}

  default void close() {}

  /** The hole, which has no open and no close. */
  default void hole() {}
}
