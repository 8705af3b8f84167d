package io.spinecut.query.engine;

import io.spinecut.query.exchange.ByPartition;
import io.spinecut.query.physical.Operator;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** For each sink over groups: whose groups they are, and what else it reads. */
final class GroupSources {
  /**
   * @param source the sink whose groups are its rows
   * @param parted the sinks of which it needs only the partition in hand, the source among them
   * @param whole those that it needs all of
   */
  record Needs(int source, BitSet parted, BitSet whole) {}

  private final Graph graph;
  private final Map<Integer, Needs> needs = new TreeMap<>();

  GroupSources(Graph graph) {
    this.graph = graph;
    for (int id = 0; id < graph.size(); id++) {
      if (graph.isSink(id) && sourceOf(graph, id) >= 0) {
        needs.put(id, find(id));
      }
    }
  }

  /** The sink whose groups an operator's rows are, or -1. */
  static int sourceOf(Graph graph, int id) {
    Operator<?> operator = graph.operator(id);
    if (operator.scope() != Operator.Scope.GROUPS && !(operator instanceof ByPartition)) {
      return -1;
    }
    for (int input : graph.inputs(id)) {
      if (!graph.isSink(input) && graph.operator(input).scope() == Operator.Scope.GROUPS) {
        return sourceOf(graph, input);
      }
    }
    return graph.inputs(id).getFirst();
  }

  private Needs find(int sink) {
    Needs found = new Needs(sourceOf(graph, sink), new BitSet(), new BitSet());
    BitSet reached = new BitSet();
    reached.set(sink);
    for (int id = sink; id >= 0; id = reached.previousSetBit(id - 1)) {
      List<Integer> parted = partedInputs(id, found.source);
      for (int input : graph.inputs(id)) {
        BitSet sinks = parted.contains(input) ? found.parted : found.whole;
        (graph.isSink(input) ? sinks : reached).set(input);
      }
    }
    return found;
  }

  private List<Integer> partedInputs(int id, int source) {
    if (sourceOf(graph, id) != source) {
      return List.of();
    }
    if (graph.operator(id) instanceof ByPartition operator) {
      return operator.tables().stream().map(graph::id).toList();
    }
    return graph.inputs(id).equals(List.of(source)) ? List.of(source) : List.of();
  }

  /** Null for a sink that is not over groups. */
  @Nullable Needs of(int sink) {
    return needs.get(sink);
  }

  /** The sinks over one sink's groups. */
  IntStream over(int source) {
    return needs.entrySet().stream()
        .filter(it -> it.getValue().source == source)
        .mapToInt(Map.Entry::getKey);
  }

  /** The sinks that one is computed from, directly or not. */
  BitSet sinksBelow(int sink) {
    BitSet below = new BitSet();
    graph.inputs(sink).forEach(below::set);
    for (int id = sink; id >= 0; id = below.previousSetBit(id - 1)) {
      graph.inputs(id).forEach(below::set);
    }
    below.stream().filter(id -> !graph.isSink(id)).boxed().toList().forEach(below::clear);
    return below;
  }
}
