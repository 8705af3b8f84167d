package io.spinecut.query.engine;

import io.spinecut.query.physical.Operator;
import io.spinecut.query.physical.Operator.Scope;
import io.spinecut.query.physical.Parts;

/**
 * Checks that each operator's inputs are on the same rows as itself. A frame would read any column
 * by its own row numbers, and so take a mask of words, say, for one of nodes.
 */
final class Scopes {
  private Scopes() {}

  static void check(Graph graph) {
    // The grouping or the parts whose rows each operator is on, or -1.
    int[] sources = new int[graph.size()];
    for (int id = 0; id < graph.size(); id++) {
      Operator<?> operator = graph.operator(id);
      int source = -1;
      boolean crosses = false;
      boolean mixes = false;
      for (int input : graph.inputs(id)) {
        Scope scope = graph.operator(input).scope();
        if (!graph.isSink(input) && scope != Scope.CONSTANT) {
          // Only what takes the parts themselves goes between them and their owners.
          crosses |= operator instanceof Parts || graph.operator(input) instanceof Parts;
          mixes |= scope != operator.scope();
          if ((scope == Scope.GROUPS) != (operator.scope() == Scope.GROUPS)
              || (source >= 0 && sources[input] >= 0 && sources[input] != source)) {
            throw mixed(operator);
          }
          source = Math.max(source, sources[input]);
        }
      }
      if (mixes && !crosses) {
        throw mixed(operator);
      }
      sources[id] =
          switch (operator.scope()) {
            case CONSTANT, DOCUMENT -> -1;
            case PARTS -> operator instanceof Parts ? id : source;
            case GROUPS -> source >= 0 ? source : graph.inputs(id).getFirst();
          };
    }
  }

  private static IllegalStateException mixed(Operator<?> operator) {
    return new IllegalStateException(operator.name() + " takes columns that are on different rows");
  }
}
