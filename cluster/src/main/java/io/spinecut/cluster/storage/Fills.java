package io.spinecut.cluster.storage;

import io.spinecut.cluster.storage.Concurrency.Pending;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/**
 * The copying that a healer has under way, at most one job for each worker. A pass waits for it
 * only so long, so a worker that hangs keeps nothing waiting but its own copies.
 */
final class Fills {
  /** A job starts no more copying after this long, and its pass goes on without it. */
  static final long PASS_NANOS = 10_000_000_000L;

  private final Concurrency concurrency;
  private final Map<Long, Pending<Boolean>> byDisk = new LinkedHashMap<>();

  Fills(Concurrency concurrency) {
    this.concurrency = concurrency;
  }

  /**
   * Starts the job of each disk that has none under way. Returns whether any job that has ended, of
   * this pass or an earlier one, copied something.
   */
  boolean run(Map<Long, Supplier<Boolean>> jobs) {
    boolean filled = collect();
    List<Pending<Boolean>> started = new ArrayList<>();
    jobs.forEach((disk, job) -> {
      if (!byDisk.containsKey(disk)) {
        started.add(concurrency.fork(job));
        byDisk.put(disk, started.getLast());
      }
    });
    long start = concurrency.nanoTime();
    concurrency.pollUntil(() ->
        started.stream().allMatch(Pending::isDone) || concurrency.nanoTime() - start > PASS_NANOS);
    return collect() || filled;
  }

  /** Whether a job that outlasted its pass has ended. */
  boolean hasNews() {
    return byDisk.values().stream().anyMatch(Pending::isDone);
  }

  private boolean collect() {
    List<Pending<Boolean>> ended = byDisk.values().stream().filter(Pending::isDone).toList();
    byDisk.values().removeAll(ended);
    return ended.stream().map(Pending::join).toList().contains(true);
  }
}
