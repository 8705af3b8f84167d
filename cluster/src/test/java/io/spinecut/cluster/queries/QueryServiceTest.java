package io.spinecut.cluster.queries;

import static io.spinecut.cluster.catalog.Samples.LEASE;
import static io.spinecut.cluster.catalog.Samples.USER;
import static io.spinecut.cluster.catalog.Samples.assertRefused;
import static io.spinecut.cluster.catalog.Samples.bytes;
import static io.spinecut.cluster.catalog.Samples.ingest;
import static io.spinecut.cluster.catalog.Samples.placement;
import static io.spinecut.cluster.catalog.Samples.query;
import static io.spinecut.cluster.catalog.Samples.registerWorkers;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.grpc.Channel;
import io.spinecut.cluster.catalog.Catalog;
import io.spinecut.cluster.catalog.CatalogView;
import io.spinecut.cluster.catalog.InProcessCatalog;
import io.spinecut.cluster.catalog.proto.Precondition;
import io.spinecut.cluster.catalog.proto.QueryEntry;
import io.spinecut.cluster.catalog.proto.Token;
import io.spinecut.cluster.catalog.proto.Version;
import io.spinecut.cluster.catalog.state.QueryVersions;
import io.spinecut.cluster.queries.proto.QueryOutcome;
import io.spinecut.cluster.results.ResultName;
import io.spinecut.cluster.results.StoredResult;
import io.spinecut.cluster.results.StoredResults;
import io.spinecut.cluster.security.Tokens;
import io.spinecut.query.model.Answer;
import io.spinecut.query.model.Page;
import io.spinecut.query.syntax.Parameters;
import io.spinecut.tree.error.SpinecutException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * A coordinator shows no final outcome but the ledger's. Its attempts here get as far as looking
 * for the version's files, and the test plays the other coordinators on the real state machine.
 */
class QueryServiceTest {
  private static final Duration WAIT = Duration.ofMinutes(1);
  private static final String TEXT = "count(//a)";
  private static final String REFUSED_TEXT = "count(";

  private final AtomicLong millis = new AtomicLong();
  private final Catalog catalog = InProcessCatalog.create(millis::get);
  private final QueryService queries = new QueryService(catalog, this::open, (_, _, _) -> {}, 4, 4);
  private final Version version;

  /** Happens after the pin, and before the attempt looks for the files. */
  private volatile Runnable meanwhile = () -> {};

  QueryServiceTest() {
    registerWorkers(catalog, 3);
    version = ingest(catalog, "doc");
  }

  @AfterEach
  void stop() {
    queries.close();
  }

  private Evaluator.Opened open(String queryId, QueryVersions pinned) {
    meanwhile.run();
    var _ = new CatalogView(catalog).placement(pinned.own());
    throw new IllegalStateException("a bug");
  }

  @Test
  void anAnswerFromElsewhereIsShownThoughItFreedTheRemovedVersion() {
    meanwhile =
        () -> {
          catalog.removeDocument("doc");
          answerElsewhere();
        };

    assertAnswered(submit(TEXT));
  }

  @Test
  void soIsACancellation() {
    meanwhile =
        () -> {
          catalog.removeDocument("doc");
          catalog.cancel(USER, "q");
        };

    assertRefused("QUERY_CANCELLED", () -> submit(TEXT));
  }

  @Test
  void aVersionThatWentDuringAPauseEndsTheQueryInTheLedger() {
    meanwhile =
        () -> {
          catalog.removeDocument("doc");
          pause();
        };

    assertRefused("QUERY_EXPIRED", () -> submit(TEXT));
    assertThat(recorded().getState()).isEqualTo(QueryEntry.State.EXPIRED);
  }

  @Test
  void aRemovedVersionWaitsMinutesForAClientWhoseAttemptWasLost() {
    meanwhile =
        () -> {
          throw SpinecutException.unavailable("QUERY_STOPPED", "a fault");
        };
    assertRetryable(() -> submit(TEXT));
    catalog.removeDocument("doc");
    pause(Duration.ofMinutes(9));

    meanwhile = this::answerElsewhere;
    assertAnswered(submit(TEXT));
  }

