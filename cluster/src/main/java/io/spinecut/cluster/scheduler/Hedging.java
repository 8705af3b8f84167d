package io.spinecut.cluster.scheduler;

import io.spinecut.cluster.scheduler.Call.Lateness;

/**
 * Decides which tasks also go to another copy. There is one rule: a task goes to the copy that
 * would end it clearly sooner than its own worker. How late its call is says only who may be asked:
 * idle workers if it is behind, any that keep up if it is slow, and anyone if it is silent.
 *
 * <p>journal/hedging.md has the reasons for the numbers.
 */
final class Hedging {
  /** With this many calls open, slowness is queueing, and hedges would only add to it. */
  private static final long BACKLOG_BATCH_NANOS = 4_000 * Scheduler.NANOS_PER_BATCH;

  private static final long LONG_LINE_NANOS = 1_000_000_000;

  /** A worker's pause is to cost a query less than a second. */
  private static final long MOST_BEARABLE_NANOS = 800_000_000;

  private static final int FEW_RUNNING = 4;

  /** A call is overdue after this many times the median one's time, if most have ended. */
  private static final double PATIENCE = 1.2;

  /** The same where most wait for their disks. A helper would only begin to wait for its own. */
  private static final double COLD_PATIENCE = 2;

  /** About so many of a cold call's next tasks are being read for, and may end at any moment. */
  private static final int READ_TOGETHER = 4;

  /** Tasks that take this many times their worker's usual time are not just sharing their cores. */
  private static final double SICK_FACTOR = 3;

  /**
   * No worker is this many times slower than another, so such a call has lost its place in line.
   */
  private static final int FAR_BEHIND = 8;

  private static final int LEAST_SAMPLE = 3;

  /** A background task is taken for stuck after this many times {@link HedgePolicy#giveUp}. */
  private static final int STUCK_IN_BACKGROUND = 12;

  /**
   * A helper takes on what it can do in this share of the time left. Its caches are cold, and
   * others will soon be idle too.
   */
  private static final double SHARE_OF_TIME_LEFT = 0.6;

  private final HedgePolicy policy;
  private final HedgeBudget budget;
  private final HedgeBudget reliefBudget;

  /** The usual time between a call's batches. It grows when the whole cluster is starved. */
  private long usualGapNanos;

  Hedging(HedgePolicy policy) {
    this.policy = policy;
    this.budget = new HedgeBudget(policy.budget());
    this.reliefBudget = new HedgeBudget(policy.reliefBudget());
  }

  void earn(int tasks) {
    budget.earn(tasks);
    reliefBudget.earn(tasks);
  }

  void fadeDebts(long nanos) {
    budget.fade(nanos);
    reliefBudget.fade(nanos);
  }

  /** A batch has come. */
  void heard(Call call, long now) {
    long gap = Math.min(call.silentNanos(now), policy.lost().toNanos());
    usualGapNanos += (gap - usualGapNanos) / 64;
    call.share.worker.heard(gap, now);
    call.heardNanos = now;
    call.everHeard = true;
  }

  /** {@code running} is how many supersteps the coordinator has. */
  Lateness judge(Call call, int running, long now) {
    long silence = call.silentNanos(now);
    long usual = Math.max(usualGapNanos, call.batchNanos());
    // While its link moves, its request or its batches may be waiting behind other calls'.
    if (Math.min(now - call.heardNanos, call.share.worker.stillNanos(now))
        > policy.giveUp().toNanos()) {
      return Lateness.HOPELESS;
    }
    if (call.run.job.background) {
      return judgeInBackground(call, silence);
    }
    boolean matters =
        silence > bearableSilence(call, now - silence)
            && silence > policy.silent().toNanos()
            && silence > Math.min(2 * call.run.usualPauseNanos(now), MOST_BEARABLE_NANOS);
    if (matters && silence > Math.max(policy.lost().toNanos(), 8 * usual)) {
      return Lateness.LOST;
    }
    if (matters && silence > 4 * usual && silence > 1.5 * call.share.worker.longestGapNanos(now)) {
      return Lateness.SILENT;
    }
    if (waitsLikeTheOthers(call, now)) {
      return Lateness.ON_TIME;
    }
    if (call.batchNanos() <= BACKLOG_BATCH_NANOS && isSlow(call, now)) {
      return Lateness.SLOW;
    }
    return isBehind(call, running, now) ? Lateness.BEHIND : Lateness.ON_TIME;
  }

