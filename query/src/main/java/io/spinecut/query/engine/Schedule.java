package io.spinecut.query.engine;

import io.spinecut.tree.error.SpinecutException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * Puts each scan and sink into the first pass that has its inputs, then merges as many of the last
 * passes as {@link Guesses} allows.
 */
final class Schedule {
  static final int MAX_PASSES = 96;

  private final Graph graph;

  /** The scans and sinks that no pass has to work on. */
  private final IntPredicate spared;

  /** The first pass in which all of an operator's inputs can be evaluated. */
  private final int[] earliest;

  /** The postponed scans and sinks are kept out of the first pass. */
  private Schedule(Graph graph, IntPredicate spared, IntPredicate postponed) {
    this.graph = graph;
    this.spared = spared;
    this.earliest = new int[graph.size()];
    for (int id = 0; id < earliest.length; id++) {
      earliest[id] = takesPass(id) && postponed.test(id) ? 1 : 0;
      for (int input : graph.inputs(id)) {
        earliest[id] = Math.max(earliest[id], earliest[input] + (takesPass(input) ? 1 : 0));
      }
    }
  }

  static List<Pass> of(Graph graph, Shortcuts shortcuts) {
    return without(graph, shortcuts::covers);
  }

  static List<Pass> without(Graph graph, IntPredicate spared) {
    List<Pass> passes = new Schedule(graph, spared, _ -> false).passes();
    if (passes.size() < 2
        || passes.size() == MAX_PASSES
        || passes.getFirst().looksOnlyAtRoots(graph)) {
      return passes;
    }
    // A first pass that looks only at roots skips most tiles, so other work had better wait.
    List<Pass> later =
        new Schedule(graph, spared, id -> !graph.isScan(id) || !graph.scan(id).looksOnlyAtRoots())
            .passes();
    return later.size() == passes.size() && later.getFirst().summarized().length > 0
        ? later
        : passes;
  }

  private boolean takesPass(int id) {
    return (graph.isScan(id) || graph.isDocumentSink(id)) && !spared.test(id);
  }

  private List<Pass> passes() {
    List<Pass> passes = new ArrayList<>();
    while (true) {
      int pass = passes.size();
      BitSet remaining = select(id -> takesPass(id) && earliest[id] >= pass);
      if (remaining.isEmpty()) {
        return passes;
      }
      if (pass == MAX_PASSES) {
        throw SpinecutException.invalid(
            "QUERY_TOO_COMPLEX",
            "the query needs more than " + MAX_PASSES + " passes; split it into several queries");
      }
      Guesses guesses = Guesses.covering(graph, remaining);
      if (guesses != null) {
        passes.add(pass(remaining, guesses));
        return passes;
      }
      passes.add(
          pass(select(id -> remaining.get(id) && earliest[id] == pass), Guesses.none(graph)));
    }
  }

  private Pass pass(BitSet targets, Guesses guesses) {
    BitSet needed = graph.below(targets);
    return new Pass(
        ids(id -> needed.get(id) && graph.isScan(id) && !targets.get(id) && !guesses.covers(id)),
        ids(id -> needed.get(id) && graph.isSink(id)),
        ids(id -> targets.get(id) && graph.isScan(id) && !guesses.covers(id)),
        ids(id -> targets.get(id) && graph.isSink(id) && !guesses.covers(id)),
        guesses,
        ids(id -> targets.get(id) || guesses.covers(id)));
  }

  private BitSet select(IntPredicate test) {
    BitSet selected = new BitSet();
    for (int id = 0; id < graph.size(); id++) {
      selected.set(id, test.test(id));
    }
    return selected;
  }

  private int[] ids(IntPredicate test) {
    return select(test).stream().toArray();
  }
}
