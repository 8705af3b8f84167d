package io.spinecut.cluster.storage.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.cluster.catalog.proto.Member;
import io.spinecut.cluster.storage.Healer;
import io.spinecut.cluster.storage.Manifests;
import io.spinecut.cluster.storage.Peers;
import io.spinecut.cluster.storage.StorageSettings;
import io.spinecut.synthetic.Notation;
import io.spinecut.synthetic.Shape;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** How long a healer with the default times waits for a machine, and how it fills a new one. */
final class RebootTest {
  private static final Sample SAMPLE = Sample.of(Shape.CATERPILLAR, Notation.XML, 240 << 10);

  private final Stage stage = new Stage();
  private final SimulatedCluster cluster = stage.cluster;
  private final List<SimulatedCluster.Worker> workers = cluster.workers;
  private Healer healer = healer(awaitingAnyWorker(StorageSettings.fromSystemProperties()));

  /** The sample stands for a load that is dear to copy. */
  private static StorageSettings awaitingAnyWorker(StorageSettings usual) {
    return new StorageSettings(
        usual.callTimeout(),
        usual.healInterval(),
        usual.repairDelay(),
        /* leastAwaitedBytes= */ 1,
        usual.repairBytesPerSecond(),
        usual.scrubInterval(),
        usual.scrubBytesPerSecond(),
        usual.reserveBytes(),
        usual.uploadLease(),
        usual.checkpointInterval(),
        usual.maxSliceBytes(),
        usual.converts(),
        usual.convertBytesPerSecond());
  }

  private Healer healer(StorageSettings settings) {
    Peers usual = stage.coordinator.peers();
    return new Healer(
        "c0",
        new Peers(usual.catalog(), usual.view(), usual.network(), usual.concurrency(), settings),
        new Manifests(usual.view(), usual.network(), usual.concurrency()));
  }

  @BeforeEach
  void store() {
    stage.addWorkers(5);
    stage.ingest(SAMPLE);
    healFor(0);
    cluster.counts.clear();
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  @Test
  void aRebootCopiesNothingAndALossIsRepaired() {
    powerOff(0);
    healFor(240);
    assertThat(cluster.counts).doesNotContainKey("changePlacement");
    assertThat(stage.health().underReplicated()).isPositive();
    healFor(80);
    assertThat(stage.health().underReplicated()).isZero();
  }

  @Test
  void aWorkerWithLittleOnItIsAwaitedOnlyForARestart() {
    var defaults = StorageSettings.fromSystemProperties();
    assertThat(defaults.leastAwaitedBytes()).isEqualTo(1L << 30);
    healer = healer(defaults);
    powerOff(0);
    healFor(10);
    assertThat(cluster.counts).doesNotContainKey("changePlacement");
    healFor(20);
    assertThat(stage.health().underReplicated()).isZero();
  }

  @Test
  void aWorkerThatIsBackMayTakeAMomentToListItsDisk() {
    powerOff(0);
    healFor(120);
    workers.getFirst().setState(Member.State.ACTIVE);
    healFor(10);
    assertThat(cluster.counts).doesNotContainKey("changePlacement");
  }

  @Test
  void aLastCopyDoesNotWaitForAReboot() {
    powerOff(0);
    powerOff(1);
    healFor(10);
    assertThat(cluster.counts).containsKey("changePlacement");
    for (SimulatedCluster.Worker third : workers.subList(2, 5)) {
      third.kill();
      assertThat(stage.health().unavailable()).isZero();
      third.start();
    }
  }

  @Test
  void aDrainDoesNotWaitForAnothersReboot() {
    powerOff(0);
    workers.get(1).setState(Member.State.DRAINING);
    healFor(30);
    assertThat(stage.health().disksInUse()).doesNotContain(workers.get(1).store().diskId());
  }

  @Test
  void aNewWorkerGetsItsShareInOnePass() {
    stage.addWorkers(1);
    stage.coordinator.run(healer::pass);
    int afterOne = Stage.paths(workers.getLast(), "chunk").size();
    healFor(0);
    assertThat(Stage.paths(workers.getLast(), "chunk")).isNotEmpty().hasSize(afterOne);
  }

  private void powerOff(int index) {
    workers.get(index).setState(Member.State.DEAD);
    workers.get(index).kill();
  }

  private void healFor(int seconds) {
    for (int waited = 0; waited <= seconds; waited += 10) {
      cluster.sleep(Duration.ofSeconds(waited == 0 ? 0 : 10));
      for (int pass = 0; stage.coordinator.run(healer::pass); pass++) {
        assertThat(pass).as("the healer never rests").isLessThan(100);
      }
    }
  }
}
