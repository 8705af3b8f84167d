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

  void close(Label label);
}
