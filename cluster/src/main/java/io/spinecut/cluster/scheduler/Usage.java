package io.spinecut.cluster.scheduler;

/**
 * How much of a worker one user has had lately. Each worker keeps its own count, over the calls of
 * all coordinators. Queries are spread over all workers, so the counts agree without being shared.
 */
final class Usage {
  /** A user who has had less than this keeps his place in line, so ordinary queries go in turn. */
  private static final double FREE_NANOS = 1e9;

  /** With this memory, the allowance comes to a tenth of the worker. */
  private static final double FADE_NANOS = 10e9;

  /**
   * Time counts once for each call that the user has waiting, up to this many. One who asks a query
   * at a time thus gets four fifths of the worker beside a flood, and not half.
   */
  private static final int MOST_WEIGHT = 4;

  /** Fading is brought up to date no more often. */
  private static final long STEP_NANOS = 10_000_000;

  /** The user's calls that have tasks to start. */
  int waitingCalls;

  private double nanos;
  private long fadedNanos;

  Usage(long now) {
    fadedNanos = now;
  }

  /** {@code workerNanos} is the time of all the worker's threads. */
  void charge(double workerNanos, long now) {
    fade(now);
    nanos += workerNanos * Math.clamp(waitingCalls, 1, MOST_WEIGHT);
  }

  /** The user with the least goes first. For most it is 0. */
  double excess(long now) {
    fade(now);
    return Math.max(0, nanos - FREE_NANOS);
  }

  boolean isForgotten(long now) {
    fade(now);
    return waitingCalls == 0 && nanos < FREE_NANOS / 100;
  }

  private void fade(long now) {
    if (now - fadedNanos >= STEP_NANOS) {
      nanos *= Math.exp((fadedNanos - now) / FADE_NANOS);
      fadedNanos = now;
    }
  }
}
