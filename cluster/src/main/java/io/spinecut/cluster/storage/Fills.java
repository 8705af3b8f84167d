package io.spinecut.cluster.storage;

import io.spinecut.cluster.storage.Concurrency.Pending;
import io.spinecut.cluster.storage.PassFailures.Part;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Supplier;

/**
 * The copying and deleting that a healer has under way, at most one job in each lane. A pass waits
 * for it only so long, so a worker that hangs keeps nothing waiting but its own jobs.
 */
final class Fills {
  /** A job starts no more copying after this long, and its pass goes on without it. */
  static final long PASS_NANOS = 10_000_000_000L;

  /** Each may have a backlog of hours, or a call that hangs, and none must keep another waiting. */
  enum Kind {
    GROUPS,
    OTHER_FILES,
    DELETIONS
  }

  record Lane(long disk, Kind kind) {}

  private final Concurrency concurrency;
  private final BiFunction<Lane, Supplier<Boolean>, Boolean> runner;
  private final Map<Lane, Pending<Boolean>> byLane = new LinkedHashMap<>();
  private final List<Pending<Boolean>> started = new ArrayList<>();
  private boolean filled;

  /** The failure of a job is thrown by a later call. */
  Fills(Concurrency concurrency) {
    this.concurrency = concurrency;
    runner = (_, job) -> job.get();
  }

  /** The failure of a job is only noted. */
  Fills(Concurrency concurrency, PassFailures failures) {
    this.concurrency = concurrency;
    runner =
        (lane, job) ->
            failures
                .attempt(lane.kind == Kind.DELETIONS ? Part.DELETING : Part.COPYING, job)
                .orElse(false);
  }

  /** Starts the job of each lane that has none under way. */
  void start(Map<Lane, Supplier<Boolean>> jobs) {
    filled |= collect();
    jobs.forEach((lane, job) -> {
      if (!byLane.containsKey(lane)) {
        started.add(concurrency.fork(() -> runner.apply(lane, job)));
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
