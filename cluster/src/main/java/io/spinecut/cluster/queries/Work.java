package io.spinecut.cluster.queries;

import io.spinecut.cluster.scheduler.ClusterExecutor;
import io.spinecut.cluster.scheduler.proto.SuperstepStats;
import java.util.List;

/**
 * What a query had of the workers.
 *
 * @param busyShare the share of its calls that left others waiting on their worker when they ended
 * @param finished whether that gave the answer. If not, it is only the least that the query costs
 */
record Work(long taskNanos, double busyShare, boolean finished) {
  /** Of an answer that took no tasks. */
  static final Work NONE = new Work(0, 0);

  Work(long taskNanos, double busyShare) {
    this(taskNanos, busyShare, true);
  }

  static Work of(ClusterExecutor executor) {
    return new Work(taskNanos(executor.timeline()), executor.busyShare());
  }

  static long taskNanos(List<SuperstepStats> timeline) {
    return timeline.stream().mapToLong(SuperstepStats::getTaskNanos).sum();
  }

  Work unfinished() {
    return new Work(taskNanos, busyShare, false);
  }
}
