package io.spinecut.cluster.storage;

import io.spinecut.tree.format.v3.ChunkFile;

/** A chunk that stays mapped until this is closed. Close it once. */
public interface OpenChunk extends AutoCloseable {
  ChunkFile chunk();

  @Override
  void close();
}
