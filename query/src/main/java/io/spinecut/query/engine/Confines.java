package io.spinecut.query.engine;

import io.spinecut.query.physical.FarSighted;
import io.spinecut.query.physical.Located;
import io.spinecut.query.physical.RankRange;
import java.util.Arrays;
import java.util.List;

/**
 * For each operator of a plan, the places to which it is confined: down to some depth, as a path
 * from the root is, or within a {@link RankRange}, as a page is.
 */
final class Confines {
  /** In place of a range's operator. */
  static final int NO_RANGE = -1;

  private static final int NOWHERE = -1;
  private static final int UNUSED = -2;

  private final Graph graph;
  private final int[] deepest;
  private final int[] deepestWanted;
  private final int[] range;
  private final int[] served;
  private final boolean[] followsSink;

  /** Only the first so many operators count for whom a scan serves. */
  Confines(Graph graph, int users) {
    this.graph = graph;
    deepest = new int[graph.size()];
    deepestWanted = new int[graph.size()];
    range = new int[graph.size()];
    served = new int[graph.size()];
    followsSink = new boolean[graph.size()];
    for (int id = 0; id < graph.size(); id++) {
      deepest[id] = findDeepest(id);
      range[id] = findRange(id);
      followsSink[id] =
          graph.inputs(id).stream().anyMatch(input -> graph.isSink(input) || followsSink[input]);
    }
    Arrays.fill(served, UNUSED);
    for (int id = users - 1; id >= 0; id--) {
      passOnServed(id);
    }
    Arrays.fill(deepestWanted, NOWHERE);
    for (int id = graph.size() - 1; id >= 0; id--) {
      passOnDepth(id);
    }
  }

  private void passOnDepth(int id) {
    int own = graph.isSink(id) ? deepest[id] : Math.min(deepest[id], deepestWanted[id]);
    int passed = own;
    if (own != NOWHERE
        && own != Located.ANY_DEPTH
        && graph.operator(id) instanceof FarSighted far) {
      passed =
          switch (far.axis()) {
            case CHILD -> own + 1;
            case PARENT, ANCESTOR, PRECEDING_SIBLING, FOLLOWING_SIBLING -> own;
            case null, default -> Located.ANY_DEPTH;
          };
    }
    for (int input : graph.inputs(id)) {
      deepestWanted[input] = Math.max(deepestWanted[input], passed);
    }
  }

  private int findDeepest(int id) {
    if (graph.relevance().present(id) == 0) {
      return NOWHERE;
    }
    int byInputs =
        (int) graph.relevance().presence(id).fold(Presence.Lattice.DEPTHS, this::depthAsInput);
    List<Integer> inputs = graph.inputs(id);
    int ofFirst = inputs.isEmpty() ? Located.ANY_DEPTH : depthAsInput(inputs.getFirst());
    return graph.operator(id) instanceof Located located
        ? Math.min(byInputs, located.deepest(ofFirst))
        : byInputs;
  }

  /** A sink's result is a constant, which every row has. */
  private int depthAsInput(int id) {
    return graph.isSink(id) ? Located.ANY_DEPTH : deepest[id];
  }

  private int findRange(int id) {
    if (graph.operator(id) instanceof RankRange) {
      return id;
    }
    return graph
        .relevance()
        .presence(id)
        .within()
        .filter(guard -> !graph.isSink(guard))
        .map(guard -> range[guard])
        .max()
        .orElse(NO_RANGE);
  }

  private void passOnServed(int id) {
    boolean looksAhead = graph.isScan(id) && graph.scan(id).looksInside();
    int passed = graph.isSink(id) ? range[id] : looksAhead ? NO_RANGE : served[id];
    for (int input : graph.inputs(id)) {
      served[input] = served[input] == UNUSED || served[input] == passed ? passed : NO_RANGE;
    }
  }

  /** The depth below which it is empty. It is negative if it is empty everywhere. */
  int deepest(int id) {
    return deepest[id];
  }

  /** The depth below which its value makes no difference. */
  int deepestWanted(int id) {
    return deepestWanted[id];
  }

  /** The range outside of which it is empty. */
  int range(int id) {
    return range[id];
  }

  /** The range whose rows, and their ancestors, are the only ones that want its value. */
  int served(int id) {
    return Math.max(NO_RANGE, served[id]);
  }

  /** Whether it is computed from the result of a sink. */
  boolean followsSink(int id) {
    return followsSink[id];
  }
}
