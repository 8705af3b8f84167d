package io.spinecut.tree;

/** What a query needs to know about a version before it reads a chunk. */
public interface Layout {
  /** How the document's pieces nest. */
  Skeleton skeleton();

  int chunkCount();

  /** The chunk that holds a piece of the skeleton. */
  int chunkOf(int piece);

  /** The piece's slot in that chunk. */
  int slotOf(int piece);

  Profile profile();

  /** No element lies deeper. The root element is at depth 1. */
  default long depth() {
    return Long.MAX_VALUE;
  }

  /** Where the pieces touch each other. */
  Rim rim();

  Crown crown();
}
