package io.spinecut.cluster.purge;

import io.spinecut.cluster.catalog.Catalog;
import io.spinecut.cluster.catalog.proto.Purge;
import io.spinecut.cluster.catalog.proto.Version;
import io.spinecut.cluster.catalog.state.Conventions;
import io.spinecut.cluster.derive.Derivations;
import io.spinecut.cluster.derive.Updating;
import io.spinecut.cluster.ingest.Delivery;
import io.spinecut.cluster.ingest.PurgeRound;
import io.spinecut.cluster.ingest.RewrittenChunks;
import io.spinecut.tree.error.SpinecutException;
import java.time.Duration;
import java.util.OptionalLong;

/**
 * Has the versions that one purge keeps written anew, one in each round. The first writes every
 * chunk of the oldest, while appends go on. The later ones write only what no older version's round
 * has. They catch up with the latest first, at last in a turn among the appends, so that all which
 * follow it start from the new files. Then come those in between, oldest first.
 */
final class Rewrites {
  /** No token can have this name. */
  private static final String USER = "(purges)";

  /** After a round this short, the next has so little to catch up on that appends can wait. */
  private static final Duration SHORT = Duration.ofSeconds(10);

  /** They wait after so many rounds in any case. */
  private static final int MOST_ROUNDS_WITHOUT_TURN = 3;

  private final Catalog catalog;
  private final Derivations derivations;
  private final RewrittenChunks chunks = new RewrittenChunks();
  private int rounds;
  private boolean wasShort;

  Rewrites(Catalog catalog, Derivations derivations) {
    this.catalog = catalog;
    this.derivations = derivations;
  }

  void rewriteNext(Purge purge) {
    boolean isLatest =
        purge.hasLatest() && (!chunks.isEmpty() || purge.getLatest().equals(purge.getNext()));
    Version next = isLatest ? purge.getLatest() : purge.getNext();
    boolean isKept = next.getNumber() == purge.getKeptVersion();
    boolean takesTurn = isLatest && !isKept && (wasShort || rounds >= MOST_ROUNDS_WITHOUT_TURN);
    var round = new PurgeRound(next.getUploadId(), purge.getKeptVersion(), takesTurn, chunks);
    var request =
        new Derivations.Request(
            USER,
            purge.getDocument(),
            "",
            OptionalLong.empty(),
            "",
            purge.getDocument(),
            isLatest && !isKept ? Conventions.LATEST : next.getNumber(),
            OptionalLong.empty(),
            Updating.rewritingAll(round),
            Delivery.direct(),
            () -> {});
    long start = System.nanoTime();
    try {
      var _ = derivations.submit(request, Duration.ZERO);
      rounds++;
      wasShort = System.nanoTime() - start < SHORT.toNanos();
    } catch (SpinecutException e) {
      // Another coordinator may have been quicker, another purge begun, or the version removed.
      Purge now = catalog.purge(PurgeJob.on(purge.getDocument()).build());
      if (now.getRevision() == purge.getRevision()
          && now.hasNext()
          && (now.getNext().getUploadId().equals(next.getUploadId())
              || (isLatest && now.hasLatest() && e.kind() != SpinecutException.Kind.NOT_FOUND))) {
        throw e;
      }
    }
  }

  /** Keeps the chunks that later rounds will share. Call it every few seconds. */
  void holdChunks() {
    chunks.hold(catalog);
  }

  void forget() {
    chunks.clear();
  }
}
