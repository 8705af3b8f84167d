package io.spinecut.bench.scale;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import io.spinecut.bench.engine.Waits;
import io.spinecut.cli.option.UsageException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CostModelTest {
  private static final CostModel.Coordinator COORDINATOR = new CostModel.Coordinator(3, 0.1, 0.01);
  private static final String SHAPE = "caterpillar.xml";

  /**
   * A query costs 20 ms, and each of its two passes 3 ms, 0.1 ms a worker and 0.01 ms a chunk. A
   * gigabyte costs a core 200 ms, the spread is 0.1, and a disk reads 500 MB a second. On crowded
   * hosts the query and the gigabyte cost three times as much.
   */
  private static Run run(
      Run.Use use, int workers, int cores, double gigabytes, int chunks, double cold) {
    int crowding = workers > cores ? 3 : 1;
    double work = crowding * 200 * gigabytes;
    double lag = 1 + 0.1 * Math.log(workers) + (double) cores / chunks;
    double millis =
        crowding * 20
            + 2 * (3 + 0.1 * workers + 0.01 * chunks)
            + work / cores * lag
            + 2 * cold / workers;
    double taskMillis = work * Math.ceilDiv(workers, cores);
    return new Run(
        use, workers, cores, SHAPE, gigabytes, chunks, "Q1", 4, cold, taskMillis, millis);
  }

  private static List<Run> measured() {
    return new ArrayList<>(
        List.of(
            run(Run.Use.WORK, 16, 16, 5, 300, 0),
            run(Run.Use.OVERHEAD, 16, 16, 0, 16, 0),
            run(Run.Use.DISK, 16, 16, 5, 300, 700),
            run(Run.Use.WORK, 100, 25, 5, 300, 0),
            run(Run.Use.OVERHEAD, 100, 25, 0, 100, 0)));
  }

  @Test
  void recoversTheCostsAndIgnoresTheRunsKeptForChecking() {
    List<Run> runs = measured();
    runs.add(new Run(Run.Use.CHECK, 9, 9, SHAPE, 1, 9, "Q1", 4, 0, 1, 1e6));
    CostModel model = new CostModel(runs, COORDINATOR);
    for (Run large :
        List.of(
            run(Run.Use.CHECK, 500, 8_000, 4_000, 60_000, 0),
            run(Run.Use.CHECK, 500, 8_000, 4_000, 60_000, 600_000),
            run(Run.Use.CHECK, 1_000, 256, 100, 9_000, 0))) {
      assertThat(model.millis(large)).isCloseTo(large.millis(), within(1e-6));
    }
  }

  @Test
  void queuesAsTheoryPredictsForEqualQueries() {
    CostModel costs = new CostModel(measured(), COORDINATOR);
    Deployment cluster = new Deployment(10, 1);
    Run query = cluster.scale(measured().getFirst(), 5, 0);
    double service = costs.workMillis(query) + 2 * QueueModel.CALL_MILLIS;
    double alone =
        costs.overheadMillis(query) + costs.workMillis(query) * (1 + query.lastTaskShare());
    Waits waits =
        new QueueModel(costs, 0)
            .replay(Hour.imagine(List.of(query), cluster, 1, 5, 400 / service))
            .waits();
    // At 40% busy, most queries find no queue.
    assertThat(waits.median()).isCloseTo(alone, within(1e-6));
    // Erlang's formula for M/D/1 has 10.5% of queries queue for longer than one service time.
    assertThat(waits.percentile(89)).isLessThan(alone + service);
    assertThat(waits.percentile(90)).isGreaterThan(alone + service);
  }

  @Test
  void learnsTheSameSpreadFromAnHourOfLoneQueries() {
    Run query = run(Run.Use.QUEUE, 16, 16, 5, 300, 0);
    Hour quiet =
        new Hour(
            IntStream.range(1, 9).mapToObj(at -> new Hour.Arrival(0.1, 10 * at, query)).toList());
    assertThat(QueueModel.fit(new CostModel(measured(), COORDINATOR), List.of(quiet)).spread())
        .isCloseTo(0.1, within(0.01));
  }

  @Test
  void refusesToGuessAtCrowdedHosts() {
    CostModel model = new CostModel(measured().subList(0, 3), COORDINATOR);
    assertThatThrownBy(() -> model.millis(measured().getLast())).isInstanceOf(UsageException.class);
  }
}
