package io.spinecut.cluster.queries;

import com.google.common.collect.MapMaker;
import io.spinecut.cluster.rpc.RpcErrors;
import io.spinecut.query.Query;
import io.spinecut.query.syntax.Parameters;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/**
 * Parses and plans queries, a few at a time, on platform threads. Nothing preempts a virtual
 * thread, so there a rush of them would hold up every reply, and the node's voter too.
 */
final class Planning {
  private static final long POLL_MILLIS = 200;

  private final int atOnce;
  private final Semaphore all;
  private final Map<String, Semaphore> byUser = new MapMaker().weakValues().makeMap();
  private final Executor threads;

  Planning(Executor threads, int cores) {
    atOnce = Math.max(4, cores);
    all = new Semaphore(atOnce, true);
    this.threads = threads;
  }

  /**
   * {@code check} is polled until the plan is there, and throws if that is no longer wanted. A plan
   * that has begun goes on, and keeps its turn.
   */
  Query plan(String user, String text, Parameters parameters, Runnable check) {
    Semaphore own = byUser.computeIfAbsent(user, _ -> new Semaphore(atOnce - atOnce / 4, true));
    try {
      awaitTurn(own, check);
      try {
        awaitTurn(all, check);
      } catch (RuntimeException | InterruptedException e) {
        own.release();
        throw e;
      }
      return await(parse(text, parameters, own), check);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw QueryService.shuttingDown();
    }
  }

  /** It gives back both turns when it ends. */
  private Future<Query> parse(String text, Parameters parameters, Semaphore own) {
    CompletableFuture<Query> plan;
    try {
      plan = CompletableFuture.supplyAsync(() -> Query.parse(text, parameters), threads);
    } catch (RejectedExecutionException e) {
      plan = CompletableFuture.failedFuture(QueryService.shuttingDown());
    } catch (OutOfMemoryError noThread) {
      plan = CompletableFuture.failedFuture(noThread);
    }
    return plan.whenComplete((_, _) -> {
      all.release();
      own.release();
    });
  }

  private static void awaitTurn(Semaphore line, Runnable check) throws InterruptedException {
    do {
      check.run();
    } while (!line.tryAcquire(POLL_MILLIS, TimeUnit.MILLISECONDS));
  }

  private static Query await(Future<Query> plan, Runnable check) throws InterruptedException {
    while (true) {
      try {
        return plan.get(POLL_MILLIS, TimeUnit.MILLISECONDS);
      } catch (TimeoutException e) {
        check.run();
      } catch (ExecutionException e) {
        throw RpcErrors.fromStatus(e);
      }
    }
  }
}
