package io.spinecut.cluster.scheduler;

/**
 * Judges which tasks to run a second time because their call is overdue. Among many workers one is
 * always held up for a moment, by its collector, its host or the network, and in a short superstep
 * no batch has told of it. So unlike {@link Relief} this projects nothing: once most calls have
 * ended, workers with nothing to do take whatever the others still owe.
 */
final class Backups {
  /** A first call is overdue after this many times the median one's time. */
  private static final double PATIENCE = 1.2;

  /** A helper takes on this share of that time, and comes back for more if it is still wanted. */
  private static final double PORTION = 0.25;

  /** Larger outputs cost more to move and merge twice than a moment's wait is worth. */
  private static final int SMALL_OUTPUT_BYTES = 16 << 10;

  private final HedgeBudget budget;

  Backups(HedgeBudget budget) {
    this.budget = budget;
  }

  boolean isOverdue(Call call, long now) {
    SuperstepRun run = call.run;
    SuperstepRun.Median median = run.median;
    if (median == null || run.retried > 0) {
      // Those that stand in for a lost worker have more to do than the median one.
      return call.lags(now);
    }
    if (!call.first) {
      return now - call.sentNanos > 2 * PORTION * median.callNanos() + 2 * run.handoverNanos();
    }
    return call.lags(now)
        || (run.firstCalls - run.completedFirstCalls <= Math.max(1, run.firstCalls / 4)
            && run.largestOutputBytes < SMALL_OUTPUT_BYTES
            && !run.isMerged()
            && now - call.sentNanos > PATIENCE * median.callNanos()
            && !isAboutToEnd(call, now));
  }

  /** By a batch that is too recent to doubt. */
  private static boolean isAboutToEnd(Call call, long now) {
    long handover = call.run.handoverNanos();
    double work = call.awaitedCost * call.share.meanNanosPerCost() / call.share.threads;
    return call.doneCost > 0 && work < 2 * handover && now - call.progressNanos < work + handover;
  }

  /** The copy that should run a task of an overdue call, or -1. If there is one, it is paid for. */
  int helper(Call call, Slot slot, long now) {
    SuperstepRun.Median median = call.run.median;
    int best = -1;
    for (int copy = 0; copy < slot.copies.length; copy++) {
      Call awaited = slot.awaited(copy);
      if (median == null || (awaited != null && !isOverdue(awaited, now))) {
        return -1;
      }
      Share share = slot.copies[copy];
      if (slot.attempts[copy] == null
          && (call.lags(now) ? share.isDone() : share.isIdle())
          && share.load * median.taskNanosPerCost() < PORTION * median.callNanos()
          && (best < 0 || slot.finishOn(share) < slot.finishOn(slot.copies[best]))) {
        best = copy;
      }
    }
    return best >= 0 && budget.spend(call.run.slots.length, false) ? best : -1;
  }
}
