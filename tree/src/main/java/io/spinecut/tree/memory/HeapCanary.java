package io.spinecut.tree.memory;

import java.lang.ref.SoftReference;
import org.jspecify.annotations.Nullable;

/**
 * Tells whether any thread of this process may have run out of heap, even if a library has hidden
 * the error. The JVM clears every soft reference before it throws that, so one that is still there
 * proves that no step was cut short.
 *
 * <p>It refers to a reserve, so the network's threads have room for a while after its death.
 */
public final class HeapCanary {
  private static final long MOST_RESERVE_BYTES = 32 << 20;

  private static volatile @Nullable SoftReference<Object> canary;
  private static volatile boolean killed;

  private HeapCanary() {}

  /**
   * Until this is called, only {@link #kill} counts. The JVM also clears a reference that goes
   * unused, so {@link #isDead} must be called often from now on.
   */
  public static void arm() {
    long reserve = Math.min(MOST_RESERVE_BYTES, Runtime.getRuntime().maxMemory() / 16);
    canary = new SoftReference<>(new byte[(int) reserve]);
  }

  /** For an error that has ended a thread. */
  public static void kill() {
    killed = true;
  }

  /** Stops work that holds much before it has taken the reserve too. */
  public static void check() {
    if (isDead()) {
      throw Heap.full(new OutOfMemoryError("the heap's reserve is spent"));
    }
  }

  /** Once true, it stays so. It allocates nothing. */
  public static boolean isDead() {
    SoftReference<Object> armed = canary;
    return killed || (armed != null && armed.get() == null);
  }
}
