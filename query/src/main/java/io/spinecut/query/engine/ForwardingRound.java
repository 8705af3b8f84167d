package io.spinecut.query.engine;

import static java.util.Objects.requireNonNull;

import io.spinecut.query.exchange.Forwarding;
import io.spinecut.query.exchange.Lots;
import io.spinecut.query.exchange.Receipt;
import io.spinecut.query.exchange.Ticket;
import io.spinecut.query.model.Superstep;
import io.spinecut.query.model.SuperstepExecutor.Receiver;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** Sends the tasks that forward some tables, all in one superstep. */
final class ForwardingRound implements Lots.Stage {
  private final Exchange exchange;
  private final int number;
  private final NavigableMap<Integer, Forwarding> byFirstTask = new TreeMap<>();

  private ForwardingRound(Exchange exchange) {
    this.exchange = exchange;
    number = exchange.nextSuperstep(Purpose.FORWARDING);
  }

  /** Afterwards the tables' readers fetch what was forwarded. */
  static void run(Exchange exchange, List<Forwarding> hops) {
    ForwardingRound round = new ForwardingRound(exchange);
    int tasks = 0;
    for (Forwarding hop : hops) {
      hop.start(tasks, exchange.newLots(round));
      round.byFirstTask.put(tasks, hop);
      tasks += hop.tasks();
    }
    round.run(IntStream.range(0, tasks).boxed().toList(), Lots::add);
    hops.forEach(Forwarding::finish);
  }

  @Override
  public void runAgain(Set<Integer> lost) {
    run(lost, Lots::replace);
  }

  private void run(Collection<Integer> wanted, BiConsumer<Lots, Receipt> count) {
    List<Lots> sources = wanted.stream().map(task -> hopOf(task).source()).distinct().toList();
    exchange.untilDone(
        () -> sources,
        wanted,
        this::send,
        (task, in) -> count.accept(hopOf(task).lots(), Receipt.readAll(in).getFirst()));
  }

  private Forwarding hopOf(int task) {
    return requireNonNull(byFirstTask.floorEntry(task)).getValue();
  }

  private void send(List<Integer> wanted, Receiver receiver) {
    Map<Forwarding, IntFunction<byte[]>> inputs = new HashMap<>();
    byFirstTask.values().forEach(hop -> inputs.put(hop, hop.inputs(exchange.addresses())));
    List<Superstep.Task> tasks =
        wanted.stream()
            .map(task ->
                new Superstep.Task(task, requireNonNull(inputs.get(hopOf(task))).apply(task)))
            .toList();
    Superstep superstep = new Superstep(number, shared(exchange), tasks);
    exchange
        .executor()
        .streamPartitions(
            exchange.avoidedWorkers(), superstep, task -> hopOf(task).place(task), receiver);
  }

  /** For tasks that have the inputs of a {@link io.spinecut.query.exchange.Forwarder}. */
  static byte[] shared(Exchange exchange) {
    return exchange.shared(out -> {
      Ticket.write(exchange.ticket(false), out);
      Reduction.forwarding().write(out);
    });
  }
}
