package io.spinecut.query.engine;

import io.spinecut.query.physical.FarSighted;
import io.spinecut.query.physical.FarSighted.Sight;
import io.spinecut.query.physical.Support;
import java.util.Arrays;
import java.util.Comparator;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the tests of names and values that a sink can't do without: if one of them is empty in a
 * tile, so is the sink. A look-up then skips a tile on one question to its synopsis, however many
 * operators lie between that and the sink. A set of tests is a word, so any past 64 aren't used.
 */
final class Prerequisites {
  private final Graph graph;

  /** The tests. Those of values come first, as the likelier to be empty. */
  private final int[] tests;

  /** By operator: its bit, if it is a test. */
  private final long[] bits;

  /**
   * By operator: its first input if it {@linkplain FarSighted#needsInputInTile needs that}, or -1.
   */
  private final int[] needed;

  private final boolean[] isScan;

  @SuppressWarnings("ArrayRecordComponent")
  private record Needs(boolean[] isAlone, long[] byOperator) {}

  /** Most pieces have the same. */
  private volatile @Nullable Needs latest;

  Prerequisites(Graph graph) {
    this.graph = graph;
    int size = graph.size();
    tests =
        IntStream.range(0, size)
            .map(at -> size - 1 - at)
            .filter(id -> graph.guards().asks[id] && Sight.of(graph.operator(id)) == Sight.OWN_ROW)
            .boxed()
            .sorted(
                Comparator.comparing(
                    id -> graph.relevance().support(id) instanceof Support.Labelled))
            .limit(Long.SIZE)
            .mapToInt(Integer::intValue)
            .toArray();
    bits = new long[size];
    for (int at = 0; at < tests.length; at++) {
      bits[tests[at]] = 1L << at;
    }
    needed = new int[size];
    isScan = new boolean[size];
    for (int id = 0; id < size; id++) {
      needed[id] =
          graph.operator(id) instanceof FarSighted far && far.needsInputInTile()
              ? graph.inputs(id).getFirst()
              : -1;
      isScan[id] = graph.isScan(id);
    }
  }

  /** The operator of the test with a bit. */
  int test(int bit) {
    return tests[bit];
  }

  /** The tests that can be asked while only some scans have their boundaries. */
  long askable(IntPredicate isSettled) {
    long askable = 0;
    for (int test : tests) {
      boolean can = true;
      for (int id : graph.farSightedBelow(test)) {
        can &= !isScan[id] || isSettled.test(id);
      }
      askable |= can ? bits[test] : 0;
    }
    return askable;
  }

  /** By operator, the tests that it needs in a piece where some scans see nothing beyond a tile. */
  long[] of(boolean[] isAlone) {
    Needs known = latest;
    if (known == null || !Arrays.equals(known.isAlone, isAlone)) {
      known = new Needs(isAlone.clone(), find(isAlone));
      latest = known;
    }
    return known.byOperator;
  }

  private long[] find(boolean[] isAlone) {
    Guards guards = graph.guards();
    long[] needs = new long[bits.length];
    for (int id = 0; id < needs.length; id++) {
      Presence presence = guards.presences[id];
      needs[id] =
          bits[id]
              | (presence.cases().length == 0
                  ? 0
                  : presence.fold(Presence.Lattice.NEEDS, input -> needs[input]))
              | (needed[id] >= 0 && (isAlone[id] || !isScan[id]) ? needs[needed[id]] : 0);
    }
    return needs;
  }
}
