package io.spinecut.tree;

import org.jspecify.annotations.Nullable;

/**
 * Bounds on some valid ISO dates, of which either all or none have a time of day.
 *
 * @param from no instant is earlier, in seconds since 1970 began in UTC
 * @param until every instant is earlier
 * @param leastOffset no zone lies further west, in minutes east of UTC
 */
public record TimeSpan(
    boolean hasTime, long from, long until, int leastOffset, int greatestOffset) {
  /** No valid zone is so many minutes further from UTC. */
  public static final int MAX_OFFSET = 18 * 60;

  /** No clock of theirs shows an earlier time. */
  public long localFrom() {
    return from + 60L * leastOffset;
  }

  /** All of their clocks show an earlier time. */
  public long localUntil() {
    return until + 60L * greatestOffset;
  }

  /** The span of both, or null if there is none. */
  public static @Nullable TimeSpan union(@Nullable TimeSpan one, @Nullable TimeSpan other) {
    return one == null || other == null || one.hasTime != other.hasTime
        ? null
        : new TimeSpan(
            one.hasTime,
            Math.min(one.from, other.from),
            Math.max(one.until, other.until),
            Math.min(one.leastOffset, other.leastOffset),
            Math.max(one.greatestOffset, other.greatestOffset));
  }
}
