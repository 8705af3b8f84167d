package io.spinecut.checker.model;

import java.util.Arrays;
import java.util.Random;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * A query and the arithmetic that answers it. Most are sums of large random tails, so that a chunk
 * that is missing, counted twice or taken from another version changes the answer.
 */
public record Question(Kind kind, int threshold) {
  /** In a template, N is a node's name, W its weight and K the threshold. */
  public enum Kind {
    FILTER("sum(//N[W > K]/t)"),
    UNDER_ANCESTOR("sum(//N[W > K]//N/t)"),
    HEAVIEST_PATH("max(//N/sum(ancestor-or-self::N[W > K]/t))"),
    UP_AND_DOWN("sum(//N[sum(descendant::N/W) > sum(ancestor::N/W) + K]/t)"),
    UP_THEN_DOWN("sum(//N/count(ancestor::N[sum(descendant::N/W) > K]))");

    private final String template;

    Kind(String template) {
      this.template = template;
    }
  }

  public static Question draw(Random random) {
    return new Question(
        Kind.values()[random.nextInt(Kind.values().length)], random.nextInt(-100, 90));
  }

  public String text(boolean json) {
    return fill(kind.template, json, threshold);
  }

  static String fill(String template, boolean json, int threshold) {
    return template
        .replace("N", json ? "_" : "n")
        .replace("W", json ? "w" : "@w")
        .replace("K", Integer.toString(threshold));
  }

  public String answer(Tree tree) {
    long[] weight = tree.weight;
    long[] tail = tree.tail;
    IntPredicate heavy = node -> weight[node] > threshold;
    long answer =
        switch (kind) {
          case FILTER -> sum(keep(tail, heavy));
          case UNDER_ANCESTOR -> {
            long[] heavyAbove = tree.above(keep(tail, heavy));
            yield sum(keep(tail, node -> heavyAbove[node] > 0));
          }
          case HEAVIEST_PATH -> {
            long[] own = keep(tail, heavy);
            long[] above = tree.above(own);
            yield IntStream.range(0, own.length)
                .mapToLong(node -> own[node] + above[node])
                .max()
                .orElseThrow();
          }
          case UP_AND_DOWN -> {
            long[] above = tree.above(weight);
            long[] below = tree.below(weight);
            yield sum(keep(tail, node -> below[node] > above[node] + threshold));
          }
          case UP_THEN_DOWN ->
              sum(
                  tree.above(
                      Arrays.stream(tree.below(weight))
                          .map(below -> below > threshold ? 1 : 0)
                          .toArray()));
        };
    return Long.toString(answer);
  }

  private static long[] keep(long[] values, IntPredicate kept) {
    long[] result = new long[values.length];
    Arrays.setAll(result, node -> kept.test(node) ? values[node] : 0);
    return result;
  }

  private static long sum(long[] values) {
    return Arrays.stream(values).sum();
  }
}
