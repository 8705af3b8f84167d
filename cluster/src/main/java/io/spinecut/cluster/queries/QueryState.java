package io.spinecut.cluster.queries;

import io.spinecut.cluster.catalog.proto.QueryEntry;
import io.spinecut.cluster.queries.proto.QueryOutcome;
import io.spinecut.cluster.scheduler.proto.SuperstepStats;
import java.util.List;

/** What a caller is told about a query that has not failed. */
public sealed interface QueryState {
  /** Its entry in the ledger. */
  QueryEntry entry();

  record Running(QueryEntry entry, boolean queued, long nanos, List<SuperstepStats> timeline)
      implements QueryState {}

  record Done(QueryEntry entry, QueryOutcome outcome) implements QueryState {}
}
