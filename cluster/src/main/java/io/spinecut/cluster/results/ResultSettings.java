package io.spinecut.cluster.results;

import io.spinecut.tree.error.Tunings;
import java.time.Duration;

/**
 * The system properties of docs/reference/results.md.
 *
 * @param scratchLease how long the runs of a coordinator that died are kept
 * @param userBytes a further limit on one user's results on one worker
 */
public record ResultSettings(Duration scratchLease, long userBytes) {
  public static ResultSettings fromSystemProperties() {
    return new ResultSettings(
        Duration.ofMillis(Tunings.number("spinecut.results.scratchLeaseMillis", 300_000)),
        Tunings.number("spinecut.results.userBytes", Long.MAX_VALUE));
  }
}
