package io.spinecut.query.engine;

import io.spinecut.query.exchange.LostInput;
import io.spinecut.query.exchange.Receipt;
import io.spinecut.query.exchange.Spread;
import io.spinecut.query.exchange.Ticket;
import io.spinecut.query.model.Superstep;
import io.spinecut.query.model.SuperstepExecutor;
import io.spinecut.query.model.SuperstepExecutor.Receiver;
import io.spinecut.query.physical.Wire;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;

/**
 * Sends out one pass, and again for the tasks whose runs were lost. A table that it looks keys up
 * in goes along if it is small. If not, tasks first return questions, as in {@link Asking}.
 */
final class SentPass implements Spread.Stage {
  /**
   * What a task asks may depend on earlier answers, but the plan bounds that: each round settles
   * one more of its look-ups. Only losses could take this many.
   */
  private static final int MAX_ROUNDS = Graph.MAX_HEIGHT;

  private final Graph graph;
  private final Pass pass;
  private final int index;
  private final List<Superstep.Task> tasks;
  private final Exchange exchange;
  private final Results results;
  private final List<Integer> remote = new ArrayList<>();
  private int number;

  SentPass(Plan plan, int index, List<Superstep.Task> tasks, Exchange exchange, Results results) {
    this.graph = plan.graph();
    this.pass = plan.passes().get(index);
    this.index = index;
    this.tasks = tasks;
    this.exchange = exchange;
    this.results = results;
    for (int id : pass.results()) {
      results.compute(id);
      if (exchange.isTooLargeToSend(id)) {
        remote.add(id);
      }
    }
  }

  /** Whether its tasks are given a ticket, and so return receipts. */
  boolean hasReceipts() {
    return !remote.isEmpty() || exchange.concerns(pass.collected());
  }

  /** Gives the receiver one output for each task. */
  void send(SuperstepExecutor executor, boolean mergeable, Receiver receiver) {
    if (remote.isEmpty()) {
      byte[] shared = shared(false);
      number = exchange.nextSuperstep();
      executor.stream(new Superstep(number, shared, tasks, mergeable), receiver);
    } else {
      ask(IntStream.range(0, tasks.size()).boxed().toList(), false, receiver);
    }
  }

  @Override
  public void runAgain(Set<Integer> chunks) {
    List<Integer> lost =
        IntStream.range(0, tasks.size())
            .filter(task -> chunks.contains(tasks.get(task).chunk()))
            .boxed()
            .toList();
    Receiver receipts = (_, output) -> exchange.replace(Wire.decode(output, Receipt::readAll));
    if (remote.isEmpty()) {
      send(lost, true, receipts);
    } else {
      ask(lost, true, receipts);
    }
  }

  private void ask(List<Integer> wanted, boolean again, Receiver receiver) {
    Set<Integer> left = new TreeSet<>(wanted);
    for (int round = 0; !left.isEmpty(); round++) {
      if (round == MAX_ROUNDS) {
        throw LostInput.error("workers keep losing the keys that the query looks up");
      }
      int own = again ? number : exchange.nextSuperstep();
      Map<Integer, Spread> questions = new TreeMap<>();
      exchange.untilDone(
          remote.stream().flatMap(id -> exchange.answers(id).stream()).toList(),
          left,
          (sent, outputs) -> {
            number = own;
            send(sent, again, outputs);
          },
          (task, in) -> {
            if (in.readBoolean()) {
              left.remove(task);
              receiver.accept(task, Wire.readBytes(in));
            } else {
              for (Receipt receipt : Receipt.readAll(in)) {
                questions.computeIfAbsent(receipt.sink(), exchange::newQuestions).add(receipt);
              }
            }
          });
      questions.forEach(exchange::answer);
    }
  }

  private void send(List<Integer> wanted, boolean again, Receiver receiver) {
    Superstep some = new Superstep(number, shared(again), wanted.stream().map(tasks::get).toList());
    exchange.executor().streamAvoiding(exchange.lostHolders(), some, again, receiver);
  }

  private byte[] shared(boolean again) {
    return exchange.shared(out -> {
      Wire.writeLong(out, index);
      Ticket.write(hasReceipts() ? exchange.ticket(again) : null, out);
      for (int id : pass.results()) {
        out.writeBoolean(remote.contains(id));
        if (remote.contains(id)) {
          Wire.writeLong(out, exchange.answers(id).size());
          for (Spread batch : exchange.answers(id)) {
            batch.writeHolders(tasks.size(), exchange.executor().addresses(), out);
          }
        } else {
          graph.sink(id).write(results.get(id), out);
        }
      }
    });
  }
}
