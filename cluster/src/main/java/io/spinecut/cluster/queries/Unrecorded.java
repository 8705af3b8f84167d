package io.spinecut.cluster.queries;

import io.spinecut.cluster.catalog.Catalog;
import io.spinecut.cluster.catalog.state.QueryVersions;
import io.spinecut.cluster.exchange.Pin;
import io.spinecut.cluster.rpc.RpcErrors;
import io.spinecut.query.Query;
import io.spinecut.query.model.Page;
import io.spinecut.tree.error.SpinecutException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;

/**
 * A query without an ID. Nobody can cancel it, so the thread that waits for it keeps its versions
 * held, and stops it at the deadline or once it is abandoned.
 */
final class Unrecorded {
  private static final Duration UPKEEP = Duration.ofMillis(250);
  private static final Duration RENEW = Duration.ofSeconds(15);

  private final Catalog catalog;
  private final QueryVersions versions;
  private final BooleanSupplier abandoned;
  private final long startNanos = System.nanoTime();
  private long renewedNanos = startNanos;
  private Work work = Work.NONE.unfinished();

  Unrecorded(Catalog catalog, QueryVersions versions, BooleanSupplier abandoned) {
    this.catalog = catalog;
    this.versions = versions;
    this.abandoned = abandoned;
  }

  Query.Result answer(
      String user,
      Admission.Ticket ticket,
      Evaluator evaluator,
      Executor drivers,
      Query query,
      Page page) {
    Evaluator.Opened opened =
        await(ticket.turn.thenApplyAsync(_ -> evaluator.open(user + "/export", versions), drivers));
    opened.chargeTo(user);
    CompletableFuture<Query.Result> run =
        CompletableFuture.supplyAsync(() -> opened.run(query, page, Pin.NOT_NEEDED), drivers);
    var _ = ticket.eviction.exceptionally(run::completeExceptionally);
    try {
      Query.Result result = await(run);
      work = Work.of(opened.executor());
      return result;
    } catch (SpinecutException e) {
      opened.executor().stop(e);
      work = Work.of(opened.executor()).unfinished();
      throw e;
    }
  }

  /** What {@link #answer} took, however it ended. */
  Work work() {
    return work;
  }

  private <T> T await(Future<T> step) {
    while (true) {
      try {
        return step.get(UPKEEP.toNanos(), TimeUnit.NANOSECONDS);
      } catch (TimeoutException e) {
        keepUp();
      } catch (ExecutionException e) {
        throw RpcErrors.fromStatus(e);
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw QueryService.shuttingDown();
      }
    }
  }

  private void keepUp() {
    long now = System.nanoTime();
    if (abandoned.getAsBoolean()) {
      throw SpinecutException.unavailable("CONNECTION_BROKEN", "the client has hung up");
    }
    if (now - startNanos > QueryService.DEFAULT_TIMEOUT.toNanos()) {
      throw Leases.pastDeadline(QueryService.DEFAULT_TIMEOUT);
    }
    if (now - renewedNanos > RENEW.toNanos()) {
      renewedNanos = now;
      Thread.ofVirtual().name("query-lease").start(this::renew);
    }
  }

  private void renew() {
    try {
      catalog.holdAll(versions.all(), Leases.LEASE);
    } catch (SpinecutException removedOrUnreachable) {
      // The last hold lasts a while yet. If the files go first, reading them fails.
    }
  }
}
