package io.spinecut.cluster.storage.simulation;

import static io.spinecut.cluster.storage.simulation.GrowingDocument.NAME;
import static io.spinecut.cluster.storage.simulation.GrowingDocument.RECORDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.cluster.catalog.proto.Command;
import io.spinecut.cluster.catalog.proto.Group;
import io.spinecut.cluster.catalog.proto.GroupChange;
import io.spinecut.cluster.catalog.proto.Member;
import io.spinecut.cluster.catalog.proto.Placement;
import io.spinecut.cluster.catalog.proto.Version;
import io.spinecut.cluster.catalog.state.CatalogState;
import io.spinecut.cluster.catalog.state.Conventions;
import io.spinecut.cluster.storage.VersionFiles;
import io.spinecut.cluster.storage.simulation.SimulatedCluster.Worker;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The copies, the health and the compaction of versions that share files. */
final class SharedFilesTest {
  private final GrowingDocument document = new GrowingDocument(1, 5);

  @AfterEach
  void stop() {
    document.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"silent", "dead", "wiped", "rolled back"})
  void anAppendFirstRepairsWhatItShares(String fault) {
    Worker lost = document.cluster.workers.getFirst();
    SimulatedDisk.Snapshot before = lost.disk.durable();
    assertThat(document.holders(document.ingest(RECORDS, RECORDS.repeat(30)), "chunk"))
        .contains(lost);
    lost.kill();
    switch (fault) {
      case "dead" -> lost.setState(Member.State.DEAD);
      case "wiped", "rolled back" -> {
        lost.disk.restore(fault.equals("wiped") ? new SimulatedDisk.Snapshot(Map.of()) : before);
        lost.start();
      }
      default -> {}
    }

    Version appended = document.append("<late/>");

    assertThat(document.invariants.fewestCopies(appended)).isEqualTo(3);
    document.cluster.workers.subList(1, 3).forEach(document::destroy);
    document.assertExact(appended);
  }

  @ParameterizedTest
  @ValueSource(strings = {"up", "silent", "full"})
  void andSpreadsItOverTheRacksThatCanTakeIt(String secondRack) {
    try (var racked = new GrowingDocument(1, 0)) {
      List.of("m0", "m1", "m2").forEach(machine -> racked.cluster.addWorker(machine, "A"));
      racked.coordinator.peers().view().refresh();
      racked.ingest(RECORDS, RECORDS.repeat(30));
      Worker second = racked.cluster.addWorker("m3", "B");
      racked.cluster.addWorker("m4", "C");
      racked.coordinator.peers().view().refresh();
      switch (secondRack) {
        case "silent" -> second.kill();
        case "full" -> second.disk.full = true;
        default -> {}
      }

      Version appended = racked.append("<late/>");

      racked.cluster.workers.subList(0, 4).forEach(racked::destroy);
      racked.assertExact(appended);
    }
  }

  @Test
  void aHealerThatReachesEveryCopyDoesNotKeepAnAppendFromItsRepair() {
    Version first = document.ingest(RECORDS, RECORDS.repeat(30));
    document.heal();
    document.coordinator.outOfReach.add(document.holders(first, "chunk").getFirst());
    document.cluster.addCoordinator().startHealing();
    document.cluster.counts.clear();

    Version appended = document.append("<late/>");

    assertThat(document.cluster.counts.get("changePlacement")).isLessThan(10);
    assertThat(document.invariants.fewestCopies(appended)).isGreaterThanOrEqualTo(3);
    document.cluster.workers.subList(1, 3).forEach(document::destroy);
    document.assertExact(appended);
  }

  @Test
  void norFromMendingALossThatCameAfterItLooked() {
    String shared = document.ingest(RECORDS, RECORDS.repeat(30)).getUploadId();
    document.heal();
    Placement before = document.catalog.placement(shared).orElseThrow();
    List<Worker> holders =
        document.cluster.workers.stream()
            .filter(it -> before.getGroups(0).containsJoined(it.store().diskId()))
            .toList();
    document.coordinator.outOfReach.add(holders.getFirst());
    Worker lost = holders.getLast();
    long lostDisk = lost.store().diskId();
    document.cluster.afterCatalogCall =
        call -> {
          if (call.equals("changePlacement") && lost.process.isAlive()) {
            undoChanges(before);
            document.destroy(lost);
          }
        };

    Version appended = document.append("<late/>");

    assertThat(lost.process.isAlive()).isFalse();
    assertThat(document.catalog.sharedBy(appended.getUploadId())).contains(shared);
    assertThat(document.catalog.placement(shared).orElseThrow().getGroupsList())
        .allMatch(it -> it.getDisksList().stream().filter(disk -> disk != lostDisk).count() >= 3);
    assertThat(document.invariants.fewestCopies(appended)).isGreaterThanOrEqualTo(3);
  }

  /** As a healer does that sees all of the former copies. */
  private void undoChanges(Placement before) {
    List<Group> now =
        document.catalog.placement(before.getUploadId()).orElseThrow().getGroupsList();
    List<GroupChange> changes =
        IntStream.range(0, now.size())
            .mapToObj(index ->
                GroupChange.newBuilder()
                    .setGroup(index)
                    .setExpected(now.get(index))
                    .setReplacement(
                        before.getGroups(index).toBuilder()
                            .setGeneration(now.get(index).getGeneration() + 1))
                    .build())
            .toList();
    var _ = document.catalog.changePlacement(before.getUploadId(), changes);
  }

  @Test
  void anAppendThatIsTriedOnTwoBasesCommitsNoFolderWithFilesOfTheFirst() {
    Version first = document.ingest(RECORDS, RECORDS);
    Version second = document.append(RECORDS);
    Set<String> known = manifests();
    var client =
        new Client(document.cluster, Sample.xml("<w><x/></w>"), NAME, "key", Optional.of(""));
    var append = client.start(Duration.ZERO);
    while (known.containsAll(manifests())) {
      document.cluster.sleep(Duration.ofNanos(100_000));
    }
    document.catalog.removeVersion(NAME, second.getNumber());
    append.join();

    Version made = document.latest();
    assertThat(made.getNumber()).isEqualTo(first.getNumber() + 2);
    assertThat(manifests()).hasSize(known.size() + 2);
    assertThat(
            document.coordinator.run(
                () -> VersionFiles.of(document.coordinator.peers(), made).areInReach()))
        .isTrue();
    document.heal();
    document.invariants.healed(document.cluster.workers);
  }

  private Set<String> manifests() {
    return document.cluster.workers.stream()
        .flatMap(it -> Stage.paths(it, "/manifest").stream())
        .map(it -> it.substring(it.lastIndexOf('/')))
        .collect(Collectors.toSet());
  }

  @Test
  void aManifestAloneCountsInTheHealth() {
    document.ingest(RECORDS, RECORDS.repeat(5));
    Version empty = document.append("");
    document.heal();
    assertThat(document.catalog.placement(empty.getUploadId()).orElseThrow().getGroupsList())
        .allMatch(it -> it.getChunks() == 0);

    for (Worker holder : document.holders(empty, "manifest")) {
      Stage.paths(holder, empty.getUploadId())
          .forEach(it -> holder.disk.flipBit(it, document.cluster.scheduler.random));
      holder.scrub();
    }
    document.heal();

    assertThat(document.health().unavailable()).isOne();
    assertThat(document.health().underReplicated()).isOne();
    assertThat(document.unavailable()).containsExactly(empty.getNumber());
  }

  @Test
  void anInterruptedCompactionIsFinishedByTheNextCoordinator() {
    Version first = document.growWasteful();
    document.catalog.setRetention(NAME, 1);
    String compacted = Conventions.compacted(document.latest().getUploadId());
    document.convert();
    document.coordinator.process.fork(document.coordinator.conversions()::pass);
    while (document.holders(compacted, "chunk").isEmpty()) {
      document.cluster.sleep(Duration.ofMillis(1));
    }
    document.coordinator.kill();
    document.coordinator.start();

    assertThat(document.convert()).isTrue();

    assertThat(document.latest().getUploadId()).isEqualTo(compacted);
    assertThat(document.catalog.sharedBy(compacted)).doesNotContain(first.getUploadId());
    document.assertExact(document.latest());
  }

  @Test
  void aDocumentIsCompactedThoughItsAppendsNeverPause() {
    Version first = document.growWasteful();
    document.catalog.setRetention(NAME, 1);

    for (int pass = 0; pass < 10; pass++) {
      document.append("<x/>");
      document.convert();
    }

    assertThat(document.catalog.sharedBy(document.latest().getUploadId()))
        .doesNotContain(first.getUploadId());
  }

  @Test
  void aCompactedVersionIsCompactedAgainForALaterRetention() {
    Version first = document.growWasteful();
    String appended = document.latest().getUploadId();
    document.catalog.noteConversion(appended, 1);
    document.settle();
    assertThat(document.latest().getUploadId()).isEqualTo(Conventions.compacted(appended));

    document.catalog.setRetention(NAME, 1);
    document.settle();

    assertThat(document.holders(first, "")).isEmpty();
    document.invariants.healed(document.cluster.workers);
    document.assertExact(document.latest());
  }

  @Test
  void soIsOneThatTheLastReleaseCompacted() {
    document.cluster.state.holdBackAt(5);
    document.coordinator.kill();
    document.coordinator.start();
    Version first = document.growWasteful();
    // Nothing is then kept for a backup from before the upgrade.
    document.catalog.removeVersion(NAME, first.getNumber());
    document.catalog.noteConversion(document.latest().getUploadId(), 1);
    document.cluster.state.rewrite(sent -> {
      Command.Builder older = sent.toBuilder();
      if (sent.getConvert().hasPlacement()) {
        older.getConvertBuilder().getPlacementBuilder().clearAppended();
      }
      return older.build();
    });
    document.settle();
    document.cluster.state.rewrite(sent -> sent);
    assertThat(document.holders(first, "")).isNotEmpty();
    document.cluster.state.raise();

    document.catalog.setRetention(NAME, 1);
    document.settle();

    assertThat(document.holders(first, "")).isEmpty();
    document.assertExact(document.latest());
  }

  @Test
  void aWorkerThatDiedBeforeTheUpgradeStopsNoCompaction() {
    Member older =
        document.catalog.members().getFirst().toBuilder()
            .setId("older")
            .setDiskId(99)
            .clearCatalogFormat()
            .build();
    document.cluster.state.apply(
        Command.newBuilder().setRegister(older).setSenderFormat(CatalogState.FORMAT).build());
    document.catalog.setMemberState("older", 99, Member.State.DEAD);
    Version first = document.growWasteful();
    document.catalog.setRetention(NAME, 1);

    document.settle();

    assertThat(document.holders(first, "")).isEmpty();
  }

  @Test
  void aCompactionThatOutlastsItsTurnIsGivenUpAndNotSoonRepeated() {
    Version first = document.growWasteful();
    document.catalog.setRetention(NAME, 1);
    var stalls = new AtomicInteger();

    document.cluster.afterCatalogCall =
        call -> {
          if (call.equals("noteConversion") && stalls.compareAndSet(0, 1)) {
            document.coordinator.peers().concurrency().sleep(Duration.ofSeconds(11));
          }
        };

    for (int pass = 0; pass < 20; pass++) {
      document.append("<x/>");
      document.convert();
    }

    assertThat(stalls).hasValue(1);
    assertThat(document.catalog.sharedBy(document.latest().getUploadId()))
        .contains(first.getUploadId());
    document.settle();
    document.invariants.healed(document.cluster.workers);
    document.assertExact(document.latest());
  }
}
