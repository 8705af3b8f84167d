package io.spinecut.query.engine;

import io.spinecut.query.exchange.Outboxes;
import io.spinecut.query.exchange.Receipt;
import io.spinecut.query.exchange.Site;
import io.spinecut.query.exchange.Ticket;
import io.spinecut.query.group.GroupTable;
import io.spinecut.query.kernel.Cancellation;
import io.spinecut.query.kernel.Scratch;
import io.spinecut.query.model.Reading;
import io.spinecut.query.operator.sink.Stretches;
import io.spinecut.query.physical.Origin;
import io.spinecut.query.wire.Wire;
import io.spinecut.tree.Chunk;
import io.spinecut.tree.DocumentList;
import io.spinecut.tree.disk.DiskUse;
import io.spinecut.tree.disk.ReadPlan;
import io.spinecut.tree.format.v3.Footprint;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** One pass of a plan as a worker runs it, chunk by chunk. It is safe to share between threads. */
public final class Sweep {
  /**
   * The summaries of one chunk's tiles, kept from the pass that made them for the passes that apply
   * them. A task that doesn't find them makes them again.
   */
  public static final class TileSummaries {
    /** A query may read two versions that share the chunk. */
    private record Place(int document, int slot) {}

    private final Map<Place, Map<Integer, Summaries>> byPlace = new ConcurrentHashMap<>();

    private final int firstPass;

    private TileSummaries(int firstPass) {
      this.firstPass = firstPass;
    }

    /** One piece's, by scan. */
    private Map<Integer, Summaries> of(int slot, Origin origin) {
      return byPlace.computeIfAbsent(
          new Place(DocumentList.documentAt(origin.start()), slot), _ -> new ConcurrentHashMap<>());
    }
  }

  private final Plan plan;
  private final Graph graph;
  private final int index;
  private final Pass pass;
  private final byte[] never;
  private final Outboxes outboxes;
  private final @Nullable Object[] results;
  private final Footprint footprint = new Footprint();

  /** Null if each piece comes with its own. */
  private final byte @Nullable [] sameWorkMasks;

  private final @Nullable Settling settling;
  private final Cutoffs cutoffs;

  /** Null unless some of the results stay on other workers. */
  private final @Nullable Asking asking;

  /** Reads the same bytes as the constructor, but only as far as the ticket. */
  public static @Nullable Ticket readTicket(DataInput shared) throws IOException {
    var _ = shared.readBoolean();
    return Ticket.read(shared);
  }

  /** Reads what follows the recipe and the pass's number in a superstep's shared bytes. */
  public Sweep(Plan plan, int pass, @Nullable Site site, DataInput shared) throws IOException {
    this.plan = plan;
    this.graph = plan.graph();
    this.index = pass;
    this.pass = plan.passes().get(pass);
    this.sameWorkMasks = shared.readBoolean() ? WorkMasks.whole(this.pass) : null;
    Ticket ticket = Ticket.read(shared);
    this.outboxes = new Outboxes(ticket, site);
    this.settling = Settling.read(graph, shared);
    this.cutoffs = Cutoffs.read(graph, shared);
    this.results = new Object[graph.size()];
    this.never = new byte[graph.size()];
    this.asking =
        Broadcasts.read(
            graph,
            Arrays.stream(this.pass.results()).boxed().toList(),
            ticket,
            site,
            shared,
            results);
  }

  /**
   * What a task on a chunk starts with, given what others left. A last pass may not come to every
   * chunk, so those may be of an earlier query with the same recipe, which it doesn't build on.
   */
  public TileSummaries keep(@Nullable TileSummaries left) {
    return left != null && left.firstPass < index ? left : new TileSummaries(index);
  }

  /** About the heap that the tables take in which it looks keys up. */
  public long tableBytes() {
    return Reduction.tableBytes(results);
  }

  /** Whether no later pass will want this one's tile summaries. */
  public boolean isLast() {
    return pass == plan.passes().getLast();
  }

  /** Whether no other pass leaves or wants any. */
  public boolean isOnly() {
    return plan.passes().size() == 1;
  }

  /** Runs one task. */
  public void run(
      int number,
      Chunk chunk,
      TileSummaries kept,
      Scratch scratch,
      BooleanSupplier cancelled,
      DataInput in,
      DataOutput out)
      throws IOException {
    if (asking == null) {
      TileFrame frame = new TileFrame(graph, pass.guesses(), results, scratch, never);
      Cancellation.during(cancelled, () -> run(number, chunk, kept, frame, in, out));
      return;
    }
    // What it works out may rest on a guess, so none of it is kept.
    Asking.Task task =
        (own, output) -> {
          TileFrame frame =
              new TileFrame(graph, pass.guesses(), own, scratch, new byte[graph.size()]);
          Cancellation.during(cancelled, () -> run(number, chunk, keep(null), frame, in, output));
        };
    out.write(asking.run(number, in, results, cancelled, task));
  }

