package io.spinecut.cluster.queries;

import static io.spinecut.cluster.catalog.Samples.bytes;
import static io.spinecut.cluster.catalog.Samples.query;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.spinecut.cluster.catalog.proto.QueryEntry;
import io.spinecut.cluster.catalog.proto.Version;
import io.spinecut.cluster.catalog.state.QueryVersions;
import io.spinecut.cluster.queries.proto.QueryOutcome;
import io.spinecut.cluster.rpc.Channels;
import io.spinecut.cluster.rpc.RpcServer;
import io.spinecut.cluster.scheduler.Failures;
import io.spinecut.cluster.security.NodeIdentity;
import io.spinecut.cluster.security.TestIdentity;
import io.spinecut.query.syntax.Parameters;
import io.spinecut.tree.error.SpinecutException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Two coordinators and one home, whose clock moves only when a test says so. */
class ReuseTest {
  private static final Version VERSION =
      Version.newBuilder().setUploadId("u").setInfo(bytes("checksum")).build();
  private static final QueryEntry ASKED =
      query("q", "doc").toBuilder().setOptions(Outcomes.options(10, Parameters.NONE)).build();
  private static final QueryOutcome ANSWER =
      QueryOutcome.newBuilder().setAnswer(bytes("42")).setSupersteps(2).setTiles(9).build();

  private final AtomicLong nanos = new AtomicLong();
  private final NodeIdentity identity = TestIdentity.NODE;
  private final RpcServer home =
      RpcServer.start("127.0.0.1", 0, identity, List.of(new RecentAnswers(100_000, nanos::get)));
  private final Channels channels = new Channels(identity);
  private final Reuse one = coordinator();
  private final Reuse other = coordinator();
  private final AtomicInteger runs = new AtomicInteger();
  private final AtomicInteger polls = new AtomicInteger();
  private final CompletableFuture<QueryOutcome> slow = new CompletableFuture<>();

  private Reuse coordinator() {
    String address = home.address();
    var homes = new AnswerHomes(() -> List.of(address), channels::get, Duration.ofMinutes(1));
    Reuse reuse = new Reuse(homes);
    await(() -> homes.of(Reuse.keyOf(ASKED, QueryVersions.of(VERSION))).isPresent());
    return reuse;
  }

  @AfterEach
  void stop() {
    slow.complete(ANSWER);
    one.close();
    other.close();
    channels.close();
    home.close();
  }

  private CompletableFuture<QueryOutcome> ask(
      Reuse through, String id, boolean needsAllRows, Supplier<QueryOutcome> run) {
    Evaluation.Computation counted =
        _ -> {
          runs.incrementAndGet();
          return new Evaluation.Computed(run.get(), ByteString.EMPTY);
        };
    return CompletableFuture.supplyAsync(
        () ->
            through
                .shortcut(ASKED, id, needsAllRows)
                .get(QueryVersions.of(VERSION), counted, () -> polls.incrementAndGet() < 0),
        Thread::startVirtualThread);
  }

  private CompletableFuture<QueryOutcome> ask(Reuse through, String id) {
    return ask(through, id, false, () -> ANSWER);
  }

  private void startSlowRun() {
    var _ = ask(one, "slow", false, slow::join);
    await(() -> runs.get() == 1);
  }

  /** A query that has polled twice has been told of another's claim. */
  private CompletableFuture<QueryOutcome> startWaiter() {
    int before = polls.get();
    CompletableFuture<QueryOutcome> waiter = ask(other, "waiter");
    await(() -> polls.get() >= before + 2);
    return waiter;
  }

  @Test
  void equalQueriesShareOneRunAndLaterOnesNeedNone() {
    startSlowRun();
    var waiting =
        IntStream.range(0, 20).mapToObj(id -> ask(id % 2 == 0 ? one : other, "q" + id)).toList();
    await(() -> polls.get() > 40);
    slow.complete(ANSWER);

    var reused = QueryOutcome.newBuilder().setAnswer(bytes("42")).setReused(true).build();
    assertThat(waiting).map(CompletableFuture::join).containsOnly(reused);
    assertThat(ask(other, "later").join()).isEqualTo(reused);
    assertThat(runs).hasValue(1);
  }

