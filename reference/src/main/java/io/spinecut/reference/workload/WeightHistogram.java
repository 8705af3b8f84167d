package io.spinecut.reference.workload;

import io.spinecut.synthetic.Fields;
import java.util.Arrays;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/**
 * Rows of totals by weight, which answer "how much lies above this threshold" for any threshold.
 */
final class WeightHistogram {
  /** Less than any weight. */
  static final int NONE = -Fields.MAX_WEIGHT - 1;

  private static final int WIDTH = Fields.MAX_WEIGHT - NONE + 1;

  private final long[] totals;

  WeightHistogram(int rows) {
    totals = new long[rows * WIDTH];
  }

  void add(int row, int weight, long amount) {
    totals[row * WIDTH + weight - NONE] += amount;
  }

  long at(int row, int weight) {
    return totals[row * WIDTH + weight - NONE];
  }

  long above(int row, int threshold) {
    long total = 0;
    for (int weight = threshold + 1; weight <= Fields.MAX_WEIGHT; weight++) {
      total += totals[row * WIDTH + weight - NONE];
    }
    return total;
  }

  void save(LongConsumer out) {
    Arrays.stream(totals).forEachOrdered(out);
  }

  void absorb(LongSupplier in) {
    Arrays.setAll(totals, slot -> totals[slot] + in.getAsLong());
  }
}
