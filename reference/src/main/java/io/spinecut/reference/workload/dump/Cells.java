package io.spinecut.reference.workload.dump;

import java.util.Arrays;
import java.util.stream.LongStream;

/** A sum or a maximum for each key from 0 up. Other keys are left out. */
final class Cells implements Tally {
  /** The maximum of nothing. */
  static final long NONE = Long.MIN_VALUE;

  private final long[] values;
  private final boolean sums;

  private Cells(int keys, boolean sums) {
    this.values = new long[keys];
    this.sums = sums;
    Arrays.fill(values, sums ? 0 : NONE);
  }

  static Cells sums(int keys) {
    return new Cells(keys, true);
  }

  static Cells maxima(int keys) {
    return new Cells(keys, false);
  }

  void add(int key, long value) {
    if (key >= 0 && key < values.length) {
      values[key] = sums ? values[key] + value : Math.max(values[key], value);
    }
  }

  long get(int key) {
    return values[key];
  }

  LongStream values() {
    return Arrays.stream(values);
  }

  @Override
  public void absorb(Tally other) {
    for (int key = 0; key < values.length; key++) {
      add(key, ((Cells) other).values[key]);
    }
  }
}
