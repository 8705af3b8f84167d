package io.spinecut.tree.memory;

/**
 * What a node sets memory aside for, and the most that each use may take of the {@link MemoryPool}.
 * These add up to more than the heap. The pool bounds what they take together.
 */
public enum MemoryUse {
  // A coordinator's, for queries.
  /** A body takes about ten times its size once it is read. */
  REQUEST_BODIES(1 / 128.0, 16 << 20, 32 << 20),
  ADMITTED_QUERIES(1 / 128.0, 16 << 20, Long.MAX_VALUE),
  PARCELS_SENT(1 / 32.0),
  PARCELS_FETCHED(1 / 16.0),
  LOOKUPS(1 / 16.0),
  /** A reply stays on the heap until its client has read it. */
  REPLIES(1 / 8.0),
  PAGES(1 / 8.0),
  DOWNLOADS(1 / 4.0),

  // A coordinator's, for uploads and exports.
  TRANSFERS(2 / 15.0),
  WAITING_APPENDS(1 / 32.0),
  SLICES_SENT(4 / 15.0),
  DECODERS(1 / 4.0),
  MARKUP(1 / 4.0),
  DTD_FILES(1 / 16.0, 16 << 20, Long.MAX_VALUE),
  /** What doesn't fit goes to disk: see {@link Spill}. */
  CHUNK_REPORTS(1 / 32.0),

  // A worker's.
  LARGE_REQUESTS(1 / 16.0),
  EXCHANGE_RUNS(1 / 16.0),
  EXCHANGE_MERGES(1 / 16.0),
  RESULT_MERGES(1 / 3.0),
  RESULT_REPLIES(1 / 8.0),
  SLICES(1 / 4.0),
  FETCHED_SOURCES(1 / 3.0),

  // Caches.
  MANIFESTS(1 / 4.0),
  DOCUMENT_SETS(1 / 8.0),
  CHECKPOINTS(1 / 32.0),
  RECENT_ANSWERS(1 / 32.0),
  UNCOLLECTED_PAGES(1 / 32.0),
  IDLE_BUFFERS(1 / 8.0);

  private final double share;
  private final long least;
  private final long most;

  MemoryUse(double share) {
    this(share, 0, Long.MAX_VALUE);
  }

  MemoryUse(double share, long least, long most) {
    this.share = share;
    this.least = least;
    this.most = most;
  }

  /** The most that it may take in this process. */
  public long limit() {
    return limit(MemoryPool.PROCESS.heapBytes);
  }

  long limit(long heapBytes) {
    return Math.clamp((long) (share * heapBytes), least, most);
  }

  /** A new room for it in this process's pool. */
  public Room room() {
    return MemoryPool.PROCESS.room(this);
  }

  /** The same with another limit. */
  public Room room(long bytes) {
    return new Room(MemoryPool.PROCESS, this, bytes);
  }

  /** What it can have however full the pool is. */
  long assured(long heapBytes) {
    return Math.max(least, heapBytes / 32);
  }

  /** The others lie in direct memory, which the JVM limits by itself. */
  boolean isOnHeap() {
    return this != SLICES_SENT && this != RESULT_REPLIES;
  }
}
