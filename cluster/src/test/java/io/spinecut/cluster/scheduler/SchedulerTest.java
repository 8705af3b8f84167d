package io.spinecut.cluster.scheduler;

import static io.spinecut.cluster.scheduler.SimulatedCluster.MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.cluster.scheduler.SimulatedCluster.Document;
import io.spinecut.cluster.scheduler.SimulatedCluster.SimulatedQuery;
import io.spinecut.cluster.scheduler.proto.SuperstepStats;
import io.spinecut.query.model.Superstep;
import io.spinecut.tree.error.SpinecutException;
import io.spinecut.tree.memory.Heap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Single scenarios. Every time here is on the simulated clock. */
class SchedulerTest {
  private final SimulatedCluster cluster = new SimulatedCluster(1, 8, 1, HedgePolicy.DEFAULT);
  private final Document document = cluster.document(128, 3 * MILLIS);

  /** The wait if the work were shared out perfectly. */
  private final double idealMillis = Arrays.stream(document.costs()).sum() / 8e6;

  private SuperstepStats stats(SimulatedQuery query, int index) {
    return cluster.scheduler.stats(query.runs.get(index));
  }

  private static int tasksOf(SuperstepStats stats, String worker) {
    return stats.getWorkersList().stream()
        .filter(each -> each.getId().equals(worker))
        .mapToInt(SuperstepStats.Worker::getTasks)
        .sum();
  }

  @Test
  void workersFinishTogetherAndKeepTheirChunksInLaterSupersteps() {
    SimulatedQuery query = cluster.submit(0, document, 2);
    cluster.runToEnd();
    assertThat(query.waitMillis()).isLessThan(2 * 1.12 * idealMillis);
    assertThat(query.runs).allMatch(run -> run.firstCalls == 8 && run.hedged + run.retried == 0);
    for (int slot = 0; slot < 128; slot++) {
      assertThat(query.runs.get(1).slots[slot].chosen)
          .isEqualTo(query.runs.get(0).slots[slot].chosen);
    }
  }

  /** Nobody else has the slow worker's chunks, so no helper can hide its place in line. */
  @Test
  void aCallThatMostWorkersHaveEndedPassesTheLineOnTheRest() {
    SimulatedQuery backlog = cluster.submit(0, withOneCopy(1, 40, 5 * MILLIS), 1);
    SimulatedQuery query = cluster.submit(MILLIS, withOneCopy(8, 20, 2 * MILLIS), 1);
    cluster.runToEnd();
    assertThat(query.ended).isLessThan(backlog.ended);
    assertThat(query.waitMillis()).isLessThan(120);
  }

  @Test
  void soDoesOneThatAFewHaveEndedInAFractionOfTheTime() {
    for (int older = 0; older < 8; older++) {
      cluster.submit(older, withOneCopy(6, 50, 5 * MILLIS), 1);
    }
    SimulatedQuery query = cluster.submit(MILLIS, withOneCopy(8, 20, 2 * MILLIS), 1);
    cluster.runToEnd();
    assertThat(query.waitMillis()).isLessThan(600);
  }

  private static Document withOneCopy(int workers, int chunksEach, long taskNanos) {
    long[] costs = new long[workers * chunksEach];
    Arrays.fill(costs, taskNanos);
    return new Document(
        IntStream.range(0, costs.length)
            .mapToObj(chunk -> List.of(new Locations.Holder("w" + chunk % workers, 1)))
            .toList(),
        costs);
  }

  @Test
  void aSmallDocumentGoesToTheSameFewSoundWorkersInEveryPass() {
    SimulatedCluster large = new SimulatedCluster(1, 240, 1, HedgePolicy.DEFAULT);
    Document small = large.dealtDocument(500, MILLIS / 5);
    large.scheduler.setReachable("w0", false);
    large.scheduler.setWarming("w1", true);
    large.submit(0, small, 2);
    large.submit(100 * MILLIS, small, 1);
    large.runToEnd();
    List<SuperstepRun> runs = large.queries.stream().flatMap(it -> it.runs.stream()).toList();
    assertThat(called(runs.getFirst())).hasSizeLessThan(120).doesNotContain("w0", "w1");
    assertThat(runs).hasSize(3).allMatch(run -> called(run).equals(called(runs.getFirst())));
    assertThat(large.queries).noneMatch(SimulatedQuery::failed);
  }

