package io.spinecut.bench.tree;

import io.spinecut.bench.engine.Cpu;
import io.spinecut.bench.engine.Waits;
import java.util.Arrays;
import java.util.function.LongSupplier;

/** Times work that is quick enough to repeat, by the {@link Cpu} clock. */
final class Stopwatch {

  private static final int RUNS = 3;
  private static final int WARM_UP_MILLIS = 300;

  private Stopwatch() {}

  /** The median of three runs after a warm-up. The work must return the same checksum each time. */
  static long nanos(LongSupplier work) {
    double warm = Cpu.millis() + WARM_UP_MILLIS;
    long checksum;
    do {
      checksum = work.getAsLong();
    } while (Cpu.millis() < warm);
    double[] times = new double[RUNS];
    for (int run = 0; run < RUNS; run++) {
      double start = Cpu.millis();
      if (work.getAsLong() != checksum) {
        throw new IllegalStateException("a repeated run gave another result");
      }
      times[run] = Cpu.millis() - start;
    }
    return Math.round(1e6 * new Waits(Arrays.stream(times)).median());
  }
}
