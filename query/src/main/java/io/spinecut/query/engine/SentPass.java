package io.spinecut.query.engine;

import io.spinecut.query.exchange.Lots;
import io.spinecut.query.exchange.Receipt;
import io.spinecut.query.exchange.Ticket;
import io.spinecut.query.model.Superstep;
import io.spinecut.query.model.SuperstepExecutor;
import io.spinecut.query.model.SuperstepExecutor.Receiver;
import io.spinecut.query.wire.Wire;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Sends out one pass, and again for the tasks whose runs were lost. A table that it looks keys up
 * in goes along if it is small. If not, tasks first return questions, as in {@link Asking}.
 */
final class SentPass implements Lots.Stage {
  private final Graph graph;
  private final Pass pass;
  private final int index;
  private final boolean hasSameWorkMasks;
  private final List<Superstep.Task> tasks;
  private final Exchange exchange;
  private final Results results;
  private final Questioning questioning;
  private final @Nullable Settling settling;
  private int number;
  private Cutoffs cutoffs = Cutoffs.NONE;

  SentPass(
      Plan plan,
      int index,
      WorkMasks masks,
      List<Superstep.Task> tasks,
      Exchange exchange,
      Results results,
      @Nullable Settling settling) {
    this.graph = plan.graph();
    this.settling = settling;
    this.pass = plan.passes().get(index);
    this.index = index;
    this.hasSameWorkMasks = masks.areAlike();
    this.tasks = tasks;
    this.exchange = exchange;
    this.results = results;
    this.questioning = new Questioning(exchange, results.remote(IntStream.of(pass.results())));
  }

  /** Whether its tasks are given a ticket, and so return receipts. */
  boolean hasReceipts() {
    return (settling == null || !settling.isRepeat())
        && (questioning.isNeeded() || exchange.concerns(pass.collected()));
  }

  /** Gives the receiver one output for each task. */
  void send(SuperstepExecutor executor, boolean mergeable, Receiver receiver) {
    if (!questioning.isNeeded()) {
      byte[] shared = shared(false);
      executor.stream(new Superstep(nextSuperstep(), shared, tasks, mergeable), receiver);
    } else {
      ask(IntStream.range(0, tasks.size()).boxed().toList(), false, receiver);
    }
  }

  /** The same for only some tasks, by their numbers, of a pass that has no receipts. */
  void sendWave(
      int[] wave, Cutoffs best, SuperstepExecutor executor, boolean mergeable, Receiver receiver) {
    cutoffs = best;
    byte[] shared = shared(false);
    List<Superstep.Task> some = IntStream.of(wave).mapToObj(tasks::get).toList();
    executor.stream(
        new Superstep(nextSuperstep(), shared, some, mergeable),
        (task, output) -> receiver.accept(wave[task], output));
  }

  @Override
  public void runAgain(Set<Integer> chunks) {
    List<Integer> lost =
        IntStream.range(0, tasks.size())
            .filter(task -> chunks.contains(tasks.get(task).chunk()))
            .boxed()
            .toList();
    Receiver receipts = (_, output) -> exchange.replace(Wire.decode(output, Receipt::readAll));
    if (!questioning.isNeeded()) {
      send(number, lost, true, receipts);
    } else {
      ask(lost, true, receipts);
    }
  }

  private void ask(List<Integer> wanted, boolean again, Receiver receiver) {
    questioning.run(
        List.of(),
        wanted,
        () -> again ? number : nextSuperstep(),
        (superstep, sent, outputs) -> send(superstep, sent, again, outputs),
        (task, in) -> receiver.accept(task, Wire.readBytes(in)));
  }

  private int nextSuperstep() {
    number = exchange.nextSuperstep(Purpose.pass(index));
    return number;
  }

  private void send(int superstep, List<Integer> wanted, boolean again, Receiver receiver) {
    Questioning.Answers answers = questioning.answers(tasks.size());
    List<Superstep.Task> told = wanted.stream().map(at -> told(tasks.get(at), answers)).toList();
    Superstep some = new Superstep(superstep, shared(again), told);
    exchange.executor().streamAvoiding(exchange.avoidedWorkers(), some, again, receiver);
  }

  private static Superstep.Task told(Superstep.Task task, Questioning.Answers answers) {
    byte[] input =
        Wire.encode(out -> {
          answers.write(task.chunk(), out);
          out.write(task.input());
        });
    return new Superstep.Task(task.chunk(), input);
  }

  private byte[] shared(boolean again) {
    return exchange.shared(out -> {
      Wire.writeLong(out, index);
      out.writeBoolean(hasSameWorkMasks);
      Ticket.write(hasReceipts() ? exchange.ticket(again) : null, out);
      Settling.write(settling, graph, out);
      cutoffs.write(graph, out);
      results.write(IntStream.of(pass.results()).boxed().toList(), questioning, out);
    });
  }
}
