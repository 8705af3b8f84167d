package io.spinecut.query.engine;

import static java.util.Objects.requireNonNull;

import io.spinecut.query.physical.Wire;
import java.io.DataOutput;
import java.io.IOException;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The sinks' results, as the driver has them. One that doesn't read the document is computed when
 * it is first asked for: here, or by the workers if its groups are there.
 */
final class Results {
  private final Graph graph;
  private final Exchange exchange;

  /** Of a sink that is spread, only the groups that tasks returned. */
  private final @Nullable Object[] known;

  private final Map<Integer, Object> gathered = new HashMap<>();
  private final Map<Integer, Object> standIns = new HashMap<>();

  /** By source. A group's number depends on this, so it is decided once. */
  private final Map<Integer, Boolean> byPartition = new HashMap<>();

  private @Nullable GroupSources sources;

  Results(Graph graph, Exchange exchange, @Nullable Object[] known) {
    this.graph = graph;
    this.exchange = exchange;
    this.known = known;
  }

  /** The whole result, or a stand-in for a table that is too large, and so is only looked in. */
  Object get(int id) {
    compute(id);
    return exchange.isTooLargeToSend(id)
        ? standIns.computeIfAbsent(id, exchange::standIn)
        : whole(id);
  }

  /** Computes some results, and returns those that tasks can't be sent. */
  List<Integer> remote(IntStream sinks) {
    List<Integer> all = sinks.boxed().toList();
    all.forEach(this::compute);
    return all.stream().filter(exchange::isTooLargeToSend).toList();
  }

  /** Tells so many tasks a result, or where their answers about it are. */
  void write(int id, Questioning questioning, int tasks, DataOutput out) throws IOException {
    boolean remote = questioning.remote().contains(id);
    out.writeBoolean(remote);
    if (remote) {
      questioning.writeAnswers(id, tasks, out);
    } else {
      graph.sink(id).write(whole(id), out);
    }
  }

  private Object whole(int id) {
    compute(id);
    if (!exchange.isSpread(id)) {
      return requireNonNull(known[id]);
    }
    if (!gathered.containsKey(id)) {
      gathered.put(id, exchange.gather(id));
    }
    return gathered.get(id);
  }

  /** Afterwards the result is known, or spread. */
  private void compute(int id) {
    if (known[id] != null) {
      return;
    }
    if (graph.isDocumentSink(id)) {
      throw new IllegalStateException(graph.operator(id).name() + " is read before its pass");
    }
    GroupSources.Needs needs = exchange.isUsed() ? sources().of(id) : null;
    if (needs != null && goesByPartition(needs)) {
      reduce(id, needs.source());
    } else {
      IntPredicate rows = needs == null ? _ -> false : needs.parted()::get;
      known[id] = DriverFrame.collect(graph, id, it -> rows.test(it) ? whole(it) : get(it), 0);
    }
  }

  private boolean goesByPartition(GroupSources.Needs needs) {
    needs.parted().stream().forEach(this::compute);
    return byPartition.computeIfAbsent(
        needs.source(),
        _ ->
            needs.parted().stream()
                .anyMatch(id -> exchange.isSpread(id) && !gathered.containsKey(id)));
  }

  /** A round fetches every partition, so it takes along all sinks over them that it can. */
  private void reduce(int asked, int source) {
    requireNonNull(sources().of(asked)).whole().stream().forEach(this::compute);
    if (known[asked] != null) {
      return;
    }
    List<Integer> targets =
        sources().over(source).filter(id -> id == asked || isReady(id)).boxed().toList();
    BitSet parted = new BitSet();
    BitSet whole = new BitSet();
    for (int id : targets) {
      GroupSources.Needs needs = requireNonNull(sources().of(id));
      parted.or(needs.parted());
      whole.or(needs.whole());
    }
    Questioning questioning = new Questioning(exchange, remote(whole.stream()));
    whole.stream().filter(id -> !exchange.isTooLargeToSend(id)).forEach(this::whole);
    parted.stream().forEach(this::compute);
    List<Integer> tables = parted.stream().boxed().toList();
    int partitions = exchange.partitionsOf(source, tables);
    Wire.Writer work =
        Reduction.collecting(
            tables,
            targets,
            whole.stream().boxed().toList(),
            (id, out) -> write(id, questioning, partitions, out));
    exchange.reduce(tables, partitions, targets, work, questioning);
  }

  /** Whether a sink is still to be computed, and waits for no pass and for no other round. */
  private boolean isReady(int id) {
    return known[id] == null
        && sources().sinksBelow(id).stream()
            .noneMatch(below ->
                known[below] == null
                    && (graph.isDocumentSink(below) || sources().of(below) != null));
  }

  private GroupSources sources() {
    if (sources == null) {
      sources = new GroupSources(graph);
    }
    return sources;
  }
}
