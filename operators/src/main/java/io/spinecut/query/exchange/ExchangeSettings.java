package io.spinecut.query.exchange;

import io.spinecut.tree.error.SpinecutException;
import io.spinecut.tree.error.Tunings;

/**
 * When groups are exchanged, and in what portions. Only the limits can change an answer.
 *
 * @param inlineGroups a worker returns a pass's groups to the driver until it has seen more
 *     distinct ones than this
 * @param runBytes a task's table is put away once it takes this much heap, or a few times as much
 *     if its keys repeat
 * @param partitionBytes about what one partition's table is to take, or twice as much on many
 *     workers
 * @param broadcastBytes a larger table is not sent to every worker: tasks ask for their keys
 * @param mostHolders a table on more workers than this is forwarded before it is read, and one on
 *     fewer only if that should save time
 * @param maxGroups the most groups or distinct values of a query
 * @param maxKeyBytes the most bytes in all their keys, of which those of under eight take none
 */
public record ExchangeSettings(
    int inlineGroups,
    long runBytes,
    long partitionBytes,
    long broadcastBytes,
    int mostHolders,
    long maxGroups,
    long maxKeyBytes) {
  public static final long MAX_GROUPS = 2_000_000_000L;
  public static final long MAX_KEY_BYTES = 100_000_000_000L;

  private static final int MOST_HOLDERS = 1_000;

  public ExchangeSettings(
      int inlineGroups,
      long runBytes,
      long partitionBytes,
      long broadcastBytes,
      long maxGroups,
      long maxKeyBytes) {
    this(
        inlineGroups,
        runBytes,
        partitionBytes,
        broadcastBytes,
        MOST_HOLDERS,
        maxGroups,
        maxKeyBytes);
  }

  public ExchangeSettings withMostHolders(int holders) {
    return new ExchangeSettings(
        inlineGroups, runBytes, partitionBytes, broadcastBytes, holders, maxGroups, maxKeyBytes);
  }

  /**
   * The defaults, except where a system property of docs/reference/configuration.md gives another
   * value.
   */
  public static ExchangeSettings fromSystemProperties() {
    return new ExchangeSettings(
        Math.clamp(number("inlineGroups", 10_000), 0, Integer.MAX_VALUE),
        number("runBytes", 800_000),
        number("partitionBytes", 2_000_000),
        number("broadcastBytes", 8 << 20),
        Math.clamp(number("mostHolders", MOST_HOLDERS), 0, Integer.MAX_VALUE),
        MAX_GROUPS,
        MAX_KEY_BYTES);
  }

  /** How much memory a process's runs may take before they go to disk. */
  public static long memoryBytes() {
    return number("memoryBytes", Runtime.getRuntime().maxMemory() / 4);
  }

  private static long number(String name, long fallback) {
    return Tunings.number("spinecut.exchange." + name, fallback);
  }

  /** Throws if a grouping is past the limits. */
  public void requireWithinLimits(long groups, long keyBytes) {
    if (groups > maxGroups || keyBytes > maxKeyBytes) {
      throw SpinecutException.invalid(
          "TOO_MANY_GROUPS",
          ("a query may have " + maxGroups + " groups or distinct values, with ")
              + (maxKeyBytes + " bytes in all their keys; filter first, or use a coarser key"));
    }
  }
}
