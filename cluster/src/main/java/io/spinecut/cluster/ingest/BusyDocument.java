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
