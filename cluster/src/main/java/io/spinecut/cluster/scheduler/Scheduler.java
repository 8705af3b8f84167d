package io.spinecut.cluster.scheduler;

import io.spinecut.cluster.scheduler.Call.Lateness;
import io.spinecut.cluster.scheduler.proto.SuperstepStats;
import io.spinecut.query.Superstep;
import io.spinecut.tree.SpinecutException;
import io.spinecut.tree.SpinecutException.Kind;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;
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
  public static final long TICK_NANOS = 5_000_000;

  /** Batches are spaced so that all open calls together send one in this time, 25,000 a second. */
  static final long NANOS_PER_BATCH = 40_000;

  private static final long LONGEST_BATCH_NANOS = 400_000_000;

  private static final double FIRST_SLACK = 0.03;

  /** Moving a task in a later superstep also loses what the worker kept from the earlier ones. */
  private static final double LATER_SLACK = 0.25;

  private final LongSupplier clock;
  private final Network network;
  private final HedgePolicy policy;
  private final HedgeBudget budget;
  private final Hedging hedging;
  private final Map<String, WorkerState> workers = new HashMap<>();
  private final Set<SuperstepRun> running = new LinkedHashSet<>();
  private final Map<Share, Call> unsent = new LinkedHashMap<>();
  private long tickNanos;

  /** {@code clock} gives monotonic nanoseconds. */
  public Scheduler(LongSupplier clock, Network network, HedgePolicy policy) {
    this.clock = clock;
    this.network = network;
    this.policy = policy;
    this.budget = new HedgeBudget(policy.budget());
    this.hedging = new Hedging(policy, budget);
    this.tickNanos = clock.getAsLong();
  }

  /** Sends each worker one call with all of its tasks. */
  public SuperstepRun start(Job job, Superstep superstep) {
    long now = clock.getAsLong();
    if (running.isEmpty()) {
      budget.fade(now - tickNanos);
      tickNanos = now;
    }
    SuperstepRun run = new SuperstepRun(job, superstep, now);
    var copiesByHolders = new IdentityHashMap<List<Locations.Holder>, Share[]>();
    for (int index = 0; index < run.slots.length; index++) {
      int chunk = superstep.tasks().get(index).chunk();
      Share[] copies =
          copiesByHolders.computeIfAbsent(
              job.locations().holders(chunk), holders -> shares(run, holders, now));
      Slot slot = new Slot(index, chunk, job.locations().cost(chunk), copies);
      slot.prefer(job.lastWorker(chunk));
      if (slot.copies.length == 0) {
        run.fail(outOfReach(slot), now);
        return run;
      }
      run.slots[index] = slot;
    }
    run.batchNanos = batchNanos(run);
    running.add(run);
    budget.earn(run.slots.length);
    Balancer.balance(run.slots, run.shares.values(), job.hasResults() ? LATER_SLACK : FIRST_SLACK);
    for (Slot slot : run.slots) {
      SuperstepStats.Worker.Builder stats = attempt(run, slot, slot.chosen, true, now);
      stats.setTasks(stats.getTasks() + 1);
    }
    run.firstCalls = unsent.size();
    settle(run, now);
    return run;
  }

  /** A batch came, perhaps empty. Repeats, and batches of calls that are over, are harmless. */
  public void received(Call call, Batch batch) {
    long now = clock.getAsLong();
    SuperstepRun run = call.run;
    call.share.worker.suspect = false;
    if (!run.open.contains(call)) {
      return;
    }
    hedging.heard(call, now);
    call.share.busy = batch.busy();
    call.stalledNanos = batch.stalledNanos();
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
    settle(run, now);
  }

  /** The call is over. Whatever it has not returned goes to other copies at once. */
  public void ended(Call call, SpinecutException cause) {
    if (!call.run.open.contains(call)) {
      return;
    }
    long now = clock.getAsLong();
    call.share.worker.suspect = true;
    call.reported = call.slots.size();
    for (Slot slot : call.slots) {
      int copy = slot.awaitedCopy(call);
      if (copy >= 0 && !call.run.result().isDone()) {
        broke(call, slot, copy, cause, now);
      }
    }
    settle(call.run, now);
  }

  /** Hedges what is late. */
  public void tick() {
    long now = clock.getAsLong();
    long gap = now - tickNanos;
    tickNanos = now;
    budget.fade(gap);
    if (gap > 4 * TICK_NANOS) {
      running.forEach(run -> run.open.forEach(call -> excuse(call, gap, now)));
    }
    List<SuperstepRun> runs = running.stream().filter(run -> run.isDueForJudging(now)).toList();
    for (SuperstepRun run : runs) {
      run.judgedNanos = now;
      run.open.forEach(call -> call.lateness = hedging.judge(call, now));
      run.excuseMassSilence();
      for (Call call : run.open) {
        call.share.wasSlow |= call.lateness == Lateness.SLOW;
        call.share.worker.suspect |= call.lateness.compareTo(Lateness.SILENT) >= 0;
      }
    }
    for (SuperstepRun run : runs) {
      for (Call call : List.copyOf(run.open)) {
        if (call.lateness != Lateness.ON_TIME && !run.result().isDone()) {
          hedge(call, now);
        }
      }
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

  /** News from heartbeats. It steers new tasks only; no running task waits for it. */
  public void setReachable(String worker, boolean reachable) {
    workers.computeIfAbsent(worker, WorkerState::new).suspect = !reachable;
  }

  public boolean isSuspect(String worker) {
    WorkerState state = workers.get(worker);
    return state != null && state.suspect;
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
    long calls = Math.min(starting.shares.size(), starting.slots.length);
    for (SuperstepRun run : running) {
      calls += run.open.size();
    }
    return Math.clamp(calls * NANOS_PER_BATCH, TaskService.BATCH_NANOS, LONGEST_BATCH_NANOS);
  }

  private Share[] shares(SuperstepRun run, List<Locations.Holder> holders, long now) {
    Share[] copies = new Share[holders.size()];

    for (int copy = 0; copy < copies.length; copy++) {
      Locations.Holder holder = holders.get(copy);
      Share share = run.shares.get(holder.worker());
      if (share == null) {
        WorkerState worker = workers.computeIfAbsent(holder.worker(), WorkerState::new);
        worker.threads = Math.max(1, holder.threads());
        share = new Share(worker, now);
        run.shares.put(worker.id, share);
      }
      copies[copy] = share;
    }
    return copies;
  }

  /** Adds the task to the next call to that copy, and returns the worker's counters. */
  private SuperstepStats.Worker.Builder attempt(
      SuperstepRun run, Slot slot, int copy, boolean first, long now) {
    Share share = slot.copies[copy];
    Call call = unsent.computeIfAbsent(share, _ -> new Call(run, share, first, now));
    call.slots.add(slot);
    call.awaited++;
    call.awaitedCost += slot.cost;
    share.load = slot.finishOn(share);
    slot.attempts[copy] = call;
    return share.stats;
  }

  private void fill(Call call, Slot slot, Outcome outcome, long now) {
    SuperstepRun run = call.run;
    Share share = call.share;
    call.doneCost += slot.cost;
    share.stats.setResults(share.stats.getResults() + 1);
    if (outcome instanceof Outcome.Output output) {
      run.summaryBytes += output.bytes().length;
      run.summaryBytes += run.superstep.tasks().get(slot.index).input().length;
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
    if (call.first && call.awaited == 0) {
      run.completedFirstCalls++;
      if (run.median == null && 2 * run.completedFirstCalls >= run.firstCalls) {
        run.median = SuperstepRun.Median.of(call, now);
      }
    }
  }

  private void broke(Call call, Slot slot, int copy, SpinecutException cause, long now) {
    slot.failures[copy] = cause;
    call.share.stats.setFailures(call.share.stats.getFailures() + 1);
    release(call, slot, now);
    if (slot.lateness() == Lateness.ON_TIME) {
      return;
    }
    int next = slot.bestUntried();
    if (next >= 0) {
      SuperstepStats.Worker.Builder stats = attempt(call.run, slot, next, false, now);
      stats.setRetries(stats.getRetries() + 1);
      call.run.retried++;
    } else if (slot.lateness() == Lateness.HOPELESS) {
      call.run.fail(outOfReach(slot), now);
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
      call.share.worker.openCalls--;
      if (call.reported < call.slots.size()) {
        network.cancel(call);
      }
    }
  }

  /** The coordinator itself stood still, so the call's batches may be waiting to be read. */
  private static void excuse(Call call, long gap, long now) {
    call.heardNanos = Math.min(now, call.heardNanos + gap);
    call.progressNanos = Math.min(now, call.progressNanos + gap);
    call.sentNanos = Math.min(now, call.sentNanos + gap);
  }

  /** Starts from the call's last task, so that a slow worker and its helpers meet in the middle. */
  private void hedge(Call call, long now) {
    SuperstepRun run = call.run;
    List<Slot> late =
        call.slots.stream()
            .filter(slot -> slot.outcome == null && slot.lateness() != Lateness.ON_TIME)
            .toList();
    long costUpTo = late.stream().mapToLong(slot -> slot.cost).sum();
    for (Slot slot : late.reversed()) {
      int next = slot.bestUntried();
      if (next < 0 && slot.lateness() == Lateness.HOPELESS) {
        run.fail(outOfReach(slot), now);
        return;
      }
      if (next >= 0 && hedging.allows(call, slot, slot.copies[next], costUpTo, now)) {
        SuperstepStats.Worker.Builder stats = attempt(run, slot, next, false, now);
        stats.setHedges(stats.getHedges() + 1);
        run.hedged++;
      }
      costUpTo -= slot.cost;
    }
  }

  /** Ends an event: sends the calls that it made, or winds the superstep up. */
  private void settle(SuperstepRun run, long now) {
    if (!run.result().isDone() && run.filled == run.slots.length) {
      if (policy.learnsSpeeds()) {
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
        call.share.worker.openCalls++;
        network.send(call);
      }
    }
    unsent.clear();
  }

  private SpinecutException outOfReach(Slot slot) {
    StringJoiner causes = new StringJoiner("; ").setEmptyValue("no worker holds one");
    boolean allBugs = slot.copies.length > 0;
    boolean allFull = allBugs;
    for (int copy = 0; copy < slot.copies.length; copy++) {
      SpinecutException failure = slot.failures[copy];
      allBugs &= failure != null && failure.kind() == Kind.INTERNAL;
      allFull &= failure != null && failure.kind() == Kind.OVERLOADED;
      causes.add(
          slot.copies[copy].worker.id
              + ": "
              + (failure == null
                  ? "silent for " + policy.giveUp().toMillis() + " ms"
                  : failure.getMessage()));
    }
    if (allFull) {
      return new SpinecutException(
          Kind.OVERLOADED,
          "WORKER_OUT_OF_MEMORY",
          "no worker with chunk " + slot.chunk + " has the memory for its task (" + causes + ")");
    }
    return allBugs
        ? new SpinecutException(
            Kind.INTERNAL, "INTERNAL", "a task on chunk " + slot.chunk + " failed (" + causes + ")")
        : SpinecutException.unavailable(
            "CHUNK_UNAVAILABLE",
            "no copy of chunk " + slot.chunk + " is in reach (" + causes + ")");
  }
}
