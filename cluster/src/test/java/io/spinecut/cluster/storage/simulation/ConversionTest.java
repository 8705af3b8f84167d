package io.spinecut.cluster.storage.simulation;

import static io.spinecut.cluster.storage.simulation.OldVersion.DOCUMENT;
import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.cluster.catalog.Catalog;
import io.spinecut.cluster.catalog.CatalogView;
import io.spinecut.cluster.catalog.proto.Member;
import io.spinecut.cluster.catalog.proto.QueryEntry;
import io.spinecut.cluster.catalog.proto.Upload;
import io.spinecut.cluster.catalog.proto.Version;
import io.spinecut.cluster.catalog.state.Conventions;
import io.spinecut.cluster.storage.Backlog;
import io.spinecut.cluster.storage.simulation.SimulatedCluster.Coordinator;
import io.spinecut.cluster.storage.simulation.SimulatedCluster.Worker;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The rules of conversion that random schedules don't judge. */
final class ConversionTest {
  private static final OldVersion OLD = OldVersion.ALL.getFirst();
  private static final Duration MINUTE = Duration.ofMinutes(1);
  private static final QueryEntry QUERY =
      QueryEntry.newBuilder().setUser("ada").setId("q").setDocument(DOCUMENT).build();

  private final Site site = new Site();
  private final Catalog catalog = site.cluster.catalog;

  /** Five workers that hold an old version. Each such cluster has the same disk and upload IDs. */
  private static final class Site implements AutoCloseable {
    final SimulatedCluster cluster = new SimulatedCluster(1);
    final Invariants invariants = new Invariants(cluster);
    final List<Worker> workers = cluster.workers;
    final Coordinator coordinator;
    final Version old;

    Site() {
      List.of("m0", "m1", "m2", "m3", "m4").forEach(machine -> cluster.addWorker(machine, ""));
      old = OLD.plant(cluster);
      coordinator = cluster.addCoordinator();
    }

    boolean convert() {
      return coordinator.run(coordinator.conversions()::pass);
    }

    void healAfter(Duration time) {
      cluster.sleep(time);
      cluster.catalog.members();
      while (coordinator.run(coordinator.healer()::pass)) {}
    }

    Version latest() {
      return cluster.catalog.resolve(DOCUMENT, Conventions.LATEST, Duration.ZERO);
    }

    long files(String upload, String kind) {
      return workers.stream()
          .flatMap(worker -> worker.disk.paths().stream())
          .filter(path -> path.contains("/" + upload + "-") && path.contains("/" + kind))
          .count();
    }

    Backlog backlog() {
      CatalogView view = new CatalogView(cluster.catalog);
      view.refresh();
      return Backlog.of(view);
    }

    @Override
    public void close() {
      cluster.close();
    }
  }

  @AfterEach
  void stop() {
    site.close();
  }

  @Test
  void aVersionKeepsItsNumberAndItsContent() {
    assertThat(site.backlog().chunksLeft()).isEqualTo(6);
    assertThat(site.convert()).isTrue();
    assertThat(site.backlog().placements()).isEmpty();
    assertThat(site.latest())
        .returns(site.old.getNumber(), Version::getNumber)
        .returns(site.old.getCommittedAt(), Version::getCommittedAt)
        .returns(converted(), Version::getUploadId);
    assertThat(catalog.documents().getFirst().getLatest()).isEqualTo(site.latest());
    site.healAfter(MINUTE);
    assertThat(site.files(site.old.getUploadId(), "")).isZero();
    site.invariants.healed(site.workers);
    site.invariants.exact(site.latest(), OLD.sample());
  }

  @Test
  void nothingStartsWhileAnOlderNodeIsKnown() {
    catalog.register(Member.newBuilder().setId("q9").setRole(Member.Role.COORDINATOR).build());
    assertThat(site.convert()).isFalse();
    assertThat(site.backlog().olderNodes()).containsExactly("q9");
    assertThat(site.files(converted(), "")).isZero();
    catalog.removeMember("q9");
    assertThat(site.convert()).isTrue();
  }

  @Test
  void aQueryAndAnExportKeepTheFilesThatTheyBeganWith() {
    catalog.pin(QUERY, MINUTE);
    site.convert();
    site.healAfter(MINUTE.dividedBy(2));
    assertThat(catalog.pin(QUERY, MINUTE).getVersion().getUploadId())
        .isEqualTo(Conventions.converted(site.old.getUploadId()));
    site.healAfter(MINUTE.dividedBy(4));
    site.invariants.exact(site.old, OLD.sample());
    CatalogView view = new CatalogView(catalog);
    view.refresh();
    assertThat(view.placements()).hasSize(2);
    assertThat(Backlog.versions(view)).hasSize(1);
    catalog.cancel(QUERY.getUser(), QUERY.getId());
    site.healAfter(MINUTE.dividedBy(4));
    assertThat(state(site.old)).isEqualTo(Upload.State.DELETED);

    try (Site other = new Site()) {
      other.convert();
      for (int renewal = 0; renewal < 3; renewal++) {
        other.cluster.catalog.hold(other.old, MINUTE);
        other.healAfter(MINUTE.dividedBy(2));
      }
      other.invariants.exact(other.old, OLD.sample());
    }
  }

