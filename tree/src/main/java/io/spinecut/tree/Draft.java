package io.spinecut.tree;

import java.io.OutputStream;
import java.lang.foreign.MemorySegment;
import java.util.List;

/** What a {@link TokenSink} wrote. */
@SuppressWarnings("DoNotCallSuggester")
public final class Draft {
  /** Reads a draft, which must stay mapped while it is in use. */
  public static Draft of(MemorySegment bytes) {
    throw new UnsupportedOperationException();
  }

  /** Writes one outgoing run as bytes to ship. */
  public void extract(Run run, OutputStream out) {}

  /** Writes the chunk file, given the extracted runs in the order of {@link ChunkPlan#incoming}. */
  public ChunkReport seal(ChunkPlan plan, List<MemorySegment> incoming, OutputStream out) {
    throw new UnsupportedOperationException();
  }
}
