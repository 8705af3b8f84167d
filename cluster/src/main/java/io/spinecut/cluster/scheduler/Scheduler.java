package io.spinecut.cluster.scheduler;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.spinecut.cluster.scheduler.Call.Lateness;
import io.spinecut.cluster.scheduler.proto.SuperstepStats;
import io.spinecut.query.model.Superstep;
import io.spinecut.tree.error.SpinecutException;
import io.spinecut.tree.error.SpinecutException.Kind;
import io.spinecut.tree.memory.Heap;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;

/**
 * Decides which copy runs each task, for all the queries of one coordinator.
 *
 * <p>A task is a pure function, so the only rule for correctness is that the first outcome fills
 * the task's slot and later ones are dropped. Everything else is about time. A task whose attempts
 * have all broken goes to another copy at once, and one whose attempts are all late is hedged to
 * another. Workers send a batch every few milliseconds, so a paused one gives itself away by its
 * silence within the query; no failure detector is asked.
 *
 * <p>This is a deterministic state machine. It has no thread, and its caller makes one call at a
 * time.
 */
public final class Scheduler {
  /** How often {@link #tick} is due while any superstep runs. */
  public static final long TICK_NANOS = 2_000_000;

  /** With this long between ticks, the coordinator itself has stood still. */
  private static final long STANDSTILL_NANOS = 20_000_000;

  /** Batches are spaced so that all open calls together send one in this time, 25,000 a second. */
  static final long NANOS_PER_BATCH = 40_000;

  /**
   * Most calls of a backlog only wait, but every worker of one superstep sends batches. More than
   * about 5,000 a second would hold up its last results.
   */
  private static final long NANOS_PER_WORKER = 200_000;

  /** A coordinator with fewer cores asks for fewer batches, in proportion. */
  private static final int CORES_FOR_ALL_BATCHES = 8;

  private static final int REMEMBERED_VERSIONS = 64;
  private static final long LONGEST_BATCH_NANOS = 400_000_000;

  private final LongSupplier clock;
  private final Network network;
  private final HedgePolicy policy;
  private final long nanosPerBatch;
  private final Hedging hedging;
  private final Cache<String, WarmCopies> warmCopies =
      Caffeine.newBuilder().maximumSize(REMEMBERED_VERSIONS).executor(Runnable::run).build();
  private final Map<String, WorkerState> workers = new ConcurrentHashMap<>();
  private final Set<SuperstepRun> running = new LinkedHashSet<>();
  private final Map<Share, Call> unsent = new LinkedHashMap<>();
  private long tickNanos;

  /** {@code clock} gives monotonic nanoseconds. */
  public Scheduler(LongSupplier clock, Network network, HedgePolicy policy) {
    this(clock, network, policy, CORES_FOR_ALL_BATCHES);
  }

  Scheduler(LongSupplier clock, Network network, HedgePolicy policy, int cores) {
    this.nanosPerBatch = Math.max(NANOS_PER_BATCH, NANOS_PER_BATCH * CORES_FOR_ALL_BATCHES / cores);
    this.clock = clock;
    this.network = network;
    this.policy = policy;
    this.hedging = new Hedging(policy);
    this.tickNanos = clock.getAsLong();
  }

  /** Chooses each task's worker. Unlike the other methods, any thread may call it at any time. */
  public SuperstepRun assign(Job job, Superstep superstep) {
    WarmCopies warm = warmCopies.get(job.locations().upload(), _ -> new WarmCopies());
    return Assignment.of(job, superstep, this::worker, warm, clock.getAsLong());
  }

  /** Sends each worker one call with all the tasks that it was assigned. */
  public SuperstepRun start(SuperstepRun run) {
    if (run.result().isDone()) {
      return run;
    }
    long now = clock.getAsLong();
    if (running.isEmpty()) {
      fadeDebts(now);
    }
    run.batchNanos = batchNanos(run);
    running.add(run);
    hedging.earn(run.job.background ? 0 : run.slots.length);
    for (Share share : run.shares.values()) {
      Call call = share.firstCall;
      if (call != null) {
        excuse(call, now - run.startNanos, now);
        unsent.put(share, call);
      }
    }
    settle(run, now);
    return run;
  }