  private static List<String> called(SuperstepRun run) {
    return run.shares.values().stream()
        .filter(share -> share.firstCall != null)
        .map(share -> share.worker.id)
        .toList();
  }

  @Test
  void manyOpenCallsSendFewerBatchesAndOnlyAPausedWorkerIsHedged() {
    SimulatedCluster large = new SimulatedCluster(1, 1_000, 1, HedgePolicy.DEFAULT);
    Document huge = large.document(16_000, 3 * MILLIS);
    large.worker(2).pausedUntil = 3_000 * MILLIS;
    SimulatedQuery first = large.submit(0, huge, 1);
    SimulatedQuery second = large.submit(MILLIS, huge, 1);
    large.runToEnd();
    assertThat(first.runs.getFirst().batchNanos).isEqualTo(60 * MILLIS);
    assertThat(second.runs.getFirst().batchNanos).isGreaterThan(75 * MILLIS);
    assertThat(first.runs.getFirst().hedged).isBetween(1, 160);
    assertThat(second.waitMillis()).isLessThan(400);
  }

  @Test
  void silenceFromMostOfALargeClusterIsWaitedOut() {
    SimulatedCluster large = new SimulatedCluster(1, 300, 1, HedgePolicy.DEFAULT);
    for (int worker = 0; worker < 300; worker++) {
      large.worker(worker).pausedUntil = 1_000 * MILLIS;
    }
    SimulatedQuery query = large.submit(0, large.document(1_200, MILLIS), 1);
    large.runToEnd();
    assertThat(query.runs.getFirst().hedged).isLessThan(600);
    assertThat(query.waitMillis()).isBetween(1_000.0, 1_100.0);
  }

  /** Every worker stands still for up to 0.8 s at a time, and for two thirds of the time. */
  @Test
  void starvedWorkersAreNotTakenForLost() {
    SimulatedCluster starved = new SimulatedCluster(1, 48, 1, HedgePolicy.DEFAULT);
    for (SimulatedCluster.Worker worker : starved.workers.values()) {
      for (long time = 0; time < 60_000 * MILLIS; ) {
        long end = time + starved.random.nextLong(800 * MILLIS);
        starved.at(time, () -> worker.pausedUntil = end);
        time = end + starved.random.nextLong(400 * MILLIS);
      }
    }
    starved.heartbeatsUntil(60_000 * MILLIS);
    SimulatedQuery query = starved.submit(0, starved.document(240, 60 * MILLIS), 20);
    starved.runToEnd();

    int hedged = query.runs.stream().mapToInt(run -> run.hedged).sum();
    assertThat(query.failed()).isFalse();
    assertThat(hedged).isLessThan(20 * 240 / 5);
  }

  @Test
  void aWorkerKilledInSuperstep3CostsOnlyItsOwnTasks() {
    SimulatedQuery query = cluster.submit(0, document, 2);
    query.onSuperstep =
        run -> {
          if (run.superstep.number() == 3) {
            cluster.at(cluster.now + 5 * MILLIS, cluster.worker(2)::kill);
          }
        };
    SimulatedQuery next = cluster.submit(500 * MILLIS, document, 1);
    cluster.runToEnd();
    assertThat(stats(query, 0).getRetriedTasks()).isZero();
    assertThat(stats(query, 1).getRetriedTasks())
        .isPositive()
        .isEqualTo(tasksOf(stats(query, 1), "w2"));
    assertThat(stats(query, 1).getHedgedTasks()).isZero();
    assertThat(query.waitMillis()).isLessThan(2.6 * idealMillis);
    assertThat(tasksOf(stats(next, 0), "w2")).isZero();
  }

  @Test
  void aPausedWorkerIsHedgedAvoidedAndUsedAgainOnceItAnswers() {
    cluster.worker(2).pausedUntil = 2_000 * MILLIS;
    cluster.heartbeatsUntil(3_000 * MILLIS);
    SimulatedQuery hit = cluster.submit(0, document, 1);
    SimulatedQuery next = cluster.submit(500 * MILLIS, document, 1);
    SimulatedQuery later = cluster.submit(2_500 * MILLIS, document, 1);
    cluster.runToEnd();
    assertThat(hit.waitMillis()).isLessThan(idealMillis + 100);
    assertThat(stats(hit, 0).getHedgedTasks()).isEqualTo(tasksOf(stats(hit, 0), "w2"));
    assertThat(tasksOf(stats(next, 0), "w2")).isZero();
    assertThat(tasksOf(stats(later, 0), "w2")).isPositive();
  }

