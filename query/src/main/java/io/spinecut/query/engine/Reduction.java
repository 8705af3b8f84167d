package io.spinecut.query.engine;

import static java.util.Objects.requireNonNull;

import io.spinecut.query.exchange.Fetcher;
import io.spinecut.query.exchange.Forwarder;
import io.spinecut.query.exchange.Inputs;
import io.spinecut.query.exchange.LostInput;
import io.spinecut.query.exchange.Merge;
import io.spinecut.query.exchange.Outboxes;
import io.spinecut.query.exchange.Partitioned;
import io.spinecut.query.exchange.Site;
import io.spinecut.query.exchange.TableKind;
import io.spinecut.query.exchange.Ticket;
import io.spinecut.query.group.GroupAnswers;
import io.spinecut.query.group.GroupTable;
import io.spinecut.query.kernel.Cancellation;
import io.spinecut.query.physical.Sink;
import io.spinecut.query.rows.BucketRun;
import io.spinecut.query.rows.Buckets;
import io.spinecut.query.rows.RowBlock;
import io.spinecut.query.wire.Wire;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * One {@link Round} as a worker runs it: a task merges one partition of some tables, and then
 * collects sinks over its groups or answers questions about them. Or it is one of a {@link
 * ForwardingRound}. Threads may share it.
 *
 * <ul>
 *   <li>Shared: the recipe, the ticket and the work.
 *   <li>A task's input: where its answers are, if it looks keys up, and each table's {@link
 *       Inputs}.
 *   <li>Its output: a holder that was lost, or else what the work writes, and the receipts. If it
 *       looks keys up, see {@link Asking}.
 * </ul>
 */
public final class Reduction {
  private final Graph graph;
  private final Outboxes outboxes;
  private final Fetcher fetcher;

  /** Null if its tasks forward rows. */
  private final @Nullable Work work;

  /** The results that every partition needs all of, by sink. */
  private final @Nullable Object[] whole;

  /** Null unless some of those stay on other workers. */
  private final @Nullable Asking asking;

  /** One run over a partition of each table. What follows those in its input is the work's. */
  @SuppressWarnings("ArrayRecordComponent")
  private record Task(
      int partition,
      List<GroupTable> tables,
      DataInput in,
      @Nullable Object[] whole,
      Outboxes.Outbox outbox,
      BooleanSupplier cancelled) {}

  private enum Purpose {
    FORWARDING,
    ANSWERING,
    COLLECTING
  }

  private interface Work {
    /** Of the tables, in order. */
    List<? extends TableKind> kinds();

    void run(Task task, DataOutput out) throws IOException;

    /** Whether a later round can use the tables as this leaves them. */
    default boolean leavesTables() {
      return false;
    }
  }

  /** Reads what follows the recipe. */
  public Reduction(Plan plan, Site site, DataInput shared) throws IOException {
    graph = plan.graph();
    Ticket ticket = requireNonNull(Ticket.read(shared));
    outboxes = new Outboxes(ticket, site);
    fetcher = new Fetcher(ticket, site);
    work =
        switch (Purpose.values()[shared.readByte()]) {
          case FORWARDING -> null;
          case ANSWERING -> new Answering(shared);
          case COLLECTING -> new Collecting(shared);
        };
    whole = new Object[graph.size()];
    asking = Broadcasts.read(graph, readSinks(shared), ticket, site, shared, whole);
  }

  /** About the heap that the tables take in which it looks keys up. */
  public long tableBytes() {
    return tableBytes(whole);
  }

  static long tableBytes(@Nullable Object[] results) {
    long bytes = 0;
    for (Object result : results) {
      bytes += result instanceof GroupTable table ? table.footprint() : 0;
    }
    return bytes;
  }

  private static List<Integer> readSinks(DataInput in) throws IOException {
    List<Integer> sinks = new ArrayList<>();
    for (int left = Wire.readInt(in); left > 0; left--) {
      sinks.add(Wire.readInt(in));
    }
    return sinks;
  }

  private static void writeSinks(List<Integer> sinks, DataOutput out) throws IOException {
    Wire.writeLong(out, sinks.size());
    for (int sink : sinks) {
      Wire.writeLong(out, sink);
    }
  }

  public byte[] run(int partition, byte[] input, BooleanSupplier cancelled) {
    return Wire.decode(
        input,
        in ->
            work == null ? forward(partition, in, cancelled) : run(work, partition, in, cancelled));
  }

  private byte[] forward(int task, DataInput in, BooleanSupplier cancelled) {
    Forwarder forwarder = new Forwarder(fetcher, id -> (Partitioned) graph.operator(id));
    return Exchange.output(out -> forwarder.run(task, in, cancelled, out));
  }

  private byte[] run(Work work, int partition, DataInput in, BooleanSupplier cancelled)
      throws IOException {
    Asking.Task task =
        (results, out) -> {
          List<Inputs> inputs = readInputs(work, in);
          List<Merge> merges = fetch(work.kinds(), inputs, cancelled);
          List<GroupTable> tables = merges.stream().map(Merge::table).toList();
          Outboxes.Outbox outbox = outboxes.open(partition);
          DataOutput counted =
              outboxes.isAgain() ? new DataOutputStream(OutputStream.nullOutputStream()) : out;
          Task given = new Task(partition, tables, in, results, outbox, cancelled);
          try {
            Cancellation.during(cancelled, () -> work.run(given, counted));
          } catch (LostInput e) {
            if (work instanceof Answering) {
              putAside(inputs, merges);
            }
            throw e;
          }
          outbox.write(out);
          if (work.leavesTables()) {
            putAside(inputs, merges);
          } else {
            for (int at = 0; at < merges.size(); at++) {
              inputs.get(at).recycle(work.kinds().get(at), merges.get(at));
            }
          }
        };
    return asking == null
        ? Exchange.output(out -> task.run(whole, out))
        : asking.run(partition, in, whole, cancelled, task);
  }