  @Test
  @ExpectedToFail("known/4: a removed version waits only ten minutes for a client that is cut off")
  void aLongFaultCostsOnlyARetryThoughTheDocumentWasRemoved() {
    pinElsewhere(TEXT);
    catalog.removeDocument("doc");
    pause();

    meanwhile = this::answerElsewhere;
    assertAnswered(submit(TEXT));
  }

  @Test
  void aFaultOfAnyLengthCostsOnlyARetryThoughRetentionTookTheVersion() {
    pinElsewhere(TEXT);
    ingest(catalog, "doc");
    catalog.setRetention("doc", 1);
    pause();

    meanwhile = this::answerElsewhere;
    assertAnswered(submit(TEXT));
  }

  @Test
  void filesThatWereConvertedDuringAPauseCostOnlyARetry() {
    meanwhile = this::convertAndPause;

    assertRetryable(() -> submit(TEXT));
    assertThat(recorded().getState()).isEqualTo(QueryEntry.State.RUNNING);
  }

  @Test
  void soTheyDoForALaterPage() {
    pinElsewhere(TEXT);
    answerElsewhere();
    meanwhile = this::convertAndPause;

    assertRetryable(() -> queries.page(recorded(), new Page(5, 5), WAIT));
  }

  @Test
  void aRetryLeavesFilesThatARestoredCatalogOnlyThinksAreThere() {
    pinElsewhere(TEXT);
    Version converted = catalog.convert(version.getUploadId(), placement(), ByteString.EMPTY);
    pinElsewhere(TEXT);

    assertThat(recorded().getVersion()).isEqualTo(converted);
    assertThat(catalog.placement(version.getUploadId())).as("an attempt may read them").isPresent();
    pause(Duration.ofMinutes(1));
    assertThat(catalog.placement(version.getUploadId())).isEmpty();
  }

  @Test
  void anAttemptThatRunsOnHoldsTheOldFilesItself() {
    meanwhile =
        () -> {
          catalog.convert(version.getUploadId(), placement(), ByteString.EMPTY);
          // The first renewal has ended when the second pins.
          for (int pins = recorded().getPins() + 2; recorded().getPins() < pins; ) {
            LockSupport.parkNanos(Duration.ofMillis(20).toNanos());
          }
          pause(Leases.LEASE.minusSeconds(1));
          if (catalog.placement(version.getUploadId()).isPresent()) {
            answerElsewhere();
          }
        };

    assertAnswered(submit(TEXT));
  }

  @Test
  void noMoreRowsAreComputedForATableThatAnotherEngineBegan() {
    pinElsewhere(TEXT);
    QueryOutcome older = QueryOutcome.newBuilder().setType("table").setRows(30).build();
    catalog.record(USER, "q", Outcomes.encode(older), Leases.KEEP_ANSWER);
    var results = new ResultService(queries, storedResults());

    assertThat(results.page(USER, "q", new Page(0, 10), WAIT))
        .isEqualTo(new QueryState.Done(recorded(), older));
    assertRefused("QUERY_EXPIRED", () -> results.page(USER, "q", new Page(10, 10), WAIT));
    assertRefused("QUERY_EXPIRED", () -> results.rows(USER, "q", true, WAIT));
  }

  private StoredResults storedResults() {
    return new StoredResults(
        catalog,
        new CatalogView(catalog),
        address -> {
          throw new AssertionError("nothing is stored at " + address);
        });
  }

  @Test
  void rowsThatAnotherEngineStoredAreNotThoseOfThisOnesAnswer() {
    StoredResults stored = storedResults();
    recordTable(Outcomes.ENGINE, numbers(0, 1, 1));
    storeAsReleased(stored, numbers(0, 20, 20));
    catalog.removeDocument("doc");

    var results = new ResultService(queries, stored);
    assertRefused("NO_SUCH_DOCUMENT", () -> results.rows(USER, "q", true, WAIT));
  }

