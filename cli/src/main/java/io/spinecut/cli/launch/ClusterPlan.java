package io.spinecut.cli.launch;

import io.spinecut.cli.option.UsageException;
import org.jspecify.annotations.Nullable;

/**
 * What a local cluster should have. A cluster that exists never loses a node by it.
 *
 * @param workers null for as many as it has, or {@link #DEFAULT_WORKERS}
 * @param coordinators nodes that only coordinate. If a new cluster has any, its catalog nodes don't
 * @param port the first coordinator's; 0 for any, and null for {@link #DEFAULT_PORT} if it is free
 * @param detached whether the nodes outlive this process's terminal
 * @param warmup whether new nodes exercise the engine before they serve
 */
public record ClusterPlan(
    @Nullable Integer workers,
    int coordinators,
    @Nullable Integer port,
    JvmSizing sizing,
    boolean detached,
    boolean warmup) {
  public static final int DEFAULT_WORKERS = 4;
  public static final int DEFAULT_PORT = 7_400;

  public ClusterPlan {
    if (coordinators < 0) {
      throw new UsageException("the number of coordinators can't be negative");
    }
    if (workers != null && workers < 3) {
      throw new UsageException("a cluster needs 3 workers or more, since each chunk has 3 copies");
    }
    if (port != null && (port < 0 || port > 65_535)) {
      throw new UsageException("a port is from 0 to 65535");
    }
  }

  /** A cluster on any free ports that its starter will stop. */
  public static ClusterPlan ofWorkers(int workers) {
    return new ClusterPlan(workers, 0, 0, JvmSizing.forThisHost(), false, true);
  }

  public ClusterPlan withCoordinators(int count) {
    return new ClusterPlan(workers, count, port, sizing, detached, warmup);
  }

  public ClusterPlan withSizing(JvmSizing newSizing) {
    return new ClusterPlan(workers, coordinators, port, newSizing, detached, warmup);
  }

  public ClusterPlan detach() {
    return new ClusterPlan(workers, coordinators, port, sizing, true, warmup);
  }

  public ClusterPlan withoutWarmup() {
    return new ClusterPlan(workers, coordinators, port, sizing, detached, false);
  }
}
