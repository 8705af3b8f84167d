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
 * Saves a look-up its last passes. A page in document order takes one pass to count each tile's
 * rows, and at least one more to read those that turn out to be first. A piece that has counted
 * only a few reads them at once. If that gives the driver all rows of the result, it stops there.
 *
 * @param passes those of the plan
 * @param pass the index of the one that counts
 * @param sink the listing of those rows
 * @param range the page's {@link io.spinecut.query.physical.RankRange}, and {@code ranks} its scan
 * @param few the most rows that a piece lists
 */
record EarlyPage(List<Pass> passes, int pass, int sink, int range, int ranks, int few) {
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
      int rankedPasses,
      int limit) {
    int sink = graph.id(unranked);
    int range = graph.confines().range(graph.id(ranked));
    List<Operator<?>> instead = new ArrayList<>(roots);
    instead.set(roots.indexOf(ranked), unranked);
    BitSet needed = graph.neededFor(instead);
    BitSet added = graph.neededFor(List.of(unranked));
    added.andNot(graph.neededFor(roots));
    if (shortcuts.fewRows() == 0
        || range == Confines.NO_RANGE
        || !added.get(sink)
        || added.stream()
            .anyMatch(id ->
                id != sink && (graph.isSink(id) || graph.isScan(id) && !shortcuts.covers(id)))) {
      return null;
    }
    int ranks = graph.id(graph.range(range).ranks());
    List<Pass> passes = Schedule.of(graph, shortcuts);
    int last = passes.size() - 1;
    while (last > 0 && Arrays.stream(passes.get(last).targets()).noneMatch(needed::get)) {
      last--;
    }
    return passes.size() == rankedPasses
            && Arrays.binarySearch(passes.get(last).summarized(), ranks) >= 0
            && Arrays.binarySearch(passes.get(last).collected(), sink) >= 0
        ? new EarlyPage(passes, last, sink, range, ranks, Math.min(limit, shortcuts.fewRows()))
        : null;
  }

  /** The tiles that have rows, given their summaries for the ranks, or none if those are many. */
  BitSet tilesToList(Graph graph, Object[] summaries) {
    BitSet tiles = new BitSet();
    long rows = 0;
    for (int part = 0; part < summaries.length && rows <= few; part++) {
      long own = graph.range(range).marks(summaries[part]);
      tiles.set(part, own > 0);
      rows += own;
    }
    return rows <= few ? tiles : Demand.NONE;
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
