package io.spinecut.query.engine;

import io.spinecut.query.group.GroupTable;
import io.spinecut.query.kernel.Scratch;
import io.spinecut.query.operator.sink.ListedKeys;
import io.spinecut.query.operator.sink.Listing;
import io.spinecut.query.operator.sink.Pairs;
import io.spinecut.query.operator.sink.RowSource;
import io.spinecut.query.physical.Frame;
import io.spinecut.query.physical.Operator;
import io.spinecut.query.physical.Sink;
import io.spinecut.tree.bits.Bits;
import java.util.Arrays;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.LongSupplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** A frame whose rows are groups, all of a sink's or one partition's, or a constant's one row. */
final class DriverFrame extends TilelessFrame {
  private final IntFunction<Object> results;
  private final LongSupplier firstGroup;
  private int @Nullable [] chosenGroups;
  private @Nullable Exchange exchange;

  /** The table whose groups are its rows, if some of those may have a frame of their own. */
  private @Nullable GroupTable divisible;

  DriverFrame(
      Graph graph,
      IntFunction<Object> results,
      Scratch scratch,
      int rows,
      LongSupplier firstGroup) {
    super(graph, scratch, rows);
    this.results = results;
    this.firstGroup = firstGroup;
  }

  /** The frame of one row. */
  static DriverFrame ofConstants(Graph graph, IntFunction<Object> results) {
    return new DriverFrame(graph, results, new Scratch(), 1, () -> 0);
  }

  /** The frame of some groups that a piece has settled. */
  static DriverFrame ofSettled(
      Graph graph, IntFunction<Object> results, Scratch scratch, GroupTable table, long first) {
    var frame = new DriverFrame(graph, results, scratch, table.size(), () -> first);
    frame.divisible = usesRanks(graph) ? null : table;
    return frame;
  }

  /** What a sink of one row makes of other sinks' results. */
  static Object collectConstant(
      Graph graph, int id, IntFunction<Object> results, Exchange exchange) {
    DriverFrame frame = ofConstants(graph, results);
    frame.exchange = exchange;
    return graph.sink(id).collect(graph.sink(id).start(), frame);
  }

  /** What a sink that doesn't read the document makes of other sinks' results. */
  static Object collect(Graph graph, int id, IntFunction<Object> results, LongSupplier firstGroup) {
    return collect(graph, id, results, firstGroup, UnaryOperator.identity());
  }

  /** The same. Between blocks of pairs, {@code trim} gives the partial result to go on with. */
  static Object collect(
      Graph graph,
      int id,
      IntFunction<Object> results,
      LongSupplier firstGroup,
      UnaryOperator<Object> trim) {
    Sink<Object> sink = graph.sink(id);
    int rows = 1;
    if (sink.scope() == Operator.Scope.GROUPS) {
      if (RowSource.under(sink) instanceof Pairs pairs) {
        Object[] partial = {sink.start()};
        Scratch scratch = new Scratch();
        pairs.forEachBlock(
            ofConstants(graph, results),
            block -> {
              var frame =
                  new DriverFrame(
                      graph,
                      results,
                      scratch,
                      block.size(),
                      () -> firstGroup.getAsLong() + block.first());
              frame.remember(pairs, block);
              partial[0] = sink.collect(trim.apply(partial[0]), frame);
            });
        return partial[0];
      }
      int source = GroupSources.sourceOf(graph, id);
      rows = graph.sink(source).rowCount(results.apply(source));
      if (rows > 0 && results.apply(source) instanceof GroupTable table && !usesRanks(graph)) {
        Function<int[], Frame> frames = groups -> ofGroups(graph, results, groups, firstGroup);
        if (choose(sink, table, frames) instanceof int[] groups) {
          return groups.length == 0
              ? sink.start()
              : sink.collect(sink.start(), frames.apply(groups));
        }
      }
    }
    return rows == 0
        ? sink.start()
        : sink.collect(
            sink.start(), new DriverFrame(graph, results, new Scratch(), rows, firstGroup));
  }

  private static Frame ofGroups(
      Graph graph, IntFunction<Object> results, int[] groups, LongSupplier firstGroup) {
    var frame = new DriverFrame(graph, results, new Scratch(), groups.length, firstGroup);
    frame.chosenGroups = groups;
    return frame;
  }

  /** Whether groups may be found again by their rows, so that all frames must have the same. */
  static boolean usesRanks(Graph graph) {
    for (int id = 0; id < graph.size(); id++) {
      for (Operator<?> input : graph.operator(id).inputs()) {
        if (input instanceof Listing
            && input.scope() == Operator.Scope.GROUPS
            && !(graph.operator(id) instanceof ListedKeys)) {
          return true;
        }
      }
    }
    return false;
  }

  /** The groups that a sink is to be shown, or null if they all have to be sorted for it. */
  private static int @Nullable [] choose(
      Sink<?> sink, GroupTable table, Function<int[], Frame> frames) {
    if (!(sink instanceof Listing listing)) {
      return sink.takesAnyOrder() ? table.unsorted() : null;
    }
    int[] all = table.unsorted();
    Frame frame = frames.apply(all);
    int[] rows = frame.scratch().ints();
    int count = Bits.list(listing.contenders(frame, table, all), all.length, rows);
    // Of several checks that fail, the one with the earliest row gives the error.
    boolean isRanked = count > 0 && listing.isSmall() && !listing.keepsBest();
    return isRanked || count > all.length / 2
        ? null
        : table.sorted(Arrays.stream(rows, 0, count).map(row -> all[row]).toArray());
  }

  @Override
  public @Nullable Frame only(int[] rows) {
    if (divisible == null) {
      return null;
    }
    var frame =
        new DriverFrame(graph, results, scratch().other(rows.length), rows.length, firstGroup);
    frame.chosenGroups = Arrays.stream(rows).map(divisible::groupAt).toArray();
    return frame;
  }

  @Override
  public int @Nullable [] chosenGroups() {
    return chosenGroups;
  }

  @Override
  @SuppressWarnings("unchecked")
  public <R> R result(Sink<R> sink) {
    return (R) results.apply(graph.id(sink));
  }

  @Override
  public int workers() {
    return exchange == null ? 1 : exchange.workers();
  }

  @Override
  public boolean withholdIfOver(Sink<?> table, long bytes) {
    return exchange != null && exchange.withholdIfOver(graph.id(table), bytes);
  }

  @Override
  public long firstGroup() {
    return firstGroup.getAsLong();
  }
}
