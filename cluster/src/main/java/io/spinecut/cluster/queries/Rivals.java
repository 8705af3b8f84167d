package io.spinecut.cluster.queries;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.spinecut.cluster.catalog.proto.QueryEntry;
import io.spinecut.cluster.catalog.state.QueryVersions;
import io.spinecut.cluster.queries.proto.AnswerClaim;
import io.spinecut.cluster.queries.proto.ClaimReply;
import io.spinecut.cluster.queries.proto.QueryOutcome;
import io.spinecut.cluster.queries.proto.Settlement;
import io.spinecut.cluster.rpc.RpcServer;
import io.spinecut.query.model.Page;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one attempt from computing what another coordinator's attempt at its ID is computing too.
 * Each claims the ID while it runs, and the one that has run for less time stands by. A short query
 * ends before its first claim. Nothing but work rests on this: the ledger takes one answer anyway.
 * A later page is in no ledger, so its claim's home hands it over.
 */
final class Rivals {
  /** After so many rivals have failed to give the answer, an attempt runs to its end. */
  private static final int MOST_WAITS = 3;

  /** A larger page is not handed over, and so is computed again. */
  private static final int MOST_PAGE_BYTES = Math.min(8 << 20, RpcServer.MAX_MESSAGE_BYTES / 4);

  private final AnswerHomes homes;
  private final Execution attempt;
  private final ByteString key;
  private final String name = UUID.randomUUID().toString();
  private @Nullable QueryOutcome handedOver;

  Rivals(AnswerHomes homes, Execution attempt) {
    this.homes = homes;
    this.attempt = attempt;
    key = keyOf(attempt.key, attempt.entry);
  }

  private static ByteString keyOf(Execution.Key asked, QueryEntry entry) {
    Hasher hasher = Hashing.sha256().newHasher().putUnencodedChars(asked.label());
    if (asked.laterPage() instanceof Page page) {
      hasher
          .putBytes(Reuse.keyOf(entry, QueryVersions.of(entry)).asReadOnlyByteBuffer())
          .putLong(page.offset())
          .putInt(page.limit())
          .putBoolean(page.shelf() != null)
          .putBoolean(asked.storing() != null)
          .putBoolean(asked.storing() instanceof Storing all ? all.whole() : page.whole());
    }
    return ByteString.copyFrom(hasher.hash().asBytes());
  }

  /**
   * Returns what the attempt's evaluation gives, or the page that a rival has computed.
   *
   * @param resume starts that, unless the catalog has its result by now
   */
  QueryOutcome watch(Runnable resume) {
    var _ = attempt.result.whenComplete((done, _) -> release(done));
    for (int waits = 0; runUntilOutdone(waits < MOST_WAITS); waits++) {
      attempt.standBy();
      awaitRival();
      if (handedOver != null) {
        return handedOver;
      }
      if (!attempt.result.isDone()) {
        resume.run();
      }
    }
    return attempt.evaluation.join();
  }

  /** Counts renewals and not time, so that a pause is no progress. */
  private boolean runUntilOutdone(boolean mayStandBy) {
    for (int progress = 1; ; progress++) {
      AnswerClaim claim = claim().setProgress(progress).build();
      Optional<CompletableFuture<Optional<ClaimReply>>> reply =
          homes.of(key).map(home -> homes.renew(home, claim));
      if (attempt.evaluation.endsWithin(Reuse.RENEW)) {
        return false;
      }
      if (mayStandBy && namesRival(reply.flatMap(it -> it.getNow(Optional.empty())))) {
        return true;
      }
    }
  }

  private void awaitRival() {
    AnswerClaim waiting = claim().setWait(true).build();
    boolean goesOn = true;
    while (goesOn && handedOver == null && !attempt.result.isDone()) {
      goesOn = namesRival(homes.of(key).flatMap(home -> homes.claim(home, waiting)));
    }
  }

  private boolean namesRival(Optional<ClaimReply> reply) {
    if (reply.isPresent() && reply.get().hasOutcome()) {
      handedOver = reply.get().getOutcome();
    }
    return reply.isPresent() && !reply.get().getRunner().equals(name);
  }

  private AnswerClaim.Builder claim() {
    return AnswerClaim.newBuilder().setKey(key).setClaimant(name);
  }

  private void release(QueryState.@Nullable Done done) {
    Settlement.Builder settlement = Settlement.newBuilder().setKey(key).setClaimant(name);
    if (done != null
        && attempt.key.laterPage() != null
        && attempt.key.storing() == null
        && done.outcome().getSerializedSize() <= MOST_PAGE_BYTES) {
      settlement.setOutcome(done.outcome());
    }
    homes.of(key).ifPresent(home -> homes.settle(home, settlement.build()));
  }
}
