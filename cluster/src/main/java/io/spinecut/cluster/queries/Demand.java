package io.spinecut.cluster.queries;

/**
 * How much work one user has had through a coordinator lately, and how much he has asked for. Work
 * is in nanoseconds of tasks, and fades. The caller makes one call at a time.
 */
final class Demand {
  private static final double MEMORY_NANOS = 30e9;

  /** After this long, next to nothing is left. */
  private static final long FORGOTTEN_NANOS = 120_000_000_000L;

  private double work;
  private double runs;
  private double refusals;
  private double refusedWork;
  private double unpriced;
  private long changedNanos;

  Demand(long now) {
    changedNanos = now;
  }

  void ran(long workNanos, long now) {
    fade(now);
    work += (double) workNanos;
    runs++;
  }

  /** One that ended without its answer has asked for all that it was expected to take. */
  void failed(long workNanos, double expectedNanos, long now) {
    ran(workNanos, now);
    refusedWork += Math.max(0, expectedNanos - (double) workNanos);
  }

  void refused(double expectedNanos, long now) {
    fade(now);
    refusedWork += expectedNanos;
    refusals++;
  }

  /** Its cost is unknown, so it counts at what his other queries prove to cost, even later ones. */
  void unpriced(long now) {
    fade(now);
    unpriced++;
  }

  /** Whether nothing is known of what his queries cost. */
  boolean isUnknown() {
    return runs + refusals == 0;
  }

  double had(long now) {
    return work * left(now);
  }

  /** What one query takes in the mean. */
  double typical() {
    return guess(QueryCosts.LEAST_NANOS);
  }

  /** With what was refused, and with his next query, which helps to price the unpriced ones. */
  double asked(double nextNanos, long now) {
    double mean = (work + refusedWork + nextNanos) / (runs + refusals + 1);
    return (work + refusedWork + unpriced * mean) * left(now) + nextNanos;
  }

  /** For a query that hasn't been read: the mean of his others, or else {@code usualNanos}. */
  double guess(double usualNanos) {
    return isUnknown() ? usualNanos : (work + refusedWork) / (runs + refusals);
  }

  boolean isForgotten(long now) {
    return now - changedNanos > FORGOTTEN_NANOS;
  }

  private double left(long now) {
    return Math.exp((changedNanos - now) / MEMORY_NANOS);
  }

  private void fade(long now) {
    double left = left(now);
    work *= left;
    runs *= left;
    refusals *= left;
    refusedWork *= left;
    unpriced *= left;
    changedNanos = now;
  }
}
