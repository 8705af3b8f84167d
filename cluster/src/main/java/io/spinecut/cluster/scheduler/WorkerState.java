package io.spinecut.cluster.scheduler;

/**
 * What a coordinator has learned about a worker, across queries. An {@link Assignment} reads the
 * volatile fields from its own thread.
 */
final class WorkerState {
  private static final double LEARNING_RATE = 0.15;

  /** Equal machines seem this much apart, and acting on that only unbalances them. */
  private static final double NOISE = Math.log(1.15);

  private static final double MOST = Math.log(16);

  /** A worker so slow that it gets no tasks gives no news, so an old estimate fades. */
  private static final double FADE_NANOS = 60e9;

  private static final double GAP_FADE_NANOS = 5e9;

  /**
   * So much that it keeps not even the smallest task, whose first run is slow whatever its size.
   */
  private static final double COLD_SLOWNESS = 1e6;

  /**
   * The logarithm of how much slower again a process is that has just started, and how that fades.
   * Its first tasks take seconds, and half a minute later tens of milliseconds.
   */
  private static final double LOG_YOUNG_SLOWNESS = 9;

  private static final double YOUNG_FADE_NANOS = 20e9;

  /** Real documents still take it through some code that the warm-up left cold. */
  private static final double FRESH_SLOWNESS = 3;

  private static final double FRESH_FADE_NANOS = 5e9;

  /** After this share of the time that another's warm-up took. */
  private static final double NEARLY_WARM = 0.7;

  final String id;
  int openCalls;

  /** As of its latest {@link Batch}. */
  boolean busy;

  /** It gets a task only when no other copy will do. Any word from it ends that. */
  volatile boolean suspect;

  /** Of its process, as its latest ping had it. */
  volatile long boot;

  /** How many pings it has answered. */
  long answers;

  private long answeredNanos;
  private boolean countsAsWarm;
  private volatile boolean warming;
  private volatile long warmingSinceNanos;
  private volatile boolean wasWarming;
  private volatile long warmedNanos;
  private volatile double logSlowness;
  private volatile long observedNanos;
  private boolean everHeard;
  private long heardNanos;
  private boolean everMoved;
  private long movedNanos;
  private long longestGapNanos;
  private long longestGapEndNanos;

  WorkerState(String id) {
    this.id = id;
  }

  /** Its time for a unit of cost on one thread, where the median worker takes 1. */
  double slowness(long now) {
    if (warming) {
      double youth = Math.exp(-Math.pow((now - warmingSinceNanos) / YOUNG_FADE_NANOS, 2));
      return COLD_SLOWNESS * Math.exp(LOG_YOUNG_SLOWNESS * youth);
    }
    double log = logSlowness(now);
    if (wasWarming) {
      log += Math.log(FRESH_SLOWNESS) * Math.exp((warmedNanos - now) / FRESH_FADE_NANOS);
    }
    return Math.abs(log) < NOISE ? 1 : Math.exp(log);
  }

  private double logSlowness(long now) {
    return logSlowness == 0 ? 0 : logSlowness * Math.exp((observedNanos - now) / FADE_NANOS);
  }

  /** Its longest recent silence that ended well, as in a pause of its collector. It fades. */
  double longestGapNanos(long now) {
    return longestGapNanos == 0
        ? 0
        : longestGapNanos * Math.exp((longestGapEndNanos - now) / GAP_FADE_NANOS);
  }

  void setWarming(boolean isWarming, long now) {
    countsAsWarm &= isWarming;
    if (warming) {
      warmedNanos = now;
      wasWarming = true;
    } else {
      warmingSinceNanos = now;
    }
    warming = isWarming && !countsAsWarm;
  }

  /** Takes it for warm from now on if it began about when the other did, which has just ended. */
  void catchUpWith(WorkerState first, long now) {
    if (warming && now - warmingSinceNanos >= NEARLY_WARM * (now - first.warmingSinceNanos)) {
      countsAsWarm = true;
      setWarming(true, now);
    }
  }

  void setBoot(long latest, long now) {
    if (latest != boot) {
      warming |= countsAsWarm;
      countsAsWarm = false;
      warmingSinceNanos = now;
    }
    boot = latest;
  }

  boolean isWarming() {
    return warming;
  }

  /** Whether it may be asked to help one that is merely late. */
  boolean canHelp() {
    return !suspect && !warming;
  }

  boolean isIdle() {
    return openCalls == 0 && !busy && canHelp();
  }

  void answered(long now) {
    answers++;
    answeredNanos = now;
  }

  /** How long it has sent no batch and answered no ping, if it has ever answered one. */
  long absentNanos(long now) {
    return answers == 0 ? Long.MAX_VALUE : Math.min(now - answeredNanos, silentNanos(now));
  }

  long silentNanos(long now) {
    return everHeard ? now - heardNanos : Long.MAX_VALUE;
  }

  /** A request, a result or a part of one has crossed its link. An empty batch is none of these. */
  void moved(long now) {
    everMoved = true;
    movedNanos = now;
  }

  /** How long nothing has {@link #moved}. */
  long stillNanos(long now) {
    return everMoved ? now - movedNanos : Long.MAX_VALUE;
  }

  void heard(long gapNanos, long now) {
    everHeard = true;
    heardNanos = now;
    if (gapNanos > longestGapNanos(now)) {
      longestGapNanos = gapNanos;
      longestGapEndNanos = now;
    }
  }

  void observe(double slowness, long now) {
    if (warming) {
      return;
    }
    double before = logSlowness(now);
    logSlowness = before + LEARNING_RATE * (Math.clamp(Math.log(slowness), -MOST, MOST) - before);
    observedNanos = now;
  }
}
