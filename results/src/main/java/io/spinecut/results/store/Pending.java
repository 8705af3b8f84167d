package io.spinecut.results.store;

import io.spinecut.tree.error.SpinecutException;
import io.spinecut.tree.memory.Heap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.function.Supplier;

/** Work on a virtual thread of its own. */
final class Pending<T> {
  private final FutureTask<T> task;

  Pending(Supplier<T> work) {
    task = new FutureTask<>(() -> Heap.within(work));
    Thread.ofVirtual().name("rows").start(task);
  }

  /** Returns or throws what the work did. */
  T join() {
    try {
      return task.get();
    } catch (ExecutionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : new IllegalStateException(e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw SpinecutException.unavailable("INTERRUPTED", "the wait for rows was interrupted");
    }
  }
}
