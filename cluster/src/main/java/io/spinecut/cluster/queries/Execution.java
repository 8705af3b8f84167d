package io.spinecut.cluster.queries;

import io.spinecut.cluster.catalog.proto.QueryEntry;
import io.spinecut.cluster.rpc.RpcErrors;
import io.spinecut.query.model.Page;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/** One coordinator's attempt at a query, or at a later page of its answer. */
final class Execution {
  /**
   * A query's ID, the page if it is not the one that the ledger records, and whether that page is
   * only a by-product of storing every row.
   */
  record Key(String user, String id, @Nullable Page laterPage, @Nullable Storing storing) {
    Key(String user, String id, @Nullable Page laterPage) {
      this(user, id, laterPage, null);
    }

    /** How logs name the query. */
    String label() {
      return user + "/" + id;
    }
  }

  final Key key;
  final QueryEntry entry;
  final Admission.Ticket ticket;
  final long startNanos;
  final CompletableFuture<QueryState.Done> result = new CompletableFuture<>();
  final Deadlines deadlines;
  volatile Evaluation evaluation;

  /** When the hold on the version was last renewed; the maximum while a renewal is under way. */
  volatile long renewedNanos;

  volatile long endedNanos;

  Execution(
      Key key,
      QueryEntry entry,
      Evaluation evaluation,
      Admission.Ticket ticket,
      Duration timeout,
      long startNanos) {
    this.key = key;
    this.entry = entry;
    this.evaluation = evaluation;
    this.ticket = ticket;
    this.deadlines = new Deadlines(timeout, startNanos);
    this.startNanos = startNanos;
    this.renewedNanos = startNanos;
  }

  /** Drops the work so far, for an evaluation that has yet to be started. */
  void standBy() {
    Evaluation dropped = evaluation;
    evaluation = dropped.afresh();
    dropped.stop();
    if (result.isDone()) {
      evaluation.stop();
    }
  }

  /** Throws what the attempt failed with. */
  QueryState await(Duration wait) {
    try {
      return result.get(wait.toNanos(), TimeUnit.NANOSECONDS);
    } catch (TimeoutException e) {
      return new QueryState.Running(
          entry, !ticket.turn.isDone(), System.nanoTime() - startNanos, evaluation.timeline());
    } catch (ExecutionException e) {
      throw RpcErrors.fromStatus(e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw QueryService.shuttingDown();
    }
  }
}
