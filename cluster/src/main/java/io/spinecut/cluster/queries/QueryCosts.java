package io.spinecut.cluster.queries;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;

/** Predicts a query's task time from recent ones: those with its text, or else on its document. */
final class QueryCosts {
  /** What a query without tasks counts as, for its request and its entry in the catalog. */
  static final long LEAST_NANOS = 1_000_000;

  private static final int MOST_KNOWN = 4_096;
  private static final double LEARNING_RATE = 0.3;

  /** Texts with one hash share a prediction, which can only change their order in line. */
  record Kind(String document, int textHash) {
    static final Kind UNKNOWN = new Kind("", 0);

    Kind anyText() {
      return new Kind(document, 0);
    }
  }

  private record Cost(double nanos, boolean proven) {
    Cost then(Cost latest) {
      return new Cost(nanos + LEARNING_RATE * (latest.nanos - nanos), proven || latest.proven);
    }
  }

  private static final Cost LEAST = new Cost((double) LEAST_NANOS, false);

  private final Cache<Kind, Cost> known =
      Caffeine.newBuilder().maximumSize(MOST_KNOWN).executor(Runnable::run).build();

  /** Unless it has {@code finished}, that is only the least that it costs. */
  void ran(Kind kind, double nanos, boolean finished) {
    Cost cost = new Cost(nanos, finished);
    known.asMap().merge(kind, cost, Cost::then);
    known.asMap().merge(kind.anyText(), cost, Cost::then);
  }

  /** Whether its prediction rests on a query that was answered. */
  boolean isProven(Kind kind) {
    return known.asMap().getOrDefault(kind, LEAST).proven();
  }

  /** Whether a query on its document has lately run. */
  boolean knows(Kind kind) {
    return known.asMap().containsKey(kind.anyText());
  }

  /** One on an unknown document is taken to be cheap, since only running it can tell. */
  double nanos(Kind kind) {
    Cost onItsDocument = known.asMap().getOrDefault(kind.anyText(), LEAST);
    return known.asMap().getOrDefault(kind, onItsDocument).nanos();
  }
}
