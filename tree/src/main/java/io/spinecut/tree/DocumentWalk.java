package io.spinecut.tree;

import java.util.function.IntFunction;

/** Streams a whole version in document order. */
@SuppressWarnings("DoNotCallSuggester")
public final class DocumentWalk {
  private DocumentWalk() {}

  /** The supplier is asked again on each return to a chunk; only the latest need stay valid. */
  public static void walk(
      Layout layout, IntFunction<? extends Chunk> chunks, DocumentVisitor visitor) {
    throw new UnsupportedOperationException();
  }
}
