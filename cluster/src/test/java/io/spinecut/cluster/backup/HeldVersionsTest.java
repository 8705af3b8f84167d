package io.spinecut.cluster.backup;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.spinecut.cluster.catalog.Catalog;
import io.spinecut.cluster.catalog.InProcessCatalog;
import io.spinecut.cluster.catalog.Samples;
import io.spinecut.cluster.catalog.proto.Version;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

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

  /** One of those that changed longest ago changes after each hold, as when all are busy. */
  @Test
  @ExpectedToFail("backups-08: only 2,000 documents may change while a backup chooses its moment")
  void moreDocumentsThanOneCommandHoldsMayChangeInTurn() {
    Catalog catalog = InProcessCatalog.create();
    Samples.registerWorkers(catalog, 3);
    int count = 2_010;
    var turn = new AtomicInteger();
    Runnable change = () -> Samples.ingest(catalog, "d" + turn.getAndIncrement() % count);
    IntStream.range(0, count).forEach(_ -> change.run());
    Catalog busy =
        Reflection.newProxy(
            Catalog.class,
            (_, method, arguments) -> {
              Object result = method.invoke(catalog, arguments);
              if (method.getName().equals("holdAll")) {
                change.run();
              }
              return result;
            });
    try (var held = new HeldVersions(busy)) {
      assertThat(held.holdLatest()).hasSize(count);
    }
  }
}
