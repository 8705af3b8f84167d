package io.spinecut.cluster.storage.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.cluster.catalog.CatalogView;
import io.spinecut.cluster.catalog.proto.Version;
import io.spinecut.cluster.ingest.UploadStatus;
import io.spinecut.cluster.ingest.Uploads;
import io.spinecut.cluster.storage.Health;
import io.spinecut.cluster.storage.simulation.SimulatedCluster.Coordinator;
import io.spinecut.cluster.storage.simulation.SimulatedCluster.Worker;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.OptionalLong;

/** A simulated cluster with one coordinator, whose healer a test steps by hand. */
final class Stage {
  final SimulatedCluster cluster = new SimulatedCluster(1);
  final Invariants invariants = new Invariants(cluster);
  final Coordinator coordinator = cluster.addCoordinator();

  void addWorkers(int count) {
    for (int i = 0; i < count; i++) {
      cluster.addWorker("m" + cluster.workers.size(), "");
    }
  }

  /** Sends all of a source for the document "d", and leaves its upload open. */
  UploadStatus send(String key, Sample sample) {
    var request = new Uploads.Request("ada", "d", key, OptionalLong.empty(), sample.format(), 0);
    return coordinator.run(() -> {
      try {
        String id = coordinator.uploads().begin(request, 0).upload();
        var body = new ByteArrayInputStream(sample.source());
        return coordinator.uploads().send("ada", id, 0, OptionalLong.empty(), null, body);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    });
  }

  Version commit(UploadStatus upload) {
    OptionalLong checksum =
        upload.whole().stream().mapToLong(UploadStatus.Check::checksum).findAny();
    return coordinator.run(() -> coordinator.uploads().commit("ada", upload.upload(), checksum));
  }

  Version ingest(Sample sample) {
    return commit(send("key", sample));
  }

  boolean pass() {
    return coordinator.run(coordinator.healer()::pass);
  }

  /** Makes passes until one finds nothing to do. */
  void heal() {
    for (int pass = 0; pass(); pass++) {
      assertThat(pass).as("the healer never rests").isLessThan(100);
    }
  }

  /** The same, across a few of the delays for which the healer waits for a worker. */
  void healPatiently() {
    for (int wait = 0; wait < 4; wait++) {
      heal();
      cluster.sleep(SimulatedCluster.SETTINGS.repairDelay());
    }
    heal();
  }

  /** As a coordinator sees it whose pings every running worker answers. */
  Health health() {
    CatalogView view = new CatalogView(cluster.catalog);
    view.refresh();
    return Health.of(
        view,
        member ->
            cluster.workers.stream()
                .anyMatch(worker -> worker.id.equals(member.getId()) && worker.process.isAlive()));
  }

  static List<String> paths(Worker worker, String part) {
    return worker.disk.paths().stream().filter(path -> path.contains(part)).toList();
  }
}
