package io.spinecut.cluster.storage;

import io.spinecut.cluster.catalog.Catalog;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Whether another coordinator reaches more of the workers than this one. If so, this one's failures
 * to reach them say nothing about the workers, and it leaves the chores to the other.
 *
 * <p>Coordinators may not reach each other either, so they compare through the catalog: each asks
 * for the lease of its rank, and sees whether a better rank's is taken. A sole candidate is never
 * outdone.
 */
public final class Standing {
  /** How often to call {@link #compare}. */
  public static final Duration INTERVAL = Duration.ofSeconds(3);

  /** Shorter than a worker takes to count as dead, in case the holder died with it. */
  private static final Duration LEASE = Duration.ofSeconds(7);

  /** When a worker dies, the first to notice is outdone for a moment. */
  private static final Duration LONG = Duration.ofSeconds(8);

  /** Up to here a rank is the number of workers missed. Then it grows with the logarithm. */
  private static final int EXACT_RANKS = 4;

  private final Catalog catalog;
  private final Concurrency clock;
  private volatile @Nullable Long outdoneSinceNanos;
  private int lastRank;

  Standing(Catalog catalog, Concurrency clock) {
    this.catalog = catalog;
    this.clock = clock;
  }

  /**
   * Returns whether this coordinator is outdone now. Call it from one thread.
   *
   * @param missed how many of the workers that the catalog calls alive it doesn't reach
   */
  public boolean compare(String node, long missed) {
    int rank = rank(missed);
    if (lastRank != rank) {
      var _ = isFree(lastRank, node);
      lastRank = rank;
    }
    for (int better = 0; better < rank; better++) {
      if (!isFree(better, node)) {
        if (outdoneSinceNanos == null) {
          outdoneSinceNanos = clock.nanoTime();
        }
        return true;
      }
    }
    outdoneSinceNanos = null;
    var _ = catalog.acquireLease(lease(rank), node, LEASE);
    return false;
  }

  boolean hasLongBeenOutdone() {
    Long since = outdoneSinceNanos;
    return since != null && clock.nanoTime() - since >= LONG.toNanos();
  }

  /** It also gives up the lease, if this node has it. */
  private boolean isFree(int rank, String node) {
    return catalog.acquireLease(lease(rank), node, Duration.ZERO);
  }

  private static String lease(int rank) {
    return "reach-" + rank;
  }

  private static int rank(long missed) {
    return missed <= EXACT_RANKS
        ? (int) missed
        : EXACT_RANKS + Long.SIZE - Long.numberOfLeadingZeros(missed - EXACT_RANKS);
  }
}