  @ParameterizedTest
  @ValueSource(ints = {Outcomes.ENGINE - 1, Outcomes.ENGINE + 1})
  void aNeighbouringReleasesRowsKeepTheArrowFormOfThisOne(int engine) {
    recordTable(engine, numbers(0, 5, 5));
    var results = new ResultService(queries, storedResults());

    assertThat(results.rows(USER, "q", true, WAIT).haveEarlierArrowForm()).isFalse();
  }

  @Test
  void anotherEnginesFirstPageIsServedInPartsAndAsAFile() {
    recordTable(0, numbers(0, 5, 5));
    var results = new ResultService(queries, storedResults());

    assertPage(results, new Page(2, 2), numbers(2, 4, 5));
    assertThat(results.rows(USER, "q", true, WAIT).haveEarlierArrowForm()).isTrue();
    StoredResult file = Objects.requireNonNull(results.rows(USER, "q", true, WAIT).result());
    assertThat(file.page(0, 10, AnswerJson::encode)).isEqualTo(AnswerJson.encode(numbers(0, 5, 5)));
  }

  @Test
  void itsDownloadServesPagesToo() {
    StoredResults stored = storedResults();
    recordTable(0, numbers(0, 10, 30));
    storeAsReleased(stored, numbers(0, 30, 30));

    assertPage(new ResultService(queries, stored), new Page(20, 5), numbers(20, 25, 30));
  }

  @Test
  void oneFailureToStoreDoesNotKeepPagesFromRowsThatAreStoredLater() {
    StoredResults stored = storedResults();
    var results = new ResultService(queries, stored);
    recordTable(Outcomes.ENGINE, numbers(0, 10, 30));
    meanwhile =
        () -> {
          throw SpinecutException.unavailable("RESULT_UNAVAILABLE", "a fault");
        };
    assertRetryable(() -> results.page(USER, "q", new Page(10, 5), WAIT));

    ResultName name = ResultName.of(recorded(), Outcomes.ENGINE, false);
    var _ = stored.store(name, () -> false, new RecordedRows(numbers(0, 30, 30))::storeOn);
    assertPage(results, new Page(10, 5), numbers(10, 15, 30));
  }

  /**
   * The first coordinator fails before it has stored a row, as it would if it were still queued.
   */
  @ParameterizedTest
  @CsvSource({
    "accepted, WENT_ON",
    "only paged, NO_SUCH_VERSION",
    "deleted, NO_SUCH_VERSION",
    "files gone, NO_SUCH_VERSION"
  })
  void anAcceptedStoringIsTakenOverThoughRetentionTookTheVersion(String history, String ending) {
    recordTable(Outcomes.ENGINE, numbers(0, 10, 30));
    var results = new ResultService(queries, storedResults());
    meanwhile =
        () -> {
          throw SpinecutException.unavailable("WENT_ON", "it got as far as the files");
        };
    assertRetryable(() -> queries.page(recorded(), new Page(10, 5), WAIT));
    if (!history.equals("only paged")) {
      assertRetryable(() -> results.rows(USER, "q", true, WAIT));
    }
    ingest(catalog, "doc");
    catalog.setRetention("doc", 1);
    if (history.equals("deleted")) {
      results.release(recorded(), catalog);
    }
    pause(history.equals("files gone") ? Leases.LEASE.multipliedBy(2) : Duration.ofSeconds(30));

    try (var other = new QueryService(catalog, this::open, (_, _, _) -> {}, 4, 4)) {
      var elsewhere = new ResultService(other, storedResults());
      assertRefused(ending, () -> elsewhere.rows(USER, "q", true, WAIT));
    }
    pause(Duration.ofSeconds(45));
    assertThat(catalog.placement(version.getUploadId()).isPresent())
        .as("the files are held anew")
        .isEqualTo(ending.equals("WENT_ON"));
  }

