package io.spinecut.cluster.scheduler;

import static io.spinecut.cluster.scheduler.SimulatedCluster.MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.cluster.scheduler.SimulatedCluster.Document;
import io.spinecut.cluster.scheduler.SimulatedCluster.SimulatedQuery;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;

/** Compares policies on a simulated busy hour. {@code -Dspinecut.compare=true} prints them all. */
class HedgePolicyTest {
  private static final Duration NEVER = Duration.ofDays(1);
  private static final HedgePolicy OURS = HedgePolicy.DEFAULT;
  private static final HedgePolicy NONE =
      new HedgePolicy(NEVER, NEVER, NEVER, NEVER, 1, NEVER, 0, false);

  private record Waits(double p50, double p99, double most, double busySeconds) {}

  /** 16 workers of one thread, and Poisson arrivals of one or two supersteps of about 48 ms. */
  private static Waits busyHour(
      HedgePolicy policy, int queries, double perSecond, Consumer<SimulatedCluster> fault) {
    SimulatedCluster cluster = new SimulatedCluster(7, 16, 1, policy);
    List<Document> documents =
        List.of(
            cluster.document(256, 3 * MILLIS),
            cluster.document(256, 3 * MILLIS),
            cluster.document(16, MILLIS));
    long time = 0;
    for (int i = 0; i < queries; i++) {
      time += (long) (cluster.random.nextExponential() * 1e9 / perSecond);
      cluster.submit(time, documents.get(i % 3), i % 4 == 0 ? 2 : 1);
    }
    cluster.heartbeatsUntil(time);
    fault.accept(cluster);
    cluster.runToEnd();
    double[] waits =
        cluster.queries.stream().mapToDouble(SimulatedQuery::waitMillis).sorted().toArray();
    assertThat(cluster.queries).noneMatch(SimulatedQuery::failed);
    return new Waits(
        waits[queries / 2],
        waits[queries * 99 / 100],
        waits[queries - 1],
        cluster.workers.values().stream().mapToLong(worker -> worker.busyNanos).sum() / 1e9);
  }

  /** Every 10 s, another worker is afflicted for 2 s. */
  private static Consumer<SimulatedCluster> roaming(boolean paused) {
    return cluster -> {
      long end = cluster.queries.getLast().submitted;
      for (int turn = 0; turn * 10_000L * MILLIS < end; turn++) {
        long start = turn * 10_000L * MILLIS;
        SimulatedCluster.Worker worker = cluster.worker(turn % 16);
        if (paused) {
          cluster.at(start, () -> worker.pausedUntil = start + 2_000 * MILLIS);
        } else {
          cluster.at(start, () -> worker.slowness = 10);
          cluster.at(start + 2_000 * MILLIS, () -> worker.slowness = 1);
        }
      }
    };
  }

  @Test
  void theDefaultCutsTheTailForLittleExtraWork() {
    for (boolean paused : new boolean[] {true, false}) {
      Waits ours = busyHour(OURS, 300, 4, roaming(paused));
      Waits none = busyHour(NONE, 300, 4, roaming(paused));
      assertThat(ours.p99()).isLessThan(none.p99() / 2);
      assertThat(ours.busySeconds()).isLessThan(1.05 * none.busySeconds());
    }
  }

  @Test
  @EnabledIfSystemProperty(named = "spinecut.compare", matches = "true")
  void printTheComparison() {
    Map<String, HedgePolicy> policies = new LinkedHashMap<>();
    policies.put("none", NONE);
    policies.put("speeds", new HedgePolicy(NEVER, NEVER, NEVER, NEVER, 1, NEVER, 0, true));
    policies.put(
        "silence", new HedgePolicy(OURS.silent(), OURS.lost(), NEVER, NEVER, 1, NEVER, 0.1, true));
    policies.put(
        "timer",
        new HedgePolicy(
            NEVER, NEVER, NEVER, Duration.ofMillis(100), 0, Duration.ofMillis(100), 1e9, false));
    policies.put(
        "default, no speeds",
        new HedgePolicy(
            OURS.silent(), OURS.lost(), NEVER, OURS.stalled(), 1.5, OURS.slowMargin(), 0.1, false));
    policies.put("default", OURS);
    Map<String, Consumer<SimulatedCluster>> faults = new LinkedHashMap<>();
    faults.put("healthy", _ -> {});
    faults.put("one 2x slow", cluster -> cluster.worker(0).slowness = 2);
    faults.put("one 4x slow", cluster -> cluster.worker(0).slowness = 4);
    faults.put("10x slow spells", roaming(false));
    faults.put("pauses", roaming(true));
    for (double rate : new double[] {4, 16}) {
      faults.forEach((fault, inject) ->
          policies.forEach((name, policy) -> {
            Waits waits = busyHour(policy, 600, rate, inject);
            System.out.printf(
                "%2.0f/s  %-16s %-20s p50 %6.0f  p99 %6.0f  max %6.0f ms  work %5.0f s%n",
                rate, fault, name, waits.p50(), waits.p99(), waits.most(), waits.busySeconds());
          }));
    }
  }
}
