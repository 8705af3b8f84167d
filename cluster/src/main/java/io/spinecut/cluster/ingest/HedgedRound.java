package io.spinecut.cluster.ingest;

import static java.util.Objects.requireNonNull;

import io.spinecut.cluster.catalog.proto.Member;
import io.spinecut.cluster.storage.Concurrency;
import io.spinecut.cluster.storage.Race;
import io.spinecut.cluster.storage.Suspects;
import io.spinecut.tree.error.SpinecutException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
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

  private enum Try {
    FIRST,
    HEDGE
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
    Race<Try, Supplier<T>> race = new Race<>(threads, _ -> {}, _ -> settle(task, where));
    Queue<Try> untried = new ArrayDeque<>(List.of(Try.values()));
    try {
      race.run(
          1,
          LOOK,
          () ->
              untried.peek() == Try.FIRST
                      || (!untried.isEmpty() && race.failures().isEmpty() && hedges(where, start))
                  ? Optional.of(untried.remove())
                  : Optional.empty());
    } finally {
      where.isOver = true;
      hedges.release(untried.isEmpty() ? 1 : 0);
    }
    if (!untried.isEmpty()) {
      noteEnd(threads.nanoTime() - start);
    }
    if (race.successes().isEmpty()) {
      throw requireNonNull(race.failures().getLast().failure());
    }
    return requireNonNull(race.successes().getFirst().value()).get();
  }

  /** An error that another try would meet too ends the race as a result does. */
  private static <T> Supplier<T> settle(Function<Consumer<Member>, T> task, Whereabouts where) {
    try {
      T result = task.apply(where);
      return () -> result;
    } catch (SpinecutException e) {
      if (e.retryable()) {
        throw e;
      }
      return () -> {
        throw e;
      };
    }
  }

  /** Takes a permit for a second try, and suspects the first one's worker, if that is late. */
  private boolean hedges(Whereabouts where, long startNanos) {
    if (threads.nanoTime() - startNanos > patienceNanos()
        && where.worker instanceof Member slow
        && hedges.tryAcquire()) {
      suspects.add(slow);
      return true;
    }
    return false;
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
