package io.spinecut.cluster.ingest;

import io.spinecut.cluster.catalog.proto.Member;
import io.spinecut.cluster.storage.Concurrency;
import io.spinecut.cluster.storage.Concurrency.Pending;
import io.spinecut.cluster.storage.Suspects;
import io.spinecut.tree.error.SpinecutException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One round of an {@link Assembly}. A task that takes far longer than the others gets a second try
 * on another worker, and only the first to succeed counts.
 */
final class HedgedRound {
  private static final Duration LEAST_PATIENCE = Duration.ofSeconds(2);

  /** While no task has ended, so that there is nothing to compare with. */
  private static final Duration FIRST_PATIENCE = Duration.ofSeconds(20);

  private static final int TIMES_THE_MEAN = 4;
  private static final Duration LOOK = Duration.ofMillis(250);

  private final Concurrency threads;
  private final Suspects suspects;
  private final Semaphore hedges;
  private long endedTasks;
  private long endedNanos;

  /** Of the {@code width} tasks that run at once, a quarter may be hedged. */
  HedgedRound(Concurrency threads, Suspects suspects, int width) {
    this.threads = threads;
    this.suspects = suspects;
    this.hedges = new Semaphore(Math.ceilDiv(width, 4));
  }

  /** Hears of each worker before a task goes there, and so ends the retries of a loser. */
  private static final class Whereabouts implements Consumer<Member> {
    volatile @Nullable Member worker;
    volatile boolean isOver;

    @Override
    public void accept(Member next) {
      if (isOver) {
        throw new SpinecutException(
            SpinecutException.Kind.CANCELLED, "CANCELLED", "another try has ended the task");
      }
      worker = next;
    }
  }

  /** The task must name each worker before it calls that, and avoid suspects. */
  <T> T run(Function<Consumer<Member>, T> task) {
    long start = threads.nanoTime();
    var where = new Whereabouts();
    try {
      Pending<T> first = threads.fork(() -> task.apply(where));
      while (!first.isDone()) {
        if (threads.nanoTime() - start > patienceNanos()
            && where.worker instanceof Member slow
            && hedges.tryAcquire()) {
          try {
            suspects.add(slow);
            return either(first, threads.fork(() -> task.apply(where)));
          } finally {
            hedges.release();
          }
        }
        threads.awaitAny(List.of(first), LOOK);
      }
      noteEnd(threads.nanoTime() - start);
      return first.join();
    } finally {
      where.isOver = true;
    }
  }

  private <T> T either(Pending<T> first, Pending<T> second) {
    while (!first.isDone() && !second.isDone()) {
      threads.awaitAny(List.of(first, second), LOOK);
    }
    boolean firstEnded = first.isDone();
    try {
      return (firstEnded ? first : second).join();
    } catch (SpinecutException e) {
      if (!e.retryable()) {
        throw e;
      }
      return (firstEnded ? second : first).join();
    }
  }

  private synchronized void noteEnd(long nanos) {
    endedTasks++;
    endedNanos += nanos;
  }

  private synchronized long patienceNanos() {
    return endedTasks == 0
        ? FIRST_PATIENCE.toNanos()
        : Math.max(LEAST_PATIENCE.toNanos(), TIMES_THE_MEAN * endedNanos / endedTasks);
  }
}
