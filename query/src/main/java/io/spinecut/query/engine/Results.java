package io.spinecut.query.engine;

import static java.util.Objects.requireNonNull;

import io.spinecut.query.group.GroupTable;
import io.spinecut.query.operator.sink.Listing;
import io.spinecut.query.operator.sink.Shortlist;
import io.spinecut.query.physical.Operator;
import io.spinecut.query.wire.Wire;
import java.io.DataOutput;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The sinks' results, as the driver has them. One that doesn't read the document is computed when
 * it is first asked for: here, or by the workers if its groups are there.
 */
final class Results {
  /** Whether groups are numbered within their whole table, or within each partition. */
  private enum Numbering {
    WHOLE,
    PARTITION
  }

  private final Plan plan;
  private final Graph graph;
  private final Exchange exchange;
  private final Broadcasts broadcasts;
  private final Map<Integer, Object> gathered = new HashMap<>();
  private final Map<Integer, Object> standIns = new HashMap<>();

  /** By source. Results know groups by their numbers, so the first to use them decides for all. */
  private final Map<Integer, Numbering> numberings = new HashMap<>();

  /** By source, for those of which tasks have settled some groups. */
  private final Map<Integer, SettledGroups> settled = new HashMap<>();

  /** The results of the sinks over those. What the exchange was given is only over the rest. */
  private final Map<Integer, Object> joined = new HashMap<>();

  private @Nullable GroupSources sources;

  Results(Plan plan, Exchange exchange) {
    this.plan = plan;
    this.graph = plan.graph();
    this.exchange = exchange;
    this.broadcasts = new Broadcasts(exchange);
  }

  void add(SettledGroups groups) {
    settled.put(groups.source(), groups);
  }

  /** The whole result, or a stand-in for a table that is too large, and so is only looked in. */
  Object get(int id) {
    compute(id);
    return exchange.isSpread(id) && exchange.isTooLargeToSend(id)
        ? standIns.computeIfAbsent(id, exchange::standIn)
        : whole(id);
  }

  /** The whole result, for some settled groups to read. */
  Object atHand(int id) {
    compute(id);
    if (exchange.isSpread(id) && exchange.isTooLargeToSend(id)) {
      throw new Driver.Mistaken();
    }
    return whole(id);
  }

  /** How many rows a sink has collected or counted. Null unless that is at hand. */
  @Nullable RowCount rows(int id) {
    if (!exchange.isFinished(id) || settled.containsKey(id)) {
      return null;
    }
    if (exchange.isSpread(id)) {
      return new RowCount(exchange.estimateGroups(id), false);
    }
    return switch (joined.getOrDefault(id, exchange.returned(id))) {
      case GroupTable table -> new RowCount(table.size(), true);
      case BigDecimal sum when Attribution.isCount(graph, id) ->
          new RowCount(sum.longValue(), true);
      default -> null;
    };
  }

  /** Computes some results, and returns those that tasks can't be sent. */
  List<Integer> remote(IntStream sinks) {
    List<Integer> all = sinks.boxed().toList();
    all.forEach(this::compute);
    List<Integer> remote = all.stream().filter(exchange::isTooLargeToSend).toList();
    remote.forEach(exchange::expectQuestions);
    return remote;
  }

  /**
   * Tells tasks some results, or that they are to ask about them, as {@link Broadcasts#read} reads
   * it.
   */
  void write(List<Integer> sinks, Questioning questioning, DataOutput out) throws IOException {
    if (sinks.isEmpty()) {
      return;
    }
    byte[] message =
        Wire.encode(written -> {
          for (int id : sinks) {
            boolean remote = questioning.remote().contains(id);
            written.writeBoolean(remote);
            if (!remote) {
              graph.sink(id).write(whole(id), written);
            }
          }
        });
    broadcasts.write(sinks, message, out);
  }

  private Object whole(int id) {
    compute(id);
    if (!exchange.isSpread(id)) {
      return joined.getOrDefault(id, exchange.returned(id));
    }
    if (!gathered.containsKey(id)) {
      gathered.put(id, exchange.gather(id));
    }
    return gathered.get(id);
  }

