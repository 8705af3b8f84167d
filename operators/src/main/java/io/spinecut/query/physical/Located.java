package io.spinecut.query.physical;

import io.spinecut.tree.LabelTest;
import org.jspecify.annotations.Nullable;

/** Implemented by an operator of which a manifest's names and depths may tell where it is. */
public interface Located {
  /** See {@link #deepest}. */
  int ANY_DEPTH = Integer.MAX_VALUE;

  /**
   * The depth below which it is empty, given that of its first input. The document node is at 0.
   */
  default int deepest(int ofFirstInput) {
    return ANY_DEPTH;
  }

  /** If it is empty unless the document has an element or attribute that passes a test, that. */
  default @Nullable LabelTest needsNode() {
    return null;
  }

  /** Whether it needs nothing but its inputs and the labels of a row and its ancestors. */
  default boolean goesByLineage() {
    return false;
  }
}
