package io.spinecut.cluster.storage.simulation;

import static io.spinecut.cluster.storage.simulation.GrowingDocument.NAME;
import static io.spinecut.cluster.storage.simulation.GrowingDocument.RECORDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spinecut.cluster.catalog.Catalog;
import io.spinecut.cluster.catalog.proto.Member;
import io.spinecut.cluster.catalog.proto.Version;
import io.spinecut.cluster.catalog.state.Conventions;
import io.spinecut.cluster.catalog.state.MemberStates;
import io.spinecut.cluster.ingest.Uploads;
import io.spinecut.cluster.storage.simulation.SimulatedCluster.Worker;
import io.spinecut.formats.Format;
import io.spinecut.tree.error.SpinecutException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a restore does to versions that share files, and to those that it has forgotten. */
final class RestoredCatalogTest {
  private final GrowingDocument document = new GrowingDocument(1, 4);
  private final Catalog catalog = document.catalog;

  @AfterEach
  void stop() {
    document.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"nothing", "keep", "rm"})
  void itDeletesNothingThatAForgottenVersionShares(String operatorDoes) {
    document.growWasteful();
    catalog.setRetention(NAME, 1);
    Runnable older = document.backUp();
    document.append("<late/>");
    Runnable newer = document.backUp();

    older.run();
    switch (operatorDoes) {
      case "keep" -> catalog.setRetention(NAME, 1);
      case "rm" -> catalog.removeDocument(NAME);
      default -> {}
    }
    document.settle();
    newer.run();

    document.settle();
    document.assertExact(document.latest());
  }

  @Test
  void itCompactsNoVersionOfTheBackupUntilARetentionIsSet() {
    Version first = document.growWasteful();
    catalog.setRetention(NAME, 1);
    String appended = document.latest().getUploadId();
    document.backUp().run();

    document.settle();
    assertThat(document.latest().getUploadId()).isEqualTo(appended);

    catalog.setRetention(NAME, 1);
    document.settle();
    assertThat(document.holders(first, "")).isEmpty();
  }

  @Test
  void itFreesAVersionOfTheBackupOnlyOnceItCanRuleOutAForgottenOne() {
    Version first = document.ingest(RECORDS, RECORDS.repeat(20));
    document.backUp().run();
    List<Worker> workers = document.cluster.workers;
    workers.subList(0, 3).forEach(Worker::kill);
    catalog.removeDocument(NAME);

    document.settle();
    assertThat(document.holders(first, "chunk")).contains(workers.getLast());

    workers.getFirst().start();
    document.settle();
    assertThat(document.holders(first, "chunk")).doesNotContainAnyElementsOf(document.running());
  }

  @Test
  void anAppendToAVersionWhoseFilesAreGoneIsRefused() {
    Version first = document.growWasteful();
    catalog.setRetention(NAME, 1);
    Version listed = document.latest();
    Runnable restore = document.backUp();
    document.append("<late/>");
    catalog.removeDocument(NAME);
    for (Worker worker : document.cluster.workers) {
      Map<String, byte[]> files = new HashMap<>(worker.disk.durable().files());
      files.keySet().removeIf(path -> path.contains(first.getUploadId()));
      worker.disk.restore(new SimulatedDisk.Snapshot(files));
    }
    restore.run();

    assertThatThrownBy(() -> document.append("<later/>"))
        .isInstanceOfSatisfying(SpinecutException.class, e -> assertThat(e.retryable()).isTrue())
        .hasMessageContaining("no copy of some files of version 3");
    assertThat(document.latest().getNumber()).isEqualTo(listed.getNumber());
  }

  @Test
  void butNotOneBesideACompactionOfWhichOnlyTheManifestIsLeft() {
    document.growWasteful();
    catalog.setRetention(NAME, 1);
    String compacted = Conventions.compactions(document.latest().getUploadId()).getFirst();
    Runnable restore = document.backUp();
    var _ = document.convert();
    assertThat(document.convert()).isTrue();
    for (Worker worker : document.cluster.workers) {
      Map<String, byte[]> files = new HashMap<>(worker.disk.durable().files());
      files.keySet().removeIf(path -> path.contains(compacted) && !path.contains("/manifest"));
      worker.disk.restore(new SimulatedDisk.Snapshot(files));
    }
    restore.run();
    document.settle();
    assertThat(document.holders(compacted, "manifest")).isNotEmpty();

    document.assertExact(document.append("<later/>"));
  }

  @Test
  void anIdIsNotAcknowledgedAgainIfItsVersionHasNoFiles() {
    var request = new Uploads.Request("ada", NAME, "day-1", OptionalLong.empty(), Format.XML, 0);
    new Client(document.cluster, Sample.xml("<r/>"), NAME, request.key(), Optional.empty())
        .start(Duration.ZERO)
        .join();
    String id = document.latest().getUploadId();
    List<Supplier<Object>> repeats =
        List.of(
            () -> document.coordinator.uploads().begin(request, 0),
            () -> document.coordinator.uploads().status("ada", id),
            () -> document.coordinator.uploads().commit("ada", id, Sample.xml("<r/>").checksum()));
    Runnable restore = document.backUp();
    restore.run();
    repeats.forEach(document.coordinator::run);

    catalog.removeDocument(NAME);
    document.settle();
    restore.run();

    for (Supplier<Object> repeat : repeats) {
      assertThatThrownBy(() -> document.coordinator.run(repeat))
          .hasMessageContaining("no copy of some files of version 1");
    }
  }

  @Test
  void aConvertedVersionIsFoundWithTwoMachinesDown() {
    Version old = document.plantOld();
    Runnable restore = document.backUp();
    document.settle();
    assertThat(document.holders(old, "")).isEmpty();
    document.cluster.workers.subList(0, 2).forEach(Worker::kill);
    restore.run();

    assertThat(document.convert()).isTrue();
    document.assertExact(document.latest());

    document.cluster.workers.forEach(Worker::start);
    document.settle();
    document.invariants.healed(document.cluster.workers);
  }

  @Test
  void andOnWorkersThatRegisterAfterTheFirstSearch() {
    document.plantOld();
    Runnable restore = document.backUp();
    List<Worker> earlier = document.running();
    List<Worker> later = Stream.generate(document::addWorker).limit(3).toList();
    earlier.forEach(it -> it.setState(Member.State.DRAINING));
    document.settle();
    later.forEach(Worker::kill);
    restore.run();
    assertThat(document.convert()).isFalse();

    later.forEach(Worker::start);

    assertThat(document.convert()).isTrue();
    document.assertExact(document.latest());
  }

  @Test
  void andAfterTwoCompactions() {
    document.growWasteful();
    String appended = document.latest().getUploadId();
    Runnable restore = document.backUp();
    catalog.noteConversion(appended, 1);
    document.settle();
    catalog.setRetention(NAME, 1);
    document.settle();
    restore.run();

    assertThat(document.convert()).isTrue();

    assertThat(document.latest().getUploadId()).isEqualTo(Conventions.compactions(appended).get(1));
    document.assertExact(document.latest());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void copiesThatHaveMovedAreUsedWhereTheyAre(boolean areFull) {
    document.retire(document.running().getLast());
    document.ingest(RECORDS, RECORDS.repeat(10));
    Runnable restore = document.backUp();
    for (Worker worker : document.running()) {
      document.addWorker();
      assertThat(document.retire(worker)).isTrue();
    }
    List<Worker> later = document.running();
    List<List<String>> files = later.stream().map(it -> Stage.paths(it, "holdings/")).toList();
    later.forEach(Worker::kill);
    restore.run();

    for (Worker worker : later.reversed()) {
      worker.start();
      worker.disk.full = areFull;
      document.settle();
    }

    assertThat(document.health().underReplicated()).isZero();
    assertThat(later).map(it -> Stage.paths(it, "holdings/")).isEqualTo(files);
    document.assertExact(document.latest());
  }

  @Test
  void andAreDeletedIfThereAreThreeWithoutThem() {
    document.ingest(RECORDS, RECORDS.repeat(10));
    Runnable restore = document.backUp();
    Worker away = document.running().getFirst();
    away.kill();
    document.settle();
    away.start();
    restore.run();

    document.settle();

    document.invariants.healed(document.cluster.workers);
  }

  @Test
  void aDrainMovesTheFilesOfForgottenVersions() {
    Runnable older = document.backUp();
    Version forgotten = document.ingest(RECORDS, RECORDS);
    Runnable newer = document.backUp();
    older.run();

    for (Worker worker : document.holders(forgotten, "manifest")) {
      document.addWorker();
      worker.setState(Member.State.DRAINING);
      assertThat(document.isDrained(worker)).isFalse();
      assertThat(document.retire(worker)).isTrue();
    }

    newer.run();
    document.settle();
    document.assertExact(document.latest());
  }

  @ParameterizedTest
  @ValueSource(strings = {"keep", "rm"})
  void itWaitsForWorkersThatJoinedAfterTheBackup(String operatorDoes) {
    document.growWasteful();
    Runnable older = document.backUp();
    List<Worker> later = Stream.generate(document::addWorker).limit(8).toList();
    Runnable newer = appendOnlyTo(later);
    later.forEach(Worker::kill);
    older.run();
    if (operatorDoes.equals("rm")) {
      catalog.removeDocument(NAME);
    } else {
      catalog.setRetention(NAME, 1);
    }
    document.settle();
    later.forEach(Worker::start);
    newer.run();
    document.settle();
    document.assertExact(document.latest());
  }

  @Test
  void andRemembersWhatAForgottenVersionSharesWhileItsWorkersRestart() {
    document.growWasteful();
    Runnable older = document.backUp();
    List<Worker> later = Stream.generate(document::addWorker).limit(8).toList();
    Runnable newer = appendOnlyTo(later);
    older.run();
    catalog.removeDocument(NAME);
    document.settle();
    later.forEach(Worker::kill);
    document.heal();
    later.forEach(Worker::start);
    newer.run();
    document.settle();
    document.assertExact(document.latest());
  }

  /** Returns what restores a backup with a version whose own files no other worker has. */
  private Runnable appendOnlyTo(List<Worker> chosen) {
    List<Worker> others = document.running().stream().filter(it -> !chosen.contains(it)).toList();
    chosen.forEach(it -> it.setState(Member.State.FULL));
    document.heal();
    chosen.forEach(it -> it.setState(Member.State.ACTIVE));
    others.forEach(it -> it.setState(Member.State.FULL));
    assertThat(document.holders(document.append("<late/>"), "manifest")).isSubsetOf(chosen);
    others.forEach(it -> it.setState(Member.State.ACTIVE));
    return document.backUp();
  }

  @Test
  void butNotOnceTheyAreForgotten() {
    Version first = document.ingest(RECORDS, RECORDS);
    Runnable restore = document.backUp();
    List<Worker> later = Stream.generate(document::addWorker).limit(3).toList();
    var _ = appendOnlyTo(later);
    later.forEach(document::destroy);
    restore.run();
    catalog.removeDocument(NAME);
    document.settle();
    assertThat(document.holders(first, "chunk")).isNotEmpty();
    later.forEach(it -> catalog.removeMember(it.id));
    document.settle();
    assertThat(document.holders(first, "chunk")).isEmpty();
  }

  @Test
  void theWorkersOfOneMachineCountOnce() {
    List<Worker> together =
        Stream.generate(() -> document.cluster.addWorker("shared", "")).limit(3).toList();
    Version first = document.ingest(RECORDS, RECORDS);
    document.backUp().run();
    together.forEach(Worker::kill);
    catalog.removeDocument(NAME);
    document.settle();
    assertThat(document.holders(first, "chunk")).isSubsetOf(together);
  }

  @ParameterizedTest
  @ValueSource(strings = {"listed", "joined later", "forgotten", "joined later, forgotten"})
  void aDrainOutlastsARestoreUntilItIsUndone(String history) {
    Runnable restore = document.backUp();
    Worker worker =
        history.contains("later") ? document.addWorker() : document.running().getFirst();
    worker.setState(Member.State.DRAINING);
    if (history.contains("forgotten")) {
      catalog.removeMember(worker.id);
    }
    document.heal();
    Worker late = document.running().get(1);
    late.kill();
    worker.kill();
    restore.run();
    document.heal();
    worker.start();
    assertThat(draining()).containsExactly(worker.id);

    catalog.undoDrain(worker.id, worker.store().diskId());
    late.start();
    document.settle();
    assertThat(draining()).isEmpty();
    restore.run();
    document.settle();
    assertThat(draining()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"soon, 0", "undone, 1", "late, 3"})
  void butWaitsAMomentForThreeOtherMachinesToBeUp(String history, int spared) {
    document.retire(document.running().getLast());
    Runnable restore = document.backUp();
    List<Worker> earlier = document.running();
    List<Worker> later = Stream.generate(document::addWorker).limit(3).toList();
    earlier.forEach(it -> it.setState(Member.State.DRAINING));
    document.heal();
    later.forEach(Worker::kill);
    restore.run();
    document.heal();
    assertThat(draining()).isEmpty();

    if (history.equals("undone")) {
      catalog.undoDrain(earlier.getFirst().id, earlier.getFirst().store().diskId());
    } else if (history.equals("late")) {
      document.ingest(RECORDS, RECORDS);
      document.cluster.sleep(Duration.ofMinutes(1));
    }
    later.forEach(Worker::start);
    assertThat(draining()).isEqualTo(earlier.stream().skip(spared).map(it -> it.id).toList());
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void aNewDiskInheritsNoDrainFromOneThatWasForgotten(boolean isInBackup, boolean comesFirst) {
    Worker worker = document.running().getLast();
    Runnable restore = document.backUp();
    worker.setState(Member.State.DRAINING);
    restore = isInBackup ? document.backUp() : restore;
    document.destroy(worker);
    catalog.removeMember(worker.id);
    document.heal();
    restore.run();
    if (!comesFirst) {
      document.heal();
    }
    worker.start();
    document.heal();
    assertThat(draining()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void butKeepsItsOwn(boolean isForgottenAfterTheBackup) {
    Worker worker = document.running().getLast();
    Runnable restore = document.backUp();
    assertThat(document.retire(worker)).isTrue();
    worker.start();
    worker.setState(Member.State.DRAINING);
    if (isForgottenAfterTheBackup) {
      restore = document.backUp();
      catalog.removeMember(worker.id);
    }
    worker.kill();
    document.heal();
    restore.run();
    document.heal();
    worker.start();
    assertThat(draining()).containsExactly(worker.id);
  }

  @Test
  void norDoesItInheritOneThatWasOrderedForALostDisk() {
    Worker worker = document.running().getLast();
    Runnable restore = document.backUp();
    catalog.drainLostDisk(worker.id, worker.store().diskId());
    document.destroy(worker);
    document.heal();
    restore.run();
    document.heal();
    assertThat(draining()).containsExactly(worker.id);
    worker.start();
    assertThat(draining()).isEmpty();
  }

  private List<String> draining() {
    return catalog.members().stream().filter(MemberStates::isDraining).map(Member::getId).toList();
  }

  @Test
  void theFilesOfForgottenVersionsAreCopiedAgainAfterEachLoss() {
    document.ingest(RECORDS, RECORDS.repeat(10));
    Runnable older = document.backUp();
    document.append("<late/>");
    Runnable newer = document.backUp();
    older.run();
    catalog.removeDocument(NAME);
    for (Worker worker : document.running()) {
      document.addWorker();
      document.destroy(worker);
      document.settle();
    }
    newer.run();
    document.settle();
    document.assertExact(document.latest());
  }

  @Test
  void underKeepOneTheLastTwoBackupsStayReadable() {
    Version first = document.ingest("<a/>", "<b/>");
    catalog.setRetention(NAME, 1);
    List<Runnable> backups = new ArrayList<>();
    for (int day = 0; day < 3; day++) {
      backups.add(document.backUp());
      document.append(RECORDS.substring(0, 210));
      document.append(RECORDS.substring(0, 420));
      document.settle();
    }

    assertThat(document.holders(first, "chunk")).hasSize(3);

    for (Runnable restore : backups.subList(1, 3)) {
      restore.run();
      document.settle();
      assertThat(document.health().underReplicated()).isZero();
      document.assertExact(document.latest());
    }
    assertThat(document.holders(first, "")).isEmpty();
  }

  @Test
  void andSoDoesAnEarlierOne() {
    document.ingest("<a/>", "<b/>");
    catalog.setRetention(NAME, 1);
    Runnable oldest = document.backUp();
    for (int day = 0; day < 3; day++) {
      document.append(RECORDS);
      var _ = document.backUp();
    }
    document.settle();
    oldest.run();
    document.assertExact(document.latest());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void andSoDoesTheOneFromBeforeAnUpgradeThatAVoterHoldsBack(boolean isRaised) {
    document.cluster.state.holdBackAt(5);
    document.coordinator.kill();
    document.coordinator.start();
    document.ingest("<a/>", "<b/>");
    catalog.setRetention(NAME, 1);
    Runnable restore = document.backUp();
    document.append(RECORDS);
    document.append(RECORDS.repeat(2));
    if (isRaised) {
      document.cluster.state.raise();
      document.coordinator.kill();
      document.running().forEach(Worker::kill);
      document.cluster.sleep(Duration.ofDays(8));
      document.cluster.workers.forEach(Worker::start);
    }
    document.settle();

    restore.run();
    document.settle();
    document.assertExact(document.latest());
  }

  @Test
  void whatIsHeldForThatOneGoesWithItsDocument() {
    document.cluster.state.holdBackAt(5);
    document.coordinator.kill();
    document.coordinator.start();
    Version first = document.ingest("<a/>", "<b/>");
    document.append(RECORDS);
    catalog.removeDocument(NAME);
    document.settle();
    assertThat(document.holders(first, "")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void orOnceThatIsIngestedAnewBeforeTheFormatRises(boolean isAppendedTo) {
    document.cluster.state.holdBackAt(5);
    document.coordinator.kill();
    document.coordinator.start();
    Version first = document.ingest("<a/>", "<b/>");
    catalog.setRetention(NAME, 1);
    document.append(RECORDS);
    document.ingest("", "");
    if (isAppendedTo) {
      document.append(RECORDS);
    }
    document.cluster.state.raise();
    document.settle();
    assertThat(document.holders(first, "")).isEmpty();
  }

  @Test
  void underKeepOneOnlyTheVersionsOfBackupsKeepTheirFiles() {
    List<Version> backedUp = new ArrayList<>(List.of(document.ingest("<a/>", "<b/>")));
    List<Version> between = new ArrayList<>();
    catalog.setRetention(NAME, 1);
    for (int day = 0; day < 2; day++) {
      var _ = document.backUp();
      between.add(document.append("<c/>".repeat(4 << 2 * day)));
      backedUp.add(document.append("<d/>".repeat(8 << 2 * day)));
    }
    document.settle();
    assertThat(backedUp).allSatisfy(it -> assertThat(document.holders(it, "chunk")).hasSize(3));
    assertThat(between).allSatisfy(it -> assertThat(document.holders(it, "")).isEmpty());

    document.ingest("", "");
    document.settle();
    assertThat(backedUp).allSatisfy(it -> assertThat(document.holders(it, "")).isEmpty());
  }

  @Test
  void andSoDoesOneMuchOfWhoseVersionIsThenReplaced() {
    document.ingest(RECORDS.repeat(2), RECORDS.repeat(5));
    catalog.setRetention(NAME, 1);
    Runnable restore = document.backUp();
    document.appendInside(RECORDS);
    document.append(RECORDS.repeat(8));
    document.settle();

    restore.run();

    document.settle();
    document.assertExact(document.latest());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void whatIsKeptForABackupGoesWithItsDocument(boolean replaced) {
    Version first = document.ingest("<a/>", "<b/>");
    catalog.setRetention(NAME, 1);
    var _ = document.backUp();
    document.append(RECORDS);
    document.settle();
    assertThat(document.holders(first, "chunk")).hasSize(3);

    if (replaced) {
      document.ingest("", "");
    } else {
      catalog.removeDocument(NAME);
    }
    document.settle();

    document.invariants.healed(document.cluster.workers);
  }
}
