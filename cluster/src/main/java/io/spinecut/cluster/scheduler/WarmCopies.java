package io.spinecut.cluster.scheduler;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The two workers that last gave a result for each chunk of a version. They are likely to have its
 * busy columns in memory. One thread at a time writes, and any may read: a stale answer costs only
 * a reading from disk.
 */
final class WarmCopies {
  /** If no worker has had to read for this long, all copies are taken to be in memory. */
  private static final long COLD_SPELL_NANOS = 60_000_000_000L;

  private volatile @Nullable Long readNanos;
  private volatile @Nullable WorkerState[] workers = {};

  void add(int chunk, WorkerState worker) {
    if (2 * chunk >= workers.length) {
      workers = Arrays.copyOf(workers, 4 * chunk + 2);
    }
    @Nullable WorkerState[] known = workers;
    if (!worker.equals(known[2 * chunk])) {
      known[2 * chunk + 1] = known[2 * chunk];
      known[2 * chunk] = worker;
    }
  }

  /** A worker is waiting for its disk. */
  void noteReading(long now) {
    readNanos = now;
  }

  boolean has(int chunk, WorkerState worker, long now) {
    if (!(readNanos instanceof Long read && now - read < COLD_SPELL_NANOS)) {
      return true;
    }
    @Nullable WorkerState[] known = workers;
    return 2 * chunk < known.length
        && (worker.equals(known[2 * chunk]) || worker.equals(known[2 * chunk + 1]));
  }
}
