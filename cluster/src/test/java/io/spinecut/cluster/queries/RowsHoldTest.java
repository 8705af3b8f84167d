package io.spinecut.cluster.queries;

import static io.spinecut.cluster.catalog.Samples.LEASE;
import static io.spinecut.cluster.catalog.Samples.USER;
import static io.spinecut.cluster.catalog.Samples.bytes;
import static io.spinecut.cluster.catalog.Samples.ingest;
import static io.spinecut.cluster.catalog.Samples.placement;
import static io.spinecut.cluster.catalog.Samples.registerWorkers;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.fail;

import com.google.protobuf.ByteString;
import io.spinecut.cluster.catalog.Catalog;
import io.spinecut.cluster.catalog.InProcessCatalog;
import io.spinecut.cluster.catalog.proto.QueryEntry;
import io.spinecut.cluster.catalog.proto.Upload;
import io.spinecut.cluster.catalog.state.QueryVersions;
import io.spinecut.tree.error.SpinecutException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A table is asked for with a hold, and a coordinator that never saw that request answers it. */
class RowsHoldTest {
  /** A client renews after 10 s, and gives one silent coordinator 15 s, and the next 30. */
  private static final int SECONDS_TO_RENEW_PAST_TWO_COORDINATORS = 55;

  private final AtomicLong millis = new AtomicLong();
  private final Catalog catalog = InProcessCatalog.create(millis::get);

  @ParameterizedTest
  @CsvSource({"//a, false", "//a, true", "collection('*')//a, false", "collection('*')//a, true"})
  void itsVersionOutlastsRetentionForAWhile(String text, boolean converted) {
    registerWorkers(catalog, 3);
    ingest(catalog, "doc");
    ingest(catalog, "other");
    catalog.setRetention("doc", 1);
    QueryEntry pinned = askAndLoseTheCoordinator(text);
    if (converted) {
      catalog.convert(pinned.getVersion().getUploadId(), placement(), ByteString.EMPTY);
      catalog.renew(pinned, LEASE);
    }
    ingest(catalog, "doc");
    QueryVersions read =
        QueryVersions.of(catalog.record(USER, "q", bytes("rows"), Leases.KEEP_ANSWER));

    assertThat(catalog.resolveAgain(USER, read, Duration.ZERO).own().getNumber()).isOne();

    pause(SECONDS_TO_RENEW_PAST_TWO_COORDINATORS);
    assertThat(catalog.resolveAgain(USER, read, Duration.ZERO).own().getNumber()).isOne();

    pause(60 - SECONDS_TO_RENEW_PAST_TWO_COORDINATORS);
    assertThatThrownBy(() -> catalog.resolveAgain(USER, read, LEASE))
        .isInstanceOf(SpinecutException.class);
    assertThat(catalog.upload(read.own().getUploadId()).orElseThrow().getState())
        .isEqualTo(Upload.State.DELETED);
  }

  @ParameterizedTest
  @CsvSource({"//a, 0", "//a, 90", "collection('*')//a, 0", "collection('*')//a, 90"})
  void aHoldThatHasLapsedIsTakenAgainAfterACompaction(String text, int secondsLater) {
    registerWorkers(catalog, 3);
    ingest(catalog, "doc");
    ingest(catalog, "other");
    catalog.setRetention("doc", 1);
    QueryEntry pinned = askAndLoseTheCoordinator(text);
    catalog.record(USER, "q", bytes("rows"), Leases.KEEP_ANSWER);
    pause(90);
    catalog.convert(pinned.getVersion().getUploadId(), placement(), ByteString.EMPTY);
    pause(secondsLater);

    try (var queries = new QueryService(catalog, (_, _) -> fail(), (_, _, _) -> {}, 4, 4)) {
      QueryEntry done = catalog.query(USER, "q").orElseThrow();
      for (int renewals = 0; renewals < 3; renewals++) {
        queries.hold(done);
        ingest(catalog, "doc");
        pause(SECONDS_TO_RENEW_PAST_TWO_COORDINATORS);
        QueryVersions held = catalog.resolveAgain(USER, QueryVersions.of(done), Duration.ZERO);
        assertThat(held.own().getNumber()).isOne();
      }
    }
  }

  private void pause(int seconds) {
    for (int second = 0; second < seconds; second++) {
      millis.addAndGet(1_000);
      var _ = catalog.members();
    }
  }

  private QueryEntry askAndLoseTheCoordinator(String text) {
    var request = QueryRequests.holding(text, QueryService.DEFAULT_TIMEOUT);
    CompletableFuture<Evaluator.Opened> opened = new CompletableFuture<>();
    try (var queries = new QueryService(catalog, (_, _) -> opened.join(), (_, _, _) -> {}, 4, 4)) {
      return queries.submit(USER, "q", request, Duration.ZERO).entry();
    } finally {
      opened.cancel(false);
    }
  }
}
