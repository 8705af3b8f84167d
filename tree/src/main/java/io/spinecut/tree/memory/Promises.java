package io.spinecut.tree.memory;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The room that threads have been granted and have not yet used. Without it, several would each
 * find room for one large array, and the last would not get its own.
 */
final class Promises {
  /** A thread that has not used its room by now asked for too much. */
  private static final long LIFE_NANOS = 2_000_000_000;

  private record Promise(long bytes, long allocatedBefore, long madeNanos) {}

  private final Map<Long, Promise> byThread = new ConcurrentHashMap<>();

  /** Replaces this thread's last promise. */
  void make(long bytes) {
    long thread = Thread.currentThread().threadId();
    byThread.put(thread, new Promise(bytes, allocatedBy(thread), System.nanoTime()));
  }

  void release() {
    if (!byThread.isEmpty()) {
      byThread.remove(Thread.currentThread().threadId());
    }
  }

  long toOtherThreads() {
    long now = System.nanoTime();
    byThread.values().removeIf(promise -> now - promise.madeNanos > LIFE_NANOS);
    long bytes = 0;
    for (var each : byThread.entrySet()) {
      if (each.getKey() != Thread.currentThread().threadId()) {
        long used = Math.max(0, allocatedBy(each.getKey()) - each.getValue().allocatedBefore);
        bytes += Math.max(0, each.getValue().bytes - used);
      }
    }
    return bytes;
  }

  /** A count that only rises. For a virtual thread it stands still. */
  static long allocatedBy(long thread) {
    return ((ThreadMXBean) ManagementFactory.getThreadMXBean()).getThreadAllocatedBytes(thread);
  }
}
