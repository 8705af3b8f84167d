package io.spinecut.query.engine;

import static java.util.Objects.requireNonNull;

import io.spinecut.query.exchange.Inputs;
import io.spinecut.query.exchange.Inquiries;
import io.spinecut.query.exchange.Outboxes;
import io.spinecut.query.exchange.Partitioned;
import io.spinecut.query.exchange.Site;
import io.spinecut.query.exchange.TableKind;
import io.spinecut.query.exchange.Ticket;
import io.spinecut.query.group.Buckets;
import io.spinecut.query.group.GroupAnswers;
import io.spinecut.query.group.GroupTable;
import io.spinecut.query.physical.Sink;
import io.spinecut.query.physical.Wire;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;

/**
 * One {@link Round} as a worker runs it: a task merges one partition of some tables, and then
 * collects sinks over its groups or answers questions about them. Threads may share it.
 *
 * <ul>
 *   <li>Shared: the recipe, the ticket, the number of partitions, each table's holders, and the
 *       work.
 *   <li>A task's input: the driver's own groups of each table.
 *   <li>Its output: a holder that was lost, or else what the work writes, and the receipts.
 * </ul>
 */
public final class Reduction {
  private final Graph graph;
  private final Outboxes outboxes;
  private final int partitions;
  private final List<Inputs> inputs = new ArrayList<>();
  private final Work work;

  private interface Work {
    /** Of the tables, in order. */
    List<? extends TableKind> kinds();

    void run(List<GroupTable> tables, int partition, Outboxes.Outbox outbox, DataOutput out)
        throws IOException;
  }

  /** Reads what follows the recipe. */
  public Reduction(Plan plan, Site site, DataInput shared) throws IOException {
    graph = plan.graph();
    Ticket ticket = requireNonNull(Ticket.read(shared));
    outboxes = new Outboxes(ticket, site);
    partitions = Wire.readInt(shared);
    for (int left = Wire.readInt(shared); left > 0; left--) {
      inputs.add(new Inputs(ticket, site, shared));
    }
    work = shared.readBoolean() ? new Answering(Wire.readInt(shared)) : new Collecting(shared);
  }

  public byte[] run(int partition, byte[] input, BooleanSupplier cancelled) {
    return Exchange.output(out -> {
      DataInput in = Wire.reader(input);
      List<GroupTable> tables = new ArrayList<>();
      for (TableKind kind : work.kinds()) {
        GroupTable table = kind.start();
        table.addAll(in);
        inputs.get(tables.size()).addTo(table, Buckets.partition(partition, partitions), cancelled);
        tables.add(table);
      }
      Outboxes.Outbox outbox = outboxes.open(partition);
      DataOutput counted =
          outboxes.isAgain() ? new DataOutputStream(OutputStream.nullOutputStream()) : out;
      work.run(tables, partition, outbox, counted);
      outbox.write(out);
    });
  }

  /** The work of answering: its tables are a sink's and the questions about it. */
  static Wire.Writer answering(int sink) {
    return out -> {
      out.writeBoolean(true);
      Wire.writeLong(out, sink);
    };
  }

  private final class Answering implements Work {
    private final int id;
    private final Partitioned sink;

    Answering(int id) {
      this.id = id;
      this.sink = (Partitioned) graph.operator(id);
    }

    @Override
    public List<TableKind> kinds() {
      return List.of(sink, Inquiries.questions(sink));
    }

    @Override
    public void run(List<GroupTable> tables, int partition, Outboxes.Outbox outbox, DataOutput out)
        throws IOException {
      writeSize(tables.getFirst(), out);
      outbox.keep(
          id, Inquiries.answers(sink), GroupAnswers.to(tables.getLast(), tables.getFirst()));
    }
  }

  /**
   * The work of collecting. It writes each table's size, and each target's partial result. For a
   * target that is one of the tables, that is the partition.
   */
  static Wire.Writer collecting(
      Graph graph, List<Integer> parted, Map<Integer, Object> whole, List<Integer> targets) {
    return out -> {
      out.writeBoolean(false);
      for (List<Integer> sinks : List.of(parted, targets, List.copyOf(whole.keySet()))) {
        Wire.writeLong(out, sinks.size());
        for (int sink : sinks) {
          Wire.writeLong(out, sink);
        }
      }
      for (var result : whole.entrySet()) {
        graph.sink(result.getKey()).write(result.getValue(), out);
      }
    };
  }

  private final class Collecting implements Work {
    private final List<Integer> parted;
    private final List<Integer> targets;
    private final Map<Integer, Object> whole = new HashMap<>();

    Collecting(DataInput shared) throws IOException {
      parted = readSinks(shared);
      targets = readSinks(shared);
      for (int id : readSinks(shared)) {
        whole.put(id, graph.sink(id).read(shared));
      }
    }

    private static List<Integer> readSinks(DataInput in) throws IOException {
      List<Integer> sinks = new ArrayList<>();
      for (int left = Wire.readInt(in); left > 0; left--) {
        sinks.add(Wire.readInt(in));
      }
      return sinks;
    }

    @Override
    public List<Partitioned> kinds() {
      return parted.stream().map(id -> (Partitioned) graph.operator(id)).toList();
    }

    @Override
    public void run(List<GroupTable> tables, int partition, Outboxes.Outbox outbox, DataOutput out)
        throws IOException {
      for (GroupTable table : tables) {
        writeSize(table, out);
      }
      IntFunction<Object> results =
          id -> whole.containsKey(id) ? whole.get(id) : tables.get(parted.indexOf(id));
      for (int id : targets) {
        Sink<Object> sink = graph.sink(id);
        if (parted.contains(id)) {
          sink.write(results.apply(id), out);
        } else {
          long firstGroup = (partition + 1L) << Integer.SIZE;
          sink.write(
              outbox.finish(id, sink, DriverFrame.collect(graph, id, results, firstGroup)), out);
        }
      }
    }
  }

  private static void writeSize(GroupTable table, DataOutput out) throws IOException {
    Wire.writeLong(out, table.size());
    Wire.writeLong(out, table.keyBytes());
  }
}
