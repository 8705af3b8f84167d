package io.spinecut.tree;

import java.lang.foreign.MemorySegment;

/** A sealed chunk. */
@SuppressWarnings("DoNotCallSuggester")
public final class ChunkFile implements Chunk {
  /** Reads mapped or in-memory bytes. Each section is checked when first used. */
  public static ChunkFile open(MemorySegment bytes) {
    throw new UnsupportedOperationException();
  }

  /** Checks every byte, and returns the CRC32C of the whole file. */
  public static int verify(MemorySegment bytes) {
    throw new UnsupportedOperationException();
  }

  @Override
  public int pieceCount() {
    return 0;
  }

  @Override
  public Piece piece(int slot) {
    throw new UnsupportedOperationException();
  }
}
