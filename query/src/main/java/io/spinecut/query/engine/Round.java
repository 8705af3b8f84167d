package io.spinecut.query.engine;

import io.spinecut.query.exchange.Receipt;
import io.spinecut.query.exchange.Spread;
import io.spinecut.query.exchange.Ticket;
import io.spinecut.query.group.Buckets;
import io.spinecut.query.model.Superstep;
import io.spinecut.query.model.SuperstepExecutor.Receiver;
import io.spinecut.query.physical.Wire;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Sends one task for each partition of some tables. A worker runs it as a {@link Reduction}. */
final class Round implements Spread.Stage {
  private final Exchange exchange;
  private final List<Spread> parted;
  private final int partitions;
  private final Wire.Writer work;
  private final Consumer<List<Receipt>> replacing;
  private final int number;

  /**
   * @param work writes what the tasks are to make of their partitions
   * @param replacing takes the receipts of a task that ran again
   */
  Round(
      Exchange exchange,
      List<Spread> parted,
      int partitions,
      Wire.Writer work,
      Consumer<List<Receipt>> replacing) {
    this.exchange = exchange;
    this.parted = parted;
    this.partitions = partitions;
    this.work = work;
    this.replacing = replacing;
    this.number = exchange.nextSuperstep();
  }

  /** Each partition counts once. */
  void run(Exchange.Outputs outputs) {
    exchange.untilDone(
        parted,
        IntStream.range(0, partitions).boxed().toList(),
        (tasks, receiver) -> send(tasks, false, receiver),
        outputs);
  }

  @Override
  public void runAgain(Set<Integer> lost) {
    exchange.untilDone(
        parted,
        lost,
        (tasks, receiver) -> send(tasks, true, receiver),
        (_, in) -> replacing.accept(Receipt.readAll(in)));
  }

  private void send(List<Integer> wanted, boolean again, Receiver receiver) {
    List<Superstep.Task> tasks =
        wanted.stream().map(partition -> new Superstep.Task(partition, input(partition))).toList();
    Superstep superstep = new Superstep(number, shared(again), tasks);
    exchange.executor().streamPartitions(exchange.lostHolders(), superstep, receiver);
  }

  private byte[] shared(boolean again) {
    return exchange.shared(out -> {
      Ticket.write(exchange.ticket(again), out);
      Wire.writeLong(out, partitions);
      Wire.writeLong(out, parted.size());
      for (Spread table : parted) {
        table.writeHolders(partitions, exchange.executor().addresses(), out);
      }
      work.write(out);
    });
  }

  private byte[] input(int partition) {
    return Wire.encode(out -> {
      for (Spread table : parted) {
        table.rest(Buckets.partition(partition, partitions)).write(out);
      }
    });
  }
}
