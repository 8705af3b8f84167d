package io.spinecut.cluster.scheduler;

/**
 * How long background work must wait for queries. It waits out a spell of them, but under a load
 * that doesn't let up it runs for a tenth of the time, or for {@linkplain #setOwedHalf half}. This
 * has no clock or lock of its own.
 *
 * <p>The wait lingers after a spell, since the query is not over: other workers, perhaps on this
 * host, are still at its tasks, and its next superstep may follow.
 */
final class Holdup {
  private static final long LONGEST_NANOS = 4_000_000_000L;
  private static final long TURN_NANOS = 25_000_000;
  private static final long LONGEST_LINGER_NANOS = 60_000_000;

  /** Running for a nanosecond makes up for this many of waiting. */
  private static final int EXCHANGE_RATE = 9;

  private int exchangeRate = EXCHANGE_RATE;
  private boolean busy;
  private long spellStartNanos;

  /** The time up to which {@link #owedNanos} is reckoned. During a turn it is the turn's end. */
  private long reckonedNanos;

  private long lingerNanos;
  private long owedNanos;

  Holdup(long now) {
    reckonedNanos = now;
  }

  void setBusy(boolean isBusy, long now) {
    advance(now);
    busy = isBusy;
    if (isBusy) {
      spellStartNanos = now;
    } else {
      lingerNanos =
          Math.max(lingerNanos, Math.min(2 * (now - spellStartNanos), LONGEST_LINGER_NANOS));
    }
  }

  /** Whether the work is owed half of the time from now on, and not just a tenth. */
  void setOwedHalf(boolean isOwedHalf, long now) {
    advance(now);
    exchangeRate = isOwedHalf ? 1 : EXCHANGE_RATE;
  }

  /** Whether queries have long left the work less than it is owed. */
  boolean isStarved(long now) {
    advance(now);
    return owedNanos > LONGEST_NANOS - 2 * EXCHANGE_RATE * TURN_NANOS;
  }

  /** For work that can't spare the gaps between spells. */
  void stopLingering() {
    lingerNanos = 0;
  }

  /** How long to wait before asking again, or 0 to go ahead. */
  long nanosLeft(long now) {
    advance(now);
    return now - reckonedNanos < 0
        ? 0
        : Math.min(LONGEST_NANOS - owedNanos, busy ? LONGEST_NANOS : lingerNanos);
  }

  private void advance(long now) {
    long elapsed = now - reckonedNanos;
    if (elapsed <= 0) {
      return;
    }
    long held = busy ? elapsed : Math.min(elapsed, lingerNanos);
    lingerNanos = Math.max(0, lingerNanos - elapsed);
    owedNanos = Math.clamp(owedNanos + held - exchangeRate * (elapsed - held), 0, LONGEST_NANOS);
    reckonedNanos = now;
    if (owedNanos == LONGEST_NANOS) {
      owedNanos -= exchangeRate * TURN_NANOS;
      reckonedNanos += TURN_NANOS;
    }
  }
}