  private void recordTable(int engine, Answer.Table first) {
    pinElsewhere(TEXT);
    var outcome = QueryOutcome.newBuilder().setEngine(engine).setType("table");
    outcome.setRows(first.total()).setAnswer(AnswerJson.encode(first));
    catalog.record(USER, "q", Outcomes.encode(outcome.build()), Leases.KEEP_ANSWER);
  }

  private void storeAsReleased(StoredResults stored, Answer.Table all) {
    var _ =
        stored.store(
            ResultName.of(recorded(), 0, true), () -> false, new RecordedRows(all)::storeOn);
  }

  private static void assertPage(ResultService results, Page page, Answer.Table expected) {
    var done = (QueryState.Done) results.page(USER, "q", page, WAIT);
    assertThat(done.outcome().getAnswer()).isEqualTo(AnswerJson.encode(expected));
  }

  private static Answer.Table numbers(int from, int to, int total) {
    List<List<Answer.Cell>> rows =
        IntStream.range(from, to)
            .mapToObj(n -> List.<Answer.Cell>of(new Answer.Atom(Answer.Type.NUMBER, "" + n)))
            .toList();
    return new Answer.Table(List.of("n"), rows, from, total);
  }

  @Test
  void aRefusalFromOutsideTheEngineIsRecordedBeforeItIsShown() {
    meanwhile =
        () -> {
          throw SpinecutException.invalid("UNSUPPORTED_FORMAT_VERSION", "the manifest is newer");
        };

    assertRefused("UNSUPPORTED_FORMAT_VERSION", () -> submit(TEXT));
    assertThat(recorded().getState()).isEqualTo(QueryEntry.State.DONE);
  }

  @Test
  void aBugIsNotRecordedAndDoesNotHideALaterAnswer() {
    assertRefused("INTERNAL", () -> submit(TEXT));
    assertThat(recorded().getState()).isEqualTo(QueryEntry.State.RUNNING);
    meanwhile = this::answerElsewhere;

    assertAnswered(submit(TEXT));
  }

  @Test
  void aTextThatOnlyAnotherReleaseAcceptsKeepsItsAnswer() {
    pinElsewhere(REFUSED_TEXT);
    answerElsewhere();

    assertAnswered(submit(REFUSED_TEXT));
  }

  @Test
  void ifItHasNoneYetTheRefusalBecomesItsAnswer() {
    pinElsewhere(REFUSED_TEXT);

    assertThatThrownBy(() -> queries.get(USER, "q", WAIT)).isInstanceOf(SpinecutException.class);
    assertThat(recorded().getState()).isEqualTo(QueryEntry.State.DONE);
  }

  @Test
  void aRefusedTextUsesUpNoId() {
    assertThatThrownBy(() -> submit(REFUSED_TEXT)).isInstanceOf(SpinecutException.class);
    assertThat(catalog.query(USER, "q")).isEmpty();
  }

  @Test
  void deletingItsRowsDoesNotShowAnAnsweredQueryAsCancelled() {
    pinElsewhere(TEXT);
    answerElsewhere();
    var results = new StoredResults(catalog, new CatalogView(catalog), QueryServiceTest::noChannel);
    Storing storing = new Storing(results, true);
    CompletableFuture<Boolean> over = new CompletableFuture<>();
    meanwhile =
        () -> {
          queries.stopStoring(recorded(), storing);
          var _ = over.join();
        };

    assertRetryable(() -> queries.store(recorded(), storing, WAIT));
    over.complete(true);
  }

