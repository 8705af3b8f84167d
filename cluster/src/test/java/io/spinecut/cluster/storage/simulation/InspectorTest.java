package io.spinecut.cluster.storage.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.cluster.catalog.proto.Member;
import io.spinecut.cluster.scheduler.proto.Heartbeat;
import io.spinecut.cluster.storage.Health;
import io.spinecut.cluster.storage.Inspector;
import io.spinecut.cluster.storage.Peers;
import io.spinecut.cluster.storage.simulation.SimulatedCluster.Worker;
import io.spinecut.synthetic.Notation;
import io.spinecut.synthetic.Shape;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A coordinator's status needs no pass of the healer to know what a worker has lost. */
final class InspectorTest {
  private final Stage stage = new Stage();
  private final Peers peers = stage.coordinator.peers();
  private final Worker worker;
  private final SimulatedDisk.Snapshot empty;
  private final Inspector inspector;
  private long boot;

  InspectorTest() {
    stage.addWorkers(3);
    worker = stage.cluster.workers.getFirst();
    empty = worker.disk.durable();
    var _ = stage.ingest(Sample.of(Shape.CATERPILLAR, Notation.XML, 60 << 10));
    inspector = new Inspector(peers, _ -> Optional.of(heartbeat()));
    inspect();
    assertThat(isChecked()).isTrue();
    assertThat(underReplicated()).isZero();
  }

  @AfterEach
  void stop() {
    stage.cluster.close();
  }

  @Test
  void anOldDisk() {
    worker.kill();
    worker.disk.restore(empty);
    worker.start();
    boot++;
    isFoundAndThenMended();
  }

  @Test
  void aCorruptCopy() {
    worker.disk.flipBit(Stage.paths(worker, "/chunk-").getFirst(), stage.cluster.scheduler.random);
    worker.scrub();
    isFoundAndThenMended();
  }

  @Test
  void aFileThatIsDeletedUnderItsWorker() throws IOException {
    worker.disk.delete(Stage.paths(worker, "/chunk-").getFirst());

    stage.cluster.sleep(Duration.ofMinutes(1));
    inspect();

    assertThat(underReplicated()).isPositive();
  }

  @Test
  void aWorkerThatWasTakenForDeadIsLookedAtAgain() {
    worker.setState(Member.State.DEAD);
    inspect();
    assertThat(isChecked()).isFalse();
    worker.setState(Member.State.ACTIVE);
    inspect();
    assertThat(isChecked()).isTrue();
  }

  private void isFoundAndThenMended() {
    assertThat(isChecked()).isFalse();
    inspect();
    assertThat(isChecked()).isTrue();
    assertThat(stage.health().underReplicated()).as("by the catalog alone").isZero();
    assertThat(underReplicated()).isPositive();
    stage.healPatiently();
    inspect();
    assertThat(underReplicated()).isZero();
  }

  private Heartbeat heartbeat() {
    return Heartbeat.newBuilder()
        .setBoot(boot)
        .setCorruptCopies(worker.store().corruptCopies())
        .build();
  }

  private void inspect() {
    stage.cluster.sleep(Duration.ofSeconds(1));
    var _ =
        stage.coordinator.run(() -> {
          inspector.tick();
          return true;
        });
  }

  private boolean isChecked() {
    Member member = peers.view().member(worker.id).orElseThrow();
    return inspector.latest().cover(member, heartbeat());
  }

  private long underReplicated() {
    return Health.of(peers.view(), _ -> true, inspector.latest()).underReplicated();
  }
}
