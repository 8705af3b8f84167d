package io.spinecut.bench.tree;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.Arrays;
import java.util.function.LongSupplier;

/** Times work by this thread's CPU clock, which a busy host disturbs less than the wall clock. */
final class Stopwatch {
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
  private static final int RUNS = 3;
  private static final long WARM_UP_NANOS = 300_000_000;

  private Stopwatch() {}

  /** The median of three runs after a warm-up. The work must return the same checksum each time. */
  static long nanos(LongSupplier work) {
    long warm = THREADS.getCurrentThreadCpuTime() + WARM_UP_NANOS;
    long checksum;
    do {
      checksum = work.getAsLong();
    } while (THREADS.getCurrentThreadCpuTime() < warm);
    long[] times = new long[RUNS];
    for (int run = 0; run < RUNS; run++) {
      long start = THREADS.getCurrentThreadCpuTime();
      if (work.getAsLong() != checksum) {
        throw new IllegalStateException("a repeated run gave another result");
      }
      times[run] = THREADS.getCurrentThreadCpuTime() - start;
    }
    Arrays.sort(times);
    return times[RUNS / 2];
  }
}
