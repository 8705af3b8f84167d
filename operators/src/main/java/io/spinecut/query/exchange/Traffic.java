package io.spinecut.query.exchange;

import org.jspecify.annotations.Nullable;

/**
 * What it takes to bring a table's rows to its readers, and so whether a hop is worth it. Without
 * one, each reader calls each holder, which looks into each of its runs. With one, the lots are cut
 * into bands and the buckets into ranges. A task gathers one range of one band, and a reader calls
 * one such task's worker for each band. If each worker has ranges of its own, that is the reader
 * itself, and a row crosses the network once.
 *
 * @param bytes what the holders send
 * @param mergedBytes what that would take if no group came twice
 * @param readersFollow whether a reader runs at its range's place among the workers
 */
record Traffic(
    int holders,
    int lots,
    double runs,
    long bytes,
    long mergedBytes,
    int readers,
    boolean readersFollow,
    int workers) {
  // Nanoseconds of a worker, or for listing and for calling a worker, of the driver.
  // journal/one-shuffle.md has the sources.
  private static final double CALL = 300_000;

  /** Among more workers a connection is colder, and a task waits for the slowest of more. */
  private static final double CALL_FOR_EACH_WORKER = 6_000;

  private static final double TASK = 150_000;
  private static final double SUPERSTEP = 10_000_000;
  static final double CALL_A_WORKER = 100_000;
  private static final double LOOK_INTO_A_RUN = 150;
  private static final double SEND_A_BYTE = 7;
  private static final double SORT_A_BYTE = 4;
  private static final double LIST_A_LOT = 10;
  private static final double LIST_A_HOLDER = 150;

  /**
   * A hop has to cut the wait to this part, since it is one more step at which a worker can be
   * late.
   */
  private static final double WORTH_A_HOP = 0.75;

  /** The driver holds all of a superstep's lists at once, at about two bytes a lot. */
  private static final long MOST_LISTED = 8_000_000;

  // The most that one call brings, and that one task gathers, in partitions.
  private static final int LARGEST_REPLY = 3;
  private static final int LARGEST_TASK = 24;

  record Hop(int bands, int ranges) {}

  /** Of the caller and the called together. */
  static double callNanos(int workers) {
    return CALL + CALL_FOR_EACH_WORKER * workers;
  }

  /** Null if the readers had better call the holders themselves. */
  @Nullable Hop bestHop(ExchangeSettings settings) {
    boolean needed = holders > settings.mostHolders() || (long) readers * lots > MOST_LISTED;
    double least = needed ? Double.POSITIVE_INFINITY : WORTH_A_HOP * directNanos();
    Hop best = null;
    for (int bands = 1; least > SUPERSTEP && bands <= lots; bands = next(bands, lots)) {
      for (int ranges = 1; ranges <= readers; ranges = next(ranges, readers)) {
        Hop hop = new Hop(bands, ranges);
        if (fits(hop, settings.partitionBytes()) && nanos(hop, settings.runBytes()) < least) {
          least = nanos(hop, settings.runBytes());
          best = hop;
        }
      }
    }
    return best;
  }

  /** Goes up by a quarter at a time, by way of the last, and of multiples of the workers. */
  private int next(int count, int last) {
    int more = count + Math.ceilDiv(count, 4);
    int even = count < workers ? Math.min(more, workers) : Math.ceilDiv(more, workers) * workers;
    return count == last ? last + 1 : Math.min(last, even);
  }

  private boolean fits(Hop hop, long partitionBytes) {
    long range = bytes / hop.ranges;
    return range / hop.bands <= LARGEST_TASK * partitionBytes
        && range / Math.max(holders, hop.bands) <= LARGEST_REPLY * partitionBytes;
  }

  /** Whether a band has each group often enough for its holders to merge them. */
  boolean mergesAfter(Hop hop) {
    return Spread.WORTH_MERGING * mergedBytes * hop.bands <= bytes;
  }

  private double directNanos() {
    return nanos(readers, (double) readers * holders, readers, runs, lots, bytes);
  }

  private double nanos(Hop hop, long runBytes) {
    double tasks = (double) hop.bands * hop.ranges;
    double calls = (double) hop.ranges * (holders + hop.bands - 1);
    double gathering =
        nanos(tasks, calls, hop.ranges, runs, lots, bytes)
            + (TASK + SORT_A_BYTE * bytes / tasks) * Math.ceil(tasks / workers);
    double runsOfARange = hop.bands + (double) bytes / hop.ranges / Math.max(1, runBytes);
    boolean isLocal = readersFollow && hop.ranges % workers == 0;
    long sent = isLocal ? 0 : mergesAfter(hop) ? mergedBytes * hop.bands : bytes;
    double reading = isLocal ? 0 : (double) readers * hop.bands;
    return SUPERSTEP
        + CALL_A_WORKER * Math.min(tasks, workers)
        + gathering
        + nanos(readers, reading, readers, runsOfARange, hop.bands, sent);
  }

  /** The wait for some tasks, which look into so many runs of so many lots so often. */
  private double nanos(
      double tasks, double calls, double often, double looked, double listed, long sent) {
    double work =
        callNanos(workers) * calls + LOOK_INTO_A_RUN * often * looked + SEND_A_BYTE * sent;
    return work / tasks * Math.ceil(tasks / workers)
        + LIST_A_LOT * often * listed
        + LIST_A_HOLDER * calls;
  }
}
