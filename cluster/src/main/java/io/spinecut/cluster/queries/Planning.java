package io.spinecut.cluster.queries;

import com.google.common.collect.MapMaker;
import io.spinecut.cluster.rpc.RpcErrors;
import io.spinecut.query.Query;
import io.spinecut.query.syntax.Parameters;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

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

  /** {@code check} is polled until the query's turn, and throws if that is no longer wanted. */
  Query plan(String user, String text, Parameters parameters, Runnable check) {
    Semaphore own = byUser.computeIfAbsent(user, _ -> new Semaphore(atOnce - atOnce / 4, true));
    return inTurn(own, check, () -> inTurn(all, check, () -> parse(text, parameters)));
  }

  private Query parse(String text, Parameters parameters) {
    try {
      return CompletableFuture.supplyAsync(() -> Query.parse(text, parameters), threads).join();
    } catch (CompletionException e) {
      throw RpcErrors.fromStatus(e);
    } catch (RejectedExecutionException e) {
      throw QueryService.shuttingDown();
    }
  }

  private static Query inTurn(Semaphore line, Runnable check, Supplier<Query> work) {
    try {
      do {
        check.run();
      } while (!line.tryAcquire(POLL_MILLIS, TimeUnit.MILLISECONDS));
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw QueryService.shuttingDown();
    }
    try {
      return work.get();
    } finally {
      line.release();
    }
  }
}
