package io.spinecut.cluster.scheduler;

import io.spinecut.cluster.scheduler.Call.Lateness;

/** Judges how late a call is, and whether another copy should take one of its tasks. */
final class Hedging {
  /** With this many calls open, slowness is queueing, and hedges would only add to it. */
  private static final long BACKLOG_BATCH_NANOS = 4_000 * Scheduler.NANOS_PER_BATCH;

  /** Tasks that take this many times their worker's usual time are not just sharing their cores. */
  private static final double SICK_FACTOR = 3;

  private static final int LEAST_SAMPLE = 3;

  private final HedgePolicy policy;
  private final HedgeBudget budget;

  /** The usual time between a call's batches. It grows when the whole cluster is starved. */
  private long usualGapNanos;

  Hedging(HedgePolicy policy, HedgeBudget budget) {
    this.policy = policy;
    this.budget = budget;
  }

  /** A batch has come. */
  void heard(Call call, long now) {
    long gap = Math.min(call.silentNanos(now), policy.lost().toNanos());
    usualGapNanos += (gap - usualGapNanos) / 64;
    call.share.worker.heard(gap, now);
    call.heardNanos = now;
    call.everHeard = true;
  }

  Lateness judge(Call call, long now) {
    long silence = call.silentNanos(now);
    long usual = Math.max(usualGapNanos, call.batchNanos());
    if (now - call.heardNanos > policy.giveUp().toNanos()) {
      return Lateness.HOPELESS;
    }
    if (silence > Math.max(policy.lost().toNanos(), 8 * usual)) {
      return Lateness.LOST;
    }
    if (silence > Math.max(policy.silent().toNanos(), 4 * usual)
        && silence > 1.5 * call.share.worker.longestGapNanos(now)) {
      return Lateness.SILENT;
    }
    return call.batchNanos() > BACKLOG_BATCH_NANOS ? Lateness.ON_TIME : judgePace(call, now);
  }

  private Lateness judgePace(Call call, long now) {
    boolean stalled = call.stalledNanos > policy.stalled().toNanos();
    SuperstepRun.Median median = call.run.median;
    if (median == null) {
      return stalled ? Lateness.SLOW : Lateness.ON_TIME;
    }
    double projected = now - call.sentNanos + nanosToDo(call, call.awaitedCost, now);
    double late = policy.slowFactor() * median.callNanos() + policy.slowMargin().toNanos();
    boolean sick =
        call.share.measuredTasks >= LEAST_SAMPLE
            && call.share.nanosPerCostAtMedianSpeed() > SICK_FACTOR * median.taskNanosPerCost();
    return (stalled || sick) && projected > late ? Lateness.SLOW : Lateness.ON_TIME;
  }

  /** How long the call will take over this much more. */
  private static double nanosToDo(Call call, long cost, long now) {
    // Results come in batches, so the rate is taken as of the latest one that had any.
    double atItsRate =
        call.doneCost == 0
            ? 0
            : (double) (call.progressNanos - call.sentNanos) * cost / call.doneCost;
    return call.nanosToDo(atItsRate, now);
  }

  /**
   * Whether to send a late task to {@code helper} too. If so, it is paid for.
   *
   * @param costUpTo of the call's tasks that nobody else has taken, up to and with this one
   * @param isolated whether few workers are silent. Their tasks then need no budget: they are so
   *     small a share of the work, and each query in line needs them at once
   */
  boolean allows(Call call, Slot slot, Share helper, long costUpTo, boolean isolated, long now) {
    Lateness lateness = slot.lateness();
    if (helper.worker.suspect) {
      // It may be back by now, but is worth a try only when the alternative is to give up.
      return lateness.compareTo(Lateness.LOST) >= 0
          && (lateness == Lateness.HOPELESS
              || call.silentNanos(now) > policy.giveUp().toNanos() / 4);
    }
    if (helper.avoided) {
      return lateness.compareTo(Lateness.LOST) >= 0
          || call.stalledNanos > policy.giveUp().toNanos();
    }
    int tasks = call.run.slots.length;
    return switch (lateness) {
      case ON_TIME -> false;
      case SLOW -> isSooner(call, slot, helper, costUpTo, now) && budget.spend(tasks, false);
      case SILENT -> isolated || budget.spend(tasks, true);
      case LOST, HOPELESS -> true;
    };
  }

  /** Whether the helper would end the task clearly before the call's own worker. */
  private boolean isSooner(Call call, Slot slot, Share helper, long costUpTo, long now) {
    SuperstepRun.Median median = call.run.median;
    double nanosPerCost =
        helper.measuredTasks > 0 || median == null
            ? helper.nanosPerCost()
            : median.taskNanosPerCost();
    return helper.costUntilEndOf(slot) * nanosPerCost + policy.slowMargin().toNanos() / 2.0
        < nanosToDo(call, costUpTo, now);
  }
}
