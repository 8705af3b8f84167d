package io.spinecut.cluster.scheduler;

import io.spinecut.cluster.rpc.RpcErrors;
import io.spinecut.cluster.scheduler.proto.SuperstepStats;
import io.spinecut.query.model.Superstep;
import io.spinecut.query.model.SuperstepExecutor;
import io.spinecut.tree.error.SpinecutException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Runs one query's supersteps on the workers. Other threads may watch it or stop it. */
public final class ClusterExecutor implements SuperstepExecutor.Streaming {
  /** The most that a query's outputs may take while they wait to be merged. */
  static final long MAX_WAITING_BYTES = Runtime.getRuntime().maxMemory() / 8;

  /** So many waves in a row may break off with no result. */
  private static final int MOST_FRUITLESS_WAVES = 20;

  /** A worker that was heard from within this time may only have lost its connection. */
  private static final Duration RECONNECTING = Duration.ofSeconds(3);

  private final Dispatcher dispatcher;
  private final long maxWaitingBytes;
  private final Job job;

  // Guarded by the dispatcher's lock.
  private final List<SuperstepStats> ended = new ArrayList<>();
  private @Nullable SuperstepRun current;
  private @Nullable SpinecutException stopReason;

  // Only the query's thread uses it.
  private int fruitlessWaves;

  ClusterExecutor(Dispatcher dispatcher, Job job, long maxWaitingBytes) {
    this.maxWaitingBytes = maxWaitingBytes;
    this.dispatcher = dispatcher;
    this.job = job;
  }

  /**
   * If the receiver falls too far behind, the tasks without a result are called off, and sent again
   * in waves that it can keep up with. A task that has a result is in no later wave. Those that the
   * {@link Tally} leaves are sent again too, and only the first wave merges.
   */
  @Override
  public void stream(Superstep superstep, Receiver receiver) {
    stream(job, superstep, receiver);
  }

  /** The same for tasks whose chunks are elsewhere. So many of them have run before. */
  public void streamOn(Locations elsewhere, Superstep superstep, int repeated, Receiver receiver) {
    stream(job.on(elsewhere), superstep, receiver);
    dispatcher.run(_ -> {
      SuperstepStats last = ended.removeLast();
      ended.add(last.toBuilder().setRetriedTasks(last.getRetriedTasks() + repeated).build());
    });
  }

  /** See {@link Dispatcher#canHelp}. */
  public boolean canHelp(String worker) {
    return dispatcher.canHelp(worker);
  }

  public Locations locations() {
    return job.locations();
  }

  private void stream(Job job, Superstep superstep, Receiver receiver) {
    int count = superstep.tasks().size();
    Tally tally = new Tally(count, receiver);
    BitSet suspects = new BitSet();
    boolean again =
        runWave(
            job,
            superstep,
            task -> task,
            suspects,
            bundles ->
                superstep.mergeable()
                    ? (task, output) -> tally.acceptLabelled(task, output, bundles::taskAt)
                    : tally);
    for (int before = 0; tally.counted() < count; ) {
      int waveSize = again ? count : Math.max(1, tally.counted() - before);
      before = tally.counted();
      int[] wave = tally.left().limit(waveSize).toArray();
      List<Superstep.Task> tasks = Arrays.stream(wave).mapToObj(superstep.tasks()::get).toList();
      again =
          runWave(
              job,
              new Superstep(superstep.number(), superstep.shared(), tasks),
              task -> wave[task],
              suspects,
              _ -> (slot, output) -> tally.accept(wave[slot], output));
    }
  }

