package io.spinecut.cluster.scheduler;

import java.util.HashMap;
import java.util.Map;

/** What the scheduler keeps about a query from one superstep to the next. */
public final class Job {
  private final String queryId;
  private final Copies copies;
  private final long startNanos;

  /** Who gave each chunk's latest result, and so has the chunk in its caches. */
  final Map<Integer, WorkerState> lastWorker = new HashMap<>();

  public Job(String queryId, Copies copies, long startNanos) {
    this.queryId = queryId;
    this.copies = copies;
    this.startNanos = startNanos;
  }

  public String queryId() {
    return queryId;
  }

  public Copies copies() {
    return copies;
  }

  public long startNanos() {
    return startNanos;
  }
}
