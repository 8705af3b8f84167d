package io.spinecut.cluster.ingest;

import io.spinecut.cluster.catalog.proto.Member;
import java.util.List;

/**
 * How much source becomes one chunk: enough chunks to even out the load, and few enough to keep the
 * skeleton small. A source that outgrows its hint, or has none, is taken to be twice as long each
 * time it doubles, so its slices grow with it.
 *
 * @param wanted how many chunks keep the cluster evenly busy
 */
record SliceSizes(long sizeHint, long wanted, int most) {
  private static final int CHUNKS_PER_WORKER = 16;
  private static final int CHUNKS_PER_CORE = 4;
  private static final int SMALLEST = 1 << 20;
  private static final int USUAL_LARGEST = 16 << 20;

  /**
   * A query waits for the coordinator's time on every chunk, and for a worker's on the last. So a
   * chunk has at least the square root of the document's size times this, however many workers.
   */
  private static final double BALANCING_BYTES = 4 << 10;

  /**
   * Past so many chunks, slices grow beyond the usual largest. Each costs a query a few
   * microseconds on its coordinator, so only a cluster with the cores for them gets more.
   */
  private static final int MANY_CHUNKS = 4_096;

  private static final int MOST_CHUNKS = 16_384;

  static SliceSizes of(long sizeHint, List<Member> workers, int most) {
    long cores = Roster.cores(workers);
    long wanted = Math.max((long) CHUNKS_PER_WORKER * workers.size(), CHUNKS_PER_CORE * cores);
    return new SliceSizes(sizeHint, Math.max(1, wanted), most);
  }

  /** The size of the slice that starts here. */
  int at(long offset) {
    long size = offset < sizeHint ? sizeHint : Math.max(sizeHint, 2 * Long.highestOneBit(offset));
    long worthATask = (long) Math.sqrt(size * BALANCING_BYTES);
    long even =
        Math.clamp(Math.max(Math.ceilDiv(size, wanted), worthATask), SMALLEST, USUAL_LARGEST);
    return (int)
        Math.min(most, Math.max(even, size / Math.clamp(wanted, MANY_CHUNKS, MOST_CHUNKS)));
  }

  /** The size that an append merges small chunks to. It waits for that, so this is never large. */
  int merged() {
    return Math.min(at(0), USUAL_LARGEST);
  }

  /** What to expect of the largest slice. */
  int expectedLargest() {
    return sizeHint > 0 ? at(0) : Math.min(most, USUAL_LARGEST);
  }
}
