package io.spinecut.cluster.queries;

import static io.spinecut.cluster.catalog.Samples.USER;
import static io.spinecut.cluster.catalog.Samples.assertRefused;
import static io.spinecut.cluster.catalog.Samples.ingest;
import static io.spinecut.cluster.catalog.Samples.registerWorkers;
import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.cluster.catalog.CallerDeadline;
import io.spinecut.cluster.catalog.Catalog;
import io.spinecut.cluster.catalog.InProcessCatalog;
import io.spinecut.tree.error.SpinecutException;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A request whose time has gone on the way to its pin, as it may on a starved coordinator. */
class LateQueryTest {
  private static final Duration AMPLE = Duration.ofHours(1);

  private final Catalog catalog = InProcessCatalog.create(() -> 0);
  private final QueryService queries =
      new QueryService(
          catalog,
          (_, _) -> {
            throw SpinecutException.unavailable("RAN", "it got as far as its files");
          },
          (_, _, _) -> {},
          64,
          1_024);

  LateQueryTest() {
    registerWorkers(catalog, 3);
    ingest(catalog, "doc");
  }

  @AfterEach
  void stop() {
    queries.close();
  }

  @Test
  void underOverloadItIsRefusedBeforeItWaitsForTheCatalog() {
    beginOverload();
    assertRefused("TOO_MANY_QUERIES", () -> submit("late", Duration.ZERO));
    assertThat(catalog.query(USER, "late")).isEmpty();
    assertThat(queries.running()).isZero();

    assertRefused("RAN", () -> submit("late", AMPLE));
  }

  @Test
  void otherwiseItRuns() {
    assertRefused("RAN", () -> submit("late", Duration.ZERO));
  }

  private void beginOverload() {
    IntStream.range(0, 96).forEach(at -> queries.expect("u" + at, "q", 0));
  }

  private void submit(String id, Duration left) {
    var request = QueryRequests.of("count(//a)", AMPLE);
    CallerDeadline.run(
        System.nanoTime() + left.toNanos(), () -> queries.submit(USER, id, request, AMPLE));
  }
}