  /** Its tasks stand still whenever queries run, and only a failure is worth their repeating. */
  private Lateness judgeInBackground(Call call, long silence) {
    long patience = policy.giveUp().toNanos();
    if (silence > patience / 2) {
      return Lateness.LOST;
    }
    return call.stalledNanos > STUCK_IN_BACKGROUND * patience ? Lateness.SLOW : Lateness.ON_TIME;
  }

  /**
   * A pause adds little to a call that has long been in line. Hedges for silence need no budget, so
   * each pause would otherwise send that worker's whole line to the others.
   */
  private long bearableSilence(Call call, long silentSince) {
    long waited = silentSince - call.sentNanos;
    return call.share.worker.busy && waited > LONG_LINE_NANOS
        ? Math.min(waited / 4, MOST_BEARABLE_NANOS)
        : 0;
  }

  private boolean waitsLikeTheOthers(Call call, long now) {
    SuperstepRun.Median median = call.run.median;
    if (call.run.fetches() && median == null) {
      // Its tasks wait for the same holders wherever they run.
      return call.stalledNanos < policy.giveUp().toNanos();
    }
    double done = Math.min(1, (double) (call.reported + READ_TOGETHER) / call.slots.size());
    return call.share.cold
        && call.run.isCold()
        && !isStalled(call)
        && (median == null || now - call.sentNanos < done * COLD_PATIENCE * median.callNanos());
  }

  private boolean isStalled(Call call) {
    return call.stalledNanos > policy.stalled().toNanos();
  }

  private boolean isSlow(Call call, long now) {
    SuperstepRun.Median median = call.run.median;
    if (median == null) {
      return isStalled(call);
    }
    boolean sick =
        call.share.measuredTasks >= LEAST_SAMPLE
            && call.share.nanosPerCostAtMedianSpeed() > SICK_FACTOR * median.taskNanosPerCost();
    return (sick || isStalled(call))
        && now - call.sentNanos + nanosToDo(call, call.awaitedCost, now)
            > policy.slowFactor() * median.callNanos() + policy.slowMargin().toNanos();
  }

  private boolean isBehind(Call call, int running, long now) {
    SuperstepRun run = call.run;
    boolean costlyToSend = run.superstep.shared().length > Parcels.INLINE_BYTES;
    if (policy.reliefBudget() == 0 || costlyToSend || run.completedFirstCalls == 0) {
      return false;
    }
    boolean inLine = running > 1 || call.share.worker.busy;
    boolean costlyToMerge = run.superstep.mergeable() && run.hasLargeOutputs();
    if (call.first && call.doneCost > 0 && (call.lags(now) || !(inLine || costlyToMerge))) {
      return true;
    }
    // In a backlog, calls seem overdue because their batches wait to be read.
    return (running <= FEW_RUNNING || run.batchNanos == TaskService.BATCH_NANOS)
        && isOverdue(call, now);
  }

  /**
   * Whether it stands in line for a superstep that most workers have ended, or that one has ended
   * in a fraction of the time.
   */
  static boolean needsHurrying(Call call, long now) {
    return call.first
        && !call.hurried
        && call.share.worker.busy
        && !call.run.job.background
        && (isPastMedian(call, now)
            || (now - call.sentNanos) / FAR_BEHIND > call.run.quickestNanos);
  }

  /**
   * Among many workers one is always held up for a moment, by its collector, its host or the
   * network, and in a short superstep no batch has told of it.
   */
  static boolean isOverdue(Call call, long now) {
    SuperstepRun run = call.run;
    SuperstepRun.Median median = run.median;
    if (median == null || run.retried > 0 || call.lags(now)) {
      // Those that stand in for a lost worker have more to do than the median one.
      return call.lags(now);
    }
    long handover = run.handoverNanos();
    if (!call.first) {
      return now - call.sentNanos > median.callNanos() / 2 + 2 * handover;
    }
    double work = call.workNanos(call.awaitedCost);
    boolean aboutToEnd =
        call.doneCost > 0 && work < 2 * handover && now - call.progressNanos < work + handover;
    return run.firstCalls - run.completedFirstCalls <= Math.max(1, run.firstCalls / 4)
        && !run.hasLargeOutputs()
        && isPastMedian(call, now)
        && !aboutToEnd;
  }