  /**
   * Hands over all results, unless the receiver falls behind after at least one, or a task that
   * failed on every copy has one to try again. Returns whether it was the latter.
   *
   * @param numbers gives the superstep's number for each of the wave's tasks
   * @param suspects the tasks, by those numbers, that may have ended workers. The wave adds its own
   */
  private boolean runWave(
      Job job,
      Superstep wave,
      IntUnaryOperator numbers,
      BitSet suspects,
      Function<Bundles, Receiver> receivers) {
    job.locations().refresh();
    Arrivals arrivals = new Arrivals(maxWaitingBytes);
    SuperstepRun run = dispatcher.assign(job, wave);
    if (!suspects.isEmpty()) {
      run.suspect(task -> suspects.get(numbers.applyAsInt(task)));
    }
    Receiver receiver = receivers.apply(run.bundles);
    run.streamTo(arrivals);
    dispatcher.run(scheduler -> {
      if (stopReason != null) {
        throw stopReason;
      }
      current = scheduler.start(run);
    });
    try {
      for (var outputs = arrivals.take(); !outputs.isEmpty(); outputs = arrivals.take()) {
        for (var output = outputs.poll(); output != null; output = outputs.poll()) {
          run.bundles.split(output, receiver);
        }
      }
      var _ = run.result().join();
      fruitlessWaves = 0;
      dispatcher.practice.offer(run);
      return false;
    } catch (CompletionException e) {
      SpinecutException error = RpcErrors.fromStatus(e);
      fruitlessWaves = run.filled > 0 ? 0 : fruitlessWaves + 1;
      boolean again =
          Set.of("CHUNK_UNAVAILABLE", Slot.RESULT_UNAVAILABLE).contains(error.code())
              && (hasNewHolders(run)
                  || (fruitlessWaves < MOST_FRUITLESS_WAVES && awaitReconnection(run)));
      if (!again && !error.code().equals(SuperstepRun.BEHIND)) {
        throw error;
      }
      dispatcher.run(_ -> run.suspectTasks().map(numbers).forEach(suspects::set));
      return again;
    } finally {
      SuperstepStats stats =
          dispatcher.call(scheduler -> {
            if (!run.result().isDone()) {
              scheduler.abandon(
                  run, SpinecutException.unavailable("CANCELLED", "the query has failed"));
            }
            ended.add(scheduler.stats(run));
            current = null;
            return ended.getLast();
          });
      TimingLog.superstep(run, stats);
    }
  }

  /**
   * Returns whether a worker whose call broke off turns out to have lost only its connection. While
   * a task is suspect, the other workers get their time too, since their answers would clear it.
   */
  private boolean awaitReconnection(SuperstepRun run) {
    long deadline = System.nanoTime() + RECONNECTING.toNanos();
    while (!dispatcher.call(_ -> run.hasReconnected() && run.suspectTasks().findAny().isEmpty())) {
      long now = System.nanoTime();
      if (now - deadline > 0 || !dispatcher.call(_ -> mayReconnect(run, now))) {
        return dispatcher.call(_ -> run.hasReconnected());
      }
      LockSupport.parkNanos(5 * Scheduler.TICK_NANOS);
    }
    return true;
  }

  private boolean mayReconnect(SuperstepRun run, long now) {
    if (stopReason != null) {
      throw stopReason;
    }
    return run.brokenOff.stream()
        .anyMatch(call -> call.share.worker.absentNanos(now) < RECONNECTING.toNanos());
  }

  /** Whether a task without a result has a copy that wasn't there when the run began. */
  private static boolean hasNewHolders(SuperstepRun run) {
    Locations locations = run.job.locations();
    locations.refresh();
    return IntStream.range(0, run.slots.length)
        .filter(at -> run.slots[at] == null || run.slots[at].outcome == null)
        .anyMatch(at ->
            !run.bundles.holders(at).containsAll(locations.holders(run.bundles.firstChunk(at))));
  }

  /** Workers share their time among users. Queries with none named count as one user's. */
  public void chargeTo(String user) {
    job.user = user;
  }

  /**
   * Its tasks take only the time that queries leave, or a tenth if they leave none. They go to
   * another copy only if a worker fails.
   */
  public void runInBackground() {
    job.background = true;
  }

  /** Lets the queries that start within this time after it go first. It may be negative. */
  public void yieldFor(Duration setback) {
    job.setbackNanos = setback.toNanos();
  }

  /** Makes the running superstep, and any later one, throw {@code reason}. */
  public void stop(SpinecutException reason) {
    dispatcher.run(scheduler -> {
      stopReason = reason;
      if (current != null) {
        scheduler.abandon(current, reason);
      }
    });
  }

  /** The share of its calls that left others waiting on their worker when they ended. */
  public double busyShare() {
    return job.callEnds.busyShare();
  }

  /** The supersteps so far, the running one included. */
  public List<SuperstepStats> timeline() {
    return dispatcher.call(scheduler -> {
      List<SuperstepStats> timeline = new ArrayList<>(ended);
      if (current != null) {
        timeline.add(scheduler.stats(current));
      }
      return timeline;
    });
  }
}
