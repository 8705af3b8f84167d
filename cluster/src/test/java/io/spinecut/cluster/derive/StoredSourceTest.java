package io.spinecut.cluster.derive;

import static io.spinecut.cluster.catalog.Samples.ingest;
import static io.spinecut.cluster.catalog.Samples.onCollection;
import static io.spinecut.cluster.catalog.Samples.registerWorkers;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import io.spinecut.cluster.catalog.Catalog;
import io.spinecut.cluster.queries.NamedDocuments;
import io.spinecut.cluster.storage.simulation.SimulatedCluster;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StoredSourceTest {
  @Test
  void itsVersionsAreHeldWhileNoQueryRuns(@TempDir Path folder) {
    try (var cluster = new SimulatedCluster(1)) {
      Catalog catalog = cluster.catalog;
      var coordinator = cluster.addCoordinator();
      registerWorkers(catalog, 3);
      ingest(catalog, "a");
      String files = ingest(catalog, "b").getUploadId();
      var versions = NamedDocuments.hold(catalog, onCollection("", "a", "*"));
      var exports = coordinator.uploads().exports();
      var crew = new LocalCrew(folder, 1);
      try (var _ =
          coordinator.run(() -> new StoredSource(versions, exports, crew, (_, _, _) -> fail()))) {
        catalog.removeDocument("b");
        cluster.sleep(Duration.ofMinutes(3));
        assertThat(catalog.placement(files)).isPresent();
      }
      cluster.sleep(Duration.ofMinutes(2));
      assertThat(catalog.placement(files)).isEmpty();
    }
  }
}
