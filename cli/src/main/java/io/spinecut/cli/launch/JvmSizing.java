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
 * @param extraFlags go last on each node's command line, so they override the others
 */
public record JvmSizing(
    int cores, long memoryBytes, long workerHeapBytes, List<String> extraFlags) {
  public static final long DEFAULT_WORKER_HEAP_BYTES = 256L << 20;

  static final List<String> COMMON =
      List.of(
          "--add-modules=jdk.incubator.vector",
          "--enable-native-access=ALL-UNNAMED",
          "--sun-misc-unsafe-memory-access=allow",
          "-XX:+UseSerialGC",
          "-XX:+UseCompactObjectHeaders",
          "-XX:MetaspaceSize=256m",
          "-XX:+ExitOnOutOfMemoryError",
          "-XX:-UsePerfData");

  public static JvmSizing forThisHost() {
    long memory =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
    return new JvmSizing(
        Runtime.getRuntime().availableProcessors(), memory, DEFAULT_WORKER_HEAP_BYTES, List.of());
  }

  /** Each worker's fair share of the cores, rounded up so that none idles. */
  public int threadsPerWorker(int workers) {
    return Math.ceilDiv(cores, Math.max(1, workers));
  }

  /** The flags for one node, on a host with this many workers. */
  List<String> flags(Role role, int workers) {
    List<String> flags = new ArrayList<>(COMMON);
    if (role == Role.WORKER) {
      flags.add("-Xms" + Math.min(workerHeapBytes >> 20, workers > 100 ? 8 : 64) + "m");
      flags.add("-Xmx" + (workerHeapBytes >> 20) + "m");
      flags.add("-XX:ActiveProcessorCount=" + threadsPerWorker(workers));
    } else {
      flags.add("-Xms64m");
      // Five of these compile the same plumbing, which must not take cores from queries.
      flags.add("-XX:ThreadPriorityPolicy=1");
      flags.add("-XX:CompilerThreadPriority=10");
      flags.add("-Xmx" + Math.clamp(memoryBytes / 16 >> 20, 512, 2048) + "m");
      flags.add("-XX:ActiveProcessorCount=" + Math.min(cores, 8));
    }
    flags.addAll(extraFlags);
    return flags;
  }
}
