package io.spinecut.cluster.queries;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.spinecut.cluster.queries.proto.AnswerClaim;
import io.spinecut.cluster.queries.proto.ClaimReply;
import io.spinecut.cluster.queries.proto.Settlement;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/**
 * Keeps one attempt from computing what another coordinator's attempt at its ID is computing too.
 * Each claims the ID while it runs, and the one that has run for less time stands by. A short query
 * ends before its first claim. Nothing but work rests on this: the ledger takes one answer anyway.
 */
final class Rivals {
  /** After so many rivals have failed to give the answer, an attempt runs to its end. */
  private static final int MOST_WAITS = 3;

  private final AnswerHomes homes;
  private final Execution attempt;
  private final ByteString key;
  private final String name = UUID.randomUUID().toString();

  Rivals(AnswerHomes homes, Execution attempt) {
    this.homes = homes;
    this.attempt = attempt;
    key = ByteString.copyFrom(Hashing.sha256().hashUnencodedChars(attempt.key.label()).asBytes());
  }

  /**
   * Returns when the attempt's evaluation has ended.
   *
   * @param resume starts that, unless the ledger has the query's end by now
   */
  void watch(Runnable resume) {
    var _ = attempt.result.whenComplete((_, _) -> release());
    for (int waits = 0; runUntilOutdone(waits < MOST_WAITS); waits++) {
      attempt.standBy();
      awaitRival();
      if (!attempt.result.isDone()) {
        resume.run();
      }
    }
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
    while (goesOn && !attempt.result.isDone()) {
      goesOn = namesRival(homes.of(key).flatMap(home -> homes.claim(home, waiting)));
    }
  }

  private boolean namesRival(Optional<ClaimReply> reply) {
    return reply.isPresent() && !reply.get().getRunner().equals(name);
  }

  private AnswerClaim.Builder claim() {
    return AnswerClaim.newBuilder().setKey(key).setClaimant(name);
  }

  private void release() {
    Settlement nothing = Settlement.newBuilder().setKey(key).setClaimant(name).build();
    homes.of(key).ifPresent(home -> homes.settle(home, nothing));
  }
}
