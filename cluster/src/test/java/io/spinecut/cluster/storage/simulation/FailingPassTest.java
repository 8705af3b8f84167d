package io.spinecut.cluster.storage.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spinecut.cluster.catalog.Catalog;
import io.spinecut.cluster.catalog.proto.Version;
import io.spinecut.cluster.storage.Healer;
import io.spinecut.cluster.storage.Manifests;
import io.spinecut.cluster.storage.Peers;
import io.spinecut.cluster.storage.StorageService;
import io.spinecut.cluster.storage.simulation.SimulatedCluster.Worker;
import io.spinecut.tree.error.SpinecutException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** No part of the healer's pass stops another. */
final class FailingPassTest {
  private final Stage stage = new Stage();
  private final AtomicBoolean failing = new AtomicBoolean(true);
  private Version first;
  private Version second;

  @BeforeEach
  void storeTwoVersions() {
    stage.addWorkers(3);
    first = stage.commit(stage.send("first", Sample.xml("<first/>")));
    second = stage.commit(stage.send("second", Sample.xml("<second/>")));
    stage.heal();
  }

  @AfterEach
  void stop() {
    stage.cluster.close();
  }

  @Test
  void copiesAreMadeWhileTheStatesOfUploadsAreRefusedAndStatusSaysSo() {
    stage.send("open", Sample.xml("<open/>"));
    damage(first);
    Healer healer = healer(refusing("uploadStates"), _ -> {});

    for (int pass = 0; pass < 3; pass++) {
      assertThat(healer.warnings()).isEmpty();
      assertThatThrownBy(() -> stage.coordinator.run(healer::pass)).hasMessageContaining("refused");
    }

    assertThat(stage.invariants.fewestCopies(first)).isEqualTo(3);
    assertThat(healer.warnings()).isNotEmpty().allMatch(it -> it.contains("TOO_LARGE"));
    failing.set(false);
    stage.coordinator.run(healer::pass);
    assertThat(healer.warnings()).isEmpty();
  }

  @Test
  void aVersionThatCannotBeRepairedStopsNoOther() {
    damage(first);
    damage(second);
    Consumer<String> once =
        call -> {
          if (call.equals("upload") && failing.getAndSet(false)) {
            throw SpinecutException.invalid("BAD_RECORD", "a blank record");
          }
        };
    Healer healer = healer(once, _ -> {});

    assertThatThrownBy(() -> stage.coordinator.run(healer::pass)).hasMessageContaining("blank");

    assertThat(List.of(first, second))
        .map(it -> (long) stage.invariants.fewestCopies(it))
        .containsExactlyInAnyOrder(2L, 3L);
  }

  @Test
  void aWorkerThatHangsWhileDeletingHoldsUpNoCopy() {
    stage.commit(stage.send("third", Sample.xml("<its-drafts-are-garbage/>")));
    damage(first);
    Healer healer =
        healer(
            _ -> {},
            call -> {
              if (call.equals("drop")) {
                failing.set(false);
                stage.coordinator.peers().concurrency().sleep(Duration.ofHours(1));
              }
            });
    long start = stage.cluster.scheduler.nanos();

    stage.coordinator.run(healer::pass);

    assertThat(failing).isFalse();
    assertThat(Duration.ofNanos(stage.cluster.scheduler.nanos() - start).toMinutes()).isZero();
    assertThat(stage.invariants.fewestCopies(first)).isEqualTo(3);
  }

  @Test
  void theStatesOfMoreUploadsThanFitACommandCanBeAsked() {
    List<String> ids = IntStream.range(0, 100_000).mapToObj("%032x"::formatted).toList();

    assertThat(stage.cluster.catalog.uploadStates(ids)).hasSameSizeAs(ids);
  }

  private void damage(Version version) {
    Worker victim = stage.cluster.workers.getFirst();
    String chunk = Stage.paths(victim, version.getUploadId() + "-0-0/chunk").getFirst();
    victim.disk.flipBit(chunk, stage.cluster.scheduler.random);
    victim.scrub();
    assertThat(stage.invariants.fewestCopies(version)).isEqualTo(2);
  }

  private Consumer<String> refusing(String refused) {
    return call -> {
      if (call.equals(refused) && failing.get()) {
        throw SpinecutException.invalid("TOO_LARGE", "refused");
      }
    };
  }

  private Healer healer(Consumer<String> beforeCatalog, Consumer<String> beforeWorker) {
    Peers usual = stage.coordinator.peers();
    StorageService.Network network =
        address ->
            SimulatedCluster.intercepting(
                StorageService.class, usual.network().storage(address), beforeWorker);
    Catalog catalog = SimulatedCluster.intercepting(Catalog.class, usual.catalog(), beforeCatalog);
    var peers = new Peers(catalog, usual.view(), network, usual.concurrency(), usual.settings());
    return new Healer("c", peers, new Manifests(peers.view(), network, peers.concurrency()));
  }
}
