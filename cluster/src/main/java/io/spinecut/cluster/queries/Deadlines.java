package io.spinecut.cluster.queries;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Optional;
import java.util.SequencedMap;

/**
 * The deadlines of the requests that share an attempt, which lasts until the latest of them. A
 * client repeats its request to go on waiting, and that must not start its time afresh. So a
 * deadline is kept for later requests with the same timeout, until one has been told that it
 * passed.
 */
final class Deadlines {
  private static final int MOST_KEPT = 16;

  private final SequencedMap<Duration, Long> byTimeout =
      new LinkedHashMap<>(MOST_KEPT, 0.75f, /* accessOrder= */ true);
  private Duration latestTimeout;
  private long latestNanos;
  private boolean over;

  Deadlines(Duration timeout, long startNanos) {
    latestTimeout = timeout;
    latestNanos = startNanos + timeout.toNanos();
    byTimeout.put(timeout, latestNanos);
  }

  synchronized long of(Duration timeout, long startNanos) {
    long nanos = byTimeout.computeIfAbsent(timeout, _ -> startNanos + timeout.toNanos());
    if (byTimeout.size() > MOST_KEPT) {
      byTimeout.pollFirstEntry();
    }
    if (!over && nanos - latestNanos > 0) {
      latestTimeout = timeout;
      latestNanos = nanos;
    }
    return nanos;
  }

  synchronized void told(Duration timeout, long nanos) {
    byTimeout.remove(timeout, nanos);
  }

  /** The latest one's timeout, if all have passed. No request can prolong the attempt then. */
  synchronized Optional<Duration> endIfPassed(long now) {
    over |= now - latestNanos >= 0;
    return over ? Optional.of(latestTimeout) : Optional.empty();
  }

  /** Whether the attempt has been ended by an earlier deadline than this. */
  synchronized boolean endedBefore(long nanos) {
    return over && nanos - latestNanos > 0;
  }
}
