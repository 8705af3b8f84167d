package io.spinecut.cluster.catalog.consensus;

import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.function.LongSupplier;

/** Which peers do not answer this voter's calls, and for how long that has been so. */
final class Attendance {
  /** With no call for this long, as on a follower, what was known is out of date. */
  private static final long MEMORY_NANOS = Duration.ofSeconds(10).toNanos();

  private final LongSupplier nanos;
  private final Set<String> silent = new HashSet<>();
  private long changedAt;
  private long calledAt;

  Attendance(LongSupplier nanos) {
    this.nanos = nanos;
    calledAt = nanos.getAsLong();
  }

  synchronized void record(String peer, boolean answered) {
    forgetIfOutOfDate();
    calledAt = nanos.getAsLong();
    if (answered ? silent.remove(peer) : silent.add(peer)) {
      changedAt = calledAt;
    }
  }

  /**
   * The silent peers, once nobody has come or gone for the grace period. So the wait for the last
   * voter starts when the others have arrived, however long this one was alone.
   */
  synchronized Set<String> silentFor(Duration grace) {
    forgetIfOutOfDate();
    return nanos.getAsLong() - changedAt >= grace.toNanos() ? Set.copyOf(silent) : Set.of();
  }

  private void forgetIfOutOfDate() {
    if (nanos.getAsLong() - calledAt > MEMORY_NANOS) {
      silent.clear();
    }
  }
}