  private List<Inputs> readInputs(Work work, DataInput in) throws IOException {
    List<Inputs> inputs = new ArrayList<>();
    for (int left = work.kinds().size(); left > 0; left--) {
      inputs.add(new Inputs(fetcher, in));
      inputs.getLast().requireAllHolders();
    }
    return inputs;
  }

  private static List<Merge> fetch(
      List<? extends TableKind> kinds, List<Inputs> inputs, BooleanSupplier cancelled) {
    List<Merge> merges = new ArrayList<>();
    try {
      for (Inputs from : inputs) {
        TableKind kind = kinds.get(merges.size());
        merges.add(from.resume(kind));
        from.finish(kind, merges.getLast(), cancelled);
      }
    } catch (LostInput e) {
      putAside(inputs, merges);
      throw e;
    }
    return merges;
  }

  private static void putAside(List<Inputs> inputs, List<Merge> merges) {
    for (int at = 0; at < merges.size(); at++) {
      inputs.get(at).putAside(merges.get(at));
    }
  }

  static Wire.Writer forwarding() {
    return out -> {
      out.writeByte(Purpose.FORWARDING.ordinal());
      writeSinks(List.of(), out);
    };
  }

  /**
   * The work of answering: the questions about a sink's table follow that, and are read in batches.
   * The answers are kept for tasks to fetch, or else written.
   */
  static Wire.Writer answering(int sink, boolean kept) {
    return out -> {
      out.writeByte(Purpose.ANSWERING.ordinal());
      Wire.writeLong(out, sink);
      out.writeBoolean(kept);
      writeSinks(List.of(), out);
    };
  }

  private final class Answering implements Work {
    private final int id;
    private final Partitioned sink;
    private final boolean kept;

    Answering(DataInput shared) throws IOException {
      id = Wire.readInt(shared);
      sink = (Partitioned) graph.operator(id);
      kept = shared.readBoolean();
    }

    @Override
    public List<TableKind> kinds() {
      return List.of(sink);
    }

    @Override
    public void run(Task task, DataOutput out) throws IOException {
      GroupTable table = task.tables.getFirst();
      writeSize(table, out);
      List<byte[]> written = new ArrayList<>();
      RowBlock.Receiver answering =
          questions -> {
            byte[] run = GroupAnswers.to(questions, table);
            if (kept) {
              task.outbox.keep(id, run, questions.rows());
            } else {
              written.add(BucketRun.send(run, Buckets.ALL));
            }
          };
      new Inputs(fetcher, task.in).readInBatches(answering, task.cancelled);
      if (!kept) {
        Wire.writeLong(out, written.size());
        for (byte[] rows : written) {
          Wire.writeBytes(out, rows);
        }
      }
    }
  }

  /** The work of writing a table's size and its partition. */
  static Wire.Writer gathering(int sink) {
    return collecting(List.of(sink), List.of(sink), List.of(), false, _ -> {});
  }

  /**
   * The work of collecting. It writes each table's size, and each target's partial result. For a
   * target that is one of the tables, that is the partition.
   *
   * @param isReadAgain whether a later round is likely to read the same tables
   */
  static Wire.Writer collecting(
      List<Integer> parted,
      List<Integer> targets,
      List<Integer> whole,
      boolean isReadAgain,
      Wire.Writer results) {
    return out -> {
      out.writeByte(Purpose.COLLECTING.ordinal());
      // A table in which keys are looked up is tied to its task.
      out.writeBoolean(isReadAgain && Collections.disjoint(parted, whole));
      for (List<Integer> sinks : List.of(parted, targets, whole)) {
        writeSinks(sinks, out);
      }
      results.write(out);
    };
  }

  private final class Collecting implements Work {
    private final boolean leavesTables;
    private final List<Integer> parted;
    private final List<Integer> targets;

    Collecting(DataInput shared) throws IOException {
      leavesTables = shared.readBoolean();
      parted = readSinks(shared);
      targets = readSinks(shared);
    }

    @Override
    public boolean leavesTables() {
      return leavesTables;
    }

    @Override
    public List<Partitioned> kinds() {
      return parted.stream().map(id -> (Partitioned) graph.operator(id)).toList();
    }

    @Override
    public void run(Task task, DataOutput out) throws IOException {
      for (int at = 0; at < parted.size(); at++) {
        writeSize(task.tables.get(at), out);
        if (task.whole[parted.get(at)] instanceof GroupTable all) {
          task.tables.get(at).lookUpIn(all);
        }
      }
      IntFunction<Object> results =
          id ->
              parted.contains(id)
                  ? task.tables.get(parted.indexOf(id))
                  : requireNonNull(task.whole[id]);
      for (int id : targets) {
        Sink<Object> sink = graph.sink(id);
        if (parted.contains(id)) {
          sink.write(results.apply(id), out);
        } else {
          long firstGroup = (task.partition + 1L) << Integer.SIZE;
          Object partial =
              DriverFrame.collect(
                  graph, id, results, () -> firstGroup, it -> task.outbox.trim(id, sink, it));
          sink.write(task.outbox.finish(id, sink, partial), out);
        }
      }
    }
  }

  /** Of the group with a position that a task gave it. */
  static int partitionOf(long position) {
    return (int) (position >>> Integer.SIZE) - 1;
  }

  private static void writeSize(GroupTable table, DataOutput out) throws IOException {
    Wire.writeLong(out, table.size());
    Wire.writeLong(out, table.keyBytes());
  }
}
