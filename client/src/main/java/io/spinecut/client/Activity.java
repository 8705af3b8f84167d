package io.spinecut.client;

import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongSupplier;

/**
 * Tells whether the cluster works on an upload whose request has no reply yet. The bytes sent don't
 * show how long that takes: kilobytes can unpack to gigabytes.
 */
final class Activity {
  private final LongSupplier reading;
  private final AtomicBoolean asking = new AtomicBoolean();
  private volatile long last;
  private volatile long changedNanos = System.nanoTime();
  private volatile long askedNanos = changedNanos;

  /** {@code reading} asks the cluster for the number that was {@code first}. */
  Activity(long first, LongSupplier reading) {
    this.last = first;
    this.reading = reading;
  }

  long idleNanos() {
    return System.nanoTime() - changedNanos;
  }

  /** Asks in the background, unless that was done less than {@code gapNanos} ago. */
  void refresh(Executor executor, long gapNanos) {
    if (System.nanoTime() - askedNanos > gapNanos && asking.compareAndSet(false, true)) {
      executor.execute(this::ask);
    }
  }

  private void ask() {
    try {
      long now = reading.getAsLong();
      if (now != last) {
        last = now;
        changedNanos = System.nanoTime();
      }
    } catch (ApiException e) {
      // No sign of work. The request itself learns why, from its reply or when it is sent again.
    } finally {
      askedNanos = System.nanoTime();
      asking.set(false);
    }
  }
}
