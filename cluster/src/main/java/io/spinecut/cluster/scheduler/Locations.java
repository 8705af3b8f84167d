package io.spinecut.cluster.scheduler;

import java.util.List;
import java.util.Optional;

/** Where one version's chunks are, and what they cost to read. */
public interface Locations {
  /** A worker, and how many tasks it runs at once. */
  record Holder(String worker, int threads) {}

  /** Called before each superstep, since copies move. It may block; the other methods must not. */
  default void refresh() {}

  /**
   * An object that stays the same one, from query to query, while every chunk's holders do. It may
   * be kept, so it must not refer to the version's manifest.
   */
  default Optional<Object> arrangement() {
    return Optional.empty();
  }

  /** Names the version's files on the workers. */
  String upload();

  /** Names a chunk's file in place of {@link #upload}, unless it is empty. */
  default String segment(int chunk) {
    return "";
  }

  /** The number of a chunk's file, less the chunk's own. */
  default int fileShift(int chunk) {
    return 0;
  }

  /** From the manifest. A worker uses no file that has another. */
  int checksum(int chunk);

  /** Positive, and roughly in proportion to the time of a task on the chunk. */
  long cost(int chunk);

  /** The {@link #cost} that keeps a thread busy for a millisecond or two, or 0 if unknown. */
  default long costWorthACall() {
    return 0;
  }

  /**
   * The workers with a copy, alive or not. The first is preferred, so keep the order stable. Chunks
   * that have the same holders are scheduled faster if they share one list.
   */
  List<Holder> holders(int chunk);

  /** Whether a worker is to get a task only when its other copies have failed or are stuck. */
  default boolean avoids(String worker) {
    return false;
  }
}
