package io.spinecut.cluster.scheduler;

/** Bounds the extra work that hedges add, so that overload doesn't feed itself. */
final class HedgeBudget {
  static final int LEAST_BURST = 32;

  /** A lone query earns nothing while it waits, so debt also fades with time. */
  static final double FADE_NANOS = 10e9;

  private final double share;
  private double debt;

  HedgeBudget(double share) {
    this.share = share;
  }

  void earn(int tasks) {
    debt = Math.max(0, debt - share * tasks);
  }

  void fade(long nanos) {
    debt *= Math.exp(-nanos / FADE_NANOS);
  }

  /**
   * Pays for one hedge. The debt may reach one superstep's worth of tasks, and twice that for a
   * silent worker, so that hedges of merely slow ones can't use up what a failure needs.
   */
  boolean spend(int superstepTasks, boolean silent) {
    if (debt + 1 > Math.max(LEAST_BURST, superstepTasks) * (silent ? 2.0 : 1.0)) {
      return false;
    }
    debt++;
    return true;
  }
}
