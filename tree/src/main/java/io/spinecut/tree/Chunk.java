package io.spinecut.tree;

/** A sealed, immutable file of pieces. It is safe to share between threads. */
public interface Chunk {
  /** May be 0, when every run has moved to another chunk. */
  int pieceCount();

  Piece piece(int slot);
}
