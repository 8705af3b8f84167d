package io.spinecut.client;

/** Adds up spans of time. Another thread may read it while it runs. */
final class Stopwatch {
  private long nanos;
  private long startNanos;
  private boolean running;

  synchronized void start() {
    startNanos = System.nanoTime();
    running = true;
  }

  synchronized void stop() {
    nanos = nanos();
    running = false;
  }

  synchronized long nanos() {
    return running ? nanos + System.nanoTime() - startNanos : nanos;
  }
}
