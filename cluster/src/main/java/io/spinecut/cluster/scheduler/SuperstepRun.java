package io.spinecut.cluster.scheduler;

import io.spinecut.cluster.scheduler.proto.SuperstepStats;
import io.spinecut.query.model.Superstep;
import io.spinecut.tree.error.SpinecutException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One superstep of one query, from its first calls until every slot is filled. */
public final class SuperstepRun {
  /** The code with which a streaming run ends when its receiver has no more room. */
  static final String BEHIND = "MERGE_BEHIND";

  private static final Outcome HANDED_OVER = new Outcome.Output(-1, new byte[0], 0);
  private static final int LISTED_WORKERS = 64;

  private static final int MANY_CALLS = 200;

  /** Shorter tasks say more about fixed costs than about a worker's speed. */
  private static final long MEASURABLE_TASK_NANOS = 200_000;

  /** What it takes to reach a helper, have it prepare the plan, and hear back. */
  private static final long HANDOVER_NANOS = 3_000_000;

  private static final int LARGE_OUTPUT_BYTES = 16 << 10;

  /** The times of the median first call. That of its tasks leaves out the wait for a thread. */
  record Median(long callNanos, double taskNanosPerCost) {
    static Median of(Call call, long now) {
      return new Median(now - call.sentNanos, call.share.nanosPerCostAtMedianSpeed());
    }
  }

  final Job job;
  final Superstep superstep;
  final long startNanos;
  final WarmCopies warmCopies;
  final Bundles bundles;
  final Slot[] slots;
  final Map<String, Share> shares = new LinkedHashMap<>();
  final Set<Call> open = new LinkedHashSet<>();

  /** The time between a call's batches. */
  long batchNanos = TaskService.BATCH_NANOS;

  long judgedNanos;

  /** Whether silence is a machine's fault, and no sign that all are starved. */
  boolean fewAreSuspect;

  private double usualPauseNanos = -1;
  private long pausesReckonedNanos;
  private int heardShares;
  private int coldShares;
  int filled;
  int retried;
  int hedged;
  int relieved;
  long summaryBytes;
  int largestOutputBytes;
  int firstCalls;
  int completedFirstCalls;

  /** The time of the first call to complete a usual share of the tasks. */
  long quickestNanos = Long.MAX_VALUE;

  /** Null until half of the first calls have completed. */
  @Nullable Median median;

  private final CompletableFuture<List<byte[]>> result = new CompletableFuture<>();
  private long endNanos;
  private @Nullable Arrivals arrivals;

  /** The calls that broke off with the task for which it found no copy. */
  List<Call> brokenOff = List.of();

  SuperstepRun(Job job, Superstep superstep, WarmCopies warmCopies, long now) {
    this.job = job;
    this.superstep = superstep;
    this.startNanos = now;
    this.judgedNanos = now;
    this.warmCopies = warmCopies;
    this.bundles = Bundles.of(superstep.tasks(), job.locations());
    this.slots = new Slot[bundles.count()];
  }

  /** One result for each task, or a {@link SpinecutException}. */
  public CompletableFuture<List<byte[]>> result() {
    return result;
  }

  /** From now on outputs go there, and the result has only empty ones. */
  void streamTo(Arrivals receiver) {
    arrivals = receiver;
    var _ = result.whenComplete((_, _) -> receiver.end());
  }

  /** Takes the one outcome of a slot, and returns what the slot has to hold of it. */
  Outcome keep(Outcome outcome, long now) {
    if (arrivals == null || !(outcome instanceof Outcome.Output output)) {
      return outcome;
    }
    if (!arrivals.add(output)) {
      fail(SpinecutException.unavailable(BEHIND, "outputs come faster than they are merged"), now);
    }
    return HANDED_OVER;
  }

  /** Such cost more to move twice, or to take unmerged, than a moment's wait is worth. */
  boolean hasLargeOutputs() {
    return largestOutputBytes >= LARGE_OUTPUT_BYTES;
  }

  /** Whether its tasks read other workers' rows, and no chunk. */
  boolean fetches() {
    return job.locations().upload().isEmpty();
  }

  long handoverNanos() {
    return HANDOVER_NANOS + roundNanos();
  }

  /** How long the coordinator takes over one message for each call. */
  long roundNanos() {
    return firstCalls * Scheduler.NANOS_PER_BATCH;
  }

  /** Whether the end of a call is worth a look at the others, ahead of the next tick. */
  boolean hasRested(long now) {
    return now - judgedNanos >= handoverNanos() / 4;
  }

  void noteDisk(Share share, boolean cold, long now) {
    if (cold) {
      warmCopies.noteReading(now);
    }
    heardShares += share.heard ? 0 : 1;
    coldShares += cold && !share.cold ? 1 : 0;
    share.heard = true;
    share.cold |= cold;
  }

  /** Whether most of the workers have had to wait for their disks. */
  boolean isCold() {
    return 2 * coldShares > heardShares;
  }

  /** Calls that report less often, or have long been in line, are looked at less often. */
  boolean isDueForJudging(long now) {
    long byAge = Math.min((now - startNanos) / 100, 2 * TaskService.BATCH_NANOS);
    return now - judgedNanos
        >= Math.max(byAge, (batchNanos - TaskService.VOUCHING_BATCH_NANOS) / 4);
  }

