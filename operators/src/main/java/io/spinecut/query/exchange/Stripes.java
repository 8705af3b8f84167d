package io.spinecut.query.exchange;

import org.jspecify.annotations.Nullable;

/**
 * How a {@link Broadcast} is laid out: it is cut into so many stripes, and each is held by so many
 * workers. More copies burden the driver, and fewer their holders. More stripes share a copy's
 * burden, and cost every worker a call each.
 */
public record Stripes(int count, int copies) {
  /** After so many holders a worker gives up, and its tasks go to other copies of their chunks. */
  static final int LEAST_COPIES = 4;

  private static final int MOST = 32;

  // All queries share the driver, so it sends only so many copies, unless they take few bytes.
  private static final int MOST_LARGE_COPIES = 8;
  private static final int SMALL_COPIES_BYTES = 8 << 20;

  /** With fewer, a copy on a few would save little, and all of those could be lost together. */
  private static final int LEAST_WORKERS = 25;

  /** The driver sends so many tables of the largest size in the time of a further superstep. */
  private static final int SENT_DIRECTLY = 2;

  /** In nanoseconds. journal/joins.md has the source. */
  private static final double SEND_A_BYTE = 3;

  /** Null if the driver had better send a message of this length to every worker itself. */
  public static @Nullable Stripes of(int length, int workers, ExchangeSettings settings) {
    boolean direct =
        workers < LEAST_WORKERS
            || (long) length * workers / SENT_DIRECTLY <= settings.broadcastBytes();
    return direct ? null : best(length, workers);
  }

  /** About how long it takes to bring a message to all workers. */
  public static double nanosToSend(double length, int workers) {
    return workers < LEAST_WORKERS
        ? SEND_A_BYTE * length * workers
        : best(length, workers).nanos(length, workers);
  }

  private static Stripes best(double length, int workers) {
    double mostCopies =
        Math.min(
            Math.ceil(Math.sqrt(workers)),
            Math.max(MOST_LARGE_COPIES, SMALL_COPIES_BYTES / length));
    Stripes best = new Stripes(1, LEAST_COPIES);
    for (int copies = LEAST_COPIES; copies <= mostCopies; copies++) {
      for (int count = 1; count <= Math.min(MOST, workers / copies); count++) {
        Stripes other = new Stripes(count, copies);
        best = other.nanos(length, workers) < best.nanos(length, workers) ? other : best;
      }
    }
    return best;
  }

  private double nanos(double length, int workers) {
    double whole = SEND_A_BYTE * length;
    double stripe = Traffic.callNanos(workers) / 2 + whole / count;
    double ofDriver = copies * (whole + count * Traffic.CALL_A_WORKER);
    return ofDriver + stripe * workers / copies + stripe * count;
  }
}
