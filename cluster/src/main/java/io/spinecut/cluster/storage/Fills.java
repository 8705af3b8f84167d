package io.spinecut.cluster.storage;

import io.spinecut.cluster.storage.Concurrency.Pending;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/**
 * The copying that a healer has under way, at most one job in each lane. A pass waits for it only
 * so long, so a worker that hangs keeps nothing waiting but its own copies.
 */
final class Fills {
  /** A job starts no more copying after this long, and its pass goes on without it. */
  static final long PASS_NANOS = 10_000_000_000L;

  /**
   * Each worker has two. Groups and open files may both have a backlog of hours, or a source that
   * hangs, and neither must keep the other waiting.
   */
  record Lane(long disk, boolean forGroups) {}

  private final Concurrency concurrency;
  private final Map<Lane, Pending<Boolean>> byLane = new LinkedHashMap<>();
  private final List<Pending<Boolean>> started = new ArrayList<>();
  private boolean filled;

  Fills(Concurrency concurrency) {
    this.concurrency = concurrency;
  }

  /** Starts the job of each lane that has none under way. */
  void start(Map<Lane, Supplier<Boolean>> jobs) {
    filled |= collect();
    jobs.forEach((lane, job) -> {
      if (!byLane.containsKey(lane)) {
        started.add(concurrency.fork(job));
        byLane.put(lane, started.getLast());
      }
    });
  }

  boolean isBusy(Lane lane) {
    return byLane.get(lane) instanceof Pending<Boolean> job && !job.isDone();
  }

  /** Returns whether any job that has ended, of this pass or an earlier one, copied something. */
  boolean await() {
    long start = concurrency.nanoTime();
    concurrency.pollUntil(() ->
        started.stream().allMatch(Pending::isDone) || concurrency.nanoTime() - start > PASS_NANOS);
    boolean copied = collect() || filled;
    started.clear();
    filled = false;
    return copied;
  }

  /** Whether a job that outlasted its pass has ended. */
  boolean hasNews() {
    return byLane.values().stream().anyMatch(Pending::isDone);
  }

  private boolean collect() {
    List<Pending<Boolean>> ended = byLane.values().stream().filter(Pending::isDone).toList();
    byLane.values().removeAll(ended);
    started.removeAll(ended);
    return ended.stream().map(Pending::join).toList().contains(true);
  }
}
