package io.spinecut.query.engine;

import io.spinecut.query.exchange.Broadcast;
import io.spinecut.query.exchange.Lots;
import io.spinecut.query.exchange.Receipt;
import io.spinecut.query.exchange.Site;
import io.spinecut.query.exchange.Stripes;
import io.spinecut.query.exchange.Ticket;
import io.spinecut.query.model.Superstep;
import io.spinecut.query.wire.Wire;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One query's {@link Broadcast}s. */
final class Broadcasts {
  private final Exchange exchange;

  /** By their sinks. */
  private final Map<List<Integer>, Broadcast> placed = new HashMap<>();

  Broadcasts(Exchange exchange) {
    this.exchange = exchange;
  }

  /**
   * Puts the results that were sent into an array, by sink. Null unless others are to be asked
   * about.
   */
  static @Nullable Asking read(
      Graph graph,
      List<Integer> sinks,
      @Nullable Ticket ticket,
      @Nullable Site site,
      DataInput shared,
      @Nullable Object[] results)
      throws IOException {
    DataInput in = sinks.isEmpty() ? shared : Broadcast.open(shared, site);
    Asking asking = null;
    for (int id : sinks) {
      if (in.readBoolean()) {
        asking = asking != null ? asking : new Asking(graph, Objects.requireNonNull(ticket), site);
        asking.add(id);
      } else {
        results[id] = graph.sink(id).read(in);
      }
    }
    return asking;
  }

  /**
   * Tells tasks all the results that they need in one message, which may first take a superstep.
   */
  void write(List<Integer> sinks, byte[] result, DataOutput out) throws IOException {
    if (!(exchange.stripesOf(sinks, result.length) instanceof Stripes stripes)) {
      Broadcast.write(result, out);
      return;
    }
    Broadcast broadcast = placed.get(sinks);
    if (broadcast == null || !broadcast.isHeld()) {
      broadcast = place(sinks, result, stripes);
      placed.put(sinks, broadcast);
    }
    broadcast.write(exchange.ticket(false), exchange.addresses(), out);
  }

  private Broadcast place(List<Integer> sinks, byte[] result, Stripes stripes) {
    Lots held = exchange.newLots(Lots.Stage.NONE);
    Broadcast broadcast = new Broadcast(stripes, held);
    List<byte[]> inputs = broadcast.keeping(result);
    List<Superstep.Task> tasks =
        IntStream.range(0, inputs.size())
            .mapToObj(task -> new Superstep.Task(task, inputs.get(task)))
            .toList();
    Superstep superstep =
        new Superstep(
            exchange.nextSuperstep(Purpose.broadcasting(sinks)),
            ForwardingRound.shared(exchange),
            tasks);
    // They fetch nothing, so none can lose an input.
    exchange
        .executor()
        .streamApart(
            exchange.avoidedWorkers(),
            superstep,
            (_, output) -> held.add(Wire.decode(output, Broadcasts::receipt)));
    return broadcast;
  }

  private static Receipt receipt(DataInput output) throws IOException {
    var _ = output.readBoolean();
    return Receipt.readAll(output).getFirst();
  }
}