  @ParameterizedTest
  @CsvSource({"new, RESULT_LOST", "repeated, WENT_ON", "refused, WENT_ON", "old, WENT_ON"})
  void onlyADeletionThatIsCarriedOutStopsAStoring(String ticket, String ending) {
    pinElsewhere(TEXT);
    answerElsewhere();
    var results = new ResultService(queries, storedResults());
    String token = catalog.addToken(USER, Token.Role.READ, Tokens.hash("secret")).getId();
    var precondition = Precondition.newBuilder().setTokenId(token).setTicket("repeated");
    results.release(recorded(), catalog.under(precondition.build()));
    meanwhile =
        () -> {
          if (ticket.equals("new") || ticket.equals("refused")) {
            precondition.setRevision(catalog.changes(0, 0).getRevision());
          }
          Catalog late = catalog.under(precondition.setTicket(ticket).build());
          if (ticket.equals("old")) {
            assertRefused("REQUEST_OVERTAKEN", () -> results.release(recorded(), late));
          } else if (ticket.equals("refused")) {
            catalog.revokeToken(token);
            assertRefused("TOKEN_INVALID", () -> results.release(recorded(), late));
          } else {
            results.release(recorded(), late);
          }
          throw SpinecutException.unavailable("WENT_ON", "the storing was not stopped");
        };

    assertRefused(ending, () -> queries.store(recorded(), results.storing(true), WAIT));
  }

  @ParameterizedTest
  @CsvSource({"5000", "1"})
  void aRequestThatJoinsAnAttemptKeepsItsOwnDeadline(long waitMillis) {
    CompletableFuture<Boolean> over = new CompletableFuture<>();
    meanwhile =
        () -> {
          var _ = over.join();
          answerElsewhere();
        };
    assertThat(submit(TEXT, WAIT, Duration.ZERO)).isInstanceOf(QueryState.Running.class);

    assertThatThrownBy(
            () -> {
              // Each poll takes at least its wait.
              for (long waited = 0; waited <= 100; waited += waitMillis) {
                submit(TEXT, Duration.ofMillis(20), Duration.ofMillis(waitMillis));
              }
            })
        .hasMessageContaining("longer than 20 ms");
    assertThat(queries.running()).as("the first request's attempt goes on").isOne();
    over.complete(true);
    assertAnswered(submit(TEXT));
  }

  @Test
  void aFullLineRefusesANewQueryBeforeItIsReadButNoPoll() {
    CompletableFuture<Boolean> over = new CompletableFuture<>();
    meanwhile = over::join;
    var request = QueryRequests.of(TEXT, WAIT);
    for (int id = 0; id < 7; id++) {
      queries.submit(USER, "q" + id, request, Duration.ZERO);
    }

    assertRefused("TOO_MANY_QUERIES", () -> queries.expect(USER, "q", 0));
    queries.expect(USER, "q0", 0).close();
    over.complete(true);
  }

  private static Channel noChannel(String address) {
    throw new IllegalStateException("no worker is to be called");
  }

  private QueryState submit(String text) {
    return submit(text, WAIT, WAIT);
  }

  private QueryState submit(String text, Duration timeout, Duration wait) {
    var request = QueryRequests.of(text, timeout);
    return queries.submit(USER, "q", request, wait);
  }

  private void pinElsewhere(String text) {
    ByteString options = Outcomes.options(10, Parameters.NONE);
    catalog.pin(query("q", "doc").toBuilder().setText(text).setOptions(options).build(), LEASE);
  }

  private void answerElsewhere() {
    QueryOutcome outcome = QueryOutcome.newBuilder().setAnswer(bytes("42")).build();
    catalog.record(USER, "q", Outcomes.encode(outcome), Leases.KEEP_ANSWER);
  }

  private void convertAndPause() {
    catalog.convert(version.getUploadId(), placement(), ByteString.EMPTY);
    pause();
  }

  /** Outlasts the lease on the version. */
  private void pause() {
    pause(Leases.PIN_LEASE.multipliedBy(2));
  }

  private void pause(Duration length) {
    for (long second = 0; second < length.toSeconds(); second++) {
      millis.addAndGet(1_000);
      var _ = catalog.members();
    }
  }

  private QueryEntry recorded() {
    return catalog.query(USER, "q").orElseThrow();
  }

  private static void assertAnswered(QueryState state) {
    assertThat(((QueryState.Done) state).outcome().getAnswer()).isEqualTo(bytes("42"));
  }

  private static void assertRetryable(ThrowingCallable call) {
    assertThatThrownBy(call)
        .isInstanceOfSatisfying(
            SpinecutException.class, it -> assertThat(it.retryable()).as(it.code()).isTrue());
  }
}