  /** A batch came, perhaps empty. Repeats, and batches of calls that are over, are harmless. */
  public void received(Call call, Batch batch) {
    long now = clock.getAsLong();
    SuperstepRun run = call.run;
    call.share.worker.suspect = false;
    if (!run.job.background) {
      call.share.worker.busy = batch.busy();
    }
    if (!call.everHeard || !batch.outcomes().isEmpty()) {
      call.share.worker.moved(now);
    }
    hedging.heard(call, now);
    if (!run.open.contains(call)) {
      return;
    }
    call.stalledNanos = batch.stalledNanos();
    run.noteDisk(call.share, batch.cold(), now);
    call.reported += batch.outcomes().size();
    for (Outcome outcome : batch.outcomes()) {
      call.progressNanos = now;
      Slot slot = run.slots[outcome.slot()];
      int copy = slot.awaitedCopy(call);
      if (copy < 0 || run.result().isDone()) {
        continue;
      }
      if (outcome instanceof Outcome.Failed failed && failed.error().kind() != Kind.INVALID) {
        broke(call, slot, copy, failed.error(), now);
      } else {
        fill(call, slot, outcome, now);
      }
    }
    if (call.awaited == 0
        && !run.result().isDone()
        && run.hasRested(now)
        && now - tickNanos <= STANDSTILL_NANOS) {
      judge(run, now);
      hedge(run, now);
    }
    settle(run, now);
  }

  /** Something that is no open call's batch has crossed the link to this worker. */
  void moved(String worker) {
    long now = clock.getAsLong();
    worker(worker).moved(now);
    worker(worker).heard(0, now);
  }

  /** How long no request, result or part of one has crossed the link to this worker. */
  long stillNanos(String worker) {
    return worker(worker).stillNanos(clock.getAsLong());
  }

  /** The call is over. Whatever it has not returned goes to other copies at once. */
  public void ended(Call call, SpinecutException cause) {
    if (!call.run.open.contains(call)) {
      return;
    }
    long now = clock.getAsLong();
    call.reported = call.slots.size();
    if (Heap.isTooLarge(cause)) {
      abandon(call.run, cause);
      return;
    }
    if (Failures.isBreak(cause)) {
      call.breakOff();
    }
    call.share.worker.suspect = true;
    for (Slot slot : call.slots) {
      int copy = slot.awaitedCopy(call);
      if (copy >= 0 && !call.run.result().isDone()) {
        if (cause.code().equals(Failures.WORKER_CRASHED)) {
          slot.blame();
        }
        broke(call, slot, copy, cause, now);
      }
    }
    settle(call.run, now);
  }

  /** Hedges what is late, and finds work for idle workers. */
  public void tick() {
    long now = clock.getAsLong();
    long gap = now - tickNanos;
    fadeDebts(now);
    if (gap > STANDSTILL_NANOS) {
      running.forEach(run -> run.open.forEach(call -> excuse(call, gap, now)));
    }
    List<SuperstepRun> runs = running.stream().filter(run -> run.isDueForJudging(now)).toList();
    runs.forEach(run -> judge(run, now));
    for (SuperstepRun run : runs) {
      hedge(run, now);
      settle(run, now);
    }
  }

  /** Ends the superstep with this error, unless it has ended, and cancels its calls. */
  public void abandon(SuperstepRun run, SpinecutException reason) {
    if (!run.result().isDone()) {
      long now = clock.getAsLong();
      run.fail(reason, now);
      settle(run, now);
    }
  }

  /** News from heartbeats. No task waits for it while it has a copy left to try. */
  public void setReachable(String worker, boolean reachable) {
    worker(worker).suspect = !reachable;
    if (reachable) {
      worker(worker).answered(clock.getAsLong());
    }
  }

  /** Tells a worker that has started again from one whose connection broke. */
  public void setBoot(String worker, long boot) {
    worker(worker).setBoot(boot, clock.getAsLong());
  }

