package io.spinecut.cluster.scheduler;

import static io.spinecut.cluster.scheduler.SimulatedCluster.MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.cluster.scheduler.SimulatedCluster.Document;
import io.spinecut.cluster.scheduler.SimulatedCluster.SimulatedQuery;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Scheduling when a document is not in memory. Every time here is on the simulated clock. */
class ColdDiskTest {
  private static final int CHUNKS = 256;

  private final SimulatedCluster cluster = new SimulatedCluster(1, 16, 1, HedgePolicy.DEFAULT);
  private final Document cold = cluster.document(CHUNKS, MILLIS);

  ColdDiskTest() {
    cluster.onDisk = cold;
  }

  private int chunksRead() {
    return cluster.workers.values().stream().mapToInt(worker -> worker.cached.size()).sum();
  }

  @Test
  void workersThatAllWaitForTheirDisksAreLeftAlone() {
    SimulatedQuery query = cluster.submit(0, cold, 1);
    cluster.runToEnd();

    assertThat(query.failed()).isFalse();
    assertThat(chunksRead()).isEqualTo(CHUNKS);
  }

  @Test
  void aSlowDiskAmongColdOnesIsHelped() {
    cluster.worker(3).readNanos *= 20;
    SimulatedQuery query = cluster.submit(0, cold, 1);
    cluster.runToEnd();

    // By itself it would take 3.2 s.
    assertThat(query.waitMillis()).isLessThan(500);
  }

  @Test
  void aWarmQueryRunsWhileColdOnesWaitForTheDisk() {
    Document warm = cluster.document(CHUNKS, MILLIS);
    SimulatedQuery alone = cluster.submit(0, warm, 1);
    cluster.submit(1_000 * MILLIS, cold, 1);
    cluster.submit(1_001 * MILLIS, cold, 1);
    SimulatedQuery beside = cluster.submit(1_010 * MILLIS, warm, 1);
    cluster.runToEnd();

    assertThat(beside.waitMillis()).isLessThan(2 * alone.waitMillis());
  }

  @ParameterizedTest
  @CsvSource({"10, 2", "100, 3"})
  void tasksThatLeaveTheirWorkerGoWhereTheyWentBefore(long seconds, int copies) {
    for (long time = 0; time < seconds * 1_000 * MILLIS; time += 1_000 * MILLIS) {
      for (SimulatedCluster.Worker worker : cluster.workers.values()) {
        double slowness = Math.exp(0.3 * cluster.random.nextGaussian());
        cluster.at(time, () -> worker.slowness = slowness);
      }
      String away = "w" + cluster.random.nextInt(16);
      cluster.at(
          time,
          () ->
              cluster
                  .workers
                  .keySet()
                  .forEach(id -> cluster.scheduler.setReachable(id, !id.equals(away))));
      cluster.submit(time, cold, 1);
    }
    cluster.runToEnd();

    assertThat(chunksRead()).isLessThan(copies * CHUNKS);
  }
}
