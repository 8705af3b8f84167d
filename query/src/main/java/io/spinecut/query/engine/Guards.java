package io.spinecut.query.engine;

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
  /** How an operator's emptiness follows from that of its guards. */
  enum Rule {
    IF_ANY,
    IF_ALL,
    AS_CHOICE
  }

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

  final Rule[] rules;

  /**
   * In the order of asking. A guard that only passes on its own guards' answer gives way to them.
   */
  final int[][] guards;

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
    rules = new Rule[size];
    guards = new int[size][];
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
            .filter(it ->
                farSighted[it].length > 0 || graph.operator(it).sight() != Operator.Sight.OWN_ROW)
            .mapToInt(it -> it)
            .toArray();
    int[] own = graph.relevance().guards(id);
    asks[id] = RULES_ITSELF_OUT.get(graph.operator(id).getClass());
    rules[id] =
        switch (graph.relevance().support(id)) {
          case Support.Either _ -> Rule.IF_ALL;
          case Support.Choice _ -> Rule.AS_CHOICE;
          default -> Rule.IF_ANY;
        };
    guards[id] = rules[id] == Rule.IF_ANY ? flattened(own) : own;
    if (isConnective(graph, id) && rules[id] == Rule.IF_ALL) {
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

  /** The later operand of "and" tends to be the more selective, so it comes first. */
  private int[] flattened(int[] own) {
    return IntStream.range(0, own.length)
        .map(at -> own[own.length - 1 - at])
        .flatMap(it ->
            rules[it] == Rule.IF_ANY && !asks[it] ? Arrays.stream(guards[it]) : IntStream.of(it))
        .distinct()
        .toArray();
  }
}
