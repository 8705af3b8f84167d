package io.spinecut.query;

import io.spinecut.query.exchange.ExchangeExecutor;
import io.spinecut.query.exchange.ExchangeSettings;
import io.spinecut.query.exchange.Site;
import io.spinecut.query.model.Superstep;
import io.spinecut.results.store.FolderShelf;
import io.spinecut.tree.Chunk;
import io.spinecut.tree.error.SpinecutException;
import io.spinecut.tree.memory.Heap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Function;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;

/**
 * Runs every task in this process, on all its cores. Many groups are merged by partition, and go to
 * the temporary folder if they don't fit.
 */
public final class LocalExecutor implements ExchangeExecutor {
  private final List<? extends Chunk> chunks;
  private final ExchangeSettings settings;
  private final Site site;
  private final TaskRunner runner;

  public LocalExecutor(List<? extends Chunk> chunks) {
    this(
        chunks,
        ExchangeSettings.fromSystemProperties(),
        Site.alone(ExchangeSettings.memoryBytes()));
  }

  public LocalExecutor(List<? extends Chunk> chunks, ExchangeSettings settings, Site site) {
    this.chunks = chunks;
    this.settings = settings;
    this.site = site;
    this.runner = new TaskRunner(FolderShelf::open, site);
  }

  @Override
  public void stream(Superstep superstep, Receiver receiver) {
    runAll(
        superstep,
        task ->
            runner.run(
                superstep.shared(),
                task.chunk(),
                chunks.get(task.chunk()),
                task.input(),
                () -> false),
        receiver);
  }

  @Override
  public void streamAvoiding(
      Set<String> holders, Superstep superstep, boolean again, Receiver receiver) {
    stream(superstep, receiver);
  }

  @Override
  public void streamPartitions(
      Set<String> avoided, Superstep superstep, IntToDoubleFunction places, Receiver receiver) {
    runAll(
        superstep,
        task -> runner.reduce(superstep.shared(), task.chunk(), task.input(), () -> false),
        receiver);
  }

  @Override
  public ExchangeSettings settings() {
    return settings;
  }

  @Override
  public int reducers() {
    return Runtime.getRuntime().availableProcessors();
  }

  @Override
  public void open(long exchange) {}

  @Override
  public void release(long exchange, boolean used) {
    site.runs().drop(exchange);
  }

  /** Returns or throws only once no task is running, with the error of the first that has one. */
  private static void runAll(
      Superstep superstep, Function<Superstep.Task, byte[]> work, Receiver receiver) {
    var failures = new ConcurrentSkipListMap<Integer, RuntimeException>();
    Object receiving = new Object();
    IntStream.range(0, superstep.tasks().size())
        .parallel()
        .forEach(index -> {
          Superstep.Task task = superstep.tasks().get(index);
          try {
            if (failures.lowerKey(index) == null) {
              byte[] output = work.apply(task);
              synchronized (receiving) {
                if (failures.isEmpty()) {
                  receive(receiver, index, output, failures);
                }
              }
            }
          } catch (RuntimeException e) {
            failures.put(index, e);
          }
        });
    if (!failures.isEmpty()) {
      throw failures.firstEntry().getValue();
    }
  }

  /** Nothing else runs here, so the query itself filled the heap. */
  @Override
  public SpinecutException explainFullHeap(SpinecutException full) {
    return Heap.blame();
  }

  /**
   * A receiver that has thrown is recorded before the next thread can call it, and ends all tasks.
   */
  private static void receive(
      Receiver receiver, int task, byte[] output, Map<Integer, RuntimeException> failures) {
    try {
      receiver.accept(task, output);
    } catch (RuntimeException e) {
      failures.put(-1, e);
    }
  }
}
