package io.spinecut.cluster.queries;

import io.spinecut.cluster.catalog.proto.QueryEntry;
import io.spinecut.cluster.queries.proto.QueryOutcome;
import io.spinecut.cluster.rpc.RpcErrors;
import io.spinecut.cluster.scheduler.ClusterExecutor;
import io.spinecut.cluster.scheduler.Failures;
import io.spinecut.cluster.scheduler.proto.SuperstepStats;
import io.spinecut.query.Page;
import io.spinecut.query.Query;
import io.spinecut.tree.SpinecutException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/** One coordinator's attempt at a query, or at a later page of its answer. */
final class Execution {
  /** A query's ID, and the page if it is not the one that the ledger records. */
  record Key(String user, String id, @Nullable Page laterPage) {}

  final Key key;
  final QueryEntry entry;
  final Admission.Ticket ticket;
  final Duration timeout;
  final long startNanos;
  final CompletableFuture<QueryState.Done> result = new CompletableFuture<>();

  /** When the hold on the version was last renewed; the maximum while a renewal is under way. */
  volatile long renewedNanos;

  volatile long endedNanos;

  private final Query query;
  private final Page page;
  private volatile @Nullable ClusterExecutor executor;

  Execution(
      Key key,
      QueryEntry entry,
      Query query,
      Page page,
      Admission.Ticket ticket,
      Duration timeout,
      long startNanos) {
    this.key = key;
    this.entry = entry;
    this.query = query;
    this.page = page;
    this.ticket = ticket;
    this.timeout = timeout;
    this.startNanos = startNanos;
    this.renewedNanos = startNanos;
  }

  /**
   * Computes the outcome. An error is part of it only if the version and the text decide it; any
   * other is thrown, so that it is never recorded.
   */
  QueryOutcome evaluate(Evaluator evaluator, long queuedNanos) {
    Evaluator.Opened opened = evaluator.open(key.user() + "/" + key.id(), entry.getVersion());
    executor = opened.executor();
    if (result.isDone()) {
      stopTasks();
    }
    QueryOutcome.Builder outcome = QueryOutcome.newBuilder();
    try {
      Query.Result answered = query.run(opened.layout(), page, opened.executor());
      outcome
          .setAnswer(AnswerJson.encode(answered.answer()))
          .setType(AnswerJson.type(answered.answer()))
          .addAllHints(answered.hints())
          .setSupersteps(answered.supersteps());
    } catch (SpinecutException e) {
      if (e.kind() != SpinecutException.Kind.INVALID) {
        throw e;
      }
      outcome.setFailure(Failures.encode(e));
    }
    return outcome
        .addAllTimeline(opened.executor().timeline())
        .setNanos(System.nanoTime() - startNanos)
        .setQueuedNanos(queuedNanos)
        .build();
  }

  void stopTasks() {
    ClusterExecutor running = executor;
    if (running != null) {
      running.stop(
          new SpinecutException(
              SpinecutException.Kind.CANCELLED, "QUERY_STOPPED", "the query has ended"));
    }
  }

  /** Throws what the attempt failed with. */
  QueryState await(Duration wait) {
    try {
      return result.get(wait.toNanos(), TimeUnit.NANOSECONDS);
    } catch (TimeoutException e) {
      ClusterExecutor running = executor;
      List<SuperstepStats> timeline = running == null ? List.of() : running.timeline();
      return new QueryState.Running(
          entry, !ticket.turn.isDone(), System.nanoTime() - startNanos, timeline);
    } catch (ExecutionException e) {
      throw RpcErrors.fromStatus(e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw QueryService.shuttingDown();
    }
  }
}
