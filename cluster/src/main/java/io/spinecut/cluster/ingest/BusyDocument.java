package io.spinecut.cluster.ingest;

import io.spinecut.cluster.ingest.RepackedChunks.Bound;
import io.spinecut.cluster.storage.Peers;

/** When a document's appends are next made to pause for a compaction, and how much that writes. */
final class BusyDocument {
  /** A turn is due after so many passes that find a newer version. */
  private static final int BUSY_PASSES = 6;

  /** How many healing intervals pass after a turn that no smaller plan would have fitted. */
  private static final int INTERVALS_AFTER_OVERRUN = 120;

  /** How much source each worker writes again in a turn, at most. */
  private static final long WORKER_BYTES = 16 << 20;

  private final Peers peers;
  private int passes;
  private boolean wasOvertaken;

  /** The number of the last version whose pause began with a turn. */
  private long turnedNumber;

  private long restsUntilNanos;
  private int mostChunks = Bound.WIDEST.chunks();

  BusyDocument(Peers peers) {
    this.peers = peers;
    restsUntilNanos = peers.concurrency().nanoTime();
  }

  synchronized void noteNewerVersion() {
    passes++;
  }

  synchronized void hurry() {
    passes = BUSY_PASSES;
  }

  /** Tells how the last compaction that took no turn has fared. */
  synchronized void noteCompaction(boolean isOvertaken) {
    wasOvertaken = isOvertaken;
    if (isOvertaken) {
      hurry();
    }
  }

  /**
   * Once a pause has been too short for the whole plan, the next ones are likely to be. So each
   * begins with a turn, which this makes due.
   */
  synchronized boolean prefersTurn(long version) {
    if (!wasOvertaken || version == turnedNumber) {
      return false;
    }
    turnedNumber = version;
    hurry();
    return true;
  }

  synchronized boolean isDue() {
    return passes >= BUSY_PASSES && peers.concurrency().nanoTime() - restsUntilNanos >= 0;
  }

  synchronized void countAnew() {
    passes = 0;
  }

  synchronized Bound bound(int workers) {
    return new Bound(WORKER_BYTES * workers, Math.min(mostChunks, Bound.WIDEST.chunks()));
  }

  /** A plan can have twice its bound, so the next has about half of what was made in time. */
  synchronized void noteOverrun(int madeChunks) {
    if (madeChunks == 0 || mostChunks == 0) {
      long rest = INTERVALS_AFTER_OVERRUN * peers.settings().healInterval().toNanos();
      restsUntilNanos = peers.concurrency().nanoTime() + rest;
    }
    mostChunks = Math.min(mostChunks, madeChunks) / 4;
  }

  /** The turn took less than half of its time. */
  synchronized void noteTimeToSpare(int madeChunks) {
    mostChunks = Math.max(mostChunks, Math.min(2 * mostChunks + 1, 2 * madeChunks));
  }
}
