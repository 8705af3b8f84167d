package io.spinecut.bench.engine;

import java.util.Locale;
import java.util.stream.DoubleStream;

/** A sample of waits in milliseconds. A refusal is an infinite wait. */
public final class Waits {
  private final double[] sorted;

  public Waits(DoubleStream millis) {
    this.sorted = millis.sorted().toArray();
  }

  public int count() {
    return sorted.length;
  }

  /** By nearest rank, so it is a wait that somebody had. NaN for an empty sample. */
  public double percentile(int percent) {
    return count() == 0 ? Double.NaN : sorted[Math.ceilDiv(percent * count(), 100) - 1];
  }

  public double median() {
    return percentile(50);
  }

  public double worst() {
    return percentile(100);
  }

  public static String format(double millis) {
    if (Double.isNaN(millis)) {
      return "-";
    }
    return Double.isInfinite(millis) ? "∞" : String.format(Locale.ROOT, "%.1f", millis);
  }
}