  @Test
  void aWarmingWorkerGetsNoTasksAndThenMoreAndMore() {
    cluster.scheduler.setWarming("w2", true);
    cluster.at(1_000 * MILLIS, () -> cluster.scheduler.setWarming("w2", false));
    for (long millis : new long[] {0, 1_100, 60_000}) {
      cluster.submit(millis * MILLIS, document, 1);
    }
    cluster.runToEnd();
    assertThat(tasksOf(stats(cluster.queries.get(0), 0), "w2")).isZero();
    assertThat(tasksOf(stats(cluster.queries.get(1), 0), "w2")).isBetween(3, 9);
    assertThat(tasksOf(stats(cluster.queries.get(2), 0), "w2")).isGreaterThan(12);
  }

  @Test
  void aWarmingWorkerGetsNoneOfManyTasksUnlessAllAreWarming() {
    Document large = cluster.document(2_000, MILLIS / 10);
    cluster.scheduler.setWarming("w2", true);
    cluster.at(
        1_000 * MILLIS,
        () -> cluster.workers.keySet().forEach(id -> cluster.scheduler.setWarming(id, true)));
    SimulatedQuery one = cluster.submit(0, large, 1);
    SimulatedQuery all = cluster.submit(2_000 * MILLIS, large, 1);
    cluster.runToEnd();
    assertThat(tasksOf(stats(one, 0), "w2")).isZero();
    assertThat(tasksOf(stats(all, 0), "w2")).isBetween(200, 300);
  }

  @Test
  void theFirstWarmWorkerSharesWithThoseThatStartedWithIt() {
    Document large = cluster.document(2_000, MILLIS / 10);
    cluster.workers.keySet().forEach(id -> cluster.scheduler.setWarming(id, true));
    cluster.at(30_000 * MILLIS, () -> cluster.scheduler.setBoot("w3", 2));
    cluster.at(40_000 * MILLIS, () -> cluster.scheduler.setWarming("w1", false));
    cluster.at(40_500 * MILLIS, () -> cluster.scheduler.setWarming("w2", true));
    SimulatedQuery query = cluster.submit(41_000 * MILLIS, large, 1);
    cluster.at(42_000 * MILLIS, () -> cluster.scheduler.setBoot("w2", 2));
    SimulatedQuery afterRestart = cluster.submit(43_000 * MILLIS, large, 1);
    cluster.runToEnd();

    assertThat(tasksOf(stats(query, 0), "w1")).isBetween(230, 340);
    assertThat(tasksOf(stats(query, 0), "w2")).isBetween(230, 340);
    assertThat(tasksOf(stats(query, 0), "w3")).isZero();
    assertThat(tasksOf(stats(afterRestart, 0), "w2")).isZero();
  }

  @Test
  void ofWarmingWorkersTheOneThatHasJustStartedGetsNothing() {
    cluster.workers.keySet().forEach(id -> cluster.scheduler.setWarming(id, true));
    cluster.at(30_000 * MILLIS, () -> cluster.scheduler.setBoot("w2", 2));
    SimulatedQuery query = cluster.submit(35_000 * MILLIS, document, 1);
    cluster.runToEnd();

    assertThat(tasksOf(stats(query, 0), "w2")).isZero();
  }

  @Test
  void aSmallQueryInALineOfLargeOnesIsHedgedAsSoonAsTheyAre() {
    cluster.worker(2).pausedUntil = 5_000 * MILLIS;
    Document large = cluster.document(1_600, MILLIS / 50);
    for (int query = 0; query < 8; query++) {
      cluster.submit(0, large, 1);
    }
    SimulatedQuery small = cluster.submit(MILLIS, cluster.document(32, MILLIS / 50), 1);
    cluster.runToEnd();
    assertThat(small.waitMillis()).isLessThan(150);
  }

