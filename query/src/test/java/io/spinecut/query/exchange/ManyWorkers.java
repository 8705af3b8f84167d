package io.spinecut.query.exchange;

import io.spinecut.query.TaskRunner;
import io.spinecut.query.model.Superstep;
import io.spinecut.results.store.NoShelf;
import io.spinecut.tree.Chunk;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiFunction;
import java.util.function.IntConsumer;
import java.util.function.IntToDoubleFunction;
import java.util.function.IntUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Any number of workers in this process, which take tasks in turn and count what they send. */
final class ManyWorkers implements ExchangeExecutor {
  final LongAdder fetches = new LongAdder();
  final LongAdder fetchedBytes = new LongAdder();
  final LongAdder bytesFromDriver = new LongAdder();
  final LongAdder bytesToDriver = new LongAdder();
  final Map<String, Long> bytesByHolder = new ConcurrentHashMap<>();
  int supersteps;
  int passes;
  int repeatedChunks;

  /** The worker of the last superstep's middle task. */
  int lastUsed;

  /** It is given how many supersteps were sent before this one. */
  IntConsumer beforeSuperstep = _ -> {};

  private final List<? extends Chunk> chunks;
  private final ExchangeSettings settings;
  private final List<RunStore> stores = new ArrayList<>();
  private final List<TaskRunner> runners = new ArrayList<>();
  private final Set<String> dead = ConcurrentHashMap.newKeySet();

  ManyWorkers(int count, List<? extends Chunk> chunks, ExchangeSettings settings, Path folder) {
    this.chunks = chunks;
    this.settings = settings;
    for (int worker = 0; worker < count; worker++) {
      stores.add(new RunStore(folder, Long.MAX_VALUE, () -> 0));
      Site site = new Site(String.valueOf(worker), stores.getLast(), this::fetch);
      runners.add(new TaskRunner(NoShelf.OPENER, site));
    }
  }

  /** Only the other workers can tell, by fetching from it. */
  void kill(int worker) {
    dead.add(String.valueOf(worker));
  }

  private CompletableFuture<byte[]> fetch(String holder, byte[] request, Duration patience) {
    if (dead.contains(holder)) {
      return CompletableFuture.failedFuture(LostInput.unreachable("refused"));
    }
    return CompletableFuture.supplyAsync(
        () -> {
          byte[] reply = stores.get(Integer.parseInt(holder)).serve(request);
          fetches.increment();
          bytesByHolder.merge(holder, (long) reply.length, Long::sum);
          fetchedBytes.add(reply.length);
          return reply;
        },
        Runnable::run);
  }

  @Override
  public void stream(Superstep step, Receiver receiver) {
    streamAvoiding(Set.of(), step, false, receiver);
  }

  @Override
  public void streamAvoiding(
      Set<String> holders, Superstep step, boolean again, Receiver receiver) {
    passes++;
    repeatedChunks += again ? step.tasks().size() : 0;
    deal(
        step,
        chunk -> chunk % reducers(),
        (runner, task) ->
            runner.run(
                step.shared(), task.chunk(), chunks.get(task.chunk()), task.input(), () -> false),
        receiver);
  }

  @Override
  public void streamPartitions(
      Set<String> avoided, Superstep step, IntToDoubleFunction places, Receiver receiver) {
    deal(
        step,
        task -> (int) (places.applyAsDouble(task) * reducers()),
        (runner, task) -> runner.reduce(step.shared(), task.chunk(), task.input(), () -> false),
        receiver);
  }

  private void deal(
      Superstep step,
      IntUnaryOperator homes,
      BiFunction<TaskRunner, Superstep.Task, byte[]> work,
      Receiver receiver) {
    beforeSuperstep.accept(supersteps++);
    lastUsed = alive(homes.applyAsInt(step.tasks().get(step.tasks().size() / 2).chunk()));
    bytesFromDriver.add((long) step.shared().length * Math.min(step.tasks().size(), reducers()));
    IntStream.range(0, step.tasks().size())
        .parallel()
        .forEach(at -> {
          Superstep.Task task = step.tasks().get(at);
          byte[] output = work.apply(runners.get(alive(homes.applyAsInt(task.chunk()))), task);
          bytesFromDriver.add(task.input().length);
          bytesToDriver.add(output.length);
          synchronized (this) {
            receiver.accept(at, output);
          }
        });
  }

  private int alive(int worker) {
    return dead.contains(String.valueOf(worker)) ? alive((worker + 1) % reducers()) : worker;
  }

  @Override
  public Set<String> answering(Set<String> holders, Duration patience) {
    return holders.stream().filter(it -> !dead.contains(it)).collect(Collectors.toSet());
  }

  @Override
  public Set<String> doubted(Set<String> holders) {
    return Set.of();
  }

  @Override
  public ExchangeSettings settings() {
    return settings;
  }

  @Override
  public int reducers() {
    return runners.size();
  }

  @Override
  public void open(long exchange) {}

  @Override
  public void release(long exchange, boolean used) {
    stores.forEach(store -> store.drop(exchange));
  }
}
