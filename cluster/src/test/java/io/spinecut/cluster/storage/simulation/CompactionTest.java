package io.spinecut.cluster.storage.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.cluster.catalog.Catalog;
import io.spinecut.cluster.catalog.proto.Upload;
import io.spinecut.cluster.catalog.proto.Version;
import io.spinecut.cluster.catalog.state.Conventions;
import io.spinecut.cluster.storage.VersionInfo;
import io.spinecut.cluster.storage.simulation.SimulatedCluster.Coordinator;
import io.spinecut.formats.Format;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the converter does with versions that appends made. */
final class CompactionTest {
  private static final String DOCUMENT = OldVersion.DOCUMENT;
  private static final String RECORDS = "<a n='1'><b>x</b></a>".repeat(100);

  private final SimulatedCluster cluster = new SimulatedCluster(1);
  private final Catalog catalog = cluster.catalog;
  private final Invariants invariants = new Invariants(cluster);
  private final Coordinator coordinator;
  private int uploads;

  CompactionTest() {
    List.of("m0", "m1", "m2", "m3", "m4").forEach(machine -> cluster.addWorker(machine, ""));
    coordinator = cluster.addCoordinator();
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"never", "before", "after"})
  void appendsToAnOldFormatShareItsConvertedChunks(String firstRemoved) {
    cluster.check = invariants::durable;
    OldVersion old = OldVersion.DIRECT.getFirst();
    Version first = old.plant(cluster);
    String text = old.sample().outcome().strip();
    List<Sample> expected = new ArrayList<>();
    for (String member : List.of("\"x\":1}", "\"y\":[2]}")) {
      send(json("{" + member), Optional.of(""));
      text = text.substring(0, text.length() - 1) + "," + member;
      expected.add(json(text));
    }
    if (firstRemoved.equals("before")) {
      catalog.removeVersion(DOCUMENT, 1);
    }
    assertThat(pass()).isTrue();
    if (firstRemoved.equals("after")) {
      catalog.removeVersion(DOCUMENT, 1);
    }
    settle();

    assertThat(state(first)).isEqualTo(Upload.State.DELETED);
    assertThat(cluster.counts).containsEntry("chunk converted", old.files().size() - 1);
    assertThat(catalog.sharedBy(latest().getUploadId()))
        .contains(Conventions.converted(first.getUploadId()));
    invariants.healed(cluster.workers);
    invariants.exact(catalog.resolve(DOCUMENT, 2, Duration.ZERO), expected.getFirst());
    invariants.exact(latest(), expected.getLast());

    catalog.removeDocument(DOCUMENT);
    settle();
    assertThat(cluster.workers)
        .flatMap(it -> it.disk.paths())
        .noneMatch(it -> it.startsWith("holdings/"));
  }

  @Test
  void deadChunksAreFreedOnlyIfNotAllVersionsAreKept() {
    Version first = grow();
    Version appended = latest();
    settle();
    assertThat(latest().getUploadId()).isEqualTo(appended.getUploadId());

    catalog.setRetention(DOCUMENT, 1);
    assertThat(state(first)).isEqualTo(Upload.State.SHARED);
    settle();
    assertThat(state(first)).isEqualTo(Upload.State.DELETED);
    assertThat(latest().getNumber()).isEqualTo(appended.getNumber());
    assertThat(VersionInfo.of(latest()).uploadedBytes())
        .isEqualTo(VersionInfo.of(appended).uploadedBytes());
    invariants.healed(cluster.workers);
    invariants.exact(latest(), grown(""));
  }

  @Test
  void anAppendAfterARestoreWaitsForTheForgottenSwitch() {
    Version first = grow();
    catalog.setRetention(DOCUMENT, 1);
    Runnable restore = cluster.state.backUp();
    settle();
    assertThat(state(first)).isEqualTo(Upload.State.DELETED);

    restore.run();
    catalog.members();
    cluster.sleep(Duration.ofSeconds(1));
    Client client = client(Sample.xml("<w><late/></w>"), Optional.of(""));
    var append = client.start(Duration.ZERO);
    cluster.sleep(Duration.ofSeconds(2));

    assertThat(pass()).isTrue();
    append.join();
    settle();
    invariants.exact(latest(), grown("<late/>"));
  }

  /**
   * Returns the first version, over a third of which appends have replaced. They leave no small
   * chunk, so the next append reads only the last segment.
   */
  private Version grow() {
    send(
        Sample.xml("<r><s>" + RECORDS.repeat(2) + "</s>" + RECORDS.repeat(5) + "</r>"),
        Optional.empty());
    Version first = latest();
    send(Sample.xml("<w>" + RECORDS + "</w>"), Optional.of("/r/s"));
    send(Sample.xml("<w>" + RECORDS.repeat(8) + "</w>"), Optional.of(""));
    return first;
  }

  private static Sample grown(String more) {
    return Sample.xml("<r><s>" + RECORDS.repeat(3) + "</s>" + RECORDS.repeat(13) + more + "</r>");
  }

  private void send(Sample source, Optional<String> under) {
    client(source, under).start(Duration.ZERO).join();
  }

  private Client client(Sample source, Optional<String> under) {
    String key = "r" + coordinator.peers().view().position().epoch() + "-" + uploads++;
    return new Client(cluster, source, DOCUMENT, key, under);
  }

  private static Sample json(String text) {
    return Sample.of(Format.JSON, text.getBytes(UTF_8));
  }

  private boolean pass() {
    return coordinator.run(coordinator.conversions()::pass);
  }

  /** As a coordinator's chores would. */
  private void settle() {
    for (int round = 0; round < 6; round++) {
      coordinator.run(() -> {
        coordinator.conversions().tick();
        return true;
      });
      cluster.sleep(Duration.ofSeconds(11));
      catalog.members();
      while (coordinator.run(coordinator.healer()::pass)) {}
    }
  }

  private Version latest() {
    return catalog.resolve(DOCUMENT, Conventions.LATEST, Duration.ZERO);
  }

  private Upload.State state(Version version) {
    return catalog.upload(version.getUploadId()).orElseThrow().getState();
  }
}
