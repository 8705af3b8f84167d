package io.spinecut.synthetic;

/**
 * Receives the items of a synthetic document in document order.
 *
 * <p>An item is an element of the first six shapes, or a record, version or post. Its fields are a
 * function of its id: see {@link Fields}. The root has id 0 and depth 0.
 */
public interface ItemVisitor {
  /**
   * An item starts.
   *
   * @param parent the id of its parent, or -1 for the root
   * @param first whether it is its parent's first child
   * @param leaf whether it closes next
   */
  void open(long id, long parent, long depth, boolean first, boolean leaf);

  /** The innermost open item ends. */
  void close(long id, long depth, boolean leaf);

  /** An item without children. */
  default void leaf(long id, long parent, long depth, boolean first) {
    open(id, parent, depth, first, true);
    close(id, depth, true);
  }
}