  /** A worker that is warming up gets tasks only where no other copy is warm or further along. */
  public void setWarming(String worker, boolean warming) {
    long now = clock.getAsLong();
    WorkerState state = worker(worker);
    boolean isFirstWarm =
        state.isWarming() && !warming && workers.values().stream().noneMatch(WorkerState::canHelp);
    state.setWarming(warming, now);
    if (isFirstWarm) {
      // It would otherwise get every task that it has a copy for.
      workers.values().forEach(other -> other.catchUpWith(state, now));
    }
  }

  public boolean isSuspect(String worker) {
    WorkerState state = workers.get(worker);
    return state != null && state.suspect;
  }

  /** Whether it is neither suspect nor warming up. */
  public boolean canHelp(String worker) {
    WorkerState state = workers.get(worker);
    return state == null || state.canHelp();
  }

  public boolean isIdle() {
    return running.isEmpty();
  }

  public SuperstepStats stats(SuperstepRun run) {
    return run.stats(clock.getAsLong());
  }

  /**
   * At a fixed pace, a backlog of queries on many workers would bury the coordinator in batches.
   */
  private long batchNanos(SuperstepRun starting) {
    long calls = starting.firstCalls;
    for (SuperstepRun run : running) {
      calls += run.open.size();
    }
    long least =
        Math.clamp(
            starting.firstCalls * NANOS_PER_WORKER,
            TaskService.BATCH_NANOS,
            TaskService.VOUCHING_BATCH_NANOS);
    return Math.clamp(calls * nanosPerBatch, least, LONGEST_BATCH_NANOS);
  }

  private void fadeDebts(long now) {
    hedging.fadeDebts(now - tickNanos);
    tickNanos = now;
  }

  private WorkerState worker(String id) {
    return workers.computeIfAbsent(id, WorkerState::new);
  }

  /** Adds the task to the next call to that copy, and returns the worker's counters. */
  private SuperstepStats.Worker.Builder attempt(SuperstepRun run, Slot slot, int copy, long now) {
    Share share = slot.copies[copy];
    unsent.computeIfAbsent(share, _ -> new Call(run, share, false, now)).add(slot, copy);
    return share.stats;
  }

  private void fill(Call call, Slot slot, Outcome outcome, long now) {
    SuperstepRun run = call.run;
    Share share = call.share;
    call.doneCost += slot.cost;
    share.stats.setResults(share.stats.getResults() + 1);
    if (outcome instanceof Outcome.Output output) {
      run.summaryBytes += slot.inputBytes + output.bytes().length;
      run.largestOutputBytes = Math.max(run.largestOutputBytes, output.unmergedBytes() / slot.size);
      share.measure(slot.cost, output.nanos());
    }
    for (int copy = 0; copy < slot.copies.length; copy++) {
      Call awaited = slot.awaited(copy);
      if (awaited != null) {
        release(awaited, slot, now);
      }
    }
    slot.outcome = run.keep(outcome, now);
    run.filled++;
    run.job.setLastWorker(slot.chunk, share.worker);
    run.warmCopies.add(slot.chunk, share.worker);
    if (call.first && call.awaited == 0) {
      run.completedFirstCalls++;
      if (2L * call.slots.size() * run.firstCalls >= run.slots.length) {
        run.quickestNanos = Math.min(run.quickestNanos, now - call.sentNanos);
      }
      if (run.median == null && 2 * run.completedFirstCalls >= run.firstCalls) {
        run.median = SuperstepRun.Median.of(call, now);
      }
    }
  }

  private void broke(Call call, Slot slot, int copy, SpinecutException cause, long now) {
    slot.fail(copy, cause);
    call.share.stats.setFailures(call.share.stats.getFailures() + 1);
    release(call, slot, now);
    if (slot.lateness().compareTo(Lateness.SLOW) < 0 || slot.isInDoubt(now)) {
      return;
    }
    int next = slot.bestUntried();
    if (next >= 0) {
      SuperstepStats.Worker.Builder stats = attempt(call.run, slot, next, now);
      stats.setRetries(stats.getRetries() + 1);
      call.run.retried++;
    } else if (slot.lateness() == Lateness.HOPELESS) {
      call.run.giveUpOn(slot, policy.giveUp(), now);
    }
  }

