package io.spinecut.cluster.storage.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.cluster.catalog.proto.Member;
import io.spinecut.cluster.catalog.proto.Version;
import io.spinecut.cluster.ingest.UploadStatus;
import io.spinecut.cluster.storage.Healer;
import io.spinecut.cluster.storage.Manifests;
import io.spinecut.cluster.storage.Peers;
import io.spinecut.cluster.storage.Scrubs;
import io.spinecut.cluster.storage.StorageService;
import io.spinecut.cluster.storage.StorageWorker;
import io.spinecut.cluster.storage.simulation.SimulatedCluster.Worker;
import io.spinecut.synthetic.Notation;
import io.spinecut.synthetic.Shape;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Faults that last, on workers that go on answering. */
final class DiskFaultsTest {
  private static final Sample SAMPLE = Sample.of(Shape.CATERPILLAR, Notation.XML, 240 << 10);

  private final Stage stage = new Stage();
  private final List<Worker> workers = stage.cluster.workers;

  @AfterEach
  void stop() {
    stage.cluster.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void aCopyThatCannotBeOpenedIsMadeAnewAndTheScrubGoesOn(int machines) {
    stage.addWorkers(machines);
    Version version = stage.ingest(SAMPLE);
    stage.heal();
    Worker victim = workers.getFirst();
    List<String> chunks = Stage.paths(victim, "/chunk");
    victim.disk.broken = Set.of(chunks.getFirst(), chunks.getLast())::contains;
    victim.disk.flipBit(chunks.get(chunks.size() / 2), stage.cluster.scheduler.random);
    victim.scrub();
    assertThat(victim.store().corruptCopies()).isOne();
    stage.pass();
    assertThat(stage.health().underReplicated()).isPositive();

    stage.healPatiently();
    assertThat(stage.health().underReplicated()).isZero();
    assertThat(victim.store().acceptsData()).isTrue();
    for (String broken : List.of(chunks.getFirst(), chunks.getLast())) {
      String name = broken.substring(broken.lastIndexOf('/'));
      assertThat(
              workers.stream()
                  .flatMap(w -> Stage.paths(w, name).stream().filter(w.disk.broken.negate())))
          .hasSize(3);
    }
    stage.invariants.exact(version, SAMPLE);
  }

  @Test
  void filesThatNoWorkerCanOpenForAWhileAreAllKept() {
    stage.addWorkers(4);
    Version version = stage.ingest(SAMPLE);
    stage.heal();
    stage.cluster.check = stage.invariants::durable;
    workers.forEach(worker -> worker.disk.broken = path -> path.contains("/chunk"));
    workers.forEach(Worker::scrub);
    stage.healPatiently();
    assertThat(stage.health().unavailable()).isEqualTo(stage.health().chunks());

    workers.forEach(worker -> worker.disk.broken = _ -> false);
    stage.healPatiently();
    stage.invariants.healed(workers);
    assertThat(stage.health().underReplicated()).isZero();
    stage.invariants.exact(version, SAMPLE);
  }

  @Test
  void aDiskThatOnlyListsItsFilesHoldsNoCopies() {
    stage.addWorkers(5);
    stage.ingest(SAMPLE);
    stage.heal();
    Worker victim = workers.getFirst();
    victim.disk.broken = _ -> true;
    stage.pass();
    assertThat(stage.health().underReplicated()).isPositive();

    stage.healPatiently();
    assertThat(stage.health().underReplicated()).isZero();
    victim.kill();
    stage.invariants.healed(workers.subList(1, 5));
  }

  @Test
  void aWorkerThatStaysSilentAboutItsDiskHoldsNoCopies() {
    stage.addWorkers(3);
    stage.ingest(SAMPLE);
    stage.heal();
    workers.getFirst().isolatedUntilNanos = Long.MAX_VALUE;
    stage.healPatiently();
    assertThat(stage.health().underReplicated()).isEqualTo(stage.health().chunks());

    workers.getFirst().isolatedUntilNanos = 0;
    stage.heal();
    assertThat(stage.health().underReplicated()).isZero();
  }

  @Test
  void aCorruptCopyThatCannotBeRenamedDoesNotCount() {
    stage.addWorkers(4);
    stage.ingest(SAMPLE);
    stage.heal();
    Worker victim = workers.getFirst();
    String chunk = Stage.paths(victim, "/chunk").getFirst();
    victim.disk.flipBit(chunk, stage.cluster.scheduler.random);
    victim.disk.failing = true;
    victim.scrub();
    stage.healPatiently();
    String name = chunk.substring(chunk.lastIndexOf('/'));
    assertThat(workers.subList(1, 4)).allMatch(worker -> !Stage.paths(worker, name).isEmpty());
  }

  @Test
  void aFileThatCannotBeDeletedKeepsNoOtherGarbage() {
    stage.addWorkers(3);
    stage.ingest(SAMPLE);
    stage.heal();
    Worker victim = workers.getFirst();
    String stuck = Stage.paths(victim, "/chunk").getFirst();
    victim.disk.broken = stuck::equals;
    stage.cluster.catalog.removeDocument("d");
    stage.healPatiently();
    assertThat(Stage.paths(victim, "holdings/")).containsExactly(stuck);
    assertThat(victim.store().acceptsData()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"unwritable", "cut", "cut, and a drain"})
  void aWorkerThatCannotTakeCopiesIsPassedOver(String fault) {
    stage.addWorkers(5);
    stage.ingest(SAMPLE);
    stage.heal();
    if (fault.equals("unwritable")) {
      workers.getLast().disk.broken = path -> path.matches("holdings/.*/partial.*");
    } else {
      workers.getLast().cannotCall = true;
    }
    if (fault.endsWith("drain")) {
      workers.getFirst().setState(Member.State.DRAINING);
    } else {
      workers.getFirst().kill();
    }
    stage.healPatiently();
    assertThat(stage.health().underReplicated()).isZero();
    assertThat(stage.health().disksInUse()).doesNotContain(workers.getFirst().store().diskId());
  }

  @Test
  void aFillThatHangsHoldsUpNoOtherRepair() {
    stage.addWorkers(3);
    stage.ingest(SAMPLE);
    stage.heal();
    Peers usual = stage.coordinator.peers();
    AtomicInteger hung = new AtomicInteger();
    StorageService.Network network =
        address ->
            SimulatedCluster.intercepting(
                StorageService.class,
                usual.network().storage(address),
                method -> {
                  if (method.equals("fill") && address.equals(workers.getFirst().id)) {
                    hung.incrementAndGet();
                    usual.concurrency().sleep(Duration.ofMinutes(9));
                  }
                });
    var peers =
        new Peers(usual.catalog(), usual.view(), network, usual.concurrency(), usual.settings());
    var healer = new Healer("c", peers, new Manifests(peers.view(), network, peers.concurrency()));
    long start = stage.cluster.scheduler.nanos();
    for (Worker victim : workers.subList(0, 2)) {
      victim.disk.flipBit(Stage.paths(victim, "/chunk").getFirst(), stage.cluster.scheduler.random);
      victim.scrub();
      stage.coordinator.run(healer::pass);
    }
    assertThat(Duration.ofNanos(stage.cluster.scheduler.nanos() - start).toSeconds())
        .isLessThan(15);
    assertThat(Stage.paths(workers.get(1), ".corrupt")).isEmpty();
    assertThat(hung).hasValue(1);

    stage.send("open", SAMPLE);
    Worker busy = workers.getFirst();
    busy.disk.flipBit(Stage.paths(busy, "/draft-").getFirst(), stage.cluster.scheduler.random);
    busy.scrub();
    for (int pass = 0; pass < 3; pass++) {
      stage.coordinator.run(healer::pass);
      stage.cluster.sleep(SimulatedCluster.SETTINGS.repairDelay());
    }
    assertThat(hung).as("a draft doesn't wait for that worker's chunks").hasValue(2);
  }

  @Test
  void aDiskThatTakesNoWritesIsScrubbedOnceAndThenRests() {
    stage.addWorkers(3);
    stage.ingest(SAMPLE);
    stage.heal();
    Worker victim = workers.getFirst();
    AtomicInteger reads = new AtomicInteger();
    String chunk = Stage.paths(victim, "/chunk").getFirst();
    victim.disk.broken = path -> path.equals(chunk) && reads.incrementAndGet() < 0;
    var files =
        new StorageWorker(victim.store(), stage.coordinator.peers().network(), victim.process);
    var scrubs = new Scrubs(victim.store(), files, SimulatedCluster.SETTINGS, victim.process);
    victim.disk.failing = true;
    scrubs.tick();
    assertThat(victim.store().acceptsData()).isFalse();
    assertThat(reads.getAndSet(0)).isPositive();
    for (int round = 0; round < 3; round++) {
      stage.pass();
      scrubs.tick();
    }
    assertThat(reads).hasValue(0);
  }

  @Test
  void aWorkerWithRoomForPartOfAGroupIsLeftAlone() {
    stage.addWorkers(3);
    stage.ingest(SAMPLE);
    stage.heal();
    stage.addWorkers(1);
    Worker holder = workers.getFirst();
    workers.getLast().disk.capacity =
        Stage.paths(holder, "/chunk").stream().mapToLong(holder.disk::length).sum() / 3;
    stage.healPatiently();
    int changes = stage.cluster.counts.getOrDefault("changePlacement", 0);
    stage.healPatiently();
    assertThat(stage.cluster.counts.getOrDefault("changePlacement", 0)).isEqualTo(changes);
    stage.invariants.healed(workers);
  }

  @Test
  void chunksOfWhichEveryCopyIsGoneCountAsUnavailable() {
    stage.addWorkers(3);
    stage.ingest(SAMPLE);
    stage.heal();
    for (Worker worker : workers) {
      byte[] label = worker.disk.durable().files().get("disk-id");
      worker.disk.restore(new SimulatedDisk.Snapshot(Map.of("disk-id", requireNonNull(label))));
    }
    stage.heal();
    assertThat(stage.health().unavailable()).isPositive().isEqualTo(stage.health().chunks());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void anotherUploadsDraftsUnderThisOnesNamesAreNotSealed(int corrupt) {
    stage.addWorkers(3);
    Sample other = Sample.xml("<r>" + "<p v='1'/>".repeat(3_000) + "</r>");
    Sample wanted = Sample.xml("<r>" + "<p v='2'/>".repeat(3_000) + "</r>");
    UploadStatus first = stage.send("other", other);
    UploadStatus second = stage.send("wanted", wanted);
    Worker victim = workers.get(corrupt);
    List<String> twins = Stage.paths(victim, first.upload() + "-drafts/draft");
    List<String> drafts = Stage.paths(victim, second.upload() + "-drafts/draft");
    assertThat(twins).isNotEmpty().hasSameSizeAs(drafts);
    Map<String, byte[]> files = victim.disk.durable().files();
    for (int at = 0; at < drafts.size(); at++) {
      victim.disk.overwrite(drafts.get(at), requireNonNull(files.get(twins.get(at))));
    }
    stage.invariants.exact(stage.commit(second), wanted);
  }
}
