package io.spinecut.cluster.storage;

import io.spinecut.tree.error.Tunings;
import java.time.Duration;

/**
 * Pacing and limits. Each has a system property, listed in docs/reference/storage.md.
 *
 * @param callTimeout how long a call to a worker may take, plus an allowance for its bytes
 * @param healInterval the time between two passes of the healer, when nothing has changed
 * @param repairDelay how long a dead worker has to come back before its copies are made anew, while
 *     two others remain
 * @param leastAwaitedBytes one that holds less is soon copied, and gets no time for a reboot
 * @param repairBytesPerSecond what each core of a worker may send in repair and rebalancing
 * @param scrubInterval the least time between two readings of every file
 * @param scrubBytesPerSecond how fast a worker reads them
 * @param reserveBytes the free space that a worker leaves unused
 * @param uploadLease how long an interrupted upload with an ID can be resumed
 * @param checkpointInterval how often a running upload records what it has saved
 * @param maxSliceBytes the most source that becomes one chunk
 * @param converts whether versions in an older format are converted
 * @param convertBytesPerSecond how much of their chunks one core converts
 */
public record StorageSettings(
    Duration callTimeout,
    Duration healInterval,
    Duration repairDelay,
    long leastAwaitedBytes,
    long repairBytesPerSecond,
    Duration scrubInterval,
    long scrubBytesPerSecond,
    long reserveBytes,
    Duration uploadLease,
    Duration checkpointInterval,
    int maxSliceBytes,
    boolean converts,
    long convertBytesPerSecond) {

  private static final String PREFIX = "spinecut.storage.";

  /** The defaults, except where a system property gives another value. */
  public static StorageSettings fromSystemProperties() {
    return new StorageSettings(
        Duration.ofMillis(number("callTimeoutMillis", 10_000)),
        Duration.ofMillis(number("healIntervalMillis", 5_000)),
        Duration.ofMillis(number("repairDelayMillis", 300_000)),
        // A delay that an operator has chosen holds for every worker.
        System.getProperty(PREFIX + "repairDelayMillis") == null ? 1L << 30 : 0,
        number("repairBytesPerSecond", 100 << 20),
        Duration.ofMillis(number("scrubIntervalMillis", 30_000)),
        number("scrubBytesPerSecond", 20 << 20),
        number("reserveBytes", 64 << 20),
        Duration.ofMillis(number("uploadLeaseMillis", Duration.ofHours(24).toMillis())),
        Duration.ofMillis(number("checkpointIntervalMillis", 2_000)),
        Math.clamp(number("maxSliceBytes", 64 << 20), 64, 1 << 30),
        number("convert", 1) != 0,
        number("convertBytesPerSecond", 10 << 20));
  }

  /** A small store is scrubbed often, a large one about a tenth of the time, and any one daily. */
  public Duration scrubRest(Duration lastScrub) {
    long millis = Math.min(10 * lastScrub.toMillis(), Duration.ofDays(1).toMillis());
    return Duration.ofMillis(Math.max(scrubInterval.toMillis(), millis));
  }

  private static long number(String name, long fallback) {
    return Tunings.number(PREFIX + name, fallback);
  }
}
