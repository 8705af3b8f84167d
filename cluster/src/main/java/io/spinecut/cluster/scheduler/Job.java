package io.spinecut.cluster.scheduler;

import java.util.HashMap;
import java.util.Map;

/** What the scheduler keeps about a query from one superstep to the next. */
public final class Job {
  private final String queryId;
  private final Locations locations;
  private final long startNanos;

  /** Who gave each chunk's latest result, and so has the chunk in its caches. */
  final Map<Integer, WorkerState> lastWorker = new HashMap<>();

  public Job(String queryId, Locations locations, long startNanos) {
    this.queryId = queryId;
    this.locations = locations;
    this.startNanos = startNanos;
  }

  public String queryId() {
    return queryId;
  }

  public Locations locations() {
    return locations;
  }

  public long startNanos() {
    return startNanos;
  }
}
