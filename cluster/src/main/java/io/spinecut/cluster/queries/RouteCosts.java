package io.spinecut.cluster.queries;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.time.Duration;
import java.util.function.UnaryOperator;

/**
 * The task time that each form of query has taken on a version and on its projection. The source
 * may be the cheaper, since it can skip the tiles outside a window of time and the copy can't.
 */
final class RouteCosts {
  /** A smaller difference may be noise. */
  private static final long LEAST_GAIN_NANOS = 10_000_000;

  private static final double LEAST_RATIO = 1.25;

  /** A route that was this much dearer is not worth a trial, even if that run was a cold one. */
  private static final int HOPELESS_RATIO = 4;

  /** The first run on a projection is a cold one. */
  private static final int LEAST_RUNS = 2;

  private static final int MOST_DOUBLINGS = 8;

  private static final long UNKNOWN = Long.MAX_VALUE;

  /** Queries that differ only in their literals, on one version. */
  record Kind(String upload, int formHash) {}

  /**
   * @param projection the least of its runs, since literals change little there
   * @param source the latest run, so that one wide window sends the form back to the projection
   * @param sourceRuns those since the latest run on the projection
   */
  private record Costs(long projection, int runs, long source, long sourceRuns, boolean isTried) {
    static final Costs NONE = new Costs(UNKNOWN, 0, UNKNOWN, 0, false);

    /**
     * Only the route that is taken gets warmer, so the projection's figure may be of cold runs. It
     * gets another after 4 runs on the source, then after 8, and so on.
     */
    boolean wantsRetry() {
      return projection / HOPELESS_RATIO < source
          && sourceRuns >= 1L << Math.min(runs, MOST_DOUBLINGS);
    }

    boolean wantsTrial() {
      return !isTried
          && runs >= LEAST_RUNS
          && projection > 2 * LEAST_GAIN_NANOS
          && (source == UNKNOWN || source / HOPELESS_RATIO < projection);
    }
  }

  private final Cache<Kind, Costs> known =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumSize(4_096)
          .expireAfterAccess(Duration.ofHours(1))
          .build();

  private Costs of(Kind kind) {
    return known.asMap().getOrDefault(kind, Costs.NONE);
  }

  private void change(Kind kind, UnaryOperator<Costs> change) {
    known.asMap().compute(kind, (_, costs) -> change.apply(costs == null ? Costs.NONE : costs));
  }

  boolean prefersSource(Kind kind) {
    Costs costs = of(kind);
    return costs.runs >= LEAST_RUNS
        && costs.projection - costs.source > LEAST_GAIN_NANOS
        && (double) costs.projection > LEAST_RATIO * (double) costs.source
        && !costs.wantsRetry();
  }

  void ranOnProjection(Kind kind, long nanos) {
    change(
        kind,
        it -> new Costs(Math.min(it.projection, nanos), it.runs + 1, it.source, 0, it.isTried));
  }

  void ranOnSource(Kind kind, long nanos) {
    change(kind, it -> new Costs(it.projection, it.runs, nanos, it.sourceRuns + 1, it.isTried));
  }

  /** Whether the form should be run once on the source, only to learn what that takes. */
  boolean wantsTrial(Kind kind) {
    return of(kind).wantsTrial() && !prefersSource(kind);
  }

  void noteTrial(Kind kind) {
    change(kind, it -> new Costs(it.projection, it.runs, it.source, it.sourceRuns, true));
  }
}
