package io.spinecut.tree.memory;

import java.lang.ref.SoftReference;
import org.jspecify.annotations.Nullable;

/**
 * Tells whether any thread of this process may have run out of heap, even if a library has hidden
 * the error. The JVM clears every soft reference before it throws that, so one that is still there
 * proves that no step was cut short.
 */
public final class HeapCanary {
  private static volatile @Nullable SoftReference<Object> canary;
  private static volatile boolean killed;

  private HeapCanary() {}

  /**
   * Until this is called, only {@link #kill} counts. The JVM also clears a reference that goes
   * unused, so {@link #isDead} must be called often from now on.
   */
  public static void arm() {
    canary = new SoftReference<>(new Object());
  }

  /** For an error that has ended a thread. */
  public static void kill() {
    killed = true;
  }

  /** Once true, it stays so. It allocates nothing. */
  public static boolean isDead() {
    SoftReference<Object> armed = canary;
    return killed || (armed != null && armed.get() == null);
  }
}
