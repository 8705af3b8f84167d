package io.spinecut.cluster.catalog;

import io.spinecut.tree.error.SpinecutException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Gives each caller the result of a call that began after he asked. All who ask during one call
 * share the next, which the first of them makes. So nobody waits for more than two calls, however
 * many ask, and at most two threads want the lock.
 */
final class SharedCall<T> {
  private final Supplier<T> call;
  private final Duration spacing;
  private final boolean sharesFailures;
  private final AtomicReference<@Nullable CompletableFuture<T>> next = new AtomicReference<>();
  private final ReentrantLock calling = new ReentrantLock();
  private long begunNanos;
  private @Nullable SpinecutException failure;
  private long failedNanos;

  /**
   * @param spacing the least time from the start of a call to that of the next
   * @param sharesFailures whether those who waited behind a call that failed get its error too
   */
  SharedCall(Supplier<T> call, Duration spacing, boolean sharesFailures) {
    this.call = call;
    this.spacing = spacing;
    this.sharesFailures = sharesFailures;
    begunNanos = System.nanoTime() - spacing.toNanos();
  }

  T get() {
    long askedNanos = System.nanoTime();
    CompletableFuture<T> own = new CompletableFuture<>();
    CompletableFuture<T> open = next.compareAndExchange(null, own);
    if (open != null) {
      return await(open);
    }
    if (CallerDeadline.patience().isPresent()) {
      // Those who share the call may have more time.
      Thread.startVirtualThread(() -> complete(own, askedNanos));
    } else {
      complete(own, askedNanos);
    }
    return await(own);
  }

  private void complete(CompletableFuture<T> own, long askedNanos) {
    calling.lock();
    try {
      own.complete(makeCall(askedNanos));
    } catch (RuntimeException | Error e) {
      own.completeExceptionally(e);
    } finally {
      calling.unlock();
    }
  }

  private T makeCall(long askedNanos) {
    long due = begunNanos + spacing.toNanos();
    while (due - System.nanoTime() > 0) {
      LockSupport.parkNanos(due - System.nanoTime());
    }
    next.set(null);
    if (sharesFailures && failure != null && failedNanos - askedNanos > 0) {
      throw copyOf(failure);
    }
    begunNanos = System.nanoTime();
    try {
      return call.get();
    } catch (SpinecutException e) {
      failure = e;
      failedNanos = System.nanoTime();
      throw e;
    }
  }

  private T await(CompletableFuture<T> shared) {
    try {
      return CallerDeadline.patience()
          .map(it -> shared.copy().orTimeout(it.toNanos(), TimeUnit.NANOSECONDS))
          .orElse(shared)
          .join();
    } catch (CompletionException e) {
      if (e.getCause() instanceof TimeoutException) {
        throw LeaderCalls.unavailable("no leader answered within the request's wait");
      }
      throw e.getCause() instanceof SpinecutException cause ? copyOf(cause) : e;
    }
  }

  private static SpinecutException copyOf(SpinecutException error) {
    return new SpinecutException(
        error.kind(), error.code(), String.valueOf(error.getMessage()), error);
  }
}
