package io.spinecut.cluster.queries;

import static io.spinecut.cluster.catalog.Samples.USER;
import static io.spinecut.cluster.catalog.Samples.ingest;
import static io.spinecut.cluster.catalog.Samples.query;
import static io.spinecut.cluster.catalog.Samples.registerWorkers;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.grpc.stub.StreamObserver;
import io.spinecut.cluster.catalog.Catalog;
import io.spinecut.cluster.catalog.CatalogView;
import io.spinecut.cluster.catalog.InProcessCatalog;
import io.spinecut.cluster.catalog.proto.QueryEntry;
import io.spinecut.cluster.catalog.state.QueryVersions;
import io.spinecut.cluster.queries.proto.AnswerClaim;
import io.spinecut.cluster.queries.proto.ClaimReply;
import io.spinecut.cluster.queries.proto.QueryOutcome;
import io.spinecut.cluster.queries.proto.RecentAnswersGrpc;
import io.spinecut.cluster.queries.proto.Settlement;
import io.spinecut.cluster.results.StoredResults;
import io.spinecut.cluster.rpc.Channels;
import io.spinecut.cluster.rpc.RpcServer;
import io.spinecut.cluster.security.TestIdentity;
import io.spinecut.query.Query;
import io.spinecut.query.model.Answer;
import io.spinecut.query.model.Page;
import io.spinecut.query.model.Reading;
import io.spinecut.query.syntax.Parameters;
import io.spinecut.results.store.Shelf;
import io.spinecut.results.store.StoredTable;
import io.spinecut.tree.error.SpinecutException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** One ID on two coordinators, the first of which is far ahead. Claims never lapse here. */
@Timeout(60)
class RivalsTest {
  private static final Duration WAIT = Duration.ofMinutes(1);
  private static final QueryService.Request REQUEST = HastyAttemptTest.request(Duration.ofHours(1));

  private static final QueryOutcome TABLE =
      QueryOutcome.newBuilder().setEngine(Outcomes.ENGINE).setType("table").setRows(30).build();

  private final Catalog catalog = InProcessCatalog.create(() -> 0);
  private final CountDownLatch renewalsEnded = new CountDownLatch(1);
  private final CompletableFuture<String> leader = new CompletableFuture<>();
  private final CompletableFuture<String> waiter = new CompletableFuture<>();
  private final RpcServer home =
      RpcServer.start("127.0.0.1", 0, TestIdentity.NODE, List.of(new Home()));
  private final Channels channels = new Channels(TestIdentity.NODE);
  private final Coordinator first = new Coordinator();
  private final Coordinator second = new Coordinator();

  private final class Home extends RecentAnswersGrpc.RecentAnswersImplBase
      implements RpcServer.NonBlocking {
    private final RecentAnswers answers = new RecentAnswers(100_000, () -> 0);

    @Override
    public void claim(AnswerClaim claim, StreamObserver<ClaimReply> replies) {
      (claim.getWait() ? waiter : leader).complete(claim.getClaimant());
      int lead = claim.getClaimant().equals(leader.join()) ? 1_000 : 0;
      answers.claim(claim.toBuilder().setProgress(claim.getProgress() + lead).build(), replies);
    }

    @Override
    public void settle(Settlement settlement, StreamObserver<ClaimReply> replies) {
      answers.settle(settlement, replies);
    }
  }

  private final class Coordinator {
    final CompletableFuture<Evaluator.Opened> opened = new CompletableFuture<>();
    final BlockingQueue<String> runs = new LinkedBlockingQueue<>();
    final CompletableFuture<String> ended = new CompletableFuture<>();
    final Reuse reuse =
        new Reuse(new AnswerHomes(() -> List.of(home.address()), channels::get, WAIT));
    final QueryService queries =
        new QueryService(
            catalog,
            (id, _) -> {
              runs.add(id);
              return opened.join();
            },
            (code, _, _) -> ended.complete(code),
            4,
            4,
            reuse);

    void close() {
      queries.close();
      reuse.close();
      opened.cancel(false);
    }
  }

  @BeforeEach
  void storeADocument() {
    registerWorkers(catalog, 3);
    ingest(catalog, "doc");
  }

  private void theSecondStandsBy() throws Exception {
    first.queries.submit(USER, "q", REQUEST, Duration.ZERO);
    var _ = leader.get();
    second.queries.get(USER, "q", Duration.ZERO);
    second.runs.take();
    assertThat(waiter.get()).isNotEqualTo(leader.get());
  }

