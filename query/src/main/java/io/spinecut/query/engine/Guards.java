package io.spinecut.query.engine;

import io.spinecut.query.physical.FarSighted.Sight;
import io.spinecut.query.physical.Filter;
import io.spinecut.query.physical.Frame;
import io.spinecut.query.physical.Operator;
import io.spinecut.query.physical.Support;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * How each operator of a graph is ruled out and how its masks combine, as arrays, so that a frame
 * walks them with no call to an operator that has nothing to say.
 */
final class Guards {

  private static final ClassValue<Boolean> RULES_ITSELF_OUT =
      new ClassValue<>() {
        @Override
        protected Boolean computeValue(Class<?> type) {
          try {
            return type.getMethod("isRuledOut", Frame.class).getDeclaringClass() != Operator.class;
          } catch (NoSuchMethodException e) {
            throw new LinkageError("an operator has this method", e);
          }
        }
      };

  /** An operator that only passes on the answer of those it lies within gives way to them. */
  final Presence[] presences;

  /** Whether the operator overrides {@link Operator#isRuledOut}. */
  final boolean[] asks;

  /** For an "and", its operands and those of any "and" that only it uses. Otherwise null. */
  final int[] @Nullable [] conjuncts;

  /** For an "or", its two operands. Otherwise null. */
  final int[] @Nullable [] alternatives;

  /** Whether only one "and" or "or" uses it, which never asks about a row twice. */
  final boolean[] isAskedOnce;

  /** The inputs that see other rows, or are computed from one that does. */
  final int[][] farSighted;

  Guards(Graph graph) {
    int size = graph.size();
    presences = new Presence[size];
    asks = new boolean[size];
    conjuncts = new int[size][];
    alternatives = new int[size][];
    isAskedOnce = new boolean[size];
    farSighted = new int[size][];
    int[] uses = new int[size];
    for (int id = 0; id < size; id++) {
      for (int input : graph.inputs(id)) {
        isAskedOnce[input] = ++uses[input] == 1 && isConnective(graph, id);
      }
    }
    for (int id = 0; id < size; id++) {
      add(graph, id);
    }
  }

  private static boolean isConnective(Graph graph, int id) {
    return graph.operator(id) instanceof Filter filter && filter.isItsSupport();
  }

  private void add(Graph graph, int id) {
    farSighted[id] =
        graph.inputs(id).stream()
            .filter(it -> !graph.isSink(it))
            .filter(
                it -> farSighted[it].length > 0 || Sight.of(graph.operator(it)) != Sight.OWN_ROW)
            .mapToInt(it -> it)
            .toArray();
    int[] own = graph.inputs(id).stream().mapToInt(it -> it).toArray();
    asks[id] = RULES_ITSELF_OUT.get(graph.operator(id).getClass());
    presences[id] =
        graph
            .relevance()
            .presence(id)
            .replacing(it ->
                presences[it].cases().length == 1 && !asks[it]
                    ? presences[it].within()
                    : IntStream.of(it));
    if (isConnective(graph, id) && graph.relevance().support(id) instanceof Support.Either) {
      alternatives[id] = own;
    } else if (isConnective(graph, id)) {
      conjuncts[id] =
          Arrays.stream(own)
              .flatMap(it ->
                  isAskedOnce[it] && conjuncts[it] instanceof int[] inner
                      ? Arrays.stream(inner)
                      : IntStream.of(it))
              .toArray();
    }
  }
}
