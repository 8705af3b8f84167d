package io.spinecut.query.engine;

import io.spinecut.query.operator.item.Datum;
import io.spinecut.query.operator.sink.Listing;
import io.spinecut.query.operator.sink.Shortlist;
import io.spinecut.query.physical.Operator;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Saves a look-up its last passes. A page takes one pass to count its rows, and often more: to read
 * those that turn out to be first, or the text of the best nodes. A task that has counted only a
 * few reads them at once. If that gives the driver all rows of the result, it stops there.
 *
 * @param passes those of the plan
 * @param pass the index of the one that counts
 * @param sink the listing of those rows
 * @param count the sink that counts them
 * @param few the most rows that a task lists
 */
record EarlyPage(List<Pass> passes, int pass, int sink, int count, int few) {
  /** Every task may send its rows in vain, so those have to be small. */
  private static final int CHARACTERS_A_ROW = 4_000;

  /**
   * Null unless the rows can be listed in the pass that counts them, and nothing else needs a later
   * one.
   *
   * @param roots what the plan computes otherwise, with the page's {@code ranked} listing
   */
  static @Nullable EarlyPage of(
      Graph graph,
      Shortcuts shortcuts,
      List<Operator<?>> roots,
      Operator<Shortlist> ranked,
      Listing unranked,
      Operator<?> total,
      int rankedPasses,
      int limit) {
    int sink = graph.id(unranked);

    List<Operator<?>> instead = new ArrayList<>(roots);
    instead.set(roots.indexOf(ranked), unranked);
    BitSet needed = graph.neededFor(instead);
    BitSet added = graph.neededFor(List.of(unranked));
    added.andNot(graph.neededFor(roots));
    if (shortcuts.fewRows() == 0
        || !added.get(sink)
        || added.stream()
            .anyMatch(id ->
                id != sink && (graph.isSink(id) || graph.isScan(id) && !shortcuts.covers(id)))) {
      return null;
    }
    int count = graph.inputs(graph.id(total)).getFirst();
    List<Pass> passes = Schedule.of(graph, shortcuts);
    int last = passes.size() - 1;
    while (last > 0 && Arrays.stream(passes.get(last).targets()).noneMatch(needed::get)) {
      last--;
    }
    return passes.size() == rankedPasses
            && last < rankedPasses - 1
            && Arrays.binarySearch(passes.get(last).collected(), count) >= 0
            && Arrays.binarySearch(passes.get(last).collected(), sink) >= 0
        ? new EarlyPage(passes, last, sink, count, Math.min(limit, shortcuts.fewRows()))
        : null;
  }

  /** A task's partial result, or an empty one in place of one that is too large to send. */
  Object unlessLarge(Graph graph, Object partial) {
    long characters = 0;
    for (Shortlist.Entry entry : ((Shortlist) partial).entries()) {
      for (Datum value : entry.values()) {
        characters += value.characters();
      }
    }
    return characters <= (long) CHARACTERS_A_ROW * few ? partial : graph.sink(sink).start();
  }
}
