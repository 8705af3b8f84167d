package io.spinecut.cluster.storage;

import java.time.Duration;

/** Holds one thread to a number of bytes a second. Time spent idle earns no credit. */
public final class Throttle {
  private final Concurrency concurrency;
  private final long bytesPerSecond;
  private long dueNanos;

  /** A rate of 0 means no limit. */
  public Throttle(Concurrency concurrency, long bytesPerSecond) {
    this.concurrency = concurrency;
    this.bytesPerSecond = bytesPerSecond;
    this.dueNanos = concurrency.nanoTime();
  }

  /** Call it after handling the bytes. */
  public void spend(long bytes) {
    if (bytesPerSecond == 0) {
      return;
    }
    long now = concurrency.nanoTime();
    dueNanos += (long) (bytes * 1e9 / bytesPerSecond);
    if (dueNanos - now > 0) {
      concurrency.sleep(Duration.ofNanos(dueNanos - now));
    } else {
      dueNanos = now;
    }
  }
}