  @Test
  void aFloodSlowsOnlyItsOwnAuthor() {
    for (long taskNanos : new long[] {MILLIS / 20, 3 * MILLIS}) {
      SimulatedCluster flooded = new SimulatedCluster(1, 4, 2, HedgePolicy.DEFAULT);
      Document asked = flooded.document(128, taskNanos);
      Document heavy = flooded.document(128, 3 * MILLIS);
      SimulatedQuery idle = flooded.submit(0, asked, 2);
      for (int query = 0; query < 240; query++) {
        flooded.submit(1_000 * MILLIS, heavy, 1).job.user = "heavy";
      }
      List<SimulatedQuery> light = new ArrayList<>();
      for (long time = 2_000 * MILLIS; time < 10_000 * MILLIS; time += 250 * MILLIS) {
        light.add(flooded.submit(time, asked, 2));
      }
      flooded.runToEnd();
      // Each superstep may find a task of the flood on every thread.
      assertThat(light).allMatch(each -> each.waitMillis() < 1.2 * idle.waitMillis() + 2 * 4.5);
      assertThat(flooded.queries).noneMatch(SimulatedQuery::failed);
    }
  }

  @Test
  void aLoneTaskOnAPausedWorkerIsHedged() {
    Document tiny = cluster.document(1, MILLIS);
    cluster.worker(tiny.holders(0).getFirst().worker()).pausedUntil = 60_000 * MILLIS;
    SimulatedQuery query = cluster.submit(0, tiny, 1);
    cluster.runToEnd();
    assertThat(query.waitMillis()).isBetween(100.0, 120.0);
  }

  @Test
  void aLongTaskIsNotTakenForADeadWorker() {
    SimulatedQuery query = cluster.submit(0, cluster.document(1, 30_000 * MILLIS), 1);
    cluster.runToEnd();
    assertThat(query.failed()).isFalse();
  }

  @Test
  void aSlowMachineGetsLess() {
    cluster.worker(0).slowness = 2;
    for (int i = 0; i < 20; i++) {
      cluster.submit(i * 250L * MILLIS, document, 1);
    }
    cluster.runToEnd();
    SimulatedQuery last = cluster.queries.getLast();
    assertThat(tasksOf(stats(last, 0), "w0")).isBetween(6, 11);
    assertThat(last.waitMillis()).isLessThan(1.15 * idealMillis * 8 / 7.5);
  }

  @Test
  void aPauseOfTheCoordinatorItselfCausesNoHedges() {
    SimulatedQuery query = cluster.submit(0, document, 1);
    cluster.at(10 * MILLIS, () -> cluster.pauseCoordinator(10_000 * MILLIS));
    cluster.runToEnd();
    assertThat(query.failed()).isFalse();
    assertThat(stats(query, 0).getHedgedTasks()).isZero();
  }

  @Test
  void hedgesStayWithinTheirBudgetUnderOverload() {
    for (int i = 0; i < 400; i++) {
      cluster.submit(i * 30L * MILLIS, document, 1);
    }
    cluster.worker(0).slowness = 3;
    cluster.runToEnd();
    int hedges = cluster.queries.stream().mapToInt(query -> query.runs.getFirst().hedged).sum();
    double faded = 2 * 128 * (1 + cluster.now / HedgeBudget.FADE_NANOS);
    assertThat((double) hedges).isPositive().isLessThan(0.1 * cluster.firstAttempts + faded);
    assertThat(cluster.queries).noneMatch(SimulatedQuery::failed);
  }

  @Test
  void aLineOfQueriesOnHealthyWorkersIsHardlyHedged() {
    for (int i = 0; i < 100; i++) {
      cluster.submit(i * 10L * MILLIS, document, 2);
    }
    cluster.runToEnd();
    int hedges =
        cluster.queries.stream()
            .flatMap(query -> query.runs.stream())
            .mapToInt(run -> run.hedged + run.relieved)
            .sum();
    assertThat(cluster.queries.getLast().waitMillis()).isGreaterThan(5_000);
    assertThat(hedges).isLessThan((int) (cluster.firstAttempts / 500));
  }

  /** The line takes about 20 s. Each worker in turn stands still, as for a collection. */
  @Test
  void shortPausesOfWorkersWithALongLineDoNotSendItElsewhere() {
    for (int query = 0; query < 400; query++) {
      cluster.submit(0, document, 1);
    }
    for (int worker = 0; worker < 8; worker++) {
      var pausing = cluster.worker(worker);
      cluster.at(
          (4 + worker) * MILLIS * 1_000, () -> pausing.pausedUntil = cluster.now + 600 * MILLIS);
    }
    cluster.heartbeatsUntil(20_000 * MILLIS);
    cluster.runToEnd();
    assertThat(hedgedTasks()).isLessThan(400 * 128 / 10);
  }