  /** Afterwards the sink is finished. */
  private void compute(int id) {
    computeInExchange(id);
    if (!settled.isEmpty()
        && !joined.containsKey(id)
        && settled.get(GroupSources.sourceOf(graph, id)) instanceof SettledGroups groups) {
      if (exchange.isSpread(id)) {
        throw new Driver.Mistaken();
      }
      // A table is changed in place, so the exchange has all of it too.
      joined.put(id, groups.addTo(id, exchange.returned(id)));
    }
  }

  private void computeInExchange(int id) {
    if (exchange.isFinished(id)) {
      return;
    }
    if (graph.isDocumentSink(id)) {
      throw new IllegalStateException(graph.operator(id).name() + " is read before its pass");
    }
    if (GroupSources.sourceOf(graph, id) < 0) {
      exchange.finish(id, DriverFrame.collectConstant(graph, id, this::get, exchange));
      return;
    }
    GroupSources.Needs needs = requireNonNull(sources().of(id));
    // These may number the same groups, and may take this sink along.
    needs.parted().stream().forEach(this::compute);
    needs.whole().stream().forEach(this::compute);
    if (exchange.isFinished(id)) {
      return;
    }
    if (goesByPartition(needs)) {
      numberBy(needs.source(), Numbering.PARTITION);
      reduce(id, needs.source());
    } else {
      collectHere(id, needs);
    }
  }

  private boolean goesByPartition(GroupSources.Needs needs) {
    return numberings.get(needs.source()) instanceof Numbering fixed
        ? fixed == Numbering.PARTITION
        : needs.parted().stream()
            .anyMatch(id -> exchange.isSpread(id) && !gathered.containsKey(id));
  }

  /** A sink that asks for no group's number leaves later ones free to go by partition. */
  private void collectHere(int id, GroupSources.Needs needs) {
    LongSupplier firstGroup =
        () -> {
          numberBy(needs.source(), Numbering.WHOLE);
          // The rest of some settled groups is but one partition.
          return settled.containsKey(needs.source()) ? 1 : 0;
        };
    IntFunction<Object> inputs = input -> needs.parted().get(input) ? whole(input) : get(input);
    exchange.finish(id, DriverFrame.collect(graph, id, inputs, firstGroup));
  }

  private void numberBy(int source, Numbering numbering) {
    if (numberings.computeIfAbsent(source, _ -> numbering) != numbering) {
      throw new IllegalStateException("the same groups are numbered in two ways");
    }
  }

  /** A round fetches every partition, so it takes along all sinks over them that it can. */
  private void reduce(int asked, int source) {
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
            sources()
                .over(source)
                .anyMatch(id -> !exchange.isFinished(id) && !targets.contains(id)),
            out -> write(whole.stream().boxed().toList(), questioning, out));
    exchange.reduce(tables, partitions, partitionsWithRows(targets), targets, work, questioning);
  }

  /** A page that has been ranked is in only a few. */
  private IntPredicate partitionsWithRows(List<Integer> targets) {
    if (targets.size() > 1 || !(plan.rankingOf(targets.getFirst()) instanceof Listing ranking)) {
      return _ -> true;
    }
    BitSet partitions = new BitSet();
    for (Shortlist.Entry entry : ((Shortlist) get(graph.id(ranking))).entries()) {
      if (!Settling.isSettled(entry.position())) {
        partitions.set(Reduction.partitionOf(entry.position()));
      }
    }
    return partitions::get;
  }

  /** Whether a sink is still to be computed, and waits for no pass and for no other round. */
  private boolean isReady(int id) {
    return !exchange.isFinished(id) && waitsForNothing(id, exchange::isFinished);
  }

  /** Whether a sink of constants waits for no pass and no round. */
  boolean isConstantAtHand(int id) {
    return graph.operator(id).scope() == Operator.Scope.CONSTANT
        && (exchange.isFinished(id) || isReady(id));
  }

  /** Whether a sink over a source's groups can be collected as soon as they are. */
  boolean needsOnlyFinished(int id, int source) {
    return waitsForNothing(
        id,
        below ->
            below == source
                || (GroupSources.sourceOf(graph, below) == source
                    ? joined.containsKey(below)
                    : exchange.isFinished(below)));
  }

  private boolean waitsForNothing(int id, IntPredicate isDone) {
    return sources().sinksBelow(id).stream()
        .allMatch(below ->
            isDone.test(below) || !(graph.isDocumentSink(below) || sources().of(below) != null));
  }

  GroupSources sources() {
    if (sources == null) {
      sources = new GroupSources(graph);
    }
    return sources;
  }
}
