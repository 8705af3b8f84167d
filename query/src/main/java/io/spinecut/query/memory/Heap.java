package io.spinecut.query.memory;

import com.sun.management.ThreadMXBean;
import io.spinecut.tree.SpinecutException;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryType;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Stops a query before the heap runs out, which would end the process. Whatever grows with the
 * query or the data announces its growth here, and is refused if the heap really is nearly full.
 * Nothing is counted or given back, so a rough figure will do.
 */
public final class Heap {
  private static final String FULL = "OUT_OF_MEMORY";

  /** The heap is looked at about once for this many bytes announced. */
  private static final int BYTES_PER_LOOK = 1 << 19;

  /** Where lasting objects end up: the one heap pool in which the JVM supports a threshold. */
  private static final MemoryPoolMXBean OLD =
      ManagementFactory.getMemoryPoolMXBeans().stream()
          .filter(pool -> pool.getType() == MemoryType.HEAP && pool.isUsageThresholdSupported())
          .reduce((_, later) -> later)
          .orElseThrow();

  private static final long CAPACITY = OLD.getUsage().getMax();

  /**
   * The gap between the two keeps a heap just under the limit from being collected again and again.
   */
  private static final long COLLECT_AT = share(90, 83);

  private static final long LIMIT = share(82, 75);

  private Heap() {}

  /** Announces about this many more bytes, and throws {@link #full} if there is no room. */
  public static void expect(long bytes) {
    expect(bytes, bytes);
  }

  /** The same for an array that may be copied as it grows, and then needs {@code room} at once. */
  public static void expect(long bytes, long room) {
    if (isDue(bytes) && !hasRoom(room)) {
      throw full();
    }
  }

  /** Like {@link #expect}, for a caller that decides for itself which query to stop. */
  public static boolean admits(long bytes) {
    return !isDue(bytes) || hasRoom(bytes);
  }

  /** The retryable error of work that found the heap full, through its own fault or another's. */
  public static SpinecutException full() {
    return new SpinecutException(
        SpinecutException.Kind.OVERLOADED, FULL, "the heap is nearly full; try again later");
  }

  public static boolean isFull(SpinecutException error) {
    return error.code().equals(FULL);
  }

  /**
   * The error for a query that met {@link #full} and has since let go of its memory. If that made
   * plenty of room, the query is too large, and trying it again won't help.
   */
  public static SpinecutException blame() {
    return !hasRoom(CAPACITY / 3)
        ? full()
        : SpinecutException.invalid(
            "QUERY_OUT_OF_MEMORY",
            ("the query needs more memory than a heap of "
                    + (Runtime.getRuntime().maxMemory() >> 20))
                + " MB has; filter first, ask for fewer groups, rows or columns, or raise the heap");
  }

  /**
   * The same for work that ran on this thread alone. If it allocated little, something else filled
   * the heap, such as an ingest, and may have let go since.
   *
   * @param allocatedBefore what {@link #allocatedByThisThread} gave when it began
   */
  public static SpinecutException blame(long allocatedBefore) {
    return allocatedByThisThread() - allocatedBefore < CAPACITY / 4 ? full() : blame();
  }

  public static long allocatedByThisThread() {
    return ManagementFactory.getPlatformMXBean(ThreadMXBean.class).getCurrentThreadAllocatedBytes();
  }

  /** Where the old generation is only a part of the heap, the rest is a margin already. */
  private static long share(int percentOfOld, int percentOfHeap) {
    return Math.min(
        CAPACITY / 100 * percentOfOld, Runtime.getRuntime().maxMemory() / 100 * percentOfHeap);
  }

  /** Sampling needs no state that threads would share. */
  private static boolean isDue(long bytes) {
    return ThreadLocalRandom.current().nextInt(BYTES_PER_LOOK) < bytes;
  }

  private static boolean hasRoom(long bytes) {
    return OLD.getUsage().getUsed() + bytes <= COLLECT_AT || hasRoomOnceCollected(bytes);
  }

  private static synchronized boolean hasRoomOnceCollected(long bytes) {
    if (OLD.getUsage().getUsed() + bytes > LIMIT) {
      System.gc();
    }
    return OLD.getUsage().getUsed() + bytes <= LIMIT;
  }
}
