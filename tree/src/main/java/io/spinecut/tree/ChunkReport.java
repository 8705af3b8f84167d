package io.spinecut.tree;

import org.jspecify.annotations.Nullable;

/** What sealing says of a chunk. */
@SuppressWarnings("DoNotCallSuggester")
public final class ChunkReport {
  /** The earliest close that didn't fit, in which case the chunk is of no use. */
  public @Nullable Mismatch mismatch() {
    return null;
  }

  public long bytes() {
    return 0;
  }

  /** The CRC32C of the whole file. */
  public int checksum() {
    return 0;
  }

  public byte[] toBytes() {
    throw new UnsupportedOperationException();
  }

  public static ChunkReport fromBytes(byte[] bytes) {
    throw new UnsupportedOperationException();
  }
}
