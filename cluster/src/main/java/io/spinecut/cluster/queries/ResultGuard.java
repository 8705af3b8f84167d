package io.spinecut.cluster.queries;

import io.spinecut.cluster.scheduler.ClusterExecutor;
import io.spinecut.cluster.scheduler.proto.SuperstepStats;
import io.spinecut.tree.error.SpinecutException;
import io.spinecut.tree.memory.Heap;
import java.util.Comparator;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongPredicate;
import java.util.function.Supplier;

/**
 * A superstep's summaries are held until the last has come. This watches results arrive from the
 * workers, and when the heap is nearly full it stops the query that has received the most.
 */
public final class ResultGuard {
  /** A query that has received less is not what filled the heap. */
  private static final long BLAMELESS_BYTES = 1 << 20;

  private final LongPredicate admits;
  private final Set<ClusterExecutor> running = ConcurrentHashMap.newKeySet();

  /** {@code admits} says whether there is room for so many more bytes. */
  public ResultGuard(LongPredicate admits) {
    this.admits = admits;
  }

  /** Runs a query that uses this executor. */
  <T> T watch(ClusterExecutor executor, Supplier<T> query) {
    running.add(executor);
    long allocated = Heap.allocatedByThisThread();
    try {
      return query.get();
    } catch (SpinecutException e) {
      throw Heap.isFull(e) ? explain(executor, allocated) : e;
    } finally {
      running.remove(executor);
    }
  }

  /** A query that has received little may still have filled the heap, by its own thread's work. */
  private SpinecutException explain(ClusterExecutor executor, long allocatedBefore) {
    SpinecutException own = Heap.blame(allocatedBefore);
    if (isOnlyLargeOne(executor)) {
      return Heap.blame();
    }
    return running.size() == 1 ? own : Heap.full();
  }

  /** Beside another large query it may well fit, if it is tried again. */
  private boolean isOnlyLargeOne(ClusterExecutor executor) {
    return running.stream()
        .allMatch(each -> each.equals(executor) == received(each) > BLAMELESS_BYTES);
  }

  /** Outputs of this size have come for a running query. */
  public void arrived(long bytes) {
    if (bytes > 0 && !admits.test(bytes)) {
      running.stream()
          .map(executor -> Map.entry(executor, received(executor)))
          .max(Comparator.comparingLong(Map.Entry::getValue))
          .ifPresent(largest -> largest.getKey().stop(Heap.full()));
    }
  }

  private static long received(ClusterExecutor executor) {
    return executor.timeline().stream().mapToLong(SuperstepStats::getSummaryBytes).sum();
  }
}