  /** A call that is less late has often ended unheard, or would end before any help came. */
  private static boolean isPastMedian(Call call, long now) {
    long margin = call.run.roundNanos() + call.run.handoverNanos();
    return call.run.median instanceof SuperstepRun.Median median
        && now - call.sentNanos > PATIENCE * median.callNanos() + margin;
  }

  /**
   * How long the call will take over this much more. If its next result is late, that may be as
   * long again.
   */
  private static double nanosToDo(Call call, long cost, long now) {
    long since = now - call.progressNanos;
    return Math.max(call.workNanos(cost) - since, (double) (since - call.batchNanos()));
  }

  /**
   * The copy to send a late call's task to, or -1. If there is one, it is paid for.
   *
   * @param costUpTo of the call's tasks that nobody else has taken, up to and with this one
   */
  int helper(Call call, Slot slot, long costUpTo, long now) {
    Lateness lateness = slot.lateness();
    int helper =
        lateness.compareTo(Lateness.SILENT) >= 0 || call.stalledNanos > policy.giveUp().toNanos()
            ? anyOther(call, slot, now)
            : soonest(call, slot, costUpTo, now);
    return helper >= 0 && pay(lateness, call.run) ? helper : -1;
  }

  private int anyOther(Call call, Slot slot, long now) {
    int best = slot.bestUntried();
    if (best < 0 || slot.copies[best].distrust() == 0) {
      return best;
    }
    // A suspect may be back by now, but is worth a try only when the alternative is to give up.
    Lateness lateness = slot.lateness();
    boolean lastResort =
        lateness == Lateness.HOPELESS
            || (lateness == Lateness.LOST && call.silentNanos(now) > policy.giveUp().toNanos() / 4);
    return (slot.copies[best].worker.suspect ? lastResort : lateness != Lateness.SILENT)
        ? best
        : -1;
  }

  private static int soonest(Call call, Slot slot, long costUpTo, long now) {
    SuperstepRun run = call.run;
    SuperstepRun.Median median = run.median;
    double limit = SHARE_OF_TIME_LEFT * (nanosToDo(call, costUpTo, now) - run.handoverNanos());
    // Nothing says when an overdue call will end, so a helper takes a little and comes back.
    double portion = median != null && isOverdue(call, now) ? median.callNanos() / 4.0 : 0;
    int best = -1;
    for (int copy = 0; copy < slot.copies.length; copy++) {
      Share share = slot.copies[copy];
      double nanosPerCost =
          share.measuredTasks > 0 || median == null
              ? share.meanNanosPerCost()
              : median.taskNanosPerCost();
      if (mayAsk(share, call, now)
          && slot.attempts[copy] == null
          && ((share.costUntilEndOf(slot) + slot.readingCost(copy)) * nanosPerCost < limit
              || (portion > 0
                  && (share.load / share.pace / share.threads + slot.readingCost(copy))
                          * nanosPerCost
                      < portion))
          && (best < 0 || slot.isBetter(copy, best))) {
        best = copy;
      }
    }
    return best;
  }

  private static boolean mayAsk(Share helper, Call call, long now) {
    if (!helper.isSound()) {
      // Workers that are warming up have each compiled other code so far.
      return helper.distrust() == 0 && call.share.worker.isWarming() && call.lags(now);
    }
    if (call.lateness == Lateness.SLOW) {
      // In a long line, tasks are slow because every core is shared, and moving them adds reads.
      return helper.openCalls == 0
          || now - call.run.startNanos < LONG_LINE_NANOS
          || !helper.worker.busy;
    }
    return helper.isIdle() || (call.lags(now) && helper.openCalls == 0);
  }

  /**
   * The tasks of a few silent workers need no budget: they are so small a share of the work, and
   * each query in line needs them at once.
   */
  private boolean pay(Lateness lateness, SuperstepRun run) {
    return switch (lateness) {
      case ON_TIME -> false;
      case BEHIND -> reliefBudget.spend(run.slots.length, false);
      case SLOW -> budget.spend(run.slots.length, false);
      case SILENT -> run.fewAreSuspect || budget.spend(run.slots.length, true);
      case LOST, HOPELESS -> true;
    };
  }
}