  private int hedgedTasks() {
    return cluster.queries.stream().mapToInt(query -> query.runs.getFirst().hedged).sum();
  }

  @Test
  void butALastingPauseDoesWithinASecond() {
    for (int query = 0; query < 400; query++) {
      cluster.submit(0, document, 1);
    }
    cluster.at(8_000 * MILLIS, () -> cluster.worker(2).pausedUntil = 60_000 * MILLIS);
    AtomicLong hedged = new AtomicLong();
    cluster.at(9_000 * MILLIS, () -> hedged.set(hedgedTasks()));
    cluster.runToEnd();
    assertThat(hedged).hasPositiveValue();
    assertThat(cluster.queries).noneMatch(SimulatedQuery::failed);
  }

  @Test
  void aFrozenWorkerGetsNoHedgeWhileAnotherCopyMayStillAnswer() {
    SimulatedCluster three = new SimulatedCluster(1, 3, 1, HedgePolicy.DEFAULT);
    three.worker(0).pausedUntil = 60_000 * MILLIS;
    three.worker(1).pausedUntil = 700 * MILLIS;
    three.worker(2).pausedUntil = 700 * MILLIS;
    SimulatedQuery query = three.submit(0, three.document(30, MILLIS), 1);
    three.runToEnd();
    assertThat(query.waitMillis()).isLessThan(800);
    assertThat(three.scheduler.stats(query.runs.getFirst()).getWorkersList())
        .filteredOn(worker -> worker.getId().equals("w0"))
        .singleElement()
        .matches(worker -> worker.getHedges() == 0);
  }

  @Test
  void aShortQueryOvertakesALongOne() {
    SimulatedQuery slow = cluster.submit(0, cluster.document(128, 300 * MILLIS), 1);
    SimulatedQuery quick = cluster.submit(700 * MILLIS, document, 1);
    cluster.runToEnd();
    assertThat(quick.waitMillis()).isLessThan(2 * idealMillis);
    assertThat(slow.waitMillis()).isGreaterThan(4_000);
  }

  @Test
  void aQueryWhoseFirstTasksWereSlowKeepsItsPlaceInLine() {
    cluster.workers.values().forEach(worker -> worker.slowness = 5);
    cluster.at(2 * MILLIS, () -> cluster.workers.values().forEach(worker -> worker.slowness = 1));
    SimulatedQuery first = cluster.submit(0, cluster.document(640, 3 * MILLIS), 1);
    for (int i = 0; i < 100; i++) {
      cluster.submit((1 + i * 40L) * MILLIS, document, 1);
    }
    cluster.runToEnd();
    assertThat(first.waitMillis()).isLessThan(500);
  }

  @Test
  void aQueryOfManyPassesYieldsThoughEachIsShort() {
    SimulatedQuery heavy = cluster.submit(0, cluster.document(512, 3 * MILLIS), 10);
    SimulatedQuery quick = cluster.submit(1_000 * MILLIS, document, 1);
    cluster.runToEnd();

    assertThat(quick.waitMillis()).isLessThan(1.5 * idealMillis);
    assertThat(heavy.waitMillis()).isGreaterThan(1_500);
  }

  @Test
  void backgroundWorkIsHedgedOnlyForAFailure() {
    cluster.worker(0).slowness = 20;
    cluster.worker(1).pausedUntil = 1_000 * MILLIS;
    SimulatedQuery late = cluster.submit(0, document, 1);
    cluster.at(5_000 * MILLIS, () -> cluster.worker(2).pausedUntil = 60_000 * MILLIS);
    SimulatedQuery lost = cluster.submit(5_001 * MILLIS, document, 1);
    late.job.background = true;
    lost.job.background = true;
    cluster.runToEnd();

    assertThat(late.runs).allMatch(run -> run.hedged + run.relieved == 0);
    assertThat(stats(lost, 0).getHedgedTasks()).isEqualTo(tasksOf(stats(lost, 0), "w2"));
    assertThat(lost.waitMillis()).isLessThan(5_000);
  }

  @Test
  void aHeavyQueryOfShortTasksYieldsOnceItHasHadItsTurn() {
    SimulatedQuery heavy = cluster.submit(0, cluster.document(16_000, 3 * MILLIS), 1);
    SimulatedQuery quick = cluster.submit(100 * MILLIS, document, 1);
    cluster.runToEnd();
    assertThat(quick.waitMillis()).isLessThan(600);
    assertThat(heavy.waitMillis()).isGreaterThan(5_000);
  }

