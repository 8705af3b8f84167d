package io.spinecut.tree;

/** A stored forest with at most one hole. It is safe to share between threads. */
public interface Piece {
  /** How this piece's tiles nest. */
  Skeleton skeleton();

  /**
   * Opens the tile at a part of the skeleton other than its hole. It is cheap: columns are read
   * when asked for. The tile is valid until this thread opens another.
   */
  Tile tile(int part);

  /** Where the tiles touch each other, and the rest of the document. */
  Rim rim();
}