  private void run(
      int number, Chunk chunk, TileSummaries kept, TileFrame frame, DataInput in, DataOutput out)
      throws IOException {
    Object[] partials = startPartials(cutoffs);
    Outboxes.Outbox outbox = outboxes.open(number);
    Arrays.setAll(partials, at -> outbox.start(graph.sink(pass.collected()[at]), partials[at]));
    DataOutput counted = outboxes.isAgain() ? nowhere() : out;
    Claims claims = newClaims();
    Reading reading = Reading.NONE;
    for (int left = Wire.readInt(in); left > 0; left--) {
      PieceSweep sweep = readPiece(chunk, kept, frame, in);
      PieceSweep.Collector collector =
          (id, partial) -> outbox.trim(id, graph.sink(id), frame.collect(id, partial));
      if (settling == null) {
        sweep.run(partials, collector, counted);
      } else {
        int source = settling.source();
        Stretches piece =
            settling.startPiece(
                graph, rest -> (GroupTable) outbox.trim(source, graph.sink(source), rest));
        sweep.run(
            partials,
            (id, partial) ->
                id == source
                    ? piece.collect((GroupTable) partial, frame.framesFor(id))
                    : collector.collect(id, partial),
            isRepeat() ? nowhere() : counted);
        int at = Arrays.binarySearch(pass.collected(), source);
        partials[at] =
            settling.finishPiece(
                graph, number, piece, (GroupTable) partials[at], frame.scratch(), claims);
      }
      if (early() instanceof EarlyPage early && !isRepeat()) {
        int at = Arrays.binarySearch(pass.collected(), early.sink());
        partials[at] = early.unlessLarge(graph, sweep.listEarly(early, partials[at]));
      }
      reading = reading.plus(sweep.reading());
    }
    for (int at = 0; at < partials.length; at++) {
      int id = pass.collected()[at];
      cutoffs.finish(id, partials[at]);
      partials[at] = outbox.finishAndSpare(id, graph.sink(id), partials[at]);
    }
    if (DiskUse.ifCold() instanceof DiskUse disk) {
      reading = reading.plus(Reading.ofDisk(disk.take()));
    }
    write(partials, claims, reading, counted);
    outbox.write(out);
  }

  /** Instead of running a task, plans its reads. See {@link PieceSweep#planReads}. */
  public void planReads(
      Chunk chunk, TileSummaries kept, Scratch scratch, DataInput in, ReadPlan reads)
      throws IOException {
    TileFrame frame = new TileFrame(graph, pass.guesses(), results, scratch);
    for (int left = Wire.readInt(in); left > 0; left--) {
      readPiece(chunk, kept, frame, in).planReads(reads, /* mayAsk= */ asking == null);
    }
  }

  private PieceSweep readPiece(Chunk chunk, TileSummaries kept, TileFrame frame, DataInput in)
      throws IOException {
    int slot = Wire.readInt(in);
    int lineage = Wire.readInt(in);
    Origin origin = Messages.readOrigin(in);
    PieceSweep sweep =
        new PieceSweep(
            plan,
            pass,
            chunk.piece(slot),
            origin,
            readWorkMasks(in),
            frame,
            isOnly() || isRepeat() ? new HashMap<>() : kept.of(slot, origin),
            footprint);
    for (int id : pass.known()) {
      sweep.learn(
          id,
          plan.shortcuts().covers(id)
              ? plan.boundary(id, lineage)
              : Messages.readBoundary(graph.scan(id), in));
    }
    return sweep;
  }

  private static DataOutput nowhere() {
    return new DataOutputStream(OutputStream.nullOutputStream());
  }

  /** Whether all that is wanted of the pass is its {@link Claims}. */
  private boolean isRepeat() {
    return settling != null && settling.isRepeat();
  }

  private @Nullable EarlyPage early() {
    return plan.early() instanceof EarlyPage early && early.pass() == index ? early : null;
  }

  private Claims newClaims() {
    return settling == null ? new Claims(graph, List.of(), 0) : settling.newClaims(graph);
  }

  private byte[] readWorkMasks(DataInput in) throws IOException {
    byte[] masks = sameWorkMasks != null ? sameWorkMasks : WorkMasks.read(pass, in);
    if (early() instanceof EarlyPage early) {
      masks = masks.clone();
      masks[Arrays.binarySearch(pass.targets(), early.sink())] = 0;
    }
    return settling != null && isRepeat() ? WorkMasks.only(settling.source(), pass, masks) : masks;
  }

  /**
   * Writes one output that stands for all these, of a {@linkplain Pass#isMergeable mergeable} pass.
   */
  public void merge(List<byte[]> outputs, DataOutput out) throws IOException {
    Object[] partials = startPartials(Cutoffs.NONE);
    Messages.Readings readings = new Messages.Readings();
    List<Receipt> receipts = new ArrayList<>();
    Claims claims = newClaims();
    for (byte[] output : outputs) {
      DataInput in = Wire.reader(output);
      for (int at = 0; !isRepeat() && at < partials.length; at++) {
        partials[at] = graph.sink(pass.collected()[at]).absorb(partials[at], in);
      }
      if (settling != null) {
        claims.absorb(in);
      }
      readings.add(in);
      if (outboxes.hasReceipts()) {
        receipts.addAll(Receipt.readAll(in));
      }
    }
    write(partials, claims, readings.total(), out);
    if (outboxes.hasReceipts()) {
      Receipt.writeAll(receipts, out);
    }
  }

  private Object[] startPartials(Cutoffs from) {
    Object[] partials = new Object[pass.collected().length];
    for (int at = 0; at < partials.length; at++) {
      partials[at] = from.start(graph, pass.collected()[at]);
    }
    return partials;
  }

  private void write(Object[] partials, Claims claims, Reading reading, DataOutput out)
      throws IOException {
    for (int at = 0; !isRepeat() && at < partials.length; at++) {
      graph.sink(pass.collected()[at]).write(partials[at], out);
    }
    if (settling != null) {
      claims.write(out);
    }
    Messages.writeReading(reading, out);
  }
}
