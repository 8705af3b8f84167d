package io.spinecut.cluster.storage;

import io.spinecut.tree.error.SpinecutException;
import io.spinecut.tree.memory.HeapCanary;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Threads and time. Ingest and repair are plain blocking code that waits only here or in a call to
 * another node, and holds no lock while it does, so a simulation can choose every interleaving.
 */
public interface Concurrency {
  /** A {@link #map} that holds so many results may be what has filled the heap. */
  int MANY_RESULTS = 500;

  /** Starts the work on another thread. */
  <T> Pending<T> fork(Supplier<T> work);

  void sleep(Duration time);

  /** Never goes back, and means nothing on another node. */
  long nanoTime();

  /** Work that has been started. */
  interface Pending<T> {
    boolean isDone();

    /** Waits, then returns what the work returned or throws what it threw. */
    T join();
  }

  /** Virtual threads and the system's clock. */
  static Concurrency system() {
    return new VirtualThreads();
  }

  /**
   * Applies the work to each item, at most {@code width} at a time, and returns the results in the
   * items' order. After a failure no further item starts; this waits for the rest and throws it.
   */
  default <I, T> List<T> map(List<I> items, int width, Function<I, T> work) {
    var results = new AtomicReferenceArray<T>(items.size());
    var next = new AtomicInteger();
    Supplier<Boolean> lane =
        () -> {
          try {
            for (int i = next.getAndIncrement(); i < items.size(); i = next.getAndIncrement()) {
              if (i >= MANY_RESULTS) {
                HeapCanary.check();
              }
              results.set(i, work.apply(items.get(i)));
            }
            return true;
          } finally {
            next.set(items.size());
          }
        };
    List<Pending<Boolean>> lanes = new ArrayList<>();
    while (lanes.size() < Math.min(width, items.size())) {
      lanes.add(fork(lane));
    }
    joinAll(lanes);
    List<T> ordered = new ArrayList<>(items.size());
    for (int i = 0; i < items.size(); i++) {
      ordered.add(results.get(i));
    }
    return ordered;
  }

  /** Waits until the condition holds. The longer that takes, the less often it looks. */
  default void pollUntil(BooleanSupplier condition) {
    for (long millis = 1; !condition.getAsBoolean(); millis = Math.min(2 * millis, 16)) {
      sleep(Duration.ofMillis(millis));
    }
  }

  /** Waits until some of the work that was forked here is done, but no longer than the limit. */
  default void awaitAny(Collection<? extends Pending<?>> pending, Duration limit) {
    long start = nanoTime();
    pollUntil(
        () -> pending.stream().anyMatch(Pending::isDone) || nanoTime() - start >= limit.toNanos());
  }

  /** Waits for all of them, then throws the first failure if there was one. */
  private static void joinAll(Iterable<? extends Pending<?>> pending) {
    @Nullable RuntimeException failure = null;
    for (Pending<?> each : pending) {
      try {
        each.join();
      } catch (RuntimeException e) {
        failure = failure == null ? e : failure;
      }
    }
    if (failure != null) {
      throw failure;
    }
  }

  /** What a wait throws when its thread is interrupted. */
  static SpinecutException interrupted() {
    Thread.currentThread().interrupt();
    return SpinecutException.unavailable("SHUTTING_DOWN", "the node is shutting down");
  }
}
