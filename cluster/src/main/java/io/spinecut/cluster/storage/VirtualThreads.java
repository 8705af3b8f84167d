package io.spinecut.cluster.storage;

import java.time.Duration;
import java.util.Collection;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;

/** The {@link Concurrency} of a real node. */
final class VirtualThreads implements Concurrency {
  private record Forked<T>(CompletableFuture<T> future) implements Pending<T> {
    @Override
    public boolean isDone() {
      return future.isDone();
    }

    @Override
    public T join() {
      try {
        return future.get();
      } catch (InterruptedException e) {
        throw Concurrency.interrupted();
      } catch (ExecutionException e) {
        throw e.getCause() instanceof RuntimeException failure
            ? failure
            : new IllegalStateException(e.getCause());
      }
    }
  }

  @Override
  public <T> Pending<T> fork(Supplier<T> work) {
    return new Forked<>(
        CompletableFuture.supplyAsync(
            work, task -> Thread.ofVirtual().name("storage").start(task)));
  }

  @Override
  public void awaitAny(Collection<? extends Pending<?>> pending, Duration limit) {
    CompletableFuture<?>[] futures =
        pending.stream().map(it -> ((Forked<?>) it).future).toArray(CompletableFuture<?>[]::new);
    try {
      CompletableFuture.anyOf(futures).get(limit.toNanos(), TimeUnit.NANOSECONDS);
    } catch (InterruptedException e) {
      throw Concurrency.interrupted();
    } catch (ExecutionException | TimeoutException e) {
      // The caller looks at what is done, and gets a failure by joining it.
    }
  }

  @Override
  public void sleep(Duration time) {
    try {
      Thread.sleep(time);
    } catch (InterruptedException e) {
      throw Concurrency.interrupted();
    }
  }

  @Override
  public long nanoTime() {
    return System.nanoTime();
  }
}
