package io.spinecut.reference.workload;

import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/** Q1: items by their parent's name, their own name and their weight. */
final class ChildCounts implements Family {
  private static final int NAMES = 8;

  private final Dialect dialect;
  private final WeightHistogram counts = new WeightHistogram(NAMES * NAMES);

  ChildCounts(Dialect dialect) {
    this.dialect = dialect;
  }

  void add(int parentName, int name, int weight) {
    counts.add(parentName * NAMES + name, weight, 1);
  }

  @Override
  public int variants() {
    return 3 * 3 * 500;
  }

  @Override
  public String text(int variant) {
    return "count(//%s/%s%s)"
        .formatted(
            dialect.named(parentName(variant)),
            dialect.childrenNamed(name(variant)),
            dialect.heavierThan(threshold(variant)));
  }

  @Override
  public String answer(int variant) {
    return Long.toString(
        counts.above(parentName(variant) * NAMES + name(variant), threshold(variant)));
  }

  private static int parentName(int variant) {
    return variant % 3;
  }

  private static int name(int variant) {
    return (variant / 3 + 1) % 3;
  }

  private static int threshold(int variant) {
    return 500 - variant / 9;
  }

  void save(LongConsumer out) {
    counts.save(out);
  }

  void absorb(LongSupplier in) {
    counts.absorb(in);
  }
}
