package io.spinecut.query.engine;

import io.spinecut.query.exchange.Lots;
import io.spinecut.query.exchange.Receipt;
import io.spinecut.query.exchange.Spread;
import io.spinecut.query.exchange.Ticket;
import io.spinecut.query.model.Superstep;
import io.spinecut.query.model.SuperstepExecutor.Receiver;
import io.spinecut.query.rows.Buckets;
import io.spinecut.query.wire.Wire;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;

/** Sends one task for each partition of some tables. A worker runs it as a {@link Reduction}. */
final class Round implements Lots.Stage {
  private final Purpose purpose;
  private final Exchange exchange;
  private final Questioning questioning;
  private final List<Spread> parted;
  private final int partitions;
  private final Wire.Writer work;
  private final Consumer<List<Receipt>> replacing;
  private int number;

  /**
   * @param work writes what the tasks are to make of their partitions
   * @param replacing takes the receipts of a task that ran again
   */
  Round(
      Purpose purpose,
      Questioning questioning,
      List<Spread> parted,
      int partitions,
      Wire.Writer work,
      Consumer<List<Receipt>> replacing) {
    this.purpose = purpose;
    this.exchange = questioning.exchange();
    this.questioning = questioning;
    this.parted = parted;
    this.partitions = partitions;
    this.work = work;
    this.replacing = replacing;
  }

  /** Each partition counts once. */
  void run(Exchange.Outputs outputs) {
    run(_ -> true, outputs);
  }

  /** The same for some of them. */
  void run(IntPredicate chosen, Exchange.Outputs outputs) {
    List<Integer> wanted = IntStream.range(0, partitions).filter(chosen).boxed().toList();
    if (wanted.size() == partitions) {
      exchange.bringNear(parted, partitions, true);
    }
    run(wanted, false, outputs);
  }

  @Override
  public void runAgain(Set<Integer> lost) {
    run(lost, true, (_, in) -> replacing.accept(Receipt.readAll(in)));
  }

  private void run(Collection<Integer> wanted, boolean again, Exchange.Outputs outputs) {
    IntSupplier supersteps = () -> again ? number : nextSuperstep();
    Questioning.Sender sender =
        (superstep, tasks, receiver) -> send(superstep, tasks, again, receiver);
    if (questioning.isNeeded()) {
      questioning.run(
          parted,
          wanted,
          supersteps,
          sender,
          (task, in) -> outputs.read(task, Wire.reader(Wire.readBytes(in))));
    } else {
      int superstep = supersteps.getAsInt();
      exchange.untilDone(
          () -> parted.stream().map(Spread::fetched).toList(),
          wanted,
          (tasks, receiver) -> sender.send(superstep, tasks, receiver),
          outputs);
    }
  }

  private int nextSuperstep() {
    number = exchange.nextSuperstep(purpose);
    return number;
  }

  private void send(int number, List<Integer> wanted, boolean again, Receiver receiver) {
    Questioning.Answers answers = questioning.answers(partitions);
    List<Spread.Directory> tables =
        parted.stream().map(table -> table.directory(partitions, exchange.addresses())).toList();
    List<Superstep.Task> tasks =
        wanted.stream().map(partition -> task(partition, answers, tables)).toList();
    Superstep superstep = new Superstep(number, shared(again), tasks);
    exchange
        .executor()
        .streamPartitions(
            exchange.avoidedWorkers(), superstep, task -> (task + 0.5) / partitions, receiver);
  }

  private byte[] shared(boolean again) {
    return exchange.shared(out -> {
      Ticket.write(exchange.ticket(again), out);
      work.write(out);
    });
  }

  private Superstep.Task task(
      int partition, Questioning.Answers answers, List<Spread.Directory> tables) {
    byte[] input =
        Wire.encode(out -> {
          answers.write(partition, out);
          for (Spread.Directory table : tables) {
            table.write(Buckets.partition(partition, partitions), out);
          }
        });
    return new Superstep.Task(partition, input);
  }
}
