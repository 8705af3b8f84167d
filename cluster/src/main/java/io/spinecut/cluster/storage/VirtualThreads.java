package io.spinecut.cluster.storage;

import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.function.Supplier;

/** The {@link Concurrency} of a real node. */
final class VirtualThreads implements Concurrency {
  @Override
  public <T> Pending<T> fork(Supplier<T> work) {
    FutureTask<T> task = new FutureTask<>(work::get);
    Thread.ofVirtual().name("storage").start(task);
    return new Pending<>() {
      @Override
      public boolean isDone() {
        return task.isDone();
      }

      @Override
      public T join() {
        try {
          return task.get();
        } catch (InterruptedException e) {
          throw Concurrency.interrupted();
        } catch (ExecutionException e) {
          throw e.getCause() instanceof RuntimeException failure
              ? failure
              : new IllegalStateException(e.getCause());
        }
      }
    };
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
