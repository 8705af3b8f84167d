package io.spinecut.reference.workload.dump;

import java.util.function.IntFunction;

/** Rows of totals over the values above a threshold, which is {@code base} plus the variant. */
final class Thresholds implements Tally {
  private static final int WIDTH = Questions.VARIANTS;

  private final long base;
  private final int rows;
  private final Cells cells;
  private boolean cumulative;

  Thresholds(long base, int rows, IntFunction<Cells> kind) {
    this.base = base;
    this.rows = rows;
    this.cells = kind.apply(rows * WIDTH);
  }

  /** One row of sums. */
  Thresholds(long base) {
    this(base, 1, Cells::sums);
  }

  long base() {
    return base;
  }

  int rows() {
    return rows;
  }

  void count(long value) {
    add(0, value, 1);
  }

  void add(int row, long value, long amount) {
    if (value > base) {
      cells.add(row * WIDTH + (int) Math.min(value - base - 1, WIDTH - 1), amount);
    }
  }

  /** Nothing may be added afterwards. */
  synchronized long above(int row, int variant) {
    for (int cell = rows * WIDTH - 1; !cumulative && cell > 0; cell--) {
      if (cell % WIDTH > 0) {
        cells.add(cell - 1, cells.get(cell));
      }
    }
    cumulative = true;
    return cells.get(row * WIDTH + variant);
  }

  @Override
  public void absorb(Tally other) {
    cells.absorb(((Thresholds) other).cells);
  }
}