  /** The call's attempt at this task is no longer awaited. */
  private void release(Call call, Slot slot, long now) {
    call.awaitedCost -= slot.cost;
    call.share.load -= slot.cost * call.share.pace;
    if (--call.awaited == 0) {
      close(call, now);
    }
  }

  private void close(Call call, long now) {
    call.share.stats.setNanos(now - call.run.startNanos);
    if (call.run.open.remove(call)) {
      call.share.openCalls--;
      call.share.worker.openCalls -= call.run.job.background ? 0 : 1;
      if (call.reported == 0) {
        // It was not merely late.
        call.run.relieved -= call.relieved;
        call.run.hedged += call.relieved;
      }
      if (call.reported < call.slots.size()) {
        // Others did its work before its silence could be judged. A ping soon clears a sound one.
        call.share.worker.suspect |= call.silentNanos(now) > 2 * call.batchNanos();
        network.cancel(call);
      }
    }
  }

  /** The coordinator itself stood still, so the call's batches may be waiting to be read. */
  private static void excuse(Call call, long gap, long now) {
    call.excusedNanos = Math.min(now, now - call.silentNanos(now) + gap);
    call.heardNanos = Math.min(now, call.heardNanos + gap);
    call.progressNanos = Math.min(now, call.progressNanos + gap);
    call.sentNanos = Math.min(now, call.sentNanos + gap);
  }

  private void judge(SuperstepRun run, long now) {
    run.judgedNanos = now;
    run.open.forEach(call -> call.lateness = hedging.judge(call, running.size(), now));
    run.excuseMassSilence();
    for (Call call : run.open) {
      call.share.wasSlow |= call.lateness == Lateness.SLOW;
      call.share.worker.suspect |= call.lateness.compareTo(Lateness.SILENT) >= 0;
    }
    run.countSuspects();
  }

  private void hedge(SuperstepRun run, long now) {
    for (Call call : run.open) {
      if (Hedging.needsHurrying(call, now)) {
        call.hurried = true;
        network.hurry(call);
      }
      if (call.lateness != Lateness.ON_TIME && !run.result().isDone()) {
        hedge(call, now);
      }
    }
  }

  /** Starts from the call's last task, so that a late worker and its helpers meet in the middle. */
  private void hedge(Call call, long now) {
    SuperstepRun run = call.run;
    // A task with several attempts is judged by the most promising.
    List<Slot> late =
        call.slots.stream()
            .filter(slot -> slot.outcome == null && slot.lateness() == call.lateness)
            .toList();
    long costUpTo = late.stream().mapToLong(slot -> slot.cost).sum();
    List<Integer> taken = new ArrayList<>();
    for (Slot slot : late.reversed()) {
      if (call.lateness == Lateness.HOPELESS && slot.bestUntried() < 0) {
        run.giveUpOn(slot, policy.giveUp(), now);
        return;
      }
      int helper = slot.isInDoubt(now) ? -1 : hedging.helper(call, slot, costUpTo, now);
      if (helper >= 0) {
        SuperstepStats.Worker.Builder stats = attempt(run, slot, helper, now);
        stats.setHedges(stats.getHedges() + 1);
        taken.add(slot.index);
        costUpTo -= slot.cost;
      }
    }
    if (taken.isEmpty()) {
      return;
    }
    if (call.lateness == Lateness.BEHIND) {
      run.relieved += taken.size();
      call.relieved += taken.size();
      call.share.wasOverdue |= call.first && Hedging.isOverdue(call, now);
    } else {
      run.hedged += taken.size();
    }
    network.defer(call, taken);
  }

  /** Ends an event: sends the calls that it made, or winds the superstep up. */
  private void settle(SuperstepRun run, long now) {
    if (!run.result().isDone() && run.filled == run.slots.length) {
      if (policy.learnsSpeeds() && !run.job.background) {
        run.learnSpeeds(now);
      }
      run.complete(now);
    }
    if (run.result().isDone()) {
      new ArrayList<>(run.open).forEach(call -> close(call, now));
      running.remove(run);
    } else {
      for (Call call : unsent.values()) {
        run.open.add(call);
        call.share.openCalls++;
        call.share.worker.openCalls += run.job.background ? 0 : 1;
        network.send(call);
      }
    }
    unsent.clear();
  }
}
