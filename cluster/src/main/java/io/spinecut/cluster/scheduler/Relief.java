package io.spinecut.cluster.scheduler;

import java.util.Comparator;
import java.util.List;

/**
 * Judges which of a late worker's tasks others should take over, so that a superstep doesn't wait
 * for the machine that happens to be slowest this time. Idle workers help a lone query at once. In
 * a line of queries workers are always somewhat apart, and only one that lags is helped, but then
 * by any that has done its own part: the older query's tasks go first there too.
 */
final class Relief {
  /**
   * A helper takes on what it can do in this share of the time left. Its caches are cold, and
   * others will soon be idle too.
   */
  private static final double SHARE_OF_TIME_LEFT = 0.6;

  private final HedgeBudget budget;

  Relief(HedgeBudget budget) {
    this.budget = budget;
  }

  /**
   * The calls that could be helped now, the one that will end last first.
   *
   * @param alone whether the coordinator runs no other superstep
   */
  List<Call> lateCalls(SuperstepRun run, boolean alone, long now) {
    long handover = run.handoverNanos();
    boolean idleHands =
        alone && !run.isMerged() && run.shares.values().stream().anyMatch(each -> each.isIdle());
    return run.open.stream()
        .filter(call -> call.first && call.doneCost > 0)
        .filter(call -> (idleHands && !call.share.worker.busy) || call.lags(now))
        .filter(call -> nanosToDo(call, call.awaitedCost, now) > handover)
        .sorted(Comparator.comparingDouble(call -> -nanosToDo(call, call.awaitedCost, now)))
        .toList();
  }

  /**
   * The copy that should take the task over, or -1. If there is one, it is paid for.
   *
   * @param ownCost of the call's tasks that nobody has taken, with this one
   */
  int helper(Call call, Slot slot, long ownCost, long now) {
    int best = -1;
    double soonest =
        SHARE_OF_TIME_LEFT * (nanosToDo(call, ownCost, now) - call.run.handoverNanos());
    for (int copy = 0; copy < slot.copies.length; copy++) {
      Share share = slot.copies[copy];
      boolean free = call.lags(now) ? share.isDone() : share.isIdle();
      if (free && slot.attempts[copy] == null) {
        Share sample = share.measuredTasks > 0 ? share : call.share;
        double nanos = share.costUntilEndOf(slot) * sample.meanNanosPerCost();
        if (nanos < soonest) {
          best = copy;
          soonest = nanos;
        }
      }
    }
    return best >= 0 && budget.spend(call.run.slots.length, false) ? best : -1;
  }

  /** By its tasks' own times, since a wait in line says nothing about its speed. */
  private static double nanosToDo(Call call, long cost, long now) {
    return call.nanosToDo(cost * call.share.meanNanosPerCost() / call.share.threads, now);
  }
}
