package io.spinecut.formats;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Runs a bounded number of jobs at once, and hands their results over in the order submitted. */
final class Pipeline<T> implements AutoCloseable {
  private final int threads;
  private final Consumer<T> consumer;
  private final Queue<CompletableFuture<T>> running = new ArrayDeque<>();
  private final ExecutorService executor;

  /** The consumer is called on the submitting thread. */
  Pipeline(int threads, Consumer<T> consumer) {
    this.threads = threads;
    this.consumer = consumer;
    executor =
        Executors.newFixedThreadPool(threads, Thread.ofPlatform().name("ingest-", 0).factory());
  }

  void submit(Supplier<T> job) {
    if (threads == 1) {
      consumer.accept(job.get());
      return;
    }
    running.add(CompletableFuture.supplyAsync(job, executor));
    while (running.size() > 2 * threads || (!running.isEmpty() && running.element().isDone())) {
      takeOldest();
    }
  }

  /** Waits for every job. */
  void drain() {
    while (!running.isEmpty()) {
      takeOldest();
    }
  }

  private void takeOldest() {
    try {
      consumer.accept(running.remove().join());
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }

  @Override
  public void close() {
    executor.close();
  }
}
