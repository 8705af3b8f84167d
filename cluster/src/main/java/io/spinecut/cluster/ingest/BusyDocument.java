package io.spinecut.cluster.ingest;

import io.spinecut.cluster.ingest.RepackedChunks.Bound;

/** When a document's appends are next made to pause for a compaction, and how much that writes. */
final class BusyDocument {
  /** A turn is due after so many passes that find a newer version. */
  private static final int BUSY_PASSES = 6;

  /** How much longer appends are left alone after a turn that no smaller plan would have fitted. */
  private static final int PASSES_AFTER_OVERRUN = 120;

  /** How much source each worker writes again in a turn, at most. */
  private static final long WORKER_BYTES = 16 << 20;

  private int passes;
  private int mostChunks = Bound.WIDEST.chunks();

  synchronized void noteNewerVersion() {
    passes++;
  }

  /** Makes a turn due, unless appends are being left alone. */
  synchronized void hurry() {
    passes = passes < 0 ? passes : BUSY_PASSES;
  }

  synchronized boolean isDue() {
    return passes >= BUSY_PASSES;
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
      passes = -PASSES_AFTER_OVERRUN;
    }
    mostChunks = Math.min(mostChunks, madeChunks) / 4;
  }

  /** The turn took less than half of its time. */
  synchronized void noteTimeToSpare(int madeChunks) {
    mostChunks = Math.max(mostChunks, Math.min(2 * mostChunks + 1, 2 * madeChunks));
  }
}
