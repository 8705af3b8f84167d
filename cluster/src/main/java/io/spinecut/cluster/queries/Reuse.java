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

/**
 * Answers a query from an equal one on the same versions, which has ended or is under way on any
 * coordinator. This only replaces the computation. The query is admitted, pinned and recorded like
 * any other, so the catalog alone says which versions it reads, and its ID has one answer.
 *
 * <p>Equal queries on all versions of a document have one home, which hands the outputs of the last
 * run's tasks to the next.
 */
public final class Reuse implements AutoCloseable {
  /** After so many others have failed to give the answer, a query computes it by itself. */
  private static final int MOST_RUNNERS = 2;

  static final Duration RENEW = RecentAnswers.CLAIM.dividedBy(3);

  final AnswerHomes homes;
  private final Set<Attempt> running = ConcurrentHashMap.newKeySet();
  private final Chore upkeep;

  public Reuse(AnswerHomes homes) {
    this.homes = homes;
    upkeep = new Chore("reuse", Duration.ZERO, RENEW, this::keepUp);
  }

  private void keepUp() {
    for (Attempt attempt : running) {
      var _ = homes.renew(attempt.home, attempt.claim.toBuilder().clearSeries().build());
    }
    homes.check();
  }

  /**
   * @param needsAllRows whether every row is wanted, so that a part of them is not worth having
   */
  Evaluation.Shortcut shortcut(QueryEntry asked, String label, boolean needsAllRows) {
    return (versions, compute, stopped) -> {
      ByteString series = digest(asked, List.of(asked.getDocumentBytes()));
      AnswerClaim claim =
          AnswerClaim.newBuilder()
              .setKey(keyOf(asked, versions))
              .setClaimant(label)
              .setSeries(series)
              .build();
      Optional<String> home = homes.of(series);
      if (home.isEmpty()) {
        return Evaluation.Shortcut.NONE.get(versions, compute, stopped);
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
    List<ByteString> read = new ArrayList<>(List.of(versions.own().getUploadIdBytes()));
    versions.all().forEach(it -> read.addAll(List.of(it.getUploadIdBytes(), it.getInfo())));
    return digest(asked, read);
  }

  private static ByteString digest(QueryEntry asked, List<ByteString> read) {
    MessageDigest digest;
    try {
      digest = MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
    digest.update(ByteBuffer.allocate(Integer.BYTES).putInt(0, Outcomes.ENGINE));
    List<ByteString> parts = new ArrayList<>(List.of(asked.getTextBytes(), asked.getOptions()));
    parts.addAll(read);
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
    ByteString outputs = ByteString.EMPTY;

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
        outputs = reply == null ? outputs : reply.getOutputs();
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
    QueryOutcome compute(Evaluation.Computation work) {
      Settlement.Builder settlement =
          Settlement.newBuilder().setKey(claim.getKey()).setClaimant(claim.getClaimant());
      running.add(this);
      try {
        Evaluation.Computed computed = work.given(outputs);
        QueryOutcome outcome = computed.outcome();
        if (!outcome.hasFailure()) {
          settlement
              .setOutcome(asReused(outcome))
              .setSeries(claim.getSeries())
              .setOutputs(computed.outputs());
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
