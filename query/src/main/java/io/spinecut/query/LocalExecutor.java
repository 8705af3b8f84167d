package io.spinecut.query;

import io.spinecut.query.model.Superstep;
import io.spinecut.query.model.SuperstepExecutor;
import io.spinecut.results.store.FolderShelf;
import io.spinecut.tree.Chunk;
import io.spinecut.tree.error.SpinecutException;
import io.spinecut.tree.memory.Heap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.IntStream;

/** Runs every task in this process, on all its cores. */
public final class LocalExecutor implements SuperstepExecutor.Streaming {
  private final TaskRunner runner = new TaskRunner(FolderShelf::open);
  private final List<? extends Chunk> chunks;

  public LocalExecutor(List<? extends Chunk> chunks) {
    this.chunks = chunks;
  }

  /** Returns or throws only once no task is running, with the error of the first that has one. */
  @Override
  public void stream(Superstep superstep, Receiver receiver) {
    var failures = new ConcurrentSkipListMap<Integer, RuntimeException>();
    Object receiving = new Object();
    IntStream.range(0, superstep.tasks().size())
        .parallel()
        .forEach(index -> {
          Superstep.Task task = superstep.tasks().get(index);
          try {
            if (failures.lowerKey(index) == null) {
              byte[] output =
                  runner.run(
                      superstep.shared(), chunks.get(task.chunk()), task.input(), () -> false);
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

  /** A receiver that has thrown is recorded before the next thread can call it. */
  private static void receive(
      Receiver receiver, int task, byte[] output, Map<Integer, RuntimeException> failures) {
    try {
      receiver.accept(task, output);
    } catch (RuntimeException e) {
      failures.put(task, e);
    }
  }
}
