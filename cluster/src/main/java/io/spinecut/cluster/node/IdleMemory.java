package io.spinecut.cluster.node;

import com.sun.management.HotSpotDiagnosticMXBean;
import com.sun.management.ThreadMXBean;
import io.spinecut.cluster.storage.Chore;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * Gives memory back to the system once the process has had no call, and hardly allocated, for a
 * while.
 */
final class IdleMemory {
  private static final Duration PERIOD = Duration.ofSeconds(5);
  private static final int PERIODS_UNTIL_IDLE = 4;

  /** Heartbeats and scrubbing allocate less than this in a period. */
  private static final long QUIET_BYTES = 20 << 20;

  /** The serial collector shrinks by steps, and leaves some garbage in all but one of these. */
  private static final int COLLECTIONS = 4;

  private static final String LEAST_FREE = "MinHeapFreeRatio";
  private static final String MOST_FREE = "MaxHeapFreeRatio";

  private final Runnable dropCaches;
  private final LongSupplier calls;
  private long callsSeen;
  private long allocatedBytes;
  private long quietPeriods;

  private IdleMemory(Runnable dropCaches, LongSupplier calls) {
    this.calls = calls;
    this.dropCaches = dropCaches;
  }

  static Chore start(Runnable dropCaches, LongSupplier calls) {
    return new Chore("idle-memory", PERIOD, PERIOD, new IdleMemory(dropCaches, calls)::look);
  }

  private void look() {
    long allocated =
        ManagementFactory.getPlatformMXBean(ThreadMXBean.class).getTotalThreadAllocatedBytes();
    long called = calls.getAsLong();
    boolean quiet = called == callsSeen && allocated - allocatedBytes < QUIET_BYTES;
    callsSeen = called;
    quietPeriods = quiet ? quietPeriods + 1 : 0;
    allocatedBytes = allocated;
    if (quietPeriods >= PERIODS_UNTIL_IDLE && quietPeriods < PERIODS_UNTIL_IDLE + COLLECTIONS) {
      dropCaches.run();
      shrinkHeap();
      Jvm.trimNativeHeap();
    }
  }

  /** The JVM refuses a least that is above the most, so the order matters. */
  private static void shrinkHeap() {
    var options = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
    String least = options.getVMOption(LEAST_FREE).getValue();
    String most = options.getVMOption(MOST_FREE).getValue();
    options.setVMOption(LEAST_FREE, "0");
    options.setVMOption(MOST_FREE, "10");
    System.gc();
    options.setVMOption(MOST_FREE, most);
    options.setVMOption(LEAST_FREE, least);
  }
}
