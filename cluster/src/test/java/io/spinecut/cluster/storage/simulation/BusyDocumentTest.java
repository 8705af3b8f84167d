package io.spinecut.cluster.storage.simulation;

import static io.spinecut.cluster.storage.simulation.GrowingDocument.NAME;
import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.cluster.catalog.proto.Group;
import io.spinecut.cluster.catalog.proto.Version;
import io.spinecut.cluster.catalog.state.Conventions;
import io.spinecut.cluster.ingest.Targets;
import io.spinecut.cluster.storage.VersionInfo;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compaction beside appends that come sooner than it ends. */
final class BusyDocumentTest {
  /** About a chunk. */
  private static final String PART = "<part>" + "<record></record>".repeat(350) + "</part>";

  private static final int ELEMENTS_IN_PART = 351;

  private final GrowingDocument document = new GrowingDocument(1, 3);
  private final SimulatedCluster cluster = document.cluster;
  private final List<Integer> appendedParts = new ArrayList<>();

  @AfterEach
  void stop() {
    document.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void oneThatAnAppendOvertakesIsFollowedByATurn(int keptVersions) {
    Version first = document.growWasteful();
    document.catalog.setRetention(NAME, keptVersions);
    document.convert();
    cluster.compactionDelay = Duration.ofSeconds(2);

    appendAmidACompaction();

    assertThat(shared()).doesNotContain(first.getUploadId());
    document.assertExact(document.latest());
  }

  @Test
  void andTheNextPauseBeginsWithOneButALongPauseStillFreesAll() {
    Version first = document.ingest("", PART.repeat(30));
    document.catalog.setRetention(NAME, 1);
    IntStream.range(0, 12).forEach(this::appendTo);
    document.convert();
    cluster.compactionDelay = Duration.ofSeconds(4);
    appendAmidACompaction();
    document.append("<x/>");
    document.convert();
    int switches = cluster.counts.getOrDefault("convert", 0);

    appendAmidACompaction();

    assertThat(cluster.counts).containsEntry("convert", switches + 1);
    long compacted = document.latest().getNumber() - 1;
    assertThat(shared())
        .anyMatch(it ->
            it.endsWith(Conventions.COMPACTED)
                && document.catalog.upload(it).orElseThrow().getVersion().getNumber() == compacted);

    IntStream.range(0, 4).forEach(_ -> document.convert());
    assertThat(shared()).doesNotContain(first.getUploadId());
  }

  @Test
  void gapsThatATurnHadNoRoomForAreClosedOnceAppendsEnd() {
    document.ingest("", PART.repeat(30));
    IntStream.range(0, 30).forEach(this::appendTo);
    document.convert();
    cluster.compactionDelay = Duration.ofSeconds(4);
    appendAmidACompaction();
    document.append("<x/>");
    cluster.compactionDelay = Duration.ZERO;
    document.convert();
    document.convert();
    String turned = document.latest().getUploadId();
    assertThat(turned).endsWith(Conventions.COMPACTED);

    IntStream.range(0, 6).forEach(_ -> document.convert());

    assertThat(document.latest().getUploadId()).isEqualTo(turned + Conventions.COMPACTED);
  }

  private void appendAmidACompaction() {
    cluster.counts.remove("chunk compacted");
    var pass = document.coordinator.process.fork(document.coordinator.conversions()::pass);
    while (!cluster.counts.containsKey("chunk compacted") && !pass.isDone()) {
      cluster.sleep(Duration.ofMillis(1));
    }
    document.append("<x/>");
    document.heal();
    pass.join();
  }

  @Test
  void aTurnIsTakenThoughTheVersionThatThePassBeganWithIsGone() {
    Version first = document.growWasteful();
    document.catalog.setRetention(NAME, 1);
    cluster.afterCatalogCall =
        call -> {
          if (call.equals("documents")) {
            document.coordinator.peers().concurrency().sleep(Duration.ofSeconds(2));
          }
        };

    for (int passes = 0; passes < 8; passes++) {
      var pass = document.coordinator.process.fork(document.coordinator.conversions()::pass);
      cluster.sleep(Duration.ofMillis(100));
      document.append("<x/>");
      pass.join();
    }

    assertThat(shared()).doesNotContain(first.getUploadId());
  }

  @Test
  void turnsGoOnSomeTimeAfterAStallHoweverFewTheAppends() {
    Version first = document.growWasteful();
    document.catalog.setRetention(NAME, 1);
    cluster.compactionDelay = Duration.ofSeconds(11);
    appendBeforeEachPass(6);
    assertThat(cluster.counts).containsKey("chunk compacted");
    assertThat(shared()).contains(first.getUploadId());

    cluster.compactionDelay = Duration.ZERO;
    cluster.sleep(SimulatedCluster.SETTINGS.healInterval().multipliedBy(120));
    appendBeforeEachPass(6);

    assertThat(shared()).doesNotContain(first.getUploadId());
  }

  private void appendBeforeEachPass(int passes) {
    for (int pass = 0; pass < passes; pass++) {
      document.append("<x/>");
      document.convert();
    }
  }

  @Test
  void aPlanThatOutlastsItsTurnIsCutToFit() {
    Version first = document.ingest("", PART.repeat(30));
    document.catalog.setRetention(NAME, 1);
    IntStream.range(0, 12).forEach(this::appendTo);
    cluster.compactionDelay = Duration.ofSeconds(4);

    for (int passes = 0; passes < 100 && shared().contains(first.getUploadId()); passes++) {
      document.append("<x/>");
      document.convert();
    }

    assertThat(shared()).doesNotContain(first.getUploadId());
  }

  @Test
  void appendsThatReplaceChunksFasterThanTurnsWriteThemGetMoreTurns() {
    document.ingest("", PART.repeat(30));
    document.catalog.setRetention(NAME, 1);
    cluster.compactionDelay = Duration.ofSeconds(4);
    var random = new Random(1);

    for (int passes = 0; passes < 60; passes++) {
      random.ints(2, 0, 30).forEach(this::appendTo);
      document.convert();
    }

    long namedBytes =
        shared().stream()
            .flatMap(it -> document.catalog.placement(it).orElseThrow().getGroupsList().stream())
            .mapToLong(Group::getBytes)
            .sum();
    assertThat(namedBytes).isLessThan(5 * VersionInfo.of(document.latest()).storedBytes() / 2);
  }

  private void appendTo(int part) {
    long added = appendedParts.stream().filter(it -> it < part).count();
    cluster.target = new Targets.Element(3 + part * ELEMENTS_IN_PART + added, 2);
    document.appendInside("<x/>");
    appendedParts.add(part);
  }

  private List<String> shared() {
    return document.catalog.sharedBy(document.latest().getUploadId());
  }
}
