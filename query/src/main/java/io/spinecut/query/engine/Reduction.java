package io.spinecut.query.engine;

import static java.util.Objects.requireNonNull;

import io.spinecut.query.exchange.Inputs;
import io.spinecut.query.exchange.Outboxes;
import io.spinecut.query.exchange.Site;
import io.spinecut.query.exchange.Ticket;
import io.spinecut.query.group.Buckets;
import io.spinecut.query.group.GroupTable;
import io.spinecut.query.plan.Wire;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;

/**
 * One round of an {@link Exchange} as a worker runs it: a task merges one partition of some tables,
 * and collects sinks over its groups. It is safe to share between threads.
 *
 * <ul>
 *   <li>Shared: the recipe, the ticket, the number of partitions, each parted table's holders, the
 *       results that are needed whole, and the targets.
 *   <li>A task's input: the driver's own groups of each parted table.
 *   <li>Its output: a holder that was lost, or else each table's size, each target's partial result
 *       and the receipts. A target that is one of the tables is that table's partition.
 * </ul>
 */
public final class Reduction {
  private final Graph graph;
  private final Outboxes outboxes;
  private final int partitions;
  private final Map<Integer, Inputs> parted = new LinkedHashMap<>();
  private final Map<Integer, Object> whole = new HashMap<>();
  private final List<Integer> targets = new ArrayList<>();

  /** Reads what follows the recipe. */
  public Reduction(Plan plan, Site site, DataInput shared) throws IOException {
    graph = plan.graph();
    Ticket ticket = requireNonNull(Ticket.read(shared));
    outboxes = new Outboxes(ticket, site);
    partitions = Wire.readInt(shared);
    for (int left = Wire.readInt(shared); left > 0; left--) {
      parted.put(Wire.readInt(shared), new Inputs(ticket, site, shared));
    }
    for (int left = Wire.readInt(shared); left > 0; left--) {
      int id = Wire.readInt(shared);
      whole.put(id, graph.sink(id).read(shared));
    }
    for (int left = Wire.readInt(shared); left > 0; left--) {
      targets.add(Wire.readInt(shared));
    }
  }

  public byte[] run(int partition, byte[] input, BooleanSupplier cancelled) {
    return Exchange.output(out -> run(partition, cancelled, Wire.reader(input), out));
  }

  private void run(int partition, BooleanSupplier cancelled, DataInput in, DataOutput out)
      throws IOException {
    Map<Integer, GroupTable> tables = new LinkedHashMap<>();
    for (var inputs : parted.entrySet()) {
      var table = (GroupTable) graph.sink(inputs.getKey()).read(in);
      inputs.getValue().addTo(table, Buckets.partition(partition, partitions), cancelled);
      tables.put(inputs.getKey(), table);
    }
    if (!outboxes.isAgain()) {
      for (GroupTable table : tables.values()) {
        Wire.writeLong(out, table.size());
        Wire.writeLong(out, table.keyBytes());
      }
    }
    IntFunction<Object> results =
        id -> requireNonNull(tables.containsKey(id) ? tables.get(id) : whole.get(id));
    Outboxes.Outbox outbox = outboxes.open(partition);
    for (int id : targets) {
      Object result = tables.get(id);
      if (result == null) {
        Object partial = DriverFrame.collect(graph, id, results, partition + 1L << Integer.SIZE);
        result = outbox.finish(id, graph.sink(id), partial);
      }
      if (!outboxes.isAgain()) {
        graph.sink(id).write(result, out);
      }
    }
    outbox.write(out);
  }
}
