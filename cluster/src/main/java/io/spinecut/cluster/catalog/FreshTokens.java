package io.spinecut.cluster.catalog;

import io.spinecut.cluster.catalog.proto.Token;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;

/**
 * Reads the tokens through the log. Callers share each read, and reads are spaced, so strangers
 * cannot fill the log.
 */
final class FreshTokens {
  private static final Duration SPACING = Duration.ofMillis(50);

  private final Catalog catalog;
  private final ReentrantLock reading = new ReentrantLock();
  private long begunNanos = System.nanoTime() - SPACING.toNanos();
  private List<Token> tokens = List.of();

  FreshTokens(Catalog catalog) {
    this.catalog = catalog;
  }

  /** Includes every token that was made before this call. */
  List<Token> read() {
    long asked = System.nanoTime();
    reading.lock();
    try {
      if (begunNanos - asked <= 0) {
        long due = begunNanos + SPACING.toNanos();
        while (due - System.nanoTime() > 0) {
          LockSupport.parkNanos(due - System.nanoTime());
        }
        long begun = System.nanoTime();
        tokens = catalog.tokens();
        begunNanos = begun;
      }
      return tokens;
    } finally {
      reading.unlock();
    }
  }
}