  /**
   * When most of a large superstep's calls fall silent together, the coordinator is behind with its
   * reading. Sending every task again would put it further behind.
   */
  void excuseMassSilence() {
    if (firstCalls >= MANY_CALLS) {
      List<Call> silent =
          open.stream()
              .filter(call -> call.first)
              .filter(call ->
                  call.lateness == Call.Lateness.SILENT || call.lateness == Call.Lateness.LOST)
              .toList();
      if (2 * silent.size() > firstCalls) {
        silent.forEach(call -> call.lateness = Call.Lateness.ON_TIME);
      }
    }
  }

  /** The longest recent silence of its median worker. Where all pause, a pause is no fault. */
  double usualPauseNanos(long now) {
    if (usualPauseNanos < 0 || now - pausesReckonedNanos > TaskService.BATCH_NANOS) {
      pausesReckonedNanos = now;
      usualPauseNanos =
          shares.values().stream()
              .mapToDouble(share -> share.worker.longestGapNanos(now))
              .sorted()
              .toArray()[(shares.size() - 1) / 2];
    }
    return usualPauseNanos;
  }

  void countSuspects() {
    long suspects = shares.values().stream().filter(share -> share.worker.suspect).count();
    fewAreSuspect = suspects <= Math.max(1, shares.size() / 8);
  }

  /** Hands over the results, or the error of the first task that has one. */
  void complete(long now) {
    endNanos = now;
    long served = shares.values().stream().mapToLong(it -> it.measuredNanos / it.threads).sum();
    job.servedNanos.addAndGet(served / Math.max(1, firstCalls));
    List<byte[]> outputs = new ArrayList<>(slots.length);
    for (Slot slot : slots) {
      switch (slot.outcome) {
        case Outcome.Output output -> outputs.add(output.bytes());
        case Outcome.Failed failed -> {
          result.completeExceptionally(failed.error());
          return;
        }
        case null -> {
          result.completeExceptionally(new IllegalStateException("empty slot " + slot.index));
          return;
        }
      }
    }
    result.complete(outputs);
  }

  /** Every copy of a task has failed, or been silent for {@code patience}. */
  void giveUpOn(Slot slot, Duration patience, long now) {
    brokenOff =
        IntStream.range(0, slot.copies.length)
            .mapToObj(slot::brokenOff)
            .filter(Objects::nonNull)
            .toList();
    fail(slot.outOfReach(patience), now);
  }

  boolean hasReconnected() {
    return brokenOff.stream().anyMatch(Call::isOutlived);
  }

  /** The tasks without a result that may have ended workers, by the latest pings. */
  IntStream suspectTasks() {
    List<Slot> unfilled = slots().filter(slot -> slot.outcome == null).toList();
    unfilled.forEach(Slot::countLosses);
    return unfilled.stream().filter(Slot::isSuspect).flatMapToInt(this::tasksOf);
  }

  /** Has some tasks guarded from their first attempt on. The run has not started. */
  void suspect(IntPredicate tasks) {
    slots().filter(slot -> tasksOf(slot).anyMatch(tasks)).forEach(Slot::blame);
  }

  /** Some are missing if a chunk has no copy. */
  private Stream<Slot> slots() {
    return Arrays.stream(slots).filter(Objects::nonNull);
  }

  private IntStream tasksOf(Slot slot) {
    return bundles.places(slot.index).map(bundles::taskAt);
  }

  void fail(SpinecutException error, long now) {
    endNanos = now;
    result.completeExceptionally(error);
  }

  /** Compares each worker's time for a unit of cost with the median worker's. */
  void learnSpeeds(long now) {
    List<Share> measured =
        shares.values().stream()
            .filter(share -> share.measuredTasks > 0)
            .sorted(Comparator.comparingDouble(Share::nanosPerCost))
            .toList();
    if (measured.size() < 2) {
      return;
    }
    Share median = measured.get((measured.size() - 1) / 2);
    if (median.measuredNanos < MEASURABLE_TASK_NANOS * median.measuredTasks) {
      return;
    }
    for (Share share : shares.values()) {
      double slowness = share.nanosPerCost() / median.nanosPerCost();
      if (share.wasOvertaken() || (share.wasSlow && share.measuredTasks == 0)) {
        share.worker.observe(Math.max(slowness, 2 * share.worker.slowness(now)), now);
      } else if (share.measuredTasks > 0 && share.cold == isCold()) {
        // One that alone had to read will be warm next time, if it keeps its chunks.
        share.worker.observe(slowness, now);
      }
    }
  }

  SuperstepStats stats(long now) {
    open.forEach(call -> call.share.stats.setNanos(now - startNanos));
    List<SuperstepStats.Worker> workers =
        shares.values().stream()
            .map(share -> share.stats.build())
            .filter(each -> each.getTasks() + each.getRetries() + each.getHedges() > 0)
            .sorted(
                Comparator.comparing(SuperstepRun::hadTrouble)
                    .thenComparingLong(SuperstepStats.Worker::getNanos)
                    .reversed())
            .toList();
    return SuperstepStats.newBuilder()
        .setNumber(superstep.number())
        .setStartNanos(startNanos - job.startNanos())
        .setNanos((result.isDone() ? endNanos : now) - startNanos)
        .setTasks(slots.length)
        .setDoneTasks(filled)
        .setTaskNanos(shares.values().stream().mapToLong(share -> share.measuredNanos).sum())
        .setRetriedTasks(retried)
        .setHedgedTasks(hedged)
        .setRelievedTasks(relieved)
        .setSummaryBytes(summaryBytes)
        .setWorkerCount(workers.size())
        .addAllWorkers(workers.subList(0, Math.min(workers.size(), LISTED_WORKERS)))
        .build();
  }

  private static boolean hadTrouble(SuperstepStats.Worker worker) {
    return worker.getFailures() > 0 || worker.getResults() < worker.getTasks();
  }
}
