package io.spinecut.checker.model;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A document as arrays in preorder. Each node has a weight, written before its children, and a
 * tail, written after them.
 */
public final class Tree {
  final int[] parent;
  final long[] weight;
  final long[] tail;
  private final Recipe recipe;

  public Tree(Recipe recipe) {
    this.recipe = recipe;
    Random random = new Random(recipe.seed());
    int size = recipe.nodes();
    parent = new int[size];
    weight = random.longs(size, -100, 101).toArray();
    tail = random.longs(size, 1, 1_000_000).toArray();
    int[] path = new int[size];
    int depth = 0;
    parent[0] = -1;
    for (int node = 1; node < size; node++) {
      int closed =
          switch (recipe.shape()) {
            case CHAIN -> 0;
            case CATERPILLAR -> node < size * 3L / 4 ? node % 2 : 2;
            case SAWTOOTH -> random.nextInt(700) == 0 ? random.nextInt(1_000) : 0;
            case BUSHY -> random.nextInt(depth > 12 ? 4 : 2);
          };
      depth = Math.max(0, depth - closed);
      parent[node] = path[depth];
      path[++depth] = node;
    }
  }

  /** The fields of these nodes: none, if the recipe has none. */
  Stream<Fields> fields(IntPredicate nodes) {
    return IntStream.range(0, recipe.fields() ? tail.length : 0)
        .filter(nodes)
        .mapToObj(node -> new Fields(tail[node]));
  }

  Stream<Fields.Key> keys(IntPredicate nodes) {
    return fields(nodes).flatMap(fields -> fields.key(recipe.json()).stream());
  }

  /** The values of {@code q} in these nodes, as they are written. */
  Stream<String> quantities(IntPredicate nodes) {
    return fields(nodes).flatMap(fields -> fields.quantity(recipe.json()).stream());
  }

  /** As {@code <} compares two nodes' weights, which in XML is as strings. */
  boolean isLighter(int node, int other) {
    return recipe.json()
        ? weight[node] < weight[other]
        : Long.toString(weight[node]).compareTo(Long.toString(weight[other])) < 0;
  }

  /** These nodes, by the remainders of their tails, in order. */
  Map<Long, List<Integer>> groups(IntPredicate nodes, int modulus) {
    return IntStream.range(0, tail.length)
        .filter(nodes)
        .boxed()
        .collect(
            Collectors.groupingBy(node -> tail[node] % modulus, TreeMap::new, Collectors.toList()));
  }

  /** For each node, the sum of the values of its proper ancestors. */
  long[] above(long[] values) {
    long[] sums = new long[parent.length];
    for (int node = 1; node < parent.length; node++) {
      sums[node] = sums[parent[node]] + values[parent[node]];
    }
    return sums;
  }

  /** A tail is written after the tails of its node's descendants. */
  Comparator<Integer> orderOfTails() {
    long[] descendants = descendants();
    return Comparator.<Integer>comparingLong(node -> node + descendants[node])
        .thenComparing(Comparator.reverseOrder());
  }

  long[] descendants() {
    long[] ones = new long[parent.length];
    Arrays.fill(ones, 1);
    return below(ones);
  }

  /** For each node, the sum of the values of its proper descendants. */
  long[] below(long[] values) {
    long[] sums = new long[parent.length];
    for (int node = parent.length - 1; node > 0; node--) {
      sums[parent[node]] += sums[node] + values[node];
    }
    return sums;
  }
}
