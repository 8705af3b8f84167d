package io.spinecut.tree;

/**
 * Receives the nodes of a version in document order. A slice is valid only during the call. Every
 * node but an attribute is an open, then its content or its children, then a close.
 */
public interface DocumentVisitor {
  void open(Label label);

  /** A namespace declaration of the element just opened, such as {@code xmlns:p}. It is no node. */
  default void namespace(String name, Slice value) {}

  /** An attribute of the element just opened, in the order written. */
  void attribute(String name, Slice value);

  /** The next whole characters of the open text, comment or processing instruction. */
  void content(Slice part);

  /** The same for a node that is stored in fragments of this kind. */
  default void fragment(NodeKind kind, Slice part) {
    content(part);
  }

  void close(Label label);

  /** The hole of a piece that is walked by itself. */
  default void hole() {}

  /**
   * Whether to pass over the next whole subtrees, which have so many nodes, without reading them.
   */
  default boolean skips(long nodes) {
    return false;
  }

  /** The same for one side of a tile's hole, in a piece that is walked by itself. */
  default boolean skips(long opens, long closes) {
    return false;
  }

  /** Whether it wants nothing more. The walk may go on to the end of a tile. */
  default boolean isDone() {
    return false;
  }
}
