package io.spinecut.cluster.queries;

import static io.spinecut.cluster.catalog.Samples.USER;
import static io.spinecut.cluster.catalog.Samples.ingest;
import static io.spinecut.cluster.catalog.Samples.registerWorkers;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.spinecut.cluster.catalog.Catalog;
import io.spinecut.cluster.catalog.InProcessCatalog;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Two requests with one ID and different timeouts, for a query that outlasts the test. */
class HastyAttemptTest {

  @Test
  void aPatientRequestOutlastsTheAttemptThatItJoins() {
    Catalog catalog = InProcessCatalog.create(() -> 0);
    registerWorkers(catalog, 3);
    ingest(catalog, "doc");
    CompletableFuture<Evaluator.Opened> opened = new CompletableFuture<>();
    try (var queries = new QueryService(catalog, (_, _) -> opened.join(), (_, _, _) -> {}, 4, 4)) {
      queries.submit(USER, "q", request(Duration.ofSeconds(1)), Duration.ZERO);

      assertThat(queries.submit(USER, "q", request(Duration.ofHours(1)), Duration.ofSeconds(30)))
          .isInstanceOf(QueryState.Running.class);
    } finally {
      opened.cancel(false);
    }
  }

  @Test
  void norDoesItCollectTheErrorOfOneThatHasEnded() {
    Catalog catalog = InProcessCatalog.create(() -> 0);
    registerWorkers(catalog, 3);
    ingest(catalog, "doc");
    CompletableFuture<Evaluator.Opened> opened = new CompletableFuture<>();
    CompletableFuture<String> ended = new CompletableFuture<>();
    try (var queries =
        new QueryService(
            catalog, (_, _) -> opened.join(), (code, _, _) -> ended.complete(code), 4, 4)) {
      var _ =
          catchThrowable(
              () -> queries.submit(USER, "q", request(Duration.ofSeconds(1)), Duration.ZERO));
      assertThat(ended.join()).isEqualTo("DEADLINE_EXCEEDED");

      assertThat(queries.submit(USER, "q", request(Duration.ofHours(1)), Duration.ZERO))
          .isInstanceOf(QueryState.Running.class);
    } finally {
      opened.cancel(false);
    }
  }

  static QueryService.Request request(Duration timeout) {
    return QueryRequests.of("count(//a)", timeout);
  }
}
