package io.spinecut.cluster.node;

import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/**
 * Keeps a {@link Warmup} to the idle periods between real queries. Those warm the code that is
 * wanted now, and samples would take the cores and the compiler from them.
 */
final class IdleGate {
  private final Duration shortest;
  private final LongSupplier activity;
  private final LongConsumer sleeper;
  private long seen;

  /** {@code activity} is any count that real queries change, and that starts at 0. */
  IdleGate(Duration shortest, LongSupplier activity) {
    this(shortest, activity, LockSupport::parkNanos);
  }

  IdleGate(Duration shortest, LongSupplier activity, LongConsumer sleeper) {
    this.shortest = shortest;
    this.activity = activity;
    this.sleeper = sleeper;
  }

  /** Returns at once if no query has come since the last idle period, and false if it gave up. */
  boolean await(BooleanSupplier giveUp) {
    for (long now = activity.getAsLong(); now != seen; now = activity.getAsLong()) {
      if (giveUp.getAsBoolean()) {
        return false;
      }
      seen = now;
      sleeper.accept(shortest.toNanos());
    }
    return true;
  }
}
