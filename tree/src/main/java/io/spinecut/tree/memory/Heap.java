package io.spinecut.tree.memory;

import io.spinecut.tree.error.SpinecutException;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryType;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;

/**
 * Stops a query before the heap runs out, which would end the process. Whatever grows with the
 * query or the data announces its growth here first, and is refused if the heap really is nearly
 * full. Nothing is given back, so a rough figure will do. A large one is held for its thread until
 * that has allocated as much.
 */
public final class Heap {
  private static final String FULL = "OUT_OF_MEMORY";
  private static final String NEARLY_FULL = "the heap is nearly full; try again later";
  private static final String TOO_LARGE = "QUERY_OUT_OF_MEMORY";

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

  /** The most that both generations may hold, garbage included, beside a large array. */
  private static final long COLLECT_ALL_AT = Runtime.getRuntime().maxMemory() / 100 * 83;

  /** Whether each generation has a fixed part of the heap. If not, large arrays are born old. */
  private static final boolean IS_SPLIT = CAPACITY < Runtime.getRuntime().maxMemory();

  private static final long LARGE_BYTES = Math.max(BYTES_PER_LOOK, CAPACITY / 256);

  private static final Promises PROMISES = new Promises();

  /** What this thread was last refused. */
  private static final ThreadLocal<Long> WANTED = ThreadLocal.withInitial(() -> 0L);

  private Heap() {}

  /** Announces about this many more bytes, and throws {@link #full} if there is no room. */
  public static void expect(long bytes) {
    expect(bytes, bytes);
  }

  /** The same for an array that may be copied as it grows, and then needs {@code room} at once. */
  public static void expect(long bytes, long room) {
    if (isDue(bytes) && !reserve(room) && !(emptiesCaches() && reserve(room))) {
      WANTED.set(room);
      throw full();
    }
  }

  /** Announces a new array, and makes it. */
  public static byte[] bytes(int length) {
    expect(length);
    return new byte[length];
  }

  /**
   * Does some work, and then frees what room it announced and didn't use. If it runs out of heap
   * all the same, this throws {@link #full}, with that error as its cause.
   */
  public static <T> T within(Supplier<T> work) {
    try {
      return work.get();
    } catch (OutOfMemoryError e) {
      WANTED.set(CAPACITY);
      throw full(e);
    } finally {
      PROMISES.release();
    }
  }

  /** Like {@link #expect}, for a caller that decides for itself which query to stop. */
  public static boolean admits(long bytes) {
    return !isDue(bytes) || hasRoom(bytes) || (emptiesCaches() && hasRoom(bytes));
  }

  /** Returns whether that is worth another collection. */
  private static boolean emptiesCaches() {
    return MemoryPool.PROCESS.emptyCaches() >= LARGE_BYTES;
  }

  /** The retryable error of work that found the heap full, through its own fault or another's. */
  public static SpinecutException full() {
    return new SpinecutException(SpinecutException.Kind.OVERLOADED, FULL, NEARLY_FULL);
  }

  static SpinecutException full(OutOfMemoryError cause) {
    return new SpinecutException(SpinecutException.Kind.OVERLOADED, FULL, NEARLY_FULL, cause);
  }

  public static boolean isFull(SpinecutException error) {
    return error.code().equals(FULL);
  }

  public static boolean isTooLarge(SpinecutException error) {
    return error.code().equals(TOO_LARGE);
  }

  /**
   * The error for a query that met {@link #full} and has since let go of its memory. If that made
   * plenty of room, the query is too large, and trying it again won't help.
   */
  public static SpinecutException blame() {
    return hasRoom(CAPACITY / 3) ? tooLarge() : full();
  }

  /** The final error of a query that needs more than this heap can give. */
  public static SpinecutException tooLarge() {
    return SpinecutException.invalid(
        TOO_LARGE,
        ("the query needs more memory than a heap of " + (Runtime.getRuntime().maxMemory() >> 20))
            + " MB has; filter first, ask for fewer groups, rows or columns, or raise the heap");
  }

  /**
   * The same for work that ran on this thread alone. If it allocated and asked for little,
   * something else filled the heap, such as an ingest, and may have let go since.
   *
   * @param allocatedBefore what {@link #allocatedByThisThread} gave when it began
   */
  public static SpinecutException blame(long allocatedBefore) {
    long own = allocatedByThisThread() - allocatedBefore + WANTED.get();
    WANTED.remove();
    return own < CAPACITY / 4 ? full() : blame();
  }

  public static long allocatedByThisThread() {
    return Promises.allocatedBy(Thread.currentThread().threadId());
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

  private static boolean reserve(long bytes) {
    return bytes < LARGE_BYTES ? hasRoom(bytes) : reserveLarge(bytes);
  }

  /** Live young objects count too: a large array has to fit whole into one generation. */
  private static synchronized boolean reserveLarge(long bytes) {
    if (bytes > LIMIT) {
      return false;
    }
    long needed = bytes + PROMISES.toOtherThreads();
    long allLimit = bytes > CAPACITY / 4 ? COLLECT_AT : COLLECT_ALL_AT;
    if (OLD.getUsage().getUsed() + needed > COLLECT_AT
        || (IS_SPLIT && used() + needed > allLimit)) {
      System.gc();
      if (used() + bytes + PROMISES.toOtherThreads() > LIMIT) {
        return false;
      }
    }
    PROMISES.make(bytes);
    return true;
  }

  private static long used() {
    return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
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
