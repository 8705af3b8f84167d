package io.spinecut.cluster.derive;

import io.spinecut.tree.error.SpinecutException;
import io.spinecut.tree.memory.Heap;
import io.spinecut.tree.memory.MemoryUse;
import java.util.function.Supplier;

/**
 * Runs a task of a round within a worker's memory, and tells a task that is too large from a heap
 * that others have filled. One that finds no room runs again with no other of its kind. Its error
 * is final only if both times the heap had plenty of room once it had let go.
 */
final class TaskMemory {
  /** Does work once so many bytes are reserved for it. */
  interface Reserver {
    <T> T within(long bytes, Supplier<T> work);
  }

  private final Reserver reserver;
  private final Supplier<SpinecutException> blame;

  /** {@code blame} is as {@link Heap#blame()}. */
  TaskMemory(Reserver reserver, Supplier<SpinecutException> blame) {
    this.reserver = reserver;
    this.blame = blame;
  }

  <T> T run(long bytes, Supplier<T> task) {
    try {
      return reserver.within(bytes, () -> blaming(task));
    } catch (SpinecutException first) {
      if (!Heap.isTooLarge(first)) {
        throw first;
      }
    }
    try {
      return reserver.within(Math.max(bytes, MemoryUse.SLICES.limit()), () -> blaming(task));
    } catch (SpinecutException second) {
      throw Heap.isTooLarge(second) ? tooLarge() : second;
    }
  }

  /** The heap is looked at before the next task is let in. */
  private <T> T blaming(Supplier<T> task) {
    try {
      return Heap.within(task);
    } catch (SpinecutException e) {
      throw Heap.isFull(e) ? blame.get() : e;
    }
  }

  private static SpinecutException tooLarge() {
    return SpinecutException.invalid(
        "CHUNK_TOO_LARGE",
        ("the values for one chunk need more than a worker's heap of %d MB; write fewer or shorter"
                + " values at a time, or raise the workers' heap")
            .formatted(Runtime.getRuntime().maxMemory() >> 20));
  }
}
