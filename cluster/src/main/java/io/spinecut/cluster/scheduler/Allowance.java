package io.spinecut.cluster.scheduler;

import java.util.concurrent.Semaphore;

/**
 * A share of the heap, for which large transfers wait in turn. One that is larger than the whole
 * share goes alone.
 */
final class Allowance {
  private static final int UNIT_BYTES = 1 << 10;

  /** Close it once. */
  interface Held extends AutoCloseable {
    @Override
    void close();
  }

  private final int units;
  private final Semaphore free;

  Allowance(int partsOfHeap) {
    units = Math.clamp(Runtime.getRuntime().maxMemory() / partsOfHeap / UNIT_BYTES, 1, 1 << 30);
    free = new Semaphore(units, true);
  }

  Held take(long bytes) throws InterruptedException {
    int taken = Math.clamp(bytes / UNIT_BYTES, 1, units);
    free.acquire(taken);
    return () -> free.release(taken);
  }
}
