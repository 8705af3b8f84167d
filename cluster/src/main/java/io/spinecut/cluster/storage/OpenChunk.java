package io.spinecut.cluster.storage;

import io.spinecut.tree.Chunk;
import java.lang.foreign.MemorySegment;

/** A chunk that stays mapped until this is closed. Close it once. */
public interface OpenChunk extends AutoCloseable {
  Chunk chunk();

  /** The whole file. */
  MemorySegment bytes();

  @Override
  void close();
}
