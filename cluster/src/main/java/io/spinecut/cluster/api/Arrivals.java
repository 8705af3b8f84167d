package io.spinecut.cluster.api;

import io.spinecut.cluster.catalog.CatalogView.Position;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Knows what the catalog had before a request can have reached this coordinator. That is not when
 * the request was read: during a pause of the process, it lies in a socket for any length of time.
 */
public final class Arrivals {
  /** The view's position at one time. */
  record Moment(long nanos, Position position) {}

  /** How often {@link #tick} expects to be called. */
  public static final Duration TICK = Duration.ofMillis(200);

  /** No client is taken to give up on a request sooner. A longer gap between ticks is a pause. */
  private static final Duration PATIENCE = Duration.ofSeconds(2);

  /** After this long a client may send a copy elsewhere, while it still waits for the first. */
  private static final Duration STALL = Duration.ofMillis(500);

  /** How long it may take to read the requests that came during a pause. */
  private static final Duration BACKLOG = Duration.ofSeconds(2);

  /** More ticks than a request can wait for the check of its token. */
  private static final int MOMENTS = 500;

  private final Supplier<Position> view;
  private final LongSupplier clockNanos;
  private final Deque<Moment> newestFirst = new ArrayDeque<>();
  private long tickedNanos;
  private long wokeNanos;
  private long stalledNanos;

  public Arrivals(Supplier<Position> view, LongSupplier clockNanos) {
    this.view = view;
    this.clockNanos = clockNanos;
    tickedNanos = clockNanos.getAsLong();
    wokeNanos = tickedNanos - BACKLOG.toNanos();
    stalledNanos = wokeNanos;
    newestFirst.add(new Moment(tickedNanos, view.get()));
  }

  public synchronized void tick() {
    Position position = view.get();
    long now = clockNanos.getAsLong();
    if (now - tickedNanos > PATIENCE.toNanos()) {
      wokeNanos = now;
    }
    if (now - tickedNanos > STALL.toNanos()) {
      stalledNanos = now;
    }
    tickedNanos = now;
    if (now - wokeNanos >= BACKLOG.toNanos()) {
      newestFirst.addFirst(new Moment(now, position));
    }
    if (newestFirst.size() > MOMENTS) {
      newestFirst.removeLast();
    }
  }

  /** The last moment at which a request that was read at this time had surely not come. */
  synchronized Moment before(long readNanos) {
    return newestFirst.stream()
        .filter(moment -> moment.nanos - readNanos <= 0)
        .findFirst()
        .orElse(new Moment(readNanos, new Position(0, 0)));
  }

  /** Whether a client whose request came after this moment is still waiting for its reply. */
  boolean isRecent(Moment moment) {
    return clockNanos.getAsLong() - moment.nanos < PATIENCE.toNanos();
  }

  /** Whether a request that was read at this time may have been held up here. */
  synchronized boolean mayBeLate(long readNanos) {
    return followsStall(readNanos)
        || !isRecent(before(readNanos))
        || clockNanos.getAsLong() - tickedNanos > STALL.toNanos();
  }

  /** Whether this time is before the last stall's backlog had been read. A pause leaves more. */
  private boolean followsStall(long nanos) {
    return nanos - stalledNanos < STALL.toNanos();
  }
}
