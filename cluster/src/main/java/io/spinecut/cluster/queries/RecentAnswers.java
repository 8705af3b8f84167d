package io.spinecut.cluster.queries;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.Ticker;
import com.google.protobuf.ByteString;
import io.grpc.stub.StreamObserver;
import io.spinecut.cluster.queries.proto.AnswerClaim;
import io.spinecut.cluster.queries.proto.ClaimReply;
import io.spinecut.cluster.queries.proto.RecentAnswersGrpc;
import io.spinecut.cluster.queries.proto.Settlement;
import io.spinecut.cluster.rpc.Replies;
import io.spinecut.cluster.rpc.RpcServer;
import io.spinecut.cluster.storage.PooledCaches;
import io.spinecut.tree.error.Tunings;
import io.spinecut.tree.memory.MemoryUse;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A catalog node's share of the recent answers, and of the claims of queries that are computing
 * one. It is only a cache, apart from the catalog: losing any of it costs a run. {@link Reuse} and
 * {@link Rivals} are its clients.
 */
public final class RecentAnswers extends RecentAnswersGrpc.RecentAnswersImplBase
    implements RpcServer.NonBlocking {
  /** How long a claim lasts unless it is renewed, and so how long a dead runner is waited for. */
  static final Duration CLAIM = Duration.ofMillis(750);

  static final Duration LONGEST_WAIT = Duration.ofMillis(250);

  private static final int MOST_CLAIMS = 50_000;
  private static final int BYTES_BESIDE_AN_ANSWER = 512;

  private record Run(String claimant, int progress, CountDownLatch ended) {}

  /** An outcome by its key, and the outputs of tasks by their series. */
  private final Cache<ByteString, ClaimReply> answers;

  private final Cache<ByteString, Run> runs;

  public RecentAnswers() {
    this(configuredBytes(), Ticker.systemTicker());
  }

  RecentAnswers(long bytes, Ticker clock) {
    answers =
        PooledCaches.of(
            Caffeine.newBuilder()
                .executor(Runnable::run)
                .ticker(clock)
                // No longer than the ledger has it, so that a removed version leaves no trace.
                .expireAfterWrite(Leases.KEEP_ANSWER)
                .maximumWeight(bytes)
                .weigher((ByteString _, ClaimReply answer) ->
                    answer.getSerializedSize() + BYTES_BESIDE_AN_ANSWER)
                .build());
    runs =
        Caffeine.newBuilder()
            .executor(Runnable::run)
            .ticker(clock)
            .expireAfterWrite(CLAIM)
            .maximumSize(MOST_CLAIMS)
            .build();
  }

  /** What a catalog node keeps. With 0, a coordinator reuses nothing either. */
  public static long configuredBytes() {
    return Tunings.number("spinecut.reuse.bytes", MemoryUse.RECENT_ANSWERS.limit());
  }

  @Override
  public void claim(AnswerClaim claim, StreamObserver<ClaimReply> replies) {
    Run other = take(claim);
    if (other == null || !claim.getWait()) {
      Replies.unary(replies, () -> reply(claim, other));
      return;
    }
    Thread.startVirtualThread(() ->
        Replies.unary(
            replies,
            () -> {
              var _ = other.ended.await(LONGEST_WAIT.toNanos(), TimeUnit.NANOSECONDS);
              return reply(claim, other);
            }));
  }

  /** Returns another query's run, if the claimant has to wait for that. */
  private synchronized @Nullable Run take(AnswerClaim claim) {
    if (answers.policy().getIfPresentQuietly(claim.getKey()) != null) {
      return null;
    }
    Run run = runs.getIfPresent(claim.getKey());
    if (run != null
        && !run.claimant.equals(claim.getClaimant())
        && run.progress >= claim.getProgress()) {
      return run;
    }
    CountDownLatch ended = run != null ? run.ended : new CountDownLatch(1);
    runs.put(claim.getKey(), new Run(claim.getClaimant(), claim.getProgress(), ended));
    return null;
  }

  private ClaimReply reply(AnswerClaim claim, @Nullable Run other) {
    if (answers.getIfPresent(claim.getKey()) instanceof ClaimReply known) {
      return known;
    }
    if (other != null) {
      return ClaimReply.newBuilder().setRunner(other.claimant).build();
    }
    return Objects.requireNonNullElse(
            answers.getIfPresent(claim.getSeries()), ClaimReply.getDefaultInstance())
        .toBuilder()
        .setRunner(claim.getClaimant())
        .build();
  }

  @Override
  public void settle(Settlement settlement, StreamObserver<ClaimReply> replies) {
    end(settlement);
    Replies.unary(replies, ClaimReply::getDefaultInstance);
  }

  private synchronized void end(Settlement settlement) {
    if (settlement.hasOutcome()) {
      answers.put(
          settlement.getKey(), ClaimReply.newBuilder().setOutcome(settlement.getOutcome()).build());
    }
    if (!settlement.getOutputs().isEmpty()) {
      answers.put(
          settlement.getSeries(),
          ClaimReply.newBuilder().setOutputs(settlement.getOutputs()).build());
    }
    Run run = runs.getIfPresent(settlement.getKey());
    if (run != null && (settlement.hasOutcome() || run.claimant.equals(settlement.getClaimant()))) {
      runs.invalidate(settlement.getKey());
      run.ended.countDown();
    }
  }
}
