package io.spinecut.cluster.projections;

import java.time.Duration;

/**
 * When the cluster chooses projections by itself, and how many it keeps.
 *
 * @param leastBytes of a document's source text
 * @param leastTaskTime of a query. With 0, any query that a projection would serve is dear
 * @param budgetPercent of a document's stored size. With 0, none is chosen
 */
public record ProjectionSettings(long leastBytes, Duration leastTaskTime, long budgetPercent) {
  private static final String PREFIX = "spinecut.projections.";

  /** The defaults, except where a system property gives another value. */
  public static ProjectionSettings fromSystemProperties() {
    return new ProjectionSettings(
        Long.getLong(PREFIX + "leastBytes", 64_000_000),
        Duration.ofMillis(Long.getLong(PREFIX + "leastTaskMillis", 50)),
        Long.getLong(PREFIX + "budgetPercent", 100));
  }
}
