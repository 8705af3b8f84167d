package io.spinecut.checker.model;

import java.math.BigInteger;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.ToLongBiFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * A query and the arithmetic that answers it. Most are sums of large random tails, so that a chunk
 * that is missing, counted twice or taken from another version changes the answer.
 */
public record Question(Kind kind, int threshold) {
  /**
   * In a template, N is a node's name, W its weight, C the path to its children, R the root and K
   * the threshold. L and M follow from that.
   */
  public enum Kind {
    FILTER("sum(//N[W > K]/t)"),
    UNDER_ANCESTOR("sum(//N[W > K]//N/t)"),
    HEAVIEST_PATH("max(//N/sum(ancestor-or-self::N[W > K]/t))"),
    UP_AND_DOWN("sum(//N[sum(descendant::N/W) > sum(ancestor::N/W) + K]/t)"),
    UP_THEN_DOWN("sum(//N/count(ancestor::N[sum(descendant::N/W) > K]))"),
    AFTER_SIBLING("sum(//N[preceding-sibling::N[W > K] or following::N[1]/W > K]/t)"),
    PATTERN("sum(//N[W > K][matches(t, '^[1-4].*7.?$')]/t)"),
    DISTINCT("count(distinct-values(//N[W > K]/number(t)))"),
    INDEPENDENT_SET(
        "declare function local:take($n) { $n/t + K + sum($n/C/local:skip(.)) };"
            + " declare function local:skip($n) { sum($n/C/max((local:take(.), local:skip(.)))) };"
            + " max((local:take(R), local:skip(R)))"),
    /** Depends on the order of children: the first is added, and the others are subtracted. */
    BALANCE(
        "declare function local:f($n) { $n/t + K + sum(for $c in $n/C return"
            + " if ($c/preceding-sibling::N) then -local:f($c) else local:f($c)) }; local:f(R)"),
    /** Looks keys up in a set that may be too large to send to every worker. */
    LOOK_UP("sum(//N[t mod 20000 = //N[W > K]/(t mod 30000)]/t)"),
    /** Two groupings, of which the second takes the first's groups. */
    DISTINCT_BY_GROUP(
        "sum(for $x in //N[W > K] group by $g := $x/t mod 3000"
            + " return $g * count(distinct-values($x/W)))"),
    MEDIANS("sum(for $x in //N[W > K] group by $g := $x/t mod 2000 return 2 * median($x/t))"),
    /** Totals both sides by key, and lists no pair. */
    JOIN_TOTAL(
        "sum(for $a in //N[W > K], $b in //N where $a/t mod 20000 = $b/t mod 30000 return $a/t - $b/t * $a/W)"),
    /** Lists the pairs. */
    JOIN_PAIRS(
        "sum(for $a in //N[W > K], $b in //N where $a/t mod 20000 = $b/t mod 30000 and $a/W < $b/W return $a/t + $b/t)"),
    OUTER_JOIN(
        "sum(for $a in //N[W > K] let $b := //N[t mod 30000 = $a/t mod 20000] return max(($a/t, $b/t)))"),
    /** All of its literals change with the threshold, and now and then some are equal, 0 or 1. */
    LITERALS("sum(//N[W > K][W != L][not(contains(t, 'L'))]/(t * M + L))"),
    /** One text for every threshold, which its {@link Question#parameters} then carry. */
    PARAMETERS(
        "declare variable $least external; declare variable $digits external;"
            + " declare variable $keys external;"
            + " sum(//N[W > $least][not(contains(t, $digits))][t mod 50000 = $keys]/t)"),
    /** This one and the rest read {@link Fields}. */
    TYPED_KEYS("count(distinct-values(//N[W > K]/v))"),
    QUOTED_NUMBERS("count(distinct-values(//N[W > K]/q/number(.))) + 1000 * sum(//N[W > K]/q)"),
    LONG_IDS("sum(//N[W > K][id > 3000000000000000000]/id) mod 1000000007"),
    WORD("sum(//N[W > K][contains(note, 'topic17')]/t)");