  @ParameterizedTest
  @CsvSource({"1, 3", "200, 3", "1, 40", "200, 40"})
  void aHeavyQueryGetsAFifthBesideShortOnesThatNeverLetUp(int users, int taskMillis) {
    // Alone it takes 3 s.
    SimulatedQuery heavy =
        cluster.submit(0, cluster.document(12_000 / taskMillis, taskMillis * MILLIS), 2);
    heavy.job.user = "0";
    Document small = cluster.document(taskMillis > 10 ? 4 : 8, taskMillis * MILLIS);
    for (int client = 0; client < 40; client++) {
      keepAsking(small, users, () -> heavy.ended < 0 && cluster.now < 40_000 * MILLIS);
    }
    cluster.runToEnd();
    assertThat(heavy.waitMillis()).isLessThan(25_000);
    var waits = cluster.queries.stream().skip(1).mapToDouble(SimulatedQuery::waitMillis);
    assertThat(waits.max().orElseThrow()).isLessThan(300.0 * taskMillis);
  }

  private void keepAsking(Document asked, int users, BooleanSupplier goesOn) {
    SimulatedQuery query = cluster.submit(cluster.now + MILLIS, asked, 1);
    query.job.user = String.valueOf(cluster.queries.size() % users);
    query.onSuperstep =
        run -> {
          if (goesOn.getAsBoolean()) {
            var _ = run.result().thenRun(() -> keepAsking(asked, users, goesOn));
          }
        };
  }

  @Test
  void equalQueriesFinishInOrderRatherThanAllLate() {
    for (int i = 0; i < 5; i++) {
      cluster.submit(i * 5L * MILLIS, document, 1);
    }
    cluster.runToEnd();
    double mean = cluster.queries.stream().mapToDouble(SimulatedQuery::waitMillis).sum() / 5;
    assertThat(mean).isLessThan(3.8 * idealMillis);
  }

  @Test
  void aThousandWorkersGetOneCallEach() {
    SimulatedCluster large = new SimulatedCluster(1, 1_000, 1, HedgePolicy.DEFAULT);
    SimulatedQuery query = large.submit(0, large.document(16_000, 3 * MILLIS), 1);
    large.runToEnd();
    assertThat(query.runs.getFirst().firstCalls).isEqualTo(1_000);
    assertThat(query.waitMillis()).isLessThan(1.2 * 16 * 3);
  }

  @Test
  void aFullHeapOnEveryCopyIsNamedAsSuch() {
    List<Call> calls = new ArrayList<>();
    Scheduler scheduler = new Scheduler(() -> 0, recordingTo(calls), HedgePolicy.DEFAULT);
    Superstep superstep =
        new Superstep(1, new byte[0], List.of(new Superstep.Task(0, new byte[0])));
    SuperstepRun run = scheduler.start(scheduler.assign(new Job("q", document, 0), superstep));
    for (int copy = 0; copy < 3; copy++) {
      scheduler.received(
          calls.get(copy), new Batch(List.of(new Outcome.Failed(0, Heap.full())), false, 0, false));
    }
    assertThat(run.result().exceptionNow())
        .isInstanceOfSatisfying(
            SpinecutException.class,
            error -> assertThat(error.code()).isEqualTo("WORKER_OUT_OF_MEMORY"));
  }

  @Test
  void aTaskIsSuspectOnlyIfTwoWorkersDiedWithItInTurn() {
    for (boolean inTurn : List.of(true, false)) {
      List<Call> calls = new ArrayList<>();
      Scheduler scheduler = new Scheduler(() -> 0, recordingTo(calls), HedgePolicy.DEFAULT);
      var task = List.of(new Superstep.Task(0, new byte[0]));
      SuperstepRun run =
          scheduler.start(
              scheduler.assign(new Job("q", document, 0), new Superstep(1, new byte[0], task)));
      var reset = SpinecutException.unavailable("NODE_UNREACHABLE", "reset");
      scheduler.ended(calls.get(0), reset);
      assertThat(calls.get(1).followsALoss).isTrue();
      if (inTurn) {
        scheduler.received(calls.get(1), new Batch(List.of(), false, 0, false));
      }
      scheduler.ended(calls.get(1), reset);
      assertThat(calls).hasSize(3);
      assertThat(run.slots[0].isSuspect()).isEqualTo(inTurn);
    }
  }

