package io.spinecut.cluster.scheduler;

import io.spinecut.cluster.scheduler.proto.SuperstepStats;

/** One worker's part in one superstep. */
final class Share {
  final WorkerState worker;

  /** The worker's time for a unit of cost on all its threads, as known at the start. */
  final double pace;

  final SuperstepStats.Worker.Builder stats = SuperstepStats.Worker.newBuilder();

  /** The time that the tasks planned for it, or still open on it, should take. */
  double load;

  long measuredCost;
  long measuredNanos;
  int measuredTasks;
  long longestTaskNanos;
  boolean wasSlow;

  /** As of its latest batch: see {@link Batch}. */
  boolean busy;

  Share(WorkerState worker, long now) {
    this.worker = worker;
    this.pace = worker.slowness(now) / worker.threads;
    stats.setId(worker.id);
  }

  boolean isIdle() {
    return worker.openCalls == 0 && !busy;
  }
}
