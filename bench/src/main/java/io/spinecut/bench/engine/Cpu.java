package io.spinecut.bench.engine;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;

/** This thread's CPU clock, which a busy host disturbs less than the wall clock. */
public final class Cpu {
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  private Cpu() {}

  public static double millis() {
    return THREADS.getCurrentThreadCpuTime() / 1e6;
  }
}
