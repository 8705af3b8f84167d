package io.spinecut.reference.workload;

import io.spinecut.synthetic.Fields;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;

/**
 * Q5 and Q6, which need totals over the finished children of every open item.
 *
 * <p>Only a level that has a finished child holds totals. The innermost such level is in fields,
 * and the others wait on the stack.
 */
final class SubtreeFolds {
  private static final int VARIANTS = 2000;

  private final Dialect dialect;
  private final SpillingStack stack;

  /** Items by how far the sum below them exceeds the sum above, clamped. */
  private final WeightHistogram margins = new WeightHistogram(1);

  /** The depth of the children that the three totals cover. */
  private long childDepth = -1;

  private long weights;
  private long bestWithoutThem;
  private long best;

  SubtreeFolds(Dialect dialect, SpillingStack stack) {
    this.dialect = dialect;
    this.stack = stack;
  }

  void close(long depth, int weight, long sumAbove) {
    long below = 0;
    long take = weight;
    long skip = 0;
    if (childDepth == depth + 1) {
      below = weights;
      take += bestWithoutThem;
      skip = best;
      best = stack.pop();
      bestWithoutThem = stack.pop();
      weights = stack.pop();
      childDepth -= stack.pop();
    }
    margins.add(0, Math.clamp(below - sumAbove, -Fields.MAX_WEIGHT, Fields.MAX_WEIGHT), 1);
    addChildren(depth, below + weight, skip, Math.max(take, skip));
  }

  private void addChildren(long depth, long theirWeights, long withoutThem, long theirBest) {
    if (childDepth != depth) {
      stack.push(depth - childDepth);
      stack.push(weights);
      stack.push(bestWithoutThem);
      stack.push(best);
      childDepth = depth;
      weights = 0;
      bestWithoutThem = 0;
      best = 0;
    }
    weights += theirWeights;
    bestWithoutThem += withoutThem;
    best += theirBest;
  }

  void save(LongConsumer out) {
    margins.save(out);
    LongStream.of(weights, bestWithoutThem, best).forEachOrdered(out);
  }

  void absorb(LongSupplier in) {
    margins.absorb(in);
    addChildren(1, in.getAsLong(), in.getAsLong(), in.getAsLong());
  }

  Family balance() {
    return Family.of(
        VARIANTS,
        variant ->
            "count(//%s[%s > %s%s])"
                .formatted(
                    dialect.anyItem(),
                    dialect.sumOver("descendant"),
                    dialect.sumOver("ancestor"),
                    plus(margin(variant))),
        variant -> Long.toString(margins.above(0, margin(variant))));
  }

  Family independentSet() {
    String functions =
        """
        declare function local:take($n) { $n/%1$s + sum($n/%2$s/local:skip(.)) };
        declare function local:skip($n) { sum($n/%2$s/max((local:take(.), local:skip(.)))) };
        """
            .formatted(dialect.weight(), dialect.children());
    String body =
        dialect.tops().isEmpty()
            ? "max((local:take(/*), local:skip(/*)))"
            : "sum(" + dialect.tops() + "/max((local:take(.), local:skip(.))))";
    return Family.of(
        VARIANTS,
        variant -> functions + body + plus(variant),
        variant -> Long.toString(best + variant));
  }

  /** 0, -1, 1, -2 and so on. */
  private static int margin(int variant) {
    return variant % 2 == 0 ? variant / 2 : -(variant + 1) / 2;
  }

  private static String plus(int constant) {
    return constant == 0 ? "" : (constant > 0 ? " + " : " - ") + Math.abs(constant);
  }
}
