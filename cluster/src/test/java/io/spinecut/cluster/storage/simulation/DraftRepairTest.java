package io.spinecut.cluster.storage.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.cluster.catalog.proto.Member;
import io.spinecut.cluster.ingest.UploadStatus;
import io.spinecut.cluster.storage.simulation.SimulatedCluster.Worker;
import io.spinecut.synthetic.Notation;
import io.spinecut.synthetic.Shape;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What an open upload has saved outlives the three workers that it was saved on. */
final class DraftRepairTest {
  private static final Sample SAMPLE = Sample.of(Shape.CATERPILLAR, Notation.XML, 240 << 10);

  private final Stage stage = new Stage();
  private final List<Worker> workers = stage.cluster.workers;
  private final UploadStatus upload;

  DraftRepairTest() {
    stage.addWorkers(3);
    upload = stage.send("key", SAMPLE);
    stage.addWorkers(3);
  }

  @AfterEach
  void stop() {
    stage.cluster.close();
  }

  @Test
  void whenTheyAreLostOneAfterAnother() {
    for (Worker worker : workers.subList(0, 3)) {
      lose(worker);
      stage.healPatiently();
    }
    commitsWhole();
  }

  @Test
  void whenTheyAreDrained() {
    workers.subList(0, 3).forEach(worker -> worker.setState(Member.State.DRAINING));
    stage.heal();
    workers.subList(0, 3).forEach(this::lose);
    commitsWhole();
  }

  @Test
  void whenEachCopyIsCorruptInTurn() {
    for (Worker worker : workers.subList(0, 3)) {
      Stage.paths(worker, "-drafts/")
          .forEach(path -> worker.disk.flipBit(path, stage.cluster.scheduler.random));
      worker.scrub();
      stage.healPatiently();
    }
    commitsWhole();
  }

  @Test
  void aRestartWithinTheDelayCopiesNothing() {
    stage.heal();
    workers.getFirst().kill();
    stage.heal();
    workers.getFirst().start();
    stage.healPatiently();
    assertThat(workers.subList(3, 6)).allMatch(it -> Stage.paths(it, "holdings/").isEmpty());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCopyLostInAPowerCutIsARiskAtOnce(boolean coordinatorIsBackFirst) {
    stage.coordinator.kill();
    workers.forEach(Worker::kill);
    workers.getFirst().disk.restore(new SimulatedDisk.Snapshot(Map.of()));
    stage.coordinator.start();
    if (coordinatorIsBackFirst) {
      stage.pass();
    }
    workers.forEach(Worker::start);
    stage.pass();
    assertThat(stage.coordinator.openFiles().underReplicated(_ -> true)).isPositive();
    stage.healPatiently();
    assertThat(stage.coordinator.openFiles().underReplicated(_ -> true)).isZero();
  }

  private void lose(Worker worker) {
    worker.kill();
    stage.cluster.catalog.removeMember(worker.id);
  }

  private void commitsWhole() {
    stage.invariants.exact(stage.commit(upload), SAMPLE);
  }
}
