package io.spinecut.client;

import java.time.Duration;

/**
 * Says how long an upload goes on after failures. Patience starts afresh whenever it has got
 * further since its last failure, or has spent most of that time waiting for a stream: a connection
 * that is idle for long gets closed, through no fault of the cluster's.
 */
final class Retries {
  private static final Duration PAUSE = Duration.ofMillis(250);

  private final Duration patience;
  private final Stopwatch waitingForSource;
  private long failedAt = -1;
  private long troubleNanos;
  private long failedNanos;
  private long waitedNanos;

  Retries(Duration patience, Stopwatch waitingForSource) {
    this.patience = patience;
    this.waitingForSource = waitingForSource;
  }

  /** Pauses, or throws the failure if it is the last. */
  void allow(ApiException failure, long position) {
    long now = System.nanoTime();
    long waited = waitingForSource.nanos();
    if (position != failedAt || waited - waitedNanos > (now - failedNanos) / 2) {
      failedAt = position;
      troubleNanos = now;
    }
    failedNanos = now;
    waitedNanos = waited;
    if (!failure.retryable()
        || failure.code().equals("CANNOT_REWIND")
        || now - troubleNanos >= patience.toNanos()) {
      throw failure;
    }
    pause();
  }

  static void pause() {
    try {
      Thread.sleep(PAUSE);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new ApiException(0, "INTERRUPTED", "the wait was interrupted", true, e);
    }
  }
}
