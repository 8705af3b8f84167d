package io.spinecut.query.engine;

import io.spinecut.query.kernel.Scratch;
import io.spinecut.query.operator.sink.Pairs;
import io.spinecut.query.operator.sink.RowSource;
import io.spinecut.query.physical.Operator;
import io.spinecut.query.physical.Sink;
import java.util.function.IntFunction;
import java.util.function.LongSupplier;
import java.util.function.UnaryOperator;

/** A frame whose rows are groups, all of a sink's or one partition's, or a constant's one row. */
final class DriverFrame extends TilelessFrame {
  private final IntFunction<Object> results;
  private final LongSupplier firstGroup;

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
    }
    return rows == 0
        ? sink.start()
        : sink.collect(
            sink.start(), new DriverFrame(graph, results, new Scratch(), rows, firstGroup));
  }

  @Override
  @SuppressWarnings("unchecked")
  public <R> R result(Sink<R> sink) {
    return (R) results.apply(graph.id(sink));
  }

  @Override
  public long firstGroup() {
    return firstGroup.getAsLong();
  }
}
