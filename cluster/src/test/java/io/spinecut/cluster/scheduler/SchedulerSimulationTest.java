package io.spinecut.cluster.scheduler;

import static io.spinecut.cluster.scheduler.SimulatedCluster.MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.cluster.scheduler.SimulatedCluster.Document;
import io.spinecut.cluster.scheduler.SimulatedCluster.SimulatedQuery;
import io.spinecut.cluster.scheduler.SimulatedCluster.Worker;
import io.spinecut.cluster.scheduler.proto.SuperstepStats;
import io.spinecut.tree.error.SpinecutException;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** Random schedules of queries and faults. {@code -Dspinecut.schedules=N} runs more of them. */
class SchedulerSimulationTest {
  private static final int SCHEDULES = Integer.getInteger("spinecut.schedules", 3_000);

  /** How often each thing happened, to prove that the faults fired. */
  private final Map<String, Integer> seen = new TreeMap<>();

  @Test
  void everyInvariantHoldsOnEverySchedule() {
    for (int seed = 0; seed < SCHEDULES; seed++) {
      try {
        runSchedule(seed);
      } catch (AssertionError | RuntimeException e) {
        throw new AssertionError("seed " + seed + ": " + e.getMessage(), e);
      }
    }
    assertThat(seen)
        .containsOnlyKeys(
            "answered", "refused", "stopped", "retried", "hedged", "relieved", "surplus")
        .allSatisfy((_, count) -> assertThat(count).isGreaterThan(SCHEDULES / 100));
  }

  @Test
  void aSeedDecidesTheSchedule() {
    for (int seed = 0; seed < 20; seed++) {
      assertThat(runSchedule(seed)).isEqualTo(runSchedule(seed));
    }
  }

  private List<Long> runSchedule(int seed) {
    Random shape = new Random(seed * 0x9E3779B97F4A7C15L);
    int workers = 3 + shape.nextInt(6);
    SimulatedCluster cluster =
        new SimulatedCluster(seed, workers, 1 + shape.nextInt(3), HedgePolicy.DEFAULT);
    cluster.duplicates = shape.nextBoolean() ? 0.2 : 0;
    cluster.lostDeferrals = cluster.duplicates;
    Document document = cluster.document(1 + shape.nextInt(60), (1 + shape.nextInt(10)) * MILLIS);
    for (int i = 1 + shape.nextInt(4); i > 0; i--) {
      SimulatedQuery query =
          cluster.submit(shape.nextLong(200 * MILLIS), document, 1 + shape.nextInt(3));
      if (shape.nextInt(20) == 0) {
        var reason = new SpinecutException(SpinecutException.Kind.CANCELLED, "STOPPED", "stopped");
        long delay = shape.nextLong(20 * MILLIS);
        query.onSuperstep =
            run -> cluster.at(cluster.now + delay, () -> cluster.scheduler.abandon(run, reason));
      }
    }
    Set<String> faulty = new HashSet<>();
    for (int i = shape.nextInt(7); i > 0; i--) {
      planFault(cluster, shape, cluster.worker(shape.nextInt(workers)), faulty);
    }
    cluster.heartbeatsUntil(1_000 * MILLIS);
    cluster.runToEnd();

    assertThat(cluster.scheduler.isIdle()).as("EveryQueryEnds").isTrue();
    assertThat(cluster.everyCallIsAccountedFor()).as("LosersAreCancelled").isTrue();
    for (SimulatedQuery query : cluster.queries) {
      assertThat(query.ended).as("EveryQueryEnds").isNotNegative();
      query.runs.forEach(run -> check(cluster, query, run, faulty));
    }
    count("surplus", cluster.surplusResults > 0);
    return cluster.queries.stream().map(query -> query.ended).toList();
  }

  /** Adds the worker to {@code faulty} if the fault may take its copies out of reach. */
  private static void planFault(
      SimulatedCluster cluster, Random shape, Worker worker, Set<String> faulty) {
    long time = shape.nextLong(250 * MILLIS);
    boolean brief = shape.nextInt(3) > 0;
    long length = brief ? shape.nextLong(600 * MILLIS) : 70_000 * MILLIS;
    int kind = shape.nextInt(6);
    switch (kind) {
      case 0 -> {
        cluster.at(time, worker::kill);
        cluster.at(time + length, () -> worker.dead = false);
      }
      case 1 -> cluster.at(time, () -> worker.pausedUntil = time + length);
      case 2 -> cluster.at(time, () -> worker.cutUntil = time + length);
      case 3 -> shape.ints(20, 0, 60).forEach(worker.corruptChunks::add);
      case 4 -> worker.slowness = 1 + shape.nextInt(30);
      default -> cluster.at(time, () -> cluster.pauseCoordinator(length));
    }
    if (kind == 0 || kind == 3 || !brief && kind < 3) {
      faulty.add(worker.id);
    }
  }

  private void check(
      SimulatedCluster cluster, SimulatedQuery query, SuperstepRun run, Set<String> faulty) {
    SuperstepStats stats = cluster.scheduler.stats(run);
    count("retried", stats.getRetriedTasks() > 0);
    count("hedged", stats.getHedgedTasks() > 0);
    count("relieved", stats.getRelievedTasks() > 0);
    int results = stats.getWorkersList().stream().mapToInt(w -> w.getResults()).sum();
    assertThat(results).as("EachResultCountsOnce").isEqualTo(stats.getDoneTasks());
    assertThat(stats.getSummaryBytes()).as("EachResultCountsOnce").isEqualTo(12L * results);
    int failures = stats.getWorkersList().stream().mapToInt(w -> w.getFailures()).sum();
    assertThat(stats.getRetriedTasks())
        .as("OnlyBrokenTasksAreRetried")
        .isLessThanOrEqualTo(failures);
    assertThat(stats.getWorkersList().stream().mapToInt(w -> w.getTasks()).sum())
        .as("EachTaskIsPlannedOnce")
        .isEqualTo(stats.getTasks());

    if (!run.result().isCompletedExceptionally()) {
      count("answered", true);
      List<byte[]> outputs = run.result().resultNow();
      assertThat(results).as("EachResultCountsOnce").isEqualTo(stats.getTasks());
      assertThat(outputs.size()).as("NeverPartial").isEqualTo(stats.getTasks());
      for (int chunk = 0; chunk < outputs.size(); chunk++) {
        byte[] expected = SimulatedCluster.output(query.id, stats.getNumber(), chunk);
        assertThat(Arrays.equals(outputs.get(chunk), expected)).as("EachSlotIsExact").isTrue();
      }
      return;
    }
    assertThat(run.result().exceptionNow())
        .as("NeverPartial")
        .isInstanceOf(SpinecutException.class);
    SpinecutException error = (SpinecutException) run.result().exceptionNow();
    if (error.code().equals("STOPPED")) {
      count("stopped", true);
      return;
    }
    count("refused", true);
    assertThat(error.retryable()).as("RefusalIsRetryable").isTrue();
    assertThat(query.document.copies())
        .as("RefusedOnlyWithEveryCopyOutOfReach")
        .anyMatch(holders ->
            holders.stream()
                .map(Locations.Holder::worker)
                .allMatch(
                    id -> faulty.contains(id) && String.valueOf(error.getMessage()).contains(id)));
  }

  private void count(String what, boolean happened) {
    if (happened) {
      seen.merge(what, 1, Integer::sum);
    }
  }
}