  /** A crash that meets a safepoint is silent for a second or so, and then looks like a kill. */
  @ParameterizedTest
  @ValueSource(ints = {1_000, 1_500})
  void aTaskThatSilencesEachWorkerBeforeItDiesIsGuardedOnTheLastCopy(int firstDiesAfterMillis) {
    List<Call> calls = new ArrayList<>();
    AtomicLong now = new AtomicLong();
    Scheduler scheduler = new Scheduler(now::get, recordingTo(calls), HedgePolicy.DEFAULT);
    var task = List.of(new Superstep.Task(0, new byte[0]));
    SuperstepRun run =
        scheduler.start(
            scheduler.assign(new Job("q", document, 0), new Superstep(1, new byte[0], task)));
    while (calls.size() < 3 && now.addAndGet(10 * MILLIS) < 60_000 * MILLIS) {
      for (Call call : List.copyOf(calls)) {
        if (!call.everHeard) {
          scheduler.received(call, new Batch(List.of(), false, 0, false));
        } else if (now.get() - call.sentNanos
            > (call.first ? firstDiesAfterMillis : 1_000) * MILLIS) {
          scheduler.ended(call, SpinecutException.unavailable("NODE_UNREACHABLE", "reset"));
        }
      }
      scheduler.tick();
    }
    assertThat(calls).hasSize(3);
    assertThat(run.slots[0].isSuspect()).isTrue();
  }

  @Test
  void aTaskIsNotSuspectIfOneOfItsTwoLostWorkersStillAnswers() {
    List<Call> calls = new ArrayList<>();
    Scheduler scheduler = new Scheduler(() -> 0, recordingTo(calls), HedgePolicy.DEFAULT);
    var task = List.of(new Superstep.Task(0, new byte[0]));
    SuperstepRun run =
        scheduler.start(
            scheduler.assign(new Job("q", document, 0), new Superstep(1, new byte[0], task)));
    var reset = SpinecutException.unavailable("NODE_UNREACHABLE", "reset");
    scheduler.ended(calls.get(0), reset);
    scheduler.setReachable(calls.get(0).worker(), true);
    scheduler.received(calls.get(1), new Batch(List.of(), false, 0, false));
    scheduler.ended(calls.get(1), reset);
    assertThat(run.slots[0].isSuspect()).isFalse();
  }

  @Test
  void aWorkerThatAnswersOnlyAfterARestartHasDied() {
    List<Call> calls = new ArrayList<>();
    Scheduler scheduler = new Scheduler(() -> 0, recordingTo(calls), HedgePolicy.DEFAULT);
    var task = List.of(new Superstep.Task(0, new byte[0]));
    SuperstepRun run =
        scheduler.start(
            scheduler.assign(new Job("q", document, 0), new Superstep(1, new byte[0], task)));
    var reset = SpinecutException.unavailable("NODE_UNREACHABLE", "reset");
    scheduler.ended(calls.get(0), reset);
    scheduler.setBoot(calls.get(0).worker(), 2);
    scheduler.setReachable(calls.get(0).worker(), true);
    scheduler.received(calls.get(1), new Batch(List.of(), false, 0, false));
    scheduler.ended(calls.get(1), reset);
    assertThat(run.slots[0].isSuspect()).isTrue();
  }

  @Test
  void anAvoidedCopyIsTriedLast() {
    List<Call> calls = new ArrayList<>();
    Scheduler scheduler = new Scheduler(() -> 0, recordingTo(calls), HedgePolicy.DEFAULT);
    String avoided = startAvoidingThePreferredCopy(scheduler);
    var full = new Outcome.Failed(0, SpinecutException.unavailable("DISK_FULL", "full"));
    for (int copy = 0; copy < 2; copy++) {
      scheduler.received(calls.get(copy), new Batch(List.of(full), false, 0, false));
    }
    assertThat(calls).hasSize(3).last().extracting(Call::worker).isEqualTo(avoided);
  }

  @Test
  void anAvoidedCopyIsTriedWhenTheOthersAreStuck() {
    List<Call> calls = new ArrayList<>();
    AtomicLong now = new AtomicLong();
    Scheduler scheduler = new Scheduler(now::get, recordingTo(calls), HedgePolicy.DEFAULT);
    String avoided = startAvoidingThePreferredCopy(scheduler);
    while (calls.size() < 3 && now.addAndGet(10 * MILLIS) < 60_000 * MILLIS) {
      for (Call call : List.copyOf(calls)) {
        scheduler.received(call, new Batch(List.of(), false, now.get() - call.sentNanos, false));
      }
      scheduler.tick();
    }
    assertThat(calls).hasSize(3).last().extracting(Call::worker).isEqualTo(avoided);
    assertThat(now.get()).isGreaterThan(HedgePolicy.DEFAULT.giveUp().toNanos());
  }

