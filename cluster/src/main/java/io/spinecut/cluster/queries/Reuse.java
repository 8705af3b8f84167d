package io.spinecut.cluster.queries;

import com.google.protobuf.ByteString;
import io.spinecut.cluster.catalog.proto.QueryEntry;
import io.spinecut.cluster.catalog.state.QueryVersions;
import io.spinecut.cluster.queries.proto.AnswerClaim;
import io.spinecut.cluster.queries.proto.ClaimReply;
import io.spinecut.cluster.queries.proto.QueryOutcome;
import io.spinecut.cluster.queries.proto.Settlement;
import io.spinecut.cluster.storage.Chore;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Answers a query from an equal one on the same versions, which has ended or is under way on any
 * coordinator. This only replaces the computation. The query is admitted, pinned and recorded like
 * any other, so the catalog alone says which versions it reads, and its ID has one answer.
 */
public final class Reuse implements AutoCloseable {
  /** After so many others have failed to give the answer, a query computes it by itself. */
  private static final int MOST_RUNNERS = 2;

  private static final Duration RENEW = RecentAnswers.CLAIM.dividedBy(3);

  private final AnswerHomes homes;
  private final Set<Attempt> running = ConcurrentHashMap.newKeySet();
  private final Chore upkeep;

  public Reuse(AnswerHomes homes) {
    this.homes = homes;
    upkeep = new Chore("reuse", Duration.ZERO, RENEW, this::keepUp);
  }

  private void keepUp() {
    running.forEach(attempt -> homes.renew(attempt.home, attempt.claim));
    homes.check();
  }

  /**
   * @param needsAllRows whether every row is wanted, so that a part of them is not worth having
   */
  Evaluation.Shortcut shortcut(QueryEntry asked, String label, boolean needsAllRows) {
    return (versions, compute, stopped) -> {
      ByteString key = keyOf(asked, versions);
      AnswerClaim claim = AnswerClaim.newBuilder().setKey(key).setClaimant(label).build();
      Optional<String> home = homes.of(key);
      if (home.isEmpty()) {
        return compute.get();
      }
      Attempt attempt = new Attempt(home.get(), claim);
      return attempt
          .find(!needsAllRows, stopped)
          .filter(found -> !needsAllRows || isWhole(found, Outcomes.firstPage(asked).limit()))
          .orElseGet(() -> attempt.compute(compute));
    };
  }

  private static boolean isWhole(QueryOutcome table, int limit) {
    return table.getRows() <= limit;
  }

  /**
   * A version's number may come again after a restore. Its upload's ID is random, and its
   * description has the checksum of its manifest.
   */
  static ByteString keyOf(QueryEntry asked, QueryVersions versions) {
    MessageDigest digest;
    try {
      digest = MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
    digest.update(ByteBuffer.allocate(Integer.BYTES).putInt(0, Outcomes.ENGINE));
    List<ByteString> parts =
        new ArrayList<>(
            List.of(asked.getTextBytes(), asked.getOptions(), versions.own().getUploadIdBytes()));
    versions.all().forEach(it -> parts.addAll(List.of(it.getUploadIdBytes(), it.getInfo())));
    for (ByteString part : parts) {
      digest.update(ByteBuffer.allocate(Integer.BYTES).putInt(0, part.size()));
      digest.update(part.asReadOnlyByteBuffer());
    }
    return ByteString.copyFrom(digest.digest());
  }

  /** One query's dealings with the home of its answer. */
  private final class Attempt {
    final String home;
    final AnswerClaim claim;

    Attempt(String home, AnswerClaim claim) {
      this.home = home;
      this.claim = claim;
    }

    /** Empty if this query has to run. */
    Optional<QueryOutcome> find(boolean waits, BooleanSupplier stopped) {
      Set<String> runners = new HashSet<>();
      while (!stopped.getAsBoolean()) {
        ClaimReply reply =
            homes.claim(home, claim.toBuilder().setWait(!runners.isEmpty()).build()).orElse(null);
        if (reply != null && reply.hasOutcome()) {
          return Optional.of(reply.getOutcome());
        }
        if (reply == null || !waits || reply.getRunner().equals(claim.getClaimant())) {
          break;
        }
        if (runners.add(reply.getRunner()) && runners.size() > MOST_RUNNERS) {
          break;
        }
      }
      return Optional.empty();
    }

    /** An error is not passed on: some depend on the heap, and a new ID must get a new try. */
    QueryOutcome compute(Supplier<QueryOutcome> work) {
      Settlement.Builder settlement =
          Settlement.newBuilder().setKey(claim.getKey()).setClaimant(claim.getClaimant());
      running.add(this);
      try {
        QueryOutcome outcome = work.get();
        if (!outcome.hasFailure()) {
          settlement.setOutcome(asReused(outcome));
        }
        return outcome;
      } finally {
        running.remove(this);
        homes.settle(home, settlement.build());
      }
    }
  }

  private static QueryOutcome asReused(QueryOutcome outcome) {
    return outcome.toBuilder()
        .setReused(true)
        .clearSupersteps()
        .clearTimeline()
        .clearTiles()
        .clearSkippedTiles()
        .clearBytesRead()
        .clearDiskBytes()
        .clearDiskWaitNanos()
        .build();
  }

  @Override
  public void close() {
    upkeep.close();
  }
}
