package io.spinecut.cluster.storage;

import io.spinecut.tree.Chunk;

/** A chunk that stays mapped until this is closed. Close it once. */
public interface OpenChunk extends AutoCloseable {
  Chunk chunk();

  @Override
  void close();
}
