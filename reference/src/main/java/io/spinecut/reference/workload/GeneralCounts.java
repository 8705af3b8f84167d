package io.spinecut.reference.workload;

import java.util.Map;

/** Counts that need the general operators: a walk, and a set of values for each item. */
final class GeneralCounts {
  private static final int A = 0;
  private static final int B = 1;
  private static final int B_BY_SECOND_PRECEDING_A = 0;
  private static final int LIKE_AN_ANCESTOR = 1;

  /** An item called a, by how many such start before it. */
  private record Ended(long rank, int weight) {}

  private final Dialect dialect;
  private final WeightHistogram counts = new WeightHistogram(2);
  private final WeightHistogram openItems = new WeightHistogram(1);

  /** The ranks of the open items called a. */
  private final SpillingStack openAs;

  private long as;

  /** Of the items called a that have ended, the two that started last. */
  private Ended nearest = new Ended(-1, WeightHistogram.NONE);

  private Ended second = nearest;

  GeneralCounts(Dialect dialect, SpillingStack stack) {
    this.dialect = dialect;
    this.openAs = stack;
  }

  void open(int name, int weight) {
    counts.add(LIKE_AN_ANCESTOR, weight, Math.min(openItems.at(0, weight), 1));
    openItems.add(0, weight, 1);
    if (name == A) {
      openAs.push(as++);
    } else if (name == B) {
      counts.add(B_BY_SECOND_PRECEDING_A, second.weight, 1);
    }
  }

  void close(int name, int weight) {
    openItems.add(0, weight, -1);
    if (name == A) {
      Ended item = new Ended(openAs.pop(), weight);
      if (item.rank > nearest.rank) {
        second = nearest;
        nearest = item;
      } else if (item.rank > second.rank) {
        second = item;
      }
    }
  }

  Map<QueryClass, Family> families() {
    String weight = dialect.weight();
    return Map.of(
        QueryClass.SECOND_PRECEDING,
        AxisCounts.family(
            above ->
                "//%s[preceding::%s[2]/%s > %d]"
                    .formatted(dialect.named(B), dialect.named(A), weight, above),
            above -> counts.above(B_BY_SECOND_PRECEDING_A, above)),
        QueryClass.ANCESTOR_VALUES,
        AxisCounts.family(
            above ->
                "//%s%s[%s = ancestor::%1$s/%3$s]"
                    .formatted(dialect.holder(), dialect.heavierThan(above), weight),
            above -> counts.above(LIKE_AN_ANCESTOR, above)));
  }
}
