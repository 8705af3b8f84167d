package io.spinecut.cluster.scheduler;

import static io.spinecut.cluster.scheduler.SimulatedCluster.MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.cluster.scheduler.SimulatedCluster.Document;
import io.spinecut.cluster.scheduler.SimulatedCluster.SimulatedQuery;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.DoubleStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;

/** Compares policies on a simulated busy hour. {@code -Dspinecut.compare=true} prints them all. */
class HedgePolicyTest {
  private static final Duration NEVER = Duration.ofDays(1);
  private static final HedgePolicy OURS = HedgePolicy.DEFAULT;
  static final HedgePolicy NONE =
      new HedgePolicy(NEVER, NEVER, NEVER, NEVER, 1, NEVER, 0, 0, false);
  private static final HedgePolicy NO_RELIEF =
      new HedgePolicy(
          OURS.silent(), OURS.lost(), NEVER, OURS.stalled(), 1.5, OURS.slowMargin(), 0.1, 0, true);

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
    return play(cluster);
  }

  /** Lone queries on 64 machines, 2 ms apart, whose speeds change from one query to the next. */
  private static Waits loneQueries(HedgePolicy policy, long taskNanos) {
    SimulatedCluster cluster = new SimulatedCluster(7, 64, 1, policy);
    cluster.delayNanos = MILLIS;
    Document document = cluster.document(64 * 40, taskNanos);
    for (long time = 0; time < 40_000 * MILLIS; time += 1_000 * MILLIS) {
      drawSpeeds(cluster, time, 0.2);
      cluster.submit(time, document, 1);
    }
    return play(cluster);
  }

  /**
   * Lone queries of about 15 ms on 64 machines of four threads. In each, three workers stand still
   * for up to 60 ms, and so does one more, always the same.
   */
  private static Waits hiccups(HedgePolicy policy) {
    SimulatedCluster cluster = new SimulatedCluster(7, 64, 4, policy);
    cluster.delayNanos = 2 * MILLIS;
    Document document = cluster.document(64 * 25, 2 * MILLIS);
    for (long time = 0; time < 40_000 * MILLIS; time += 400 * MILLIS) {
      drawSpeeds(cluster, time, 0.1);
      for (int count = 0; count < 4; count++) {
        SimulatedCluster.Worker worker =
            cluster.worker(count == 0 ? 0 : cluster.random.nextInt(64));
        long start = time + cluster.random.nextLong(15 * MILLIS);
        long end = start + cluster.random.nextLong(60 * MILLIS);
        cluster.at(start, () -> worker.pausedUntil = end);
      }
      cluster.submit(time, document, 1);
    }
    cluster.heartbeatsUntil(40_000 * MILLIS);
    return play(cluster);
  }

  /**
   * Four queries a second on 16 workers, of 75 forms whose costs spread as analysts' do: a
   * twentieth of the queries is nearly half of the work, and those take three passes.
   */
  private static Waits mixedCosts(double load) {
    SimulatedCluster cluster = new SimulatedCluster(7, 16, 1, OURS);
    double[] costs =
        DoubleStream.generate(() -> Math.exp(1.4 * cluster.random.nextGaussian()))
            .limit(75)
            .toArray();
    double mean = DoubleStream.of(costs).average().orElseThrow();
    long time = 0;
    for (int i = 0; i < 2_000; i++) {
      time += (long) (cluster.random.nextExponential() * 250 * MILLIS);
      double cost = costs[cluster.random.nextInt(costs.length)] / mean;
      int passes = cost > 2 ? 3 : 1;
      long taskNanos = (long) (cost * load * 250 * MILLIS / passes / 32);
      cluster.submit(time, cluster.document(16 * 32, taskNanos), passes);
    }
    cluster.heartbeatsUntil(time);
    wander(cluster);
    return play(cluster);
  }

  @Test
  @EnabledIfSystemProperty(named = "spinecut.compare", matches = "true")
  void printMixedCosts() {
    for (double load : new double[] {0.2, 0.5, 0.8}) {
      System.out.printf("mixed costs at a load of %.1f: %s%n", load, mixedCosts(load));
    }
  }

  /**
   * Four queries a second on machines like those of journal/late-workers.md: of uneven speed, with
   * slow spells and pauses, and with a cost for each message and each call.
   */
  private static SimulatedCluster unevenMachines(
      long seed, int workers, int queries, boolean groups) {
    SimulatedCluster cluster = new SimulatedCluster(seed, workers, 1, OURS);
    cluster.groups = groups;
    cluster.delayNanos = 2 * MILLIS;
    cluster.messageNanos = 40_000;
    cluster.preparingNanos = 1_500_000;
    Random random = new Random(seed);
    List<Document> forms =
        DoubleStream.generate(() -> 20 * MILLIS * Math.exp(0.9 * random.nextGaussian()))
            .limit(Math.min(queries, 50))
            .mapToObj(share -> cluster.dealtDocument(32 * workers, (long) share / 32))
            .toList();
    long end = 0;
    for (int i = 0; i < queries; i++) {
      end += (long) (random.nextExponential() * 250 * MILLIS);
      cluster.submit(end, forms.get(random.nextInt(forms.size())), 1);
    }
    cluster.heartbeatsUntil(end + 1_000 * MILLIS);
    for (SimulatedCluster.Worker worker : cluster.workers.values()) {
      double usual = Math.exp(0.2 * random.nextGaussian());
      for (long at = 0; at < end; at += (long) (random.nextExponential() * 200 * MILLIS)) {
        double spell = Math.exp(0.2 * random.nextGaussian()) * (random.nextInt(10) == 0 ? 3 : 1);
        cluster.at(at, () -> worker.slowness = usual * spell);
      }
      for (long at = 0; at < end; at += (long) (random.nextExponential() * 2_000 * MILLIS)) {
        long until = at + random.nextLong(60 * MILLIS);
        cluster.at(at, () -> worker.pausedUntil = until);
      }
    }
    return cluster;
  }

  @Test
  @EnabledIfSystemProperty(named = "spinecut.compare", matches = "true")
  void printUnevenMachines() {
    for (int workers : new int[] {30, 240}) {
      for (boolean groups : new boolean[] {false, true}) {
        SimulatedCluster cluster = unevenMachines(3, workers, workers > 30 ? 300 : 1_200, groups);
        Waits waits = play(cluster);
        System.out.printf(
            "%d workers, groups %s: %s, %.1f%% of tasks sent twice, %d messages a query%n",
            workers,
            groups,
            waits,
            100 * shareSentTwice(cluster),
            cluster.messages / cluster.queries.size());
      }
    }
  }

  private static double shareSentTwice(SimulatedCluster cluster) {
    return cluster.queries.stream()
            .flatMap(query -> query.runs.stream())
            .mapToDouble(run -> run.hedged + run.relieved)
            .sum()
        / cluster.firstAttempts;
  }

  @Test
  void smallGroupsWaitForLateWorkersNoLongerThanTotalsDo() {
    Waits groups = play(unevenMachines(7, 30, 150, true));
    assertThat(groups.p50()).isLessThan(1.05 * play(unevenMachines(7, 30, 150, false)).p50());
  }

  @Test
  void manyWorkersDoNotBuryTheirCoordinatorInMessages() {
    SimulatedCluster cluster = unevenMachines(7, 240, 20, false);
    var _ = play(cluster);
    assertThat(shareSentTwice(cluster)).isLessThan(0.08);
    assertThat(cluster.messages).isLessThan(5 * 240 * 20);
  }

  private static Waits play(SimulatedCluster cluster) {
    int queries = cluster.queries.size();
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

  /** Twice a second, every worker's speed changes. */
  private static void wander(SimulatedCluster cluster) {
    for (long time = 0; time < cluster.queries.getLast().submitted; time += 500 * MILLIS) {
      drawSpeeds(cluster, time, 0.3);
    }
  }

  private static void drawSpeeds(SimulatedCluster cluster, long time, double spread) {
    for (SimulatedCluster.Worker worker : cluster.workers.values()) {
      double slowness = Math.exp(spread * cluster.random.nextGaussian());
      cluster.at(time, () -> worker.slowness = slowness);
    }
  }

  @Test
  void aWorkerThatLagsInALineOfQueriesIsHelped() {
    Waits ours = busyHour(OURS, 600, 16, HedgePolicyTest::wander);
    Waits without = busyHour(NO_RELIEF, 600, 16, HedgePolicyTest::wander);
    assertThat(ours.p99()).isLessThan(0.8 * without.p99());
    assertThat(ours.busySeconds()).isLessThan(1.03 * without.busySeconds());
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
  void idleWorkersShortenALoneQueryForLittleExtraWork() {
    Waits ours = loneQueries(OURS, 3 * MILLIS);
    Waits without = loneQueries(NO_RELIEF, 3 * MILLIS);
    assertThat(ours.p50()).isLessThan(0.8 * without.p50());
    assertThat(ours.busySeconds()).isLessThan(1.03 * without.busySeconds());
  }

  @Test
  void aShortQueryDoesNotWaitForWorkersThatStandStillForAMoment() {
    Waits ours = hiccups(OURS);
    Waits without = hiccups(NO_RELIEF);
    assertThat(ours.p50()).isLessThan(0.7 * without.p50());
    assertThat(ours.busySeconds()).isLessThan(1.15 * without.busySeconds());
  }

  @Test
  @EnabledIfSystemProperty(named = "spinecut.compare", matches = "true")
  void printTheComparison() {
    Map<String, HedgePolicy> policies = new LinkedHashMap<>();
    policies.put("none", NONE);
    policies.put("speeds", new HedgePolicy(NEVER, NEVER, NEVER, NEVER, 1, NEVER, 0, 0, true));
    policies.put(
        "silence",
        new HedgePolicy(OURS.silent(), OURS.lost(), NEVER, NEVER, 1, NEVER, 0.1, 0, true));
    policies.put(
        "timer",
        new HedgePolicy(
            NEVER, NEVER, NEVER, Duration.ofMillis(100), 0, Duration.ofMillis(100), 1e9, 0, false));
    policies.put(
        "default, no speeds",
        new HedgePolicy(
            OURS.silent(),
            OURS.lost(),
            NEVER,
            OURS.stalled(),
            1.5,
            OURS.slowMargin(),
            0.1,
            OURS.reliefBudget(),
            false));
    policies.put("default, no relief", NO_RELIEF);
    policies.put("default", OURS);
    Map<String, Consumer<SimulatedCluster>> faults = new LinkedHashMap<>();
    faults.put("healthy", _ -> {});
    faults.put("one 2x slow", cluster -> cluster.worker(0).slowness = 2);
    faults.put("one 4x slow", cluster -> cluster.worker(0).slowness = 4);
    faults.put("10x slow spells", roaming(false));
    faults.put("wandering speeds", HedgePolicyTest::wander);
    faults.put("pauses", roaming(true));
    System.out.printf("hiccups: %s, without relief %s%n", hiccups(OURS), hiccups(NO_RELIEF));
    for (long micros : new long[] {300, 1_200, 3_000}) {
      System.out.printf(
          "lone queries, tasks of %d µs: %s, without relief %s%n",
          micros, loneQueries(OURS, micros * 1_000), loneQueries(NO_RELIEF, micros * 1_000));
    }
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