    private final String template;

    Kind(String template) {
      this.template = template;
    }
  }

  public static Question draw(Random random) {
    return draw(Kind.values()[random.nextInt(Kind.values().length)], random);
  }

  /** One that has work for the workers even if the document has no {@link Fields}. */
  public static Question drawWithoutFields(Random random) {
    return draw(Kind.values()[random.nextInt(Kind.TYPED_KEYS.ordinal())], random);
  }

  public static Question draw(Kind kind, Random random) {
    return new Question(kind, random.nextInt(-100, 90));
  }

  public String text(boolean json) {
    return fill(kind.template, json, threshold);
  }

  /** The values of its external variables. */
  public Map<String, Object> parameters() {
    return kind == Kind.PARAMETERS
        ? Map.of("least", threshold, "digits", "" + second(threshold), "keys", keys())
        : Map.of();
  }

  /** Few enough to be a literal, or a set on the workers, or too many for one catalog write. */
  private List<Long> keys() {
    long step = third(threshold) == 0 ? 3 : third(threshold) < 4 ? 29 : 61;
    return LongStream.iterate(second(threshold), key -> key < 50_000, key -> key + step)
        .boxed()
        .toList();
  }

  static String fill(String template, boolean json, int threshold) {
    return template
        .replace("R", json ? "/json/_[w]" : "/n")
        .replace("C", json ? "k/_" : "n")
        .replace("N", json ? "_" : "n")
        .replace("W", json ? "w" : "@w")
        .replace("L", Integer.toString(second(threshold)))
        .replace("M", Integer.toString(third(threshold)))
        .replace("K", Integer.toString(threshold));
  }

  private static int second(int threshold) {
    return Math.floorMod(threshold, 23);
  }

