package io.spinecut.cluster.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.cluster.catalog.Catalog;
import io.spinecut.cluster.catalog.InProcessCatalog;
import io.spinecut.cluster.catalog.Samples;
import io.spinecut.cluster.catalog.proto.Version;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class HeldVersionsTest {
  @Test
  void theDocumentsNeedNotFitOneCommand() {
    Catalog catalog = InProcessCatalog.create();
    Samples.registerWorkers(catalog, 3);
    List<String> names = IntStream.range(0, 13_000).mapToObj("%0250d"::formatted).toList();
    names.forEach(name -> Samples.ingest(catalog, name));
    try (var held = new HeldVersions(catalog)) {
      List<Version> latest = held.holdLatest();
      assertThat(latest.stream().map(Version::getDocument).toList()).isEqualTo(names);
    }
  }
}
