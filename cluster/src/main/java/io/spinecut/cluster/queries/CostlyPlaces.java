package io.spinecut.cluster.queries;

/**
 * Finds the fewest costly queries that keep the workers busy. Any more would only wait there, and
 * delay a quiet user. No fixed number fits, since it depends on the network, the queries and the
 * other coordinators. The caller makes one call at a time.
 */
final class CostlyPlaces {
  /** Workers are busy enough if this share of calls leave others waiting when they end. */
  private static final double BUSY_SHARE = 0.8;

  /** It takes 15 queries to remove a place and two to add one, since idle workers cost more. */
  private static final double MOST_SURPLUS = 3;

  private static final double LEAST_SURPLUS = -1;

  private static final long SHORTEST_STEP_NANOS = 100_000_000;
  private static final long LONGEST_STEP_NANOS = 2_000_000_000;

  private int places;

  /** By how much the shares since the last step have exceeded the aim, in all. */
  private double surplus;

  private long stepNanos;

  CostlyPlaces(int places, long now) {
    this.places = places;
    stepNanos = now;
  }

  /** A costly query has ended, and this share of its calls left others waiting. */
  void ended(double busyShare) {
    surplus += busyShare - BUSY_SHARE;
  }

  /** If nothing ends it adds a place, so that a few long queries can't shut out all others. */
  void advance(long now, int most) {
    boolean isClear = surplus >= MOST_SURPLUS || surplus <= LEAST_SURPLUS;
    if (now - stepNanos < (isClear ? SHORTEST_STEP_NANOS : LONGEST_STEP_NANOS)) {
      return;
    }
    int step = Math.max(1, places / 4);
    places = Math.clamp(places + (surplus > 0 ? -step : step), 1, most);
    surplus = 0;
    stepNanos = now;
  }

  int count() {
    return places;
  }
}
