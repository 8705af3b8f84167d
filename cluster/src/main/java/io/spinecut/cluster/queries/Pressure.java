package io.spinecut.cluster.queries;

/**
 * Tells a burst of queries from overload. A burst may fill all places and the whole line, since it
 * will pass. Under overload that would only make every answer late, so both shrink to what ends in
 * a short time. The caller makes one call at a time.
 */
final class Pressure {
  static final long WINDOW_NANOS = 1_000_000_000;

  /** So many windows in a row begin overload, or end it. */
  private static final int WINDOWS = 2;

  private static final int LEAST_ARRIVALS = 4;

  /** Enough to keep the workers busy while some queries are with the coordinator or the catalog. */
  private static final int LEAST_PLACES = 8;

  /** Enough that a free place need not wait for the next arrival. */
  private static final int LEAST_LINE = 2;

  private static final int FIRST_COSTLY_PLACES = 2;

  private static final double RUNNING_SECONDS = 0.1;
  private static final double WAITING_SECONDS = 0.1;
  private static final double BACKLOG_SECONDS = 2;

  private final int mostRunning;
  private final int mostWaiting;
  private CostlyPlaces costly;
  private boolean overloaded;
  private int contraryWindows;
  private long windowNanos;
  private int arrivals;
  private int recentArrivals;
  private long askedNanos;
  private int departures;
  private double departuresASecond;

  Pressure(int mostRunning, int mostWaiting, long now) {
    this.mostRunning = mostRunning;
    this.mostWaiting = mostWaiting;
    windowNanos = now;
    askedNanos = now;
    costly = new CostlyPlaces(FIRST_COSTLY_PLACES, now);
  }

  /** A query has come, whether or not it is let in. */
  void arrived() {
    arrivals++;
    recentArrivals++;
  }

  /** A query has given back a place. */
  void departed() {
    departures++;
  }

  /** See {@link CostlyPlaces#ended}. */
  void costlyEnded(double busyShare) {
    costly.ended(busyShare);
  }

  /** To be called before each change. */
  void advance(long now, boolean hasLine) {
    if (overloaded) {
      costly.advance(now, places());
    } else {
      costly = new CostlyPlaces(FIRST_COSTLY_PLACES, now);
    }
    if (!overloaded && !hasLine) {
      contraryWindows = 0;
      startWindow(now);
      return;
    }
    long windows = (now - windowNanos) / WINDOW_NANOS;
    if (windows == 0) {
      return;
    }
    double rate = 1e9 * departures / (now - windowNanos);
    departuresASecond = overloaded ? (departuresASecond + rate) / 2 : rate;
    boolean excess = arrivals >= LEAST_ARRIVALS * windows && arrivals > 2 * departures;
    contraryWindows = excess == overloaded ? 0 : contraryWindows + 1;
    if (windows > WINDOWS || contraryWindows >= WINDOWS) {
      overloaded = excess && windows <= WINDOWS;
      contraryWindows = 0;
    }
    startWindow(now);
  }

  /** Whether queries have kept coming since this was last asked. */
  boolean isRushed(long now) {
    boolean isRushed = recentArrivals * WINDOW_NANOS >= LEAST_ARRIVALS * (now - askedNanos);
    recentArrivals = 0;
    askedNanos = now;
    return isRushed;
  }

  /** Begins overload at once. */
  void overload(long now) {
    if (!overloaded) {
      overloaded = true;
      contraryWindows = 0;
      departuresASecond = 0;
      startWindow(now);
    }
  }

  private void startWindow(long now) {
    windowNanos = now;
    arrivals = 0;
    departures = 0;
  }

  boolean isOverloaded() {
    return overloaded;
  }

  /** They grow as soon as this second's departures allow, since overload begins with the least. */
  int places() {
    int least = Math.max(LEAST_PLACES, (int) (departures * RUNNING_SECONDS));
    return limit(least, mostRunning, RUNNING_SECONDS);
  }

  /** How many of the places may go to queries that need much of the workers. */
  int costlyPlaces() {
    return overloaded ? costly.count() : mostRunning;
  }

  int line() {
    return limit(LEAST_LINE, mostWaiting, WAITING_SECONDS);
  }

  /** How many may go on running, of those that have begun. */
  int backlog() {
    return limit(LEAST_PLACES, mostRunning, BACKLOG_SECONDS);
  }

  private int limit(int least, int most, double seconds) {
    return overloaded ? Math.min(most, Math.max(least, (int) (departuresASecond * seconds))) : most;
  }
}
