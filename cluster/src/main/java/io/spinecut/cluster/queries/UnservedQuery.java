package io.spinecut.cluster.queries;

import io.spinecut.cluster.catalog.proto.ProjectionEntry;
import io.spinecut.cluster.catalog.proto.Version;
import io.spinecut.cluster.scheduler.proto.SuperstepStats;
import io.spinecut.query.Query;
import java.util.List;

/**
 * A run of a query that no projection could serve, or only one that was guessed.
 *
 * @param known its document's projections when it began
 * @param exchanged whether workers sent rows to each other
 */
public record UnservedQuery(
    Query query,
    Version version,
    List<ProjectionEntry> known,
    List<SuperstepStats> timeline,
    boolean exchanged,
    boolean readGuess) {
  public long taskNanos() {
    return Work.taskNanos(timeline);
  }
}
