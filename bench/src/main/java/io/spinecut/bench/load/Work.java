package io.spinecut.bench.load;

import io.spinecut.client.QueryResult;

/**
 * What queries cost the workers: their tasks' running time, and the size of their documents.
 *
 * @param projected how many of them read a projection
 */
record Work(double taskMillis, double gigabytes, long supersteps, int projected) {
  static final Work NONE = new Work(0, 0, 0, 0);

  static Work of(QueryResult result, double gigabytes) {
    double millis =
        result.json().object("stats").objects("timeline").stream()
            .mapToDouble(superstep -> Double.parseDouble(superstep.text("taskMillis")))
            .sum();
    return new Work(
        millis, gigabytes, result.stats().supersteps(), result.projections().isEmpty() ? 0 : 1);
  }

  /** The times and sizes add up, and the supersteps are the most of either. */
  Work plus(Work other) {
    return new Work(
        taskMillis + other.taskMillis,
        gigabytes + other.gigabytes,
        Math.max(supersteps, other.supersteps),
        projected + other.projected);
  }

  double millisPerGigabyte() {
    return taskMillis / gigabytes;
  }
}
