package io.spinecut.cluster.queries;

import io.spinecut.cluster.catalog.Catalog;
import io.spinecut.cluster.catalog.proto.QueryEntry;
import io.spinecut.cluster.catalog.state.QueryVersions;
import io.spinecut.cluster.queries.proto.QueryOutcome;
import io.spinecut.cluster.rpc.RpcErrors;
import io.spinecut.cluster.scheduler.Failures;
import io.spinecut.tree.error.SpinecutException;
import io.spinecut.tree.error.SpinecutException.Kind;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * Turns the end of an attempt into what may be shown: the ledger's outcome, a retryable error or a
 * bug. What an attempt finds by itself is never final. Another coordinator's answer frees a removed
 * version, for one, and the attempts that are still running then find it gone.
 */
final class Recorder {
  private final Catalog catalog;

  Recorder(Catalog catalog) {
    this.catalog = catalog;
  }

  /** Ends an attempt at the page that the ledger records. */
  QueryState.Done firstPage(QueryEntry entry, Supplier<QueryOutcome> attempt) {
    QueryEntry recorded;
    try {
      recorded = record(entry, attempt.get());
    } catch (RuntimeException e) {
      SpinecutException failure = RpcErrors.fromStatus(e);
      if (failure.retryable() || failure.kind() == Kind.INTERNAL) {
        throw failure;
      }
      return failure.kind() == Kind.INVALID ? refuse(entry, failure) : afterLoss(entry, failure);
    }
    return Outcomes.shown(recorded);
  }

  /** Makes an error the query's answer, unless it has one. */
  QueryState.Done refuse(QueryEntry entry, SpinecutException refusal) {
    var outcome = QueryOutcome.newBuilder().setFailure(Failures.encode(refusal));
    return Outcomes.shown(record(entry, outcome.build()));
  }

  /** A pin ends a query whose version is gone, and moves one whose version was converted. */
  private QueryState.Done afterLoss(QueryEntry entry, SpinecutException failure) {
    QueryEntry now = catalog.renew(entry, Leases.PIN_LEASE);
    if (now.getState() == QueryEntry.State.RUNNING) {
      throw outdated(failure);
    }
    return Outcomes.shown(now);
  }

  /** Ends an attempt at a later page. Only the catalog can say that its version is gone. */
  QueryState.Done laterPage(QueryEntry entry, Supplier<QueryOutcome> attempt) {
    try {
      return Outcomes.shown(entry, attempt.get());
    } catch (RuntimeException e) {
      SpinecutException failure = RpcErrors.fromStatus(e);
      if (failure.kind() != Kind.NOT_FOUND) {
        throw failure;
      }
      var _ = catalog.resolveAgain(entry.getUser(), QueryVersions.of(entry), Leases.LEASE);
      throw outdated(failure);
    }
  }

  /** The query's outcome, if it has one by now. */
  Optional<QueryState.Done> recorded(QueryEntry entry) {
    return catalog
        .query(entry.getUser(), entry.getId())
        .filter(now -> now.getState() != QueryEntry.State.RUNNING)
        .map(Outcomes::shown);
  }

  private QueryEntry record(QueryEntry entry, QueryOutcome outcome) {
    return catalog.record(
        entry.getUser(), entry.getId(), Outcomes.encode(outcome), Leases.KEEP_ANSWER);
  }

  private static SpinecutException outdated(SpinecutException failure) {
    return new SpinecutException(
        Kind.UNAVAILABLE, "QUERY_STOPPED", "the files that this attempt read are gone", failure);
  }
}
