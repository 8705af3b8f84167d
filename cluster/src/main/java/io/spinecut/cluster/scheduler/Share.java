package io.spinecut.cluster.scheduler;

import io.spinecut.cluster.scheduler.proto.SuperstepStats;
import org.jspecify.annotations.Nullable;

/** One worker's part in one superstep. */
final class Share {
  final WorkerState worker;
  final int threads;

  /** See {@link Locations#avoids}. */
  final boolean avoided;

  /** The worker's time for a unit of cost on all its threads, as known at the start. */
  final double pace;

  final SuperstepStats.Worker.Builder stats = SuperstepStats.Worker.newBuilder();

  /** The time that the tasks planned for it, or still open on it, should take. */
  double load;

  /** The call with the tasks that it was assigned, if any. */
  @Nullable Call firstCall;

  int openCalls;
  int measuredTasks;
  long measuredNanos;
  private long measuredCost;
  private double sumOfLogs;
  boolean wasSlow;
  boolean wasOverdue;
  boolean heard;

  /** Whether any of its batches was {@linkplain Batch cold}. */
  boolean cold;

  Share(WorkerState worker, int threads, boolean avoided, long now) {
    this.worker = worker;
    this.avoided = avoided;
    this.threads = Math.max(1, threads);
    this.pace = worker.slowness(now) / this.threads;
    stats.setId(worker.id);
  }

  /** Whether helpers beat it though it had no other work, as when its host takes its cores. */
  boolean wasOvertaken() {
    return wasOverdue && !worker.busy && stats.getResults() < stats.getTasks();
  }

  boolean isSound() {
    return worker.canHelp() && !avoided;
  }

  /** Whether it is sound, and has nothing of any superstep left. */
  boolean isIdle() {
    return worker.isIdle() && !avoided;
  }

  /** A copy is tried only after those with less. It is 0 for a sound worker. */
  int distrust() {
    return (avoided ? 2 : 0) + (worker.suspect ? 1 : 0);
  }

  /**
   * {@link #nanosPerCost} for a worker of median speed, if this one is as slow as it usually is.
   */
  double nanosPerCostAtMedianSpeed() {
    return nanosPerCost() / (pace * threads);
  }

  void measure(long cost, long nanos) {
    measuredTasks++;
    measuredNanos += nanos;
    measuredCost += cost;
    sumOfLogs += cost * Math.log((double) Math.max(1, nanos) / cost);
  }

  /** Pauses count here. It is 0 if no task has ended. */
  double meanNanosPerCost() {
    return measuredTasks == 0 ? 0 : (double) measuredNanos / measuredCost;
  }

  /** What each thread has left, and the task, whose chunks take one each however many are idle. */
  double costUntilEndOf(Slot slot) {
    return load / pace / threads + (double) slot.cost / Math.min(threads, slot.size);
  }

  /**
   * A geometric mean, which one task that met a pause hardly moves, weighted so that tiny chunks'
   * fixed costs don't either; 0 if no task has ended.
   */
  double nanosPerCost() {
    return measuredTasks == 0 ? 0 : Math.exp(sumOfLogs / measuredCost);
  }
}
