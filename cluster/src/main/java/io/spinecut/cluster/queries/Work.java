package io.spinecut.cluster.queries;

/**
 * What a query had of the workers.
 *
 * @param busyShare the share of its calls that left others waiting on their worker when they ended
 */
record Work(long taskNanos, double busyShare) {
  static final Work NONE = new Work(0, 0);
}
