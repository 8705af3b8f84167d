package io.spinecut.formats;

import java.lang.management.ManagementFactory;

/** Measures this process's heap. */
final class Heap {
  private Heap() {}

  /** The bytes that a collection leaves. */
  static long inUse() {
    ManagementFactory.getMemoryMXBean().gc();
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
  }
}
