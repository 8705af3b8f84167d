package io.spinecut.cluster.scheduler;

import io.spinecut.query.model.Superstep;
import java.util.ArrayList;
import java.util.List;

/** One request to one worker, carrying many tasks of one superstep. */
public final class Call {
  /** From best to worst; see {@link HedgePolicy}. */
  enum Lateness {
    ON_TIME,
    /** It is sound, but others have ended their share. */
    BEHIND,
    /** Its tasks themselves are slow or stuck. */
    SLOW,
    SILENT,
    LOST,
    HOPELESS
  }

  /** A call lags once it has been open for this many times the median call's time, and a margin. */
  private static final double LAG_FACTOR = 1.25;

  private static final long LAG_MARGIN_NANOS = 40_000_000;

  final SuperstepRun run;
  final Share share;
  final boolean first;
  final List<Slot> slots = new ArrayList<>();

  /** Whether it has a task that was lost with another worker, or that another is silent about. */
  boolean followsALoss;

  boolean everHeard;
  boolean hurried;

  private final long boot;

  /** {@link WorkerState#answers} when its connection broke, or -1. */
  private long answersAtBreak = -1;

  long sentNanos;
  long heardNanos;

  /** Silence before this time was the coordinator's own. */
  long excusedNanos;

  long progressNanos;
  long stalledNanos;
  Lateness lateness = Lateness.ON_TIME;

  /** Attempts whose result is still of use. The call is closed at zero. */
  int awaited;

  int reported;
  int relieved;
  long awaitedCost;
  long doneCost;

  Call(SuperstepRun run, Share share, boolean first, long now) {
    this.run = run;
    this.share = share;
    this.first = first;
    boot = share.worker.boot;
    sentNanos = now;
    heardNanos = now;
    excusedNanos = now;
    progressNanos = now;
  }

  /** Makes this call the attempt at the task on that copy. */
  void add(Slot slot, int copy) {
    slots.add(slot);
    slot.countLosses();
    followsALoss |= !first && slot.hasLoss();
    awaited++;
    awaitedCost += slot.cost;
    share.load = slot.finishOn(share);
    slot.attempts[copy] = this;
  }

  void breakOff() {
    answersAtBreak = share.worker.answers;
  }

  /** Whether only its connection broke, since the same process has answered a ping afterwards. */
  boolean isOutlived() {
    return answersAtBreak >= 0
        && share.worker.answers > answersAtBreak
        && share.worker.boot == boot;
  }

  /** Whether its worker was alive after another had died or fallen silent with one of its tasks. */
  boolean cameInTurn() {
    return everHeard && followsALoss;
  }

  /** How long neither this call nor any other has heard from the worker. */
  long silentNanos(long now) {
    return Math.min(now - Math.max(heardNanos, excusedNanos), share.worker.silentNanos(now));
  }

  /** Whether it is further behind the others than workers in a line of queries usually are. */
  boolean lags(long now) {
    SuperstepRun.Median median = run.median;
    return median != null && now - sentNanos > LAG_FACTOR * median.callNanos() + LAG_MARGIN_NANOS;
  }

  /** By its tasks' own times, since a wait in line says nothing about its speed. */
  double workNanos(long cost) {
    return cost * share.meanNanosPerCost() / share.threads;
  }

  public String worker() {
    return share.worker.id;
  }

  public Job job() {
    return run.job;
  }

  public Superstep superstep() {
    return run.superstep;
  }

  /** How often the worker is to send a batch. */
  public long batchNanos() {
    return run.batchNanos;
  }

  /** Its slots, in the order in which to start them. */
  public int[] tasks() {
    int[] tasks = new int[slots.size()];
    for (int i = 0; i < tasks.length; i++) {
      tasks[i] = slots.get(i).index;
    }
    return tasks;
  }
}
