package io.spinecut.cluster.scheduler;

import io.spinecut.cluster.scheduler.proto.SuperstepStats;
import org.jspecify.annotations.Nullable;

/** One worker's part in one superstep. */
final class Share {
  final WorkerState worker;

  /** The worker's time for a unit of cost on all its threads, as known at the start. */
  final double pace;

  final SuperstepStats.Worker.Builder stats = SuperstepStats.Worker.newBuilder();

  /** The time that the tasks planned for it, or still open on it, should take. */
  double load;

  /** The call with the tasks that it was assigned, if any. */
  @Nullable Call firstCall;

  int measuredTasks;
  long measuredNanos;
  long longestTaskNanos;
  private double sumOfLogs;
  boolean wasSlow;

  /** As of its latest batch: see {@link Batch}. */
  boolean busy;

  Share(WorkerState worker, int threads, long now) {
    this.worker = worker;
    this.pace = worker.slowness(now) / Math.max(1, threads);
    stats.setId(worker.id);
  }

  void measure(long cost, long nanos) {
    measuredTasks++;
    measuredNanos += nanos;
    longestTaskNanos = Math.max(longestTaskNanos, nanos);
    sumOfLogs += Math.log((double) Math.max(1, nanos) / cost);
  }

  /** A geometric mean, which one task that met a pause hardly moves; 0 if none has ended. */
  double nanosPerCost() {
    return measuredTasks == 0 ? 0 : Math.exp(sumOfLogs / measuredTasks);
  }

  boolean isIdle() {
    return worker.openCalls == 0 && !busy;
  }
}