  @Test
  void aQueryWhoseLeaseRanOutGoesOnWithTheNewFiles() {
    catalog.pin(QUERY, MINUTE);
    site.convert();
    site.healAfter(MINUTE.multipliedBy(2));
    assertThat(state(site.old)).isEqualTo(Upload.State.DELETED);
    assertThat(catalog.pin(QUERY, MINUTE))
        .returns(QueryEntry.State.RUNNING, QueryEntry::getState)
        .returns(site.latest(), QueryEntry::getVersion);
  }

  @Test
  void theNextAttemptKeepsTheGroupsThatAreDone() {
    interruptOnce("checkpoint");
    site.cluster.counts.clear();
    assertThat(site.convert()).isTrue();
    assertThat(site.cluster.counts.getOrDefault("chunk converted", 0)).isLessThan(6);
    site.invariants.durable();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theGroupsThatAreDoneOutliveTheirWorkers(boolean drained) {
    interruptOnce("checkpoint");
    Set<String> written = newChunks();
    for (Worker worker : List.copyOf(site.workers)) {
      site.cluster.addWorker("new-" + worker.id, "");
      if (drained) {
        worker.setState(Member.State.DRAINING);
      } else {
        worker.kill();
      }
      site.healAfter(Duration.ZERO);
      site.healAfter(Duration.ofSeconds(1));
      worker.kill();
      catalog.removeMember(worker.id);
    }
    assertThat(newChunks()).isNotEmpty().isEqualTo(written);

    site.cluster.counts.clear();
    assertThat(site.convert()).isTrue();
    assertThat(site.cluster.counts.getOrDefault("chunk converted", 0)).isLessThan(6);
    site.healAfter(MINUTE);
    site.invariants.healed(site.workers.subList(5, 10));
    site.invariants.exact(site.latest(), OLD.sample());
  }

  @Test
  void butTheyAreNoRiskSinceTheOldFilesAreThere() {
    interruptOnce("checkpoint");
    site.healAfter(Duration.ZERO);
    assertThat(site.coordinator.openFiles().files()).isNotEmpty();
    assertThat(site.coordinator.openFiles().underReplicated(_ -> false)).isZero();
  }

  private Set<String> newChunks() {
    return site.workers.stream()
        .filter(worker -> worker.process.isAlive())
        .flatMap(worker -> Stage.paths(worker, converted()).stream())
        .filter(path -> path.contains("/chunk-"))
        .collect(Collectors.toSet());
  }

  @Test
  void aRemovalTakesAnUnfinishedConversionWithIt() {
    interruptOnce("chunk");
    site.healAfter(MINUTE);
    assertThat(site.files(converted(), "chunk")).isPositive();
    catalog.removeDocument(DOCUMENT);
    assertThat(site.convert()).isFalse();
    site.healAfter(MINUTE);
    assertThat(site.files(converted(), "")).isZero();
  }

  @Test
  void aCatalogFromBeforeTheSwitchFindsTheNewFilesWhereverTheyHaveMoved() {
    site.convert();
    site.workers.get(0).setState(Member.State.DRAINING);
    site.workers.get(1).setState(Member.State.DRAINING);
    site.healAfter(MINUTE);
    assertThat(site.files(site.old.getUploadId(), "")).isZero();
    try (Site restored = new Site()) {
      for (int i = 0; i < site.workers.size(); i++) {
        Worker worker = restored.workers.get(i);
        worker.kill();
        worker.disk.restore(site.workers.get(i).disk.durable());
        worker.start();
      }
      restored.workers.get(2).kill();
      restored.healAfter(MINUTE);
      assertThat(restored.convert()).isTrue();
      assertThat(restored.cluster.counts).doesNotContainKey("chunk converted");
      restored.healAfter(MINUTE);
      restored.invariants.healed(
          restored.workers.stream().filter(worker -> worker.process.isAlive()).toList());
      restored.invariants.exact(restored.latest(), OLD.sample());
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 4})
  void anEarlierReleasesConversionIsFoundAndThenConvertedUnderTheSameIdAsTheFirst(int format) {
    OldVersion between = OLD.converted();
    String former = Conventions.converted(site.old.getUploadId(), format);
    var _ = between.write(site.cluster, former);

    assertThat(site.convert()).isTrue();
    assertThat(site.latest().getUploadId()).isEqualTo(former);
    site.healAfter(MINUTE);
    assertThat(catalog.uploadStates(List.of(site.old.getUploadId(), converted())))
        .containsExactly(Upload.State.DELETED, Upload.State.UNKNOWN);

    assertThat(site.convert()).isTrue();
    assertThat(site.latest().getUploadId()).isEqualTo(converted());
    site.healAfter(MINUTE);
    site.invariants.healed(site.workers);
    site.invariants.exact(site.latest(), between.sample());
  }

  /** Kills the coordinator when three new files of a kind are there, and starts it again. */
  private void interruptOnce(String kind) {
    site.coordinator.process.fork(site.coordinator.conversions()::pass);
    while (site.files(converted(), kind) < Conventions.COPIES) {
      site.cluster.sleep(Duration.ofMillis(1));
    }
    site.coordinator.kill();
    site.cluster.sleep(Duration.ofSeconds(1));
    site.coordinator.start();
    assertThat(site.latest().getUploadId()).isEqualTo(site.old.getUploadId());
  }

  private String converted() {
    return Conventions.converted(site.old.getUploadId());
  }

  private Upload.State state(Version version) {
    return catalog.upload(version.getUploadId()).orElseThrow().getState();
  }
}
