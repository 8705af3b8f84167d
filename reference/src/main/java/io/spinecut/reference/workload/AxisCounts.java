package io.spinecut.reference.workload;

import io.spinecut.synthetic.Fields;
import java.util.Arrays;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;

/** Counts along the other axes, by position and by aggregates. Each varies one threshold. */
final class AxisCounts {
  private static final int A = 0;
  private static final int B = 1;
  private static final int C = 2;
  private static final int VARIANTS = 800;

  /** What is counted by weight. */
  private enum Row {
    B_AFTER_SIBLING_A,
    SECOND_OR_LAST,
    B_BY_NEAREST_A,
    IN_SET,
    EVERY_A,
    BY_SUM_OF_CHILDREN
  }

  private final Dialect dialect;
  private final WeightHistogram counts = new WeightHistogram(Row.values().length);

  /** The weights of the open items called a, but for the innermost. */
  private final SpillingStack outerAs;

  private int nearestA = WeightHistogram.NONE;
  private long bs;
  private long weightOfBs;

  /** By weight, how many items called b had started when the first such a ended. */
  private final long[] bsBefore = new long[2 * Fields.MAX_WEIGHT + 1];

  AxisCounts(Dialect dialect, SpillingStack stack) {
    this.dialect = dialect;
    this.outerAs = stack;
    Arrays.fill(bsBefore, Long.MAX_VALUE);
  }

  void open(int name, int weight, int parentName) {
    if ((parentName == A || name == B) && name != C) {
      count(Row.IN_SET, weight);
    }
    if (name == A) {
      count(Row.EVERY_A, weight);
      outerAs.push(nearestA);
      nearestA = weight;
    } else if (name == B) {
      count(Row.B_BY_NEAREST_A, nearestA);
      bs++;
      weightOfBs += weight;
    }
  }

  void close(Children.Item item, Children children, Children earlierSiblings) {
    if (item.name() == A) {
      nearestA = (int) outerAs.pop();
      int slot = item.weight() + Fields.MAX_WEIGHT;
      bsBefore[slot] = Math.min(bsBefore[slot], bs);
    } else if (item.name() == B && (earlierSiblings.names >> A & 1) != 0) {
      count(Row.B_AFTER_SIBLING_A, item.weight());
    }
    if (earlierSiblings.count == 1) {
      count(Row.SECOND_OR_LAST, item.weight());
    }
    if (children.count > 0 && children.count != 2) {
      count(Row.SECOND_OR_LAST, children.lastWeight);
    }
    count(Row.BY_SUM_OF_CHILDREN, children.weights);
  }

  private void count(Row row, long weight) {
    counts.add(row.ordinal(), Math.clamp(weight, WeightHistogram.NONE, Fields.MAX_WEIGHT), 1);
  }

  Map<QueryClass, Family> families() {
    String item = dialect.anyItem();
    String a = dialect.named(A);
    String b = dialect.named(B);
    String weight = dialect.weight();
    String children = dialect.children();
    return Map.of(
        QueryClass.SIBLING,
        counting(
            Row.B_AFTER_SIBLING_A,
            "//%s/%s/following-sibling::%s".formatted(item, dialect.childrenNamed(A), b)),
        QueryClass.FOLLOWING,
        family(
            above -> "//%s%s/following::%s".formatted(a, dialect.heavierThan(above), b),
            this::following),
        QueryClass.POSITION,
        counting(
            Row.SECOND_OR_LAST,
            "//%s/%s[position() = 2 or position() = last()]".formatted(item, children)),
        QueryClass.NEAREST_ANCESTOR,
        family(
            above -> "//%s[ancestor::%s[1]/%s > %d]".formatted(b, a, weight, above),
            above -> above(Row.B_BY_NEAREST_A, above)),
        QueryClass.SET_OPERATIONS,
        counting(
            Row.IN_SET,
            "((//%s/%s | //%s) except //%s) intersect //%s"
                .formatted(a, children, b, dialect.named(C), item)),
        QueryClass.DOCUMENT_AGGREGATE,
        family(
            above -> "//%s[%s > avg(//%s/%s) + %d]".formatted(a, weight, b, weight, above),
            above -> bs == 0 ? 0 : above(Row.EVERY_A, (int) Math.floorDiv(weightOfBs, bs) + above)),
        QueryClass.CHILD_AGGREGATE,
        family(
            above -> "//%s[sum(%s/%s) > %d]".formatted(item, children, weight, above),
            above -> above(Row.BY_SUM_OF_CHILDREN, above)));
  }

  private Family counting(Row row, String path) {
    return family(above -> path + dialect.heavierThan(above), above -> above(row, above));
  }

  private long above(Row row, int threshold) {
    return counts.above(row.ordinal(), threshold);
  }

  private long following(int threshold) {
    long before =
        IntStream.rangeClosed(threshold + 1, Fields.MAX_WEIGHT)
            .mapToLong(weight -> bsBefore[weight + Fields.MAX_WEIGHT])
            .reduce(bs, Math::min);
    return bs - before;
  }

  /** Counts of a path, each with its own threshold. */
  static Family family(IntFunction<String> path, IntToLongFunction count) {
    return Family.of(
        VARIANTS,
        variant -> "count(" + path.apply(threshold(variant)) + ")",
        variant -> Long.toString(count.applyAsLong(threshold(variant))));
  }

  /** From 100 to 899, starting at 500. */
  private static int threshold(int variant) {
    return 100 + (variant + 400) % VARIANTS;
  }
}
