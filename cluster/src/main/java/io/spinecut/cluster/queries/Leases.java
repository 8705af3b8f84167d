package io.spinecut.cluster.queries;

import io.spinecut.cluster.catalog.Catalog;
import io.spinecut.cluster.catalog.proto.QueryEntry;
import io.spinecut.cluster.catalog.state.QueryVersions;
import io.spinecut.cluster.queries.proto.QueryOutcome;
import io.spinecut.cluster.results.ResultName;
import io.spinecut.cluster.storage.Chore;
import io.spinecut.tree.error.SpinecutException;
import java.time.Duration;

/** Keeps the versions of running queries held, and ends the attempts that pass their deadline. */
final class Leases implements AutoCloseable {
  static final Duration LEASE = Duration.ofSeconds(60);

  /**
   * An ID has one version, so it can never be answered once that is gone. Its hold therefore has to
   * outlast a fault and the client's retries. An answer or a cancel ends it at once. This is how
   * long it outlasts a user's removal: against retention, the ledger renews it.
   */
  static final Duration PIN_LEASE = Duration.ofMinutes(10);

  static final Duration KEEP_ANSWER = Duration.ofHours(24);

  /**
   * Time for a client that has a first page to ask for the other rows, or to renew this, though it
   * first tries two coordinators that are cut off.
   */
  static final Duration UNTIL_ROWS_ARE_WANTED = Duration.ofSeconds(60);

  /** A renewal is also how a coordinator learns that another has cancelled or answered the ID. */
  private static final Duration RENEW_RUNNING = Duration.ofSeconds(1);

  /** Each is a catalog write, and a backlog of queries must not add to the load that made it. */
  private static final int RENEWALS_A_SECOND = 1;

  private static final Duration RENEW_QUEUED = Duration.ofSeconds(15);

  /** An attempt renews its query at least twice in this time. */
  static final Duration UNATTENDED_AFTER = RENEW_QUEUED.multipliedBy(2);

  private static final Duration UPKEEP = Duration.ofMillis(50);

  private final Catalog catalog;
  private final Admission admission;
  private final Executions executions;
  private final Chore upkeep;

  Leases(Catalog catalog, Admission admission, Executions executions) {
    this.catalog = catalog;
    this.admission = admission;
    this.executions = executions;
    upkeep = new Chore("query-upkeep", UPKEEP, UPKEEP, this::keepUp);
  }

  /** Enforces deadlines, renews holds, and drops failures that nobody came for. */
  private void keepUp() {
    long now = System.nanoTime();
    Duration renewRunning =
        Duration.ofMillis(
            Math.clamp(
                1_000L * admission.running() / RENEWALS_A_SECOND,
                RENEW_RUNNING.toMillis(),
                RENEW_QUEUED.toMillis()));
    for (Execution execution : executions.all()) {
      executions.enforceDeadline(execution);
      Duration interval = execution.ticket.turn.isDone() ? renewRunning : RENEW_QUEUED;
      if (execution.result.isDone()) {
        if (now - execution.endedNanos > LEASE.toNanos()) {
          executions.forget(execution);
        }
      } else if (execution.renewedNanos < now - interval.toNanos()) {
        execution.renewedNanos = Long.MAX_VALUE;
        Thread.ofVirtual().name("query-lease").start(() -> renew(execution));
      }
    }
  }

  static SpinecutException pastDeadline(Duration timeout) {
    return SpinecutException.unavailable(
        "DEADLINE_EXCEEDED", "the query took longer than " + timeout.toMillis() + " ms");
  }

  /** Ends the attempt if its query has ended elsewhere. */
  void renew(Execution execution) {
    QueryVersions reading = QueryVersions.of(execution.entry);
    try {
      if (execution.key.laterPage() != null) {
        catalog.holdAll(reading.all(), LEASE);
        return;
      }
      QueryEntry entry = catalog.renew(execution.entry, PIN_LEASE);
      if (entry.getState() != QueryEntry.State.RUNNING) {
        executions.end(execution, () -> Outcomes.shown(entry));
      } else if (!QueryVersions.of(entry).hasFilesOf(reading)) {
        holdOldFiles(reading);
      }
    } catch (SpinecutException e) {
      if (!e.retryable()) {
        executions.fail(execution, e);
      }
    } finally {
      execution.renewedNanos = System.nanoTime();
    }
  }

  /** The pin has moved on to converted files, and an attempt that loses these runs again there. */
  private void holdOldFiles(QueryVersions reading) {
    try {
      catalog.holdAll(reading.all(), LEASE);
    } catch (SpinecutException e) {
      if (e.kind() != SpinecutException.Kind.NOT_FOUND) {
        throw e;
      }
    }
  }

  /**
   * Keeps the versions of a table past its record, since all of its rows are about to be wanted.
   * The ledger does that too, but not before format 6, or for an answer that comes with its pin.
   */
  Evaluation.Shortcut holdingForRows(String user, Evaluation.Shortcut inner) {
    return (versions, compute, stopped) -> {
      QueryOutcome outcome = inner.get(versions, compute, stopped);
      try {
        catalog.holdForRows(user, versions, UNTIL_ROWS_ARE_WANTED);
      } catch (SpinecutException removedOrUnreachable) {
        // The pin or the record, which comes next, decides what that means.
      }
      return outcome;
    };
  }

  /** Throws {@code NOT_FOUND} instead if no later page could be computed any more. */
  void renewForRows(QueryEntry entry) {
    var _ = hold(entry);
    catalog.holdForRows(entry.getUser(), QueryVersions.of(entry), UNTIL_ROWS_ARE_WANTED);
  }

  /** Holds the versions of a query that has its answer, for a later page. */
  QueryEntry hold(QueryEntry entry) {
    return catalog
        .resolveAgain(entry.getUser(), QueryVersions.of(entry), LEASE)
        .putInto(entry.toBuilder())
        .build();
  }

  /**
   * The same for storing its rows. Once any coordinator has accepted that, it may be tried again
   * for as long as the files are held, though the version is removed.
   */
  QueryEntry hold(QueryEntry entry, Storing storing) {
    ResultName name = storing.nameOf(entry);
    QueryEntry held;
    try {
      held = hold(entry);
    } catch (SpinecutException e) {
      if (e.kind() != SpinecutException.Kind.NOT_FOUND || !storing.results().isOwed(name)) {
        throw e;
      }
      QueryVersions owed = QueryVersions.of(entry);
      return owed.with(catalog.holdAll(owed.all(), LEASE)).putInto(entry.toBuilder()).build();
    }
    storing.results().accept(name);
    return held;
  }

  @Override
  public void close() {
    upkeep.close();
  }
}
