package io.spinecut.tree.memory;

/** Sizes that follow from the heap's. Unlike a {@link MemoryUse}, they reserve nothing. */
public enum HeapShare {
  /** The buffers of a worker's threads that tokenize, which outlast each use. */
  TOKENIZERS(2, 5),
  /** The slices of its threads that fetch, likewise. */
  FETCHERS(1, 6),
  /** The arrays that one pool of scratch on each core keeps between tasks. */
  SCRATCH(1, 16),
  LARGEST_MESSAGE(1, 8),
  STREAM_WINDOW(1, 128);

  private final int parts;
  private final int whole;

  HeapShare(int parts, int whole) {
    this.parts = parts;
    this.whole = whole;
  }

  public long bytes() {
    return MemoryPool.PROCESS.heapBytes * parts / whole;
  }
}