  @AfterEach
  void stop() {
    first.close();
    second.close();
    channels.close();
    home.close();
  }

  @Test
  void itShowsWhatTheFirstRecords() throws Exception {
    theSecondStandsBy();
    first.opened.completeExceptionally(SpinecutException.invalid("NOT_A_NUMBER", "the answer"));

    assertThatThrownBy(() -> second.queries.get(USER, "q", WAIT)).hasMessage("the answer");
  }

  @Test
  void orRunsAgainIfTheFirstFails() throws Exception {
    theSecondStandsBy();
    first.opened.completeExceptionally(
        SpinecutException.unavailable("CHUNK_UNAVAILABLE", "cut off"));

    assertThat(second.runs.take()).endsWith("/q");
  }

  @Test
  void aLaterPageIsHandedOver() throws Exception {
    QueryEntry entry = answered();
    Page page = new Page(10, 10);
    Execution ahead = computing(new Execution.Key(USER, "q", page), entry);
    second.queries.page(entry, page, Duration.ZERO);
    assertThat(waiter.get()).isNotEqualTo(leader.get());
    var done = new QueryState.Done(entry, TABLE.toBuilder().setSupersteps(7).build());
    ahead.result.complete(done);
    ahead.evaluation.stop();
    renewalsEnded.await();

    assertThat(second.queries.page(entry, page, WAIT))
        .isInstanceOfSatisfying(
            QueryState.Done.class, it -> assertThat(it.outcome().getSupersteps()).isEqualTo(7));
    assertThat(second.queries.page(entry, new Page(20, 10), Reuse.RENEW.multipliedBy(3)))
        .as("another page")
        .isInstanceOf(QueryState.Running.class);
  }

  @Test
  void rowsThatTheFirstHasStoredAreNotStoredAgain() throws Exception {
    // A download passes its entry on without the first page.
    QueryEntry entry = answered().toBuilder().clearAnswer().build();
    var view = new CatalogView(catalog);
    view.refresh();
    var storing = new Storing(new StoredResults(catalog, view, channels::get), true);
    Execution ahead = computing(new Execution.Key(USER, "q", new Page(0, 0), storing), entry);
    second.queries.store(entry, storing, Duration.ZERO);
    assertThat(waiter.get()).isNotEqualTo(leader.get());
    var _ = storing.results().store(storing.nameOf(entry), () -> false, RivalsTest::emptyTable);
    ahead.evaluation.stop();
    renewalsEnded.await();
    ahead.result.complete(new QueryState.Done(entry, TABLE));

    assertThat(second.ended.get()).isEqualTo("OK");
    assertThat(second.runs).hasSize(1);
  }

  private static Query.Result emptyTable(Shelf shelf) {
    var none = new Answer.Table(List.of(), List.of(), 0, 0);
    return new Query.Result(
        none, 0, Reading.NONE, List.of(), StoredTable.of(List.of(), List.of(), shelf));
  }

  private QueryEntry answered() {
    QueryEntry asked =
        query("q", "doc").toBuilder()
            .setText("//a")
            .setOptions(Outcomes.options(10, Parameters.NONE))
            .build();
    var _ = catalog.pin(asked, Leases.PIN_LEASE);
    return catalog.record(USER, "q", Outcomes.encode(TABLE), Leases.KEEP_ANSWER);
  }

  /** An attempt of the first's that goes on until the test ends it. */
  private Execution computing(Execution.Key key, QueryEntry entry) throws Exception {
    var work =
        new Evaluation(
            key,
            Query.parse(entry.getText()),
            true,
            Page.FIRST,
            QueryVersions.of(entry),
            Evaluation.Method.DIRECT,
            Evaluation.Shortcut.NONE);
    Admission.Ticket ticket = new Admission(4, 4, 1_000, () -> 0).enter(USER, 0);
    var attempt = new Execution(key, entry, work, ticket, WAIT, System.nanoTime());
    var _ =
        CompletableFuture.supplyAsync(
                () -> new Rivals(first.reuse.homes, attempt).watch(() -> {}),
                Thread::startVirtualThread)
            .whenComplete((_, _) -> renewalsEnded.countDown());
    var _ = leader.get();
    return attempt;
  }
}
