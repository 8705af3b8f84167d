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

    private Kind anyText() {
      return new Kind(document, 0);
    }
  }

  private final Cache<Kind, Double> known =
      Caffeine.newBuilder().maximumSize(MOST_KNOWN).executor(Runnable::run).build();

  void ran(Kind kind, double nanos) {
    learn(kind, nanos);
    learn(kind.anyText(), nanos);
  }

  private void learn(Kind kind, double nanos) {
    known.asMap().merge(kind, nanos, (old, latest) -> old + LEARNING_RATE * (latest - old));
  }

  /** Whether a query on its document has lately been answered. */
  boolean knows(Kind kind) {
    return known.asMap().containsKey(kind.anyText());
  }

  /** One on an unknown document is taken to be cheap, since only running it can tell. */
  double nanos(Kind kind) {
    double onItsDocument = known.asMap().getOrDefault(kind.anyText(), (double) LEAST_NANOS);
    return known.asMap().getOrDefault(kind, onItsDocument);
  }
}
