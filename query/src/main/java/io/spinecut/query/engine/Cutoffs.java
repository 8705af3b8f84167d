package io.spinecut.query.engine;

import io.spinecut.query.exchange.ExchangeExecutor;
import io.spinecut.query.model.SuperstepExecutor;
import io.spinecut.query.operator.sink.Listing;
import io.spinecut.query.operator.sink.Shortlist;
import io.spinecut.query.physical.Operator;
import io.spinecut.query.physical.Threshold;
import io.spinecut.query.wire.Wire;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * The best rows that a first <i>wave</i> of a pass's tasks has found for a top ten. The other tasks
 * are sent those and start from them, so that few have a row of their own to rank, place and read.
 * See journal/a-cutoff-for-top-tens.md.
 *
 * @param bySink full lists
 */
record Cutoffs(Map<Integer, Shortlist> bySink) {
  static final Cutoffs NONE = new Cutoffs(Map.of());

  /** The first wave has one task in so many. */
  private static final int SPACING = 32;

  /** The rest have about 32 better rows for each that is kept. With more, most tasks have one. */
  private static final int MOST_KEPT = 50;

  private static final int MOST_CHARACTERS = 32_000;

  /** On fewer workers, the chunks may be few and each worker's cores many. */
  private static final int LEAST_WORKERS = 12;

  /** Whether a pass of so many tasks is worth one more round. */
  static boolean pay(Plan plan, Pass pass, int tasks, SuperstepExecutor executor) {
    long forAWorker = Threshold.TASKS_FOR_A_CUTOFF.get();
    return tasks >= forAWorker * LEAST_WORKERS
        && listings(plan, pass).findAny().isPresent()
        && !(executor instanceof ExchangeExecutor all && tasks < forAWorker * all.workers());
  }

  private static IntStream listings(Plan plan, Pass pass) {
    return IntStream.of(pass.collected())
        .filter(id ->
            plan.graph().operator(id) instanceof Listing listing
                && listing.keepsBest()
                && listing.scope() == Operator.Scope.DOCUMENT
                && listing.keep() > 0
                && listing.keep() <= MOST_KEPT
                && !(plan.early() instanceof EarlyPage early && early.sink() == id));
  }

  /** The last task is among them, since keys often rise or fall along a document. */
  static boolean isInFirstWave(int task, int tasks) {
    return task % SPACING == 0 || task == tasks - 1;
  }

  /** From the partial results so far, by sink. It takes copies. */
  static Cutoffs of(Plan plan, Pass pass, IntFunction<Object> partials) {
    Map<Integer, Shortlist> full = new TreeMap<>();
    listings(plan, pass)
        .forEach(id -> {
          Shortlist best = (Shortlist) partials.apply(id);
          if (best.isFull() && best.characters() <= MOST_CHARACTERS) {
            full.put(id, (Shortlist) copy(plan.graph(), id, best));
          }
        });
    return new Cutoffs(full);
  }

  private static Object copy(Graph graph, int sink, Shortlist best) {
    return graph.sink(sink).merge(graph.sink(sink).start(), best);
  }

  /** What a task's partial result starts as. */
  Object start(Graph graph, int sink) {
    return bySink.get(sink) instanceof Shortlist best
        ? copy(graph, sink, best)
        : graph.sink(sink).start();
  }

  /** Takes out of that what the driver has already. */
  void finish(int sink, Object partial) {
    if (bySink.get(sink) instanceof Shortlist best) {
      ((Shortlist) partial).removeAll(best);
    }
  }

  void write(Graph graph, DataOutput out) throws IOException {
    Wire.writeLong(out, bySink.size());
    for (var each : bySink.entrySet()) {
      Wire.writeLong(out, each.getKey());
      graph.sink(each.getKey()).write(each.getValue(), out);
    }
  }

  static Cutoffs read(Graph graph, DataInput in) throws IOException {
    Map<Integer, Shortlist> bySink = new TreeMap<>();
    for (int left = Wire.readInt(in); left > 0; left--) {
      int sink = Wire.readInt(in);
      bySink.put(sink, (Shortlist) graph.sink(sink).read(in));
    }
    return new Cutoffs(bySink);
  }
}
