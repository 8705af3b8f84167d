package io.spinecut.bench.scale;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import io.spinecut.bench.load.BusyHour;
import io.spinecut.cli.UsageException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class CostModelTest {
  /**
   * A query costs 20 ms, and each of its two passes 0.1 ms a worker and 0.01 ms a chunk. A gigabyte
   * costs a core 200 ms, and a disk reads 500 MB a second.
   */
  private static Run run(
      Run.Use use, String shape, int workers, double gigabytes, int chunks, double cold) {
    double millis =
        20 + 2 * (0.1 * workers + 0.01 * chunks) + (200 * gigabytes + 2 * cold) / workers;
    return new Run(use, workers, workers, shape, gigabytes, chunks, "Q5", 4, cold, millis);
  }

  private static List<Run> measured() {
    List<Run> runs = new ArrayList<>();
    runs.add(run(Run.Use.OVERHEAD, "chain.json", 4, 0, 4, 0));
    runs.add(run(Run.Use.OVERHEAD, "chain.json", 16, 0, 16, 0));
    runs.add(run(Run.Use.DISK, "chain.json", 4, 5, 300, 700));
    runs.add(run(Run.Use.DISK, "chain.json", 16, 5, 300, 700));
    BusyHour.labels().forEach(shape -> runs.add(run(Run.Use.WORK, shape, 4, 5, 300, 0)));
    return runs;
  }

  @Test
  void recoversTheCostsAndIgnoresTheRunsKeptForChecking() {
    List<Run> runs = measured();
    runs.add(new Run(Run.Use.CHECK, 9, 9, "chain.json", 1, 9, "Q5", 4, 0, 1e6));
    CostModel model = new CostModel(runs, 0.01);
    for (double cold : List.of(0.0, 600_000.0)) {
      Run large = run(Run.Use.CHECK, "chain.json", 500, 4_000, 60_000, cold);
      assertThat(model.millis(large)).isCloseTo(large.millis(), within(1e-6));
    }
  }

  @Test
  void learnsTheLastWorkersLagFromTwoSizesOfCluster() {
    List<Run> runs = measured();
    // Four times the workers have a quarter of the work each, but the last takes half the time.
    runs.add(new Run(Run.Use.WORK, 16, 16, "chain.json", 5, 300, "Q5", 4, 0, 29.2 + 125));
    Run large = run(Run.Use.CHECK, "chain.json", 64, 5, 300, 0);
    assertThat(new CostModel(runs, 0.01).millis(large)).isCloseTo(38.8 + 62.5, within(1e-6));
  }

  @Test
  void queuesAsTheoryPredictsForEqualQueries() {
    List<Run> runs = measured();
    var queue =
        new QueueModel(
            new CostModel(runs, 0.01),
            Run.usedFor(Run.Use.WORK, runs),
            new Deployment(10, 1),
            1,
            5);
    QueueModel.Hour hour = queue.play(4);
    // At 40% busy, most queries find no queue: 100 ms of work, and 25.2 ms of overhead.
    assertThat(hour.busyShare()).isCloseTo(0.4, within(1e-6));
    assertThat(hour.waits().median()).isCloseTo(125.2, within(1e-6));
    // Erlang's formula for M/D/1 has 10.5% of queries queue for longer than one service time.
    assertThat(hour.waits().percentile(89)).isLessThan(225.2);
    assertThat(hour.waits().percentile(90)).isGreaterThan(225.2);
  }

  @Test
  void refusesToFitTheOverheadToOneSizeOfCluster() {
    List<Run> one = measured().subList(0, 1);
    assertThatThrownBy(() -> new CostModel(one, 0)).isInstanceOf(UsageException.class);
  }
}
