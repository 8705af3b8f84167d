package io.spinecut.reference.workload;

import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/**
 * Q4: items by their name, and by the weight of their heaviest descendant called c, and called d.
 */
final class CountsOverDescendants implements Family {
  private static final int NAMES = 8;
  private static final int FIRST_SOUGHT = 2;
  private static final int LEAST_THRESHOLD = 800;

  private final Dialect dialect;
  private final WeightHistogram counts = new WeightHistogram(2 * NAMES);

  /** An entry says that every open item above its depth has a descendant of its weight. */
  private final Staircase[] found = {
    new Staircase(Integer.MAX_VALUE), new Staircase(Integer.MAX_VALUE)
  };

  CountsOverDescendants(Dialect dialect) {
    this.dialect = dialect;
  }

  void open(long depth, int name, int weight) {
    int sought = name - FIRST_SOUGHT;
    if (weight > LEAST_THRESHOLD && sought >= 0 && sought < found.length) {
      note(found[sought], depth, weight);
    }
  }

  /** An item with children ends. */
  void close(long depth, int name) {
    for (int sought = 0; sought < found.length; sought++) {
      Staircase stairs = found[sought];
      if (stairs.depth() > depth) {
        int weight = stairs.weight();
        counts.add(sought * NAMES + name, weight, 1);
        stairs.pop();
        note(stairs, depth, weight);
      }
    }
  }

  private static void note(Staircase stairs, long depth, int weight) {
    while (stairs.weight() <= weight) {
      stairs.pop();
    }
    if (stairs.depth() < depth) {
      stairs.push(depth, weight);
    }
  }

  @Override
  public int variants() {
    return 3 * 2 * 200;
  }

  @Override
  public String text(int variant) {
    return "count(//%s[.//%s%s])"
        .formatted(
            dialect.named(variant % 3),
            dialect.named(FIRST_SOUGHT + variant / 3 % 2),
            dialect.heavierThan(threshold(variant)));
  }

  @Override
  public String answer(int variant) {
    return Long.toString(counts.above(variant / 3 % 2 * NAMES + variant % 3, threshold(variant)));
  }

  private static int threshold(int variant) {
    return LEAST_THRESHOLD + Math.floorMod(190 - variant / 6, 200);
  }

  void save(LongConsumer out) {
    counts.save(out);
    for (Staircase stairs : found) {
      out.accept(stairs.depth() > 0 ? stairs.weight() : WeightHistogram.NONE);
    }
  }

  void absorb(LongSupplier in) {
    counts.absorb(in);
    for (Staircase stairs : found) {
      note(stairs, 1, (int) in.getAsLong());
    }
  }
}
