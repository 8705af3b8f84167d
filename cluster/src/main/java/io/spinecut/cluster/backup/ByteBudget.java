package io.spinecut.cluster.backup;

import io.spinecut.cluster.storage.Concurrency;
import java.util.concurrent.Semaphore;

/** Bounds the heap that the files in transit take. One that is larger than all of it goes alone. */
final class ByteBudget {
  /** Reading a file from a worker takes twice its length. */
  private static final int BYTES = Math.clamp(Runtime.getRuntime().maxMemory() / 16, 1, 256 << 20);

  private final Semaphore free = new Semaphore(BYTES, true);

  void spend(long bytes, Runnable work) {
    int share = Math.clamp(bytes, 1, BYTES);
    try {
      free.acquire(share);
    } catch (InterruptedException e) {
      throw Concurrency.interrupted();
    }
    try {
      work.run();
    } finally {
      free.release(share);
    }
  }
}