  @Test
  void aWaiterRunsOnceTheRunnerFails() {
    startSlowRun();
    var waiter = startWaiter();
    slow.completeExceptionally(SpinecutException.unavailable("QUERY_STOPPED", "cancelled"));
    assertThat(waiter.join()).isEqualTo(ANSWER);
  }

  @Test
  void orFallsSilent() {
    startSlowRun();
    var waiter = startWaiter();
    one.close();
    await(() -> nanos.addAndGet(RecentAnswers.CLAIM.toNanos()) > 0 && waiter.isDone());
    assertThat(waiter.join()).isEqualTo(ANSWER);
  }

  @Test
  void orTheHomeIsLost() {
    startSlowRun();
    var waiter = startWaiter();
    home.close();
    assertThat(waiter.join()).isEqualTo(ANSWER);
  }

  @Test
  void aQueryThatFailsOverDoesNotWaitForItself() {
    startSlowRun();
    assertThat(ask(other, "slow").join()).isEqualTo(ANSWER);
  }

  @Test
  void anErrorIsNotPassedOn() {
    var error = SpinecutException.invalid("QUERY_OUT_OF_MEMORY", "on this heap");
    var failed = QueryOutcome.newBuilder().setFailure(Failures.encode(error)).build();
    assertThat(ask(one, "first", false, () -> failed).join()).isEqualTo(failed);
    assertThat(ask(other, "second").join()).isEqualTo(ANSWER);
  }

  @Test
  void aQueryThatStoresItsRowsNeitherWaitsNorTakesAPartOfThem() {
    QueryOutcome table = ANSWER.toBuilder().setRows(11).build();
    startSlowRun();
    assertThat(ask(other, "beside", true, () -> table).join()).isEqualTo(table);
    assertThat(ask(other, "paging").join().getReused()).isTrue();
    assertThat(ask(other, "after", true, () -> table).join()).isEqualTo(table);
  }

  @Test
  void whateverDecidesAnAnswerIsInItsKey() {
    var parameters = Parameters.of(Map.of("x", 1));
    Stream<QueryEntry.Builder> queries =
        Stream.of(
            ASKED.toBuilder(),
            ASKED.toBuilder().setText("count(//b)"),
            ASKED.toBuilder().setOptions(Outcomes.options(11, Parameters.NONE)),
            ASKED.toBuilder().setOptions(Outcomes.options(10, parameters)));
    Stream<Version.Builder> versions =
        Stream.of(
            VERSION.toBuilder().setUploadId("v"), VERSION.toBuilder().setInfo(bytes("other")));

    assertThat(
            Stream.concat(
                queries.map(each -> Reuse.keyOf(each.build(), QueryVersions.of(VERSION))),
                versions.map(each -> Reuse.keyOf(ASKED, QueryVersions.of(each.build())))))
        .doesNotHaveDuplicates();
  }

  @Test
  void aHomeKeepsNoMoreThanItsBytes() {
    QueryOutcome large = ANSWER.toBuilder().setAnswer(bytes("x".repeat(30_000))).build();
    List<Version> versions =
        IntStream.range(0, 20)
            .mapToObj(n -> VERSION.toBuilder().setUploadId("u" + n).build())
            .toList();
    for (Version version : versions) {
      var _ =
          one.shortcut(ASKED, "first", false)
              .get(
                  QueryVersions.of(version),
                  _ -> new Evaluation.Computed(large, ByteString.EMPTY),
                  () -> false);
    }

    // Each waits for its first run to be settled, and adds nothing that could be kept.
    var failed = QueryOutcome.newBuilder().setFailure(Failures.encode(QueryService.shuttingDown()));
    assertThat(versions)
        .map(each ->
            other
                .shortcut(ASKED, "second", false)
                .get(
                    QueryVersions.of(each),
                    _ -> new Evaluation.Computed(failed.build(), ByteString.EMPTY),
                    () -> false))
        .filteredOn(QueryOutcome::getReused)
        .hasSizeBetween(1, 4);
  }

  private static void await(BooleanSupplier condition) {
    long deadline = System.nanoTime() + Duration.ofMinutes(2).toNanos();
    while (!condition.getAsBoolean()) {
      assertThat(System.nanoTime() - deadline).as("the condition never came true").isNegative();
      LockSupport.parkNanos(Duration.ofMillis(5).toNanos());
    }
  }
}
