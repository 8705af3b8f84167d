package io.spinecut.bench.analysts;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A thread or a history: its nodes in document order, and each one's parent, or -1. */
record Tree<T>(List<T> nodes, int[] parents) {
  /**
   * Most trees are small and bushy. In a document of 1 GB about ten are chains with short side
   * branches, tens of thousands of levels deep, which hold a third to a half of the nodes.
   */
  static <T> Tree<T> grow(
      long index, long documentSize, Dice dice, T root, UnaryOperator<T> childOf) {
    int scale = scale(documentSize);
    boolean chain = index % treesToAChain(documentSize) == 3;
    int size = 1 + (chain ? dice.between(scale / 20_000, scale / 6_000) : dice.tail(7));
    List<T> nodes = new ArrayList<>(List.of(root));
    int[] parents = new int[size];
    parents[0] = -1;
    for (int i = 1; i < size; i++) {
      int parent = i - 1;
      while (parent > 0 && dice.percent(chain ? 15 : 55)) {
        parent = parents[parent];
      }
      parents[i] = parent;
      nodes.add(childOf.apply(nodes.get(parent)));
    }
    return new Tree<>(nodes, parents);
  }

  static int treesToAChain(long documentSize) {
    return Math.max(20, scale(documentSize) / 100_000);
  }

  private static int scale(long documentSize) {
    return (int) Math.min(documentSize, 2_000_000_000);
  }

  T root() {
    return nodes.getFirst();
  }

  Stream<T> all() {
    return nodes.stream();
  }

  /** All nodes but the root. */
  Stream<T> descendants() {
    return nodes.subList(1, nodes.size()).stream();
  }

  /** The nodes that have such a proper ancestor. */
  Stream<T> under(Predicate<T> ancestor) {
    long[] matches = pathSums(node -> ancestor.test(node) ? 1 : 0);
    return IntStream.range(1, parents.length)
        .filter(i -> matches[parents[i]] > 0)
        .mapToObj(nodes::get);
  }

  /** The nodes for which the condition holds of their parent and them. */
  Stream<T> children(BiPredicate<T, T> condition) {
    return IntStream.range(1, parents.length)
        .filter(i -> condition.test(nodes.get(parents[i]), nodes.get(i)))
        .mapToObj(nodes::get);
  }

  /** Each node with its number, of those that {@link #pathSums} or {@link #subtreeSums} gave. */
  Stream<Map.Entry<T, Long>> with(long[] numbers) {
    return IntStream.range(0, numbers.length).mapToObj(i -> Map.entry(nodes.get(i), numbers[i]));
  }

  /** For each node, the weight of it and its ancestors. */
  long[] pathSums(ToLongFunction<T> weight) {
    long[] sums = nodes.stream().mapToLong(weight).toArray();
    for (int i = 1; i < sums.length; i++) {
      sums[i] += sums[parents[i]];
    }
    return sums;
  }

  /** For each node, the weight of it and its descendants. */
  long[] subtreeSums(ToLongFunction<T> weight) {
    long[] sums = nodes.stream().mapToLong(weight).toArray();
    for (int i = sums.length - 1; i > 0; i--) {
      sums[parents[i]] += sums[i];
    }
    return sums;
  }

  void walk(Consumer<T> enter, Runnable leave) {
    for (int i = 0; i < parents.length; i++) {
      enter.accept(nodes.get(i));
      int nextParent = i + 1 < parents.length ? parents[i + 1] : -1;
      for (int node = i; node != nextParent; node = parents[node]) {
        leave.run();
      }
    }
  }
}
