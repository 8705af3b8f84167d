package io.spinecut.reference.workload;

import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/** Q2: items by their name, and by the weight of their heaviest ancestor called a, and called b. */
final class CountsUnderAncestors implements Family {
  private static final int NAMES = 8;

  private final Dialect dialect;
  private final WeightHistogram counts = new WeightHistogram(2 * NAMES);

  /** For each ancestor name, the open items that are heavier than all such items above them. */
  private final Staircase[] records = {
    new Staircase(WeightHistogram.NONE), new Staircase(WeightHistogram.NONE)
  };

  CountsUnderAncestors(Dialect dialect) {
    this.dialect = dialect;
  }

  void open(long depth, int name, int weight) {
    for (int ancestor = 0; ancestor < records.length; ancestor++) {
      Staircase heaviest = records[ancestor];
      counts.add(ancestor * NAMES + name, heaviest.weight(), 1);
      if (weight > heaviest.weight() && name == ancestor) {
        heaviest.push(depth, weight);
      }
    }
  }

  void close(long depth) {
    for (Staircase heaviest : records) {
      if (heaviest.depth() == depth) {
        heaviest.pop();
      }
    }
  }

  @Override
  public int variants() {
    return 2 * 3 * 400;
  }

  @Override
  public String text(int variant) {
    return "count(//%s%s//%s)"
        .formatted(
            dialect.named(variant % 2),
            dialect.heavierThan(threshold(variant)),
            dialect.named(name(variant)));
  }

  @Override
  public String answer(int variant) {
    return Long.toString(counts.above(variant % 2 * NAMES + name(variant), threshold(variant)));
  }

  private static int name(int variant) {
    return (variant / 2 + 1) % 3;
  }

  private static int threshold(int variant) {
    return 600 + (300 + variant / 6) % 400;
  }

  void save(LongConsumer out) {
    counts.save(out);
  }

  void absorb(LongSupplier in) {
    counts.absorb(in);
  }
}
