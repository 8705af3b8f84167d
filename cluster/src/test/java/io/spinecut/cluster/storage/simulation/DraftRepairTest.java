package io.spinecut.cluster.storage.simulation;

import static io.spinecut.cluster.catalog.Samples.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.spinecut.cluster.catalog.proto.Member;
import io.spinecut.cluster.ingest.UploadStatus;
import io.spinecut.cluster.storage.FileName;
import io.spinecut.cluster.storage.Holdings;
import io.spinecut.cluster.storage.WorkerStore;
import io.spinecut.cluster.storage.proto.InventoryRequest;
import io.spinecut.cluster.storage.proto.Target;
import io.spinecut.cluster.storage.simulation.SimulatedCluster.Worker;
import io.spinecut.synthetic.Notation;
import io.spinecut.synthetic.Shape;
import java.io.IOException;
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

  @Test
  void aDrainedWorkerTakesNoMoreUntilItsDrainIsUndone() {
    Worker worker = workers.getFirst();
    worker.setState(Member.State.DRAINING);
    stage.heal();
    assertThat(stage.coordinator.openFiles().canSpare(member(worker))).isTrue();
    assertRefused(WorkerStore.DRAINING, () -> writeRows(worker, () -> {}));
    stage.cluster.catalog.undoDrain(worker.id, worker.store().diskId());
    stage.heal();
    writeRows(worker, () -> {});
  }

  @Test
  void norDoesItConfirmAFileThatWasOnItsWay() {
    Worker worker = workers.getFirst();
    Runnable drain =
        () -> {
          worker.setState(Member.State.DRAINING);
          stage.heal();
        };
    assertRefused(WorkerStore.DRAINING, () -> writeRows(worker, drain));
  }

  @Test
  void norDoesACoordinatorWithAnOlderViewLiftTheFence() {
    Worker worker = workers.getFirst();
    Member before = member(worker);
    worker.setState(Member.State.DRAINING);
    stage.heal();
    var stale = InventoryRequest.newBuilder().setMemberRevision(before.getRevision()).build();
    var _ = stage.coordinator.run(() -> stage.coordinator.peers().storage(before).inventory(stale));
    assertRefused(WorkerStore.DRAINING, () -> writeRows(worker, () -> {}));
  }

  private void writeRows(Worker worker, Runnable meanwhile) {
    Target target = Holdings.target(worker.store().diskId(), Holdings.drafts(upload.upload()));
    var _ = worker.store().write(target, FileName.Kind.ROWS, 1, _ -> meanwhile.run());
  }

  @Test
  void aWorkerThatIsDownWithTheLastCopyIsNeededUntilTheUploadEnds() {
    Member last = takeDownEveryCopy();
    stage.healPatiently();
    assertThat(stage.coordinator.openFiles().canSpare(last)).isFalse();
    assertThat(stage.coordinator.openFiles().dependsOn(last)).isTrue();
    assertThat(stage.coordinator.openFiles().underReplicated(_ -> true)).isPositive();

    stage.cluster.catalog.abortUpload(upload.upload(), 1, ByteString.EMPTY);
    stage.heal();
    assertThat(stage.coordinator.openFiles().canSpare(last)).isTrue();
    assertThat(stage.coordinator.openFiles().underReplicated(_ -> true)).isZero();
  }

  /** The catalog names only the last checkpoint, and that is out of reach too. */
  @Test
  void draftsThatWereSeenAreRememberedWhileTheirHoldersAreDown() {
    stage.heal();
    var _ = stage.send("later", SAMPLE);
    stage.healPatiently();
    var seen = stage.coordinator.openFiles().files().keySet();
    workers.forEach(Worker::kill);
    stage.healPatiently();
    assertThat(stage.coordinator.openFiles().files().keySet()).isNotEmpty().isEqualTo(seen);
  }

  @Test
  void aCoordinatorThatStartsLaterKnowsThatToo() {
    Member last = takeDownEveryCopy();
    stage.coordinator.kill();
    stage.coordinator.start();
    stage.healPatiently();
    assertThat(stage.coordinator.openFiles().canSpare(last)).isFalse();
    assertThat(stage.coordinator.openFiles().dependsOn(last)).isTrue();
    assertThat(stage.coordinator.openFiles().underReplicated(_ -> true)).isPositive();

    workers.get(1).start();
    stage.healPatiently();
    assertThat(stage.coordinator.openFiles().canSpare(last)).isTrue();
    assertThat(stage.coordinator.openFiles().underReplicated(_ -> true)).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDraftWithNoCopyAnywhereIsARiskUntilTheUploadEnds(boolean restarts) throws IOException {
    stage.heal();
    String draft = Stage.paths(workers.getFirst(), "/draft-").getFirst();
    for (Worker worker : workers) {
      worker.disk.delete(draft);
    }
    if (restarts) {
      stage.coordinator.kill();
      stage.coordinator.start();
    }
    stage.healPatiently();
    assertThat(stage.coordinator.openFiles().underReplicated(_ -> true)).isOne();

    stage.cluster.catalog.abortUpload(upload.upload(), 1, ByteString.EMPTY);
    stage.heal();
    assertThat(stage.coordinator.openFiles().underReplicated(_ -> true)).isZero();
  }

  private Member takeDownEveryCopy() {
    stage.heal();
    workers.subList(0, 3).forEach(Worker::kill);
    workers.getFirst().setState(Member.State.DRAINING);
    return member(workers.getFirst());
  }

  private Member member(Worker worker) {
    return stage.cluster.catalog.members().stream()
        .filter(member -> member.getId().equals(worker.id))
        .findAny()
        .orElseThrow();
  }

  private void lose(Worker worker) {
    worker.kill();
    stage.cluster.catalog.removeMember(worker.id);
  }

  private void commitsWhole() {
    stage.invariants.exact(stage.commit(upload), SAMPLE);
  }
}
