package io.spinecut.cluster.queries;

import static io.spinecut.cluster.catalog.Samples.USER;
import static io.spinecut.cluster.catalog.Samples.ingest;
import static io.spinecut.cluster.catalog.Samples.registerWorkers;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.grpc.stub.StreamObserver;
import io.spinecut.cluster.catalog.Catalog;
import io.spinecut.cluster.catalog.InProcessCatalog;
import io.spinecut.cluster.queries.proto.AnswerClaim;
import io.spinecut.cluster.queries.proto.ClaimReply;
import io.spinecut.cluster.queries.proto.RecentAnswersGrpc;
import io.spinecut.cluster.queries.proto.Settlement;
import io.spinecut.cluster.rpc.Channels;
import io.spinecut.cluster.rpc.RpcServer;
import io.spinecut.cluster.security.TestIdentity;
import io.spinecut.tree.error.SpinecutException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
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

  private final Catalog catalog = InProcessCatalog.create(() -> 0);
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
    final Reuse reuse =
        new Reuse(new AnswerHomes(() -> List.of(home.address()), channels::get, WAIT));
    final QueryService queries =
        new QueryService(
            catalog,
            (id, _) -> {
              runs.add(id);
              return opened.join();
            },
            (_, _, _) -> {},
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
  @Timeout(60)
  void theSecondStandsBy() throws Exception {
    registerWorkers(catalog, 3);
    ingest(catalog, "doc");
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
  void itShowsWhatTheFirstRecords() {
    first.opened.completeExceptionally(SpinecutException.invalid("NOT_A_NUMBER", "the answer"));

    assertThatThrownBy(() -> second.queries.get(USER, "q", WAIT)).hasMessage("the answer");
  }

  @Test
  void orRunsAgainIfTheFirstFails() throws InterruptedException {
    first.opened.completeExceptionally(
        SpinecutException.unavailable("CHUNK_UNAVAILABLE", "cut off"));

    assertThat(second.runs.take()).endsWith("/q");
  }
}