  /** Partitions stall on their holders, and any task in a long line does. */
  @ParameterizedTest
  @CsvSource({"'', false", "upload, true"})
  void tasksThatStallEverywhereAreNotRunTwice(String upload, boolean busy) {
    record Named(String upload, Locations all) implements Locations {
      @Override
      public int checksum(int chunk) {
        return 0;
      }

      @Override
      public long cost(int chunk) {
        return 1;
      }

      @Override
      public List<Holder> holders(int chunk) {
        return all.holders(chunk);
      }
    }
    List<Call> calls = new ArrayList<>();
    AtomicLong now = new AtomicLong();
    Scheduler scheduler = new Scheduler(now::get, recordingTo(calls), HedgePolicy.DEFAULT);
    var tasks = IntStream.range(0, 64).mapToObj(it -> new Superstep.Task(it, new byte[0])).toList();
    Job job = new Job("q", new Named(upload, document), 0);
    SuperstepRun run = scheduler.start(scheduler.assign(job, new Superstep(1, new byte[0], tasks)));
    while (now.addAndGet(10 * MILLIS) < 3_000 * MILLIS) {
      for (Call call : List.copyOf(calls)) {
        scheduler.received(call, new Batch(List.of(), busy, now.get() - call.sentNanos, false));
      }
      scheduler.tick();
    }
    assertThat(run.hedged).isZero();
  }

  /** Starts one task, and returns the worker that it avoids. */
  private String startAvoidingThePreferredCopy(Scheduler scheduler) {
    String worker = document.holders(0).getFirst().worker();
    var task = List.of(new Superstep.Task(0, new byte[0]));
    Job job = new Job("q", new Avoiding(document, Set.of(worker)), 0);
    var _ = scheduler.start(scheduler.assign(job, new Superstep(1, new byte[0], task)));
    return worker;
  }

  static Network recordingTo(List<Call> calls) {
    return new Network() {
      @Override
      public void send(Call call) {
        calls.add(call);
      }

      @Override
      public void defer(Call call, List<Integer> slots) {}

      @Override
      public void hurry(Call call) {}

      @Override
      public void cancel(Call call) {}
    };
  }

  @Test
  void rowsThatTooFewWorkersTakeAreNotBlamedOnTheChunk() {
    List<Call> calls = new ArrayList<>();
    Scheduler scheduler = new Scheduler(() -> 0, recordingTo(calls), HedgePolicy.DEFAULT);
    var superstep = new Superstep(1, new byte[0], List.of(new Superstep.Task(0, new byte[0])));
    SuperstepRun run = scheduler.start(scheduler.assign(new Job("q", document, 0), superstep));
    var error = SpinecutException.unavailable("RESULT_UNAVAILABLE", "too few took the rows");
    while (!calls.isEmpty()) {
      scheduler.received(
          calls.removeFirst(), new Batch(List.of(new Outcome.Failed(0, error)), false, 0, false));
    }
    assertThat(run.result().exceptionNow()).isSameAs(error);
  }

  @Test
  void theFirstTasksErrorIsReportedWhicheverArrivesFirst() {
    List<Call> calls = new ArrayList<>();
    Scheduler scheduler = new Scheduler(() -> 0, recordingTo(calls), HedgePolicy.DEFAULT);
    List<Superstep.Task> tasks =
        List.of(new Superstep.Task(0, new byte[0]), new Superstep.Task(1, new byte[0]));
    SuperstepRun run =
        scheduler.start(
            scheduler.assign(new Job("q", document, 0), new Superstep(1, new byte[0], tasks)));
    for (Call call : calls.reversed()) {
      for (int slot : call.tasks()) {
        var error = SpinecutException.invalid("LIMIT", "task " + slot);
        scheduler.received(
            call, new Batch(List.of(new Outcome.Failed(slot, error)), false, 0, false));
      }
    }
    assertThat(calls).hasSize(2);
    assertThat(run.result().exceptionNow()).hasMessage("task 0");
  }
}
