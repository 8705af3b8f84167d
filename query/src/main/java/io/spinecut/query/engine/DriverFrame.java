package io.spinecut.query.engine;

import io.spinecut.query.plan.Operator;
import io.spinecut.query.plan.Sink;
import org.jspecify.annotations.Nullable;

/** The driver's frame, whose rows are groups or the one row of a constant. */
final class DriverFrame extends TilelessFrame {
  private final @Nullable Object[] results;

  private DriverFrame(Graph graph, @Nullable Object[] results, int rows) {
    super(graph, rows);
    this.results = results;
  }

  /**
   * The frame of one row. Sinks that don't read the document are added to the results on demand.
   */
  static DriverFrame ofConstants(Graph graph, @Nullable Object[] results) {
    return new DriverFrame(graph, results, 1);
  }

  @Override
  @SuppressWarnings("unchecked")
  public <R> R result(Sink<R> sink) {
    return (R) result(graph.id(sink));
  }

  Object result(int id) {
    Object result = results[id];
    if (result == null) {
      if (graph.isDocumentSink(id)) {
        throw new IllegalStateException(graph.operator(id).name() + " is read before its pass");
      }
      Sink<Object> sink = graph.sink(id);
      int rows = sink.scope() == Operator.Scope.GROUPS ? groupCount(id) : 1;
      result =
          rows == 0
              ? sink.start()
              : sink.collect(sink.start(), new DriverFrame(graph, results, rows));
      results[id] = result;
    }
    return result;
  }

  /**
   * Follows inputs of the groups' scope down to an operator that reads the grouping sink itself.
   */
  private int groupCount(int id) {
    for (int input : graph.inputs(id)) {
      if (!graph.isSink(input) && graph.operator(input).scope() == Operator.Scope.GROUPS) {
        return groupCount(input);
      }
    }
    int grouping = graph.inputs(id).getFirst();
    return graph.sink(grouping).rowCount(result(grouping));
  }
}
