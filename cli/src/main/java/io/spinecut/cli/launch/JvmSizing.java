package io.spinecut.cli.launch;

import com.sun.management.OperatingSystemMXBean;
import io.spinecut.cluster.node.NodeConfig.Role;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;

/**
 * Shares a host among node processes. Left alone, each JVM would size its heap, its collector and
 * its thread pools as if it had the whole host.
 *
 * @param workerHeapBytes {@link #AUTOMATIC_HEAP} to go by the threads and the host's memory
 * @param extraFlags go last on each node's command line, so they override the others
 */
public record JvmSizing(
    int cores, long memoryBytes, long workerHeapBytes, List<String> extraFlags) {
  public static final long AUTOMATIC_HEAP = 0;

  private static final long LEAST_HEAP_MEGABYTES = 256;
  private static final long HEAP_MEGABYTES_PER_THREAD = 512;

  public static JvmSizing forThisHost() {
    long memory =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
    return new JvmSizing(
        Runtime.getRuntime().availableProcessors(), memory, AUTOMATIC_HEAP, List.of());
  }

  /** Each worker's fair share of the cores, rounded up so that none idles. */
  public int threadsPerWorker(int workers) {
    return Math.ceilDiv(cores, Math.max(1, workers));
  }

  /** Most of the host's memory is left to the page cache. */
  private long workerHeapMegabytes(int workers) {
    return workerHeapBytes != AUTOMATIC_HEAP
        ? workerHeapBytes >> 20
        : Math.clamp(
            (memoryBytes >> 20) / 8 / Math.max(1, workers),
            LEAST_HEAP_MEGABYTES,
            HEAP_MEGABYTES_PER_THREAD * threadsPerWorker(workers));
  }

  /** The flags for one node, on a host with this many workers. */
  List<String> flags(Role role, int workers) {
    List<String> flags = new ArrayList<>(NodeFlags.of(role));
    if (role == Role.WORKER) {
      long heap = workerHeapMegabytes(workers);
      if (workers > 100) {
        // So many can't afford a concurrent collector's threads and tables.
        flags.addAll(List.of("-XX:-UseG1GC", "-XX:+UseSerialGC", "-Xms8m", "-XX:NewSize=2m"));
      }
      flags.add("-Xmx" + heap + "m");
      flags.add("-XX:ActiveProcessorCount=" + threadsPerWorker(workers));
    } else {
      flags.add("-Xmx" + Math.clamp(memoryBytes / 16 >> 20, 512, 2048) + "m");
      flags.add("-XX:ActiveProcessorCount=" + Math.min(cores, 8));
    }
    flags.addAll(extraFlags);
    return flags;
  }
}