  private static int third(int threshold) {
    return Math.floorMod(threshold, 7);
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
          case AFTER_SIBLING -> sum(keep(tail, besideHeavy(tree, heavy)));
          case PATTERN -> sum(keep(tail, heavy.and(node -> fitsPattern(tail[node]))));
          case DISTINCT ->
              IntStream.range(0, tail.length)
                  .filter(heavy)
                  .mapToLong(node -> tail[node])
                  .distinct()
                  .count();
          case INDEPENDENT_SET -> independentSet(tree);
          case BALANCE -> balance(tree);
          case LOOK_UP -> {
            Set<Long> keys = tree.groups(heavy, 30_000).keySet();
            yield sum(keep(tail, node -> keys.contains(tail[node] % 20_000)));
          }
          case DISTINCT_BY_GROUP ->
              tree.groups(heavy, 3_000).entrySet().stream()
                  .mapToLong(
                      group -> group.getKey() * sorted(weight, group.getValue()).distinct().count())
                  .sum();
          case MEDIANS ->
              tree.groups(heavy, 2_000).values().stream()
                  .map(nodes -> sorted(tail, nodes).toArray())
                  .mapToLong(tails -> tails[(tails.length - 1) / 2] + tails[tails.length / 2])
                  .sum();
          case JOIN_TOTAL ->
              join(
                  tree,
                  heavy,
                  (a, matches) -> matches.mapToLong(b -> tail[a] - tail[b] * weight[a]).sum());
          case JOIN_PAIRS ->
              join(
                  tree,
                  heavy,
                  (a, matches) ->
                      matches
                          .filter(b -> tree.isLighter(a, b))
                          .mapToLong(b -> tail[a] + tail[b])
                          .sum());
          case OUTER_JOIN ->
              join(
                  tree,
                  heavy,
                  (a, matches) -> matches.mapToLong(b -> tail[b]).reduce(tail[a], Math::max));
          case LITERALS ->
              IntStream.range(0, tail.length)
                  .filter(heavy.and(node -> weight[node] != second(threshold)))
                  .filter(node -> lacksDigits(tail[node]))
                  .mapToLong(node -> tail[node] * third(threshold) + second(threshold))
                  .sum();
          case PARAMETERS -> {
            Set<Long> keys = Set.copyOf(keys());
            IntPredicate listed = node -> keys.contains(tail[node] % 50_000);
            yield sum(keep(tail, heavy.and(listed).and(node -> lacksDigits(tail[node]))));
          }
          case TYPED_KEYS ->
              tree.keys(heavy).filter(key -> key.type() != Fields.Type.NULL).distinct().count();
          case QUOTED_NUMBERS -> {
            long[] numbers =
                tree.quantities(heavy)
                    .mapToLong(written -> Long.parseLong(written.replace("\"", "")))
                    .toArray();
            yield Arrays.stream(numbers).distinct().count() + 1_000 * sum(numbers);
          }
          case LONG_IDS ->
              tree.fields(heavy)
                  .filter(fields -> fields.id() > 3_000_000_000_000_000_000L)
                  .map(fields -> BigInteger.valueOf(fields.id()))
                  .reduce(BigInteger.ZERO, BigInteger::add)
                  .mod(BigInteger.valueOf(1_000_000_007))
                  .longValueExact();
          case WORD ->
              tree.fields(heavy)
                  .filter(fields -> fields.note().contains("topic17"))
                  .mapToLong(Fields::tail)
                  .sum();
        };
    return Long.toString(answer);
  }

  /**
   * The nodes with a heavy earlier sibling, or whose subtree is directly followed by a heavy node.
   */
  private static IntPredicate besideHeavy(Tree tree, IntPredicate heavy) {
    int size = tree.parent.length;
    long[] descendants = tree.descendants();
    boolean[] hasHeavyChild = new boolean[size];
    boolean[] found = new boolean[size];
    for (int node = 1; node < size; node++) {
      int next = node + 1 + (int) descendants[node];
      found[node] = hasHeavyChild[tree.parent[node]] || (next < size && heavy.test(next));
      hasHeavyChild[tree.parent[node]] |= heavy.test(node);
    }
    return node -> found[node];
  }

  /** The sum of what each of some nodes gives with its matches. */
  private static long join(
      Tree tree, IntPredicate nodes, ToLongBiFunction<Integer, Stream<Integer>> share) {
    Map<Long, List<Integer>> byKey = tree.groups(_ -> true, 30_000);
    return IntStream.range(0, tree.tail.length)
        .filter(nodes)
        .mapToLong(node ->
            share.applyAsLong(
                node, byKey.getOrDefault(tree.tail[node] % 20_000, List.of()).stream()))
        .sum();
  }

  private boolean lacksDigits(long tail) {
    return !Long.toString(tail).contains("" + second(threshold));
  }

  private static boolean fitsPattern(long tail) {
    return Long.toString(tail).charAt(0) <= '4'
        && ((tail >= 10 && tail % 10 == 7) || (tail >= 100 && tail / 10 % 10 == 7));
  }

  private long independentSet(Tree tree) {
    long[] taken = Arrays.stream(tree.tail).map(tail -> tail + threshold).toArray();
    long[] skipped = new long[taken.length];
    for (int node = taken.length - 1; node > 0; node--) {
      taken[tree.parent[node]] += skipped[node];
      skipped[tree.parent[node]] += Math.max(taken[node], skipped[node]);
    }
    return Math.max(taken[0], skipped[0]);
  }

  private long balance(Tree tree) {
    long[] values = Arrays.stream(tree.tail).map(tail -> tail + threshold).toArray();
    for (int node = values.length - 1; node > 0; node--) {
      int parent = tree.parent[node];
      values[parent] += node == parent + 1 ? values[node] : -values[node];
    }
    return values[0];
  }

  private static LongStream sorted(long[] values, List<Integer> nodes) {
    return nodes.stream().mapToLong(node -> values[node]).sorted();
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
