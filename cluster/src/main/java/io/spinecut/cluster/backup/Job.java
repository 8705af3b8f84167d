package io.spinecut.cluster.backup;

import com.google.protobuf.ByteString;
import io.spinecut.cluster.catalog.Catalog;
import io.spinecut.cluster.catalog.state.Refusals;
import io.spinecut.cluster.rpc.RpcErrors;
import io.spinecut.cluster.storage.Concurrency;
import io.spinecut.tree.error.SpinecutException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** What running work and its client's requests share: progress, steps in a folder, and the end. */
final class Job {
  /** The most that the steps of one reply carry, either way. */
  static final int BLOCK_BYTES = 2 << 20;

  private static final int MOST_STEPS = 256;

  private record Asked(FolderStep step, CompletableFuture<Optional<ByteString>> answer) {}

  /** A change in the catalog, which a request is to make while its client waits. */
  private record Change<T>(Function<Catalog, T> command, CompletableFuture<T> result) {
    void make(Backups.Waiter waiter) {
      try {
        result.complete(waiter.carryOut(command));
      } catch (RuntimeException e) {
        result.completeExceptionally(e);
      }
    }
  }

  private final Queue<Change<?>> changes = new ArrayDeque<>();

  /** By ID, in order. A step stays until it is answered, since a reply may be lost. */
  private final Map<String, Asked> asked = new LinkedHashMap<>();

  private Backups.Progress progress = new Backups.Progress("listing", 0, 0);
  private Backups.@Nullable Summary summary;
  private @Nullable SpinecutException failure;
  private int waiting;
  private long heardNanos = System.nanoTime();

  synchronized void begin(String stage, long totalBytes) {
    requireWanted();
    progress = new Backups.Progress(stage, 0, totalBytes);
  }

  synchronized void advance(long bytes) {
    requireWanted();
    progress =
        new Backups.Progress(progress.stage(), progress.doneBytes() + bytes, progress.totalBytes());
  }

  synchronized void requireWanted() {
    if (failure != null) {
      throw failure;
    }
  }

  /** Has the client take steps, in order. An answer is empty if the step's file was missing. */
  List<Optional<ByteString>> ask(List<FolderStep> steps) {
    List<Asked> all = steps.stream().map(it -> new Asked(it, new CompletableFuture<>())).toList();
    synchronized (this) {
      requireWanted();
      all.forEach(it -> asked.put(UUID.randomUUID().toString(), it));
      notifyAll();
    }
    List<Optional<ByteString>> answers = new ArrayList<>();
    for (Asked each : all) {
      try {
        answers.add(each.answer.join());
      } catch (CompletionException stopped) {
        requireWanted();
        throw stopped;
      }
    }
    return answers;
  }

  /**
   * Has the next request of the client make a change. So nothing takes effect once the client has
   * left, or over what has been stored since it was last seen.
   */
  <T> T whileAwaited(Function<Catalog, T> command) {
    while (true) {
      var change = new Change<>(command, new CompletableFuture<>());
      synchronized (this) {
        requireWanted();
        changes.add(change);
        notifyAll();
      }
      try {
        return change.result.join();
      } catch (CompletionException e) {
        SpinecutException cause = RpcErrors.fromStatus(Objects.requireNonNull(e.getCause()));
        if (!cause.retryable() || !cause.code().equals(Refusals.OVERTAKEN)) {
          throw cause;
        }
      }
    }
  }

  synchronized void finish(Backups.Summary result) {
    summary = result;
    notifyAll();
  }

  /** The first reason stands. */
  synchronized void fail(SpinecutException reason) {
    failure = failure == null ? reason : failure;
    asked.values().forEach(it -> it.answer.completeExceptionally(reason));
    asked.clear();
    changes.forEach(it -> it.result.completeExceptionally(reason));
    changes.clear();
    notifyAll();
  }

  synchronized boolean isRunning() {
    return summary == null && failure == null;
  }

  synchronized boolean isUnheardFor(Duration time) {
    return waiting == 0 && System.nanoTime() - heardNanos > time.toNanos();
  }

  /** Takes a client's answers, and waits for the end or for more steps. */
  Backups.State await(
      Map<String, Optional<ByteString>> answers, Backups.Waiter waiter, Duration wait) {
    long end = System.nanoTime() + wait.toNanos();
    arrive(answers);
    try {
      while (nextChange(end) instanceof Change<?> change) {
        change.make(waiter);
        if (change.result.isCompletedExceptionally()) {
          // Only a new request shows that the client still waits.
          break;
        }
      }
    } finally {
      leave();
    }
    return state();
  }

  private synchronized void arrive(Map<String, Optional<ByteString>> answers) {
    answers.forEach((id, answer) ->
        Optional.ofNullable(asked.remove(id)).ifPresent(it -> it.answer.complete(answer)));
    waiting++;
  }

  private synchronized void leave() {
    waiting--;
    heardNanos = System.nanoTime();
  }

  /** Null once the request is to be answered. */
  private synchronized @Nullable Change<?> nextChange(long end) {
    try {
      while (isRunning() && asked.isEmpty() && changes.isEmpty() && end - System.nanoTime() > 0) {
        TimeUnit.NANOSECONDS.timedWait(this, end - System.nanoTime());
      }
    } catch (InterruptedException e) {
      throw Concurrency.interrupted();
    }
    return changes.poll();
  }

  private synchronized Backups.State state() {
    if (summary != null) {
      return summary;
    }
    requireWanted();
    return new Backups.Running(progress, nextSteps());
  }

  private Map<String, FolderStep> nextSteps() {
    Map<String, FolderStep> steps = new LinkedHashMap<>();
    long bytes = 0;
    for (Map.Entry<String, Asked> each : asked.entrySet()) {
      bytes += bytesOf(each.getValue().step);
      if (bytes > BLOCK_BYTES || steps.size() == MOST_STEPS) {
        break;
      }
      steps.put(each.getKey(), each.getValue().step);
    }
    return steps;
  }

  private static long bytesOf(FolderStep step) {
    return switch (step) {
      case FolderStep.ListFiles _ -> BLOCK_BYTES;
      case FolderStep.Read read -> read.length();
      case FolderStep.Write write -> write.data().size();
      case FolderStep.Delete _ -> 0;
    };
  }
}
