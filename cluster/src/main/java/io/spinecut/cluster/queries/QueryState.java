package io.spinecut.cluster.queries;

import io.spinecut.cluster.catalog.proto.QueryEntry;
import io.spinecut.cluster.queries.proto.QueryOutcome;
import io.spinecut.cluster.scheduler.proto.SuperstepStats;
import java.util.List;
import java.util.Map;

/** What a caller is told about a query that has not failed. */
public sealed interface QueryState {
  /** Its entry in the ledger. */
  QueryEntry entry();

  /** The values that it was given, abridged. */
  default Map<String, String> parameters() {
    return Outcomes.parameters(entry()).abridged();
  }

  record Running(QueryEntry entry, boolean queued, long nanos, List<SuperstepStats> timeline)
      implements QueryState {}

  record Done(QueryEntry entry, QueryOutcome outcome) implements QueryState {}
}
