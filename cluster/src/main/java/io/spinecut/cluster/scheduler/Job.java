package io.spinecut.cluster.scheduler;

import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** What the scheduler keeps about a query from one superstep to the next. */
public final class Job {
  private final String queryId;
  private final Locations locations;
  private final long startNanos;

  /** On the workers it takes the place in line of a query that started this much later. */
  volatile long setbackNanos;

  volatile String user = "";

  /** Nobody waits for it. See {@link ClusterExecutor#runInBackground}. */
  volatile boolean background;

  final CallEnds callEnds;

  /** What its supersteps so far took of the mean worker that had a part in them. */
  final AtomicLong servedNanos;

  private @Nullable WorkerState[] lastWorkers = {};

  public Job(String queryId, Locations locations, long startNanos) {
    this(queryId, locations, startNanos, new CallEnds(), new AtomicLong());
  }

  private Job(
      String queryId,
      Locations locations,
      long startNanos,
      CallEnds callEnds,
      AtomicLong servedNanos) {
    this.servedNanos = servedNanos;
    this.callEnds = callEnds;
    this.queryId = queryId;
    this.locations = locations;
    this.startNanos = startNanos;
  }

  /** The same query, with the same place in line. */
  Job on(Locations elsewhere) {
    Job job = new Job(queryId, elsewhere, startNanos, callEnds, servedNanos);
    job.setbackNanos = setbackNanos;
    job.user = user;
    job.background = background;
    return job;
  }

  boolean hasResults() {
    return lastWorkers.length > 0;
  }

  /** Who gave the chunk's latest result, and so has the chunk in its caches. */
  @Nullable WorkerState lastWorker(int chunk) {
    return chunk < lastWorkers.length ? lastWorkers[chunk] : null;
  }

  void setLastWorker(int chunk, WorkerState worker) {
    if (chunk >= lastWorkers.length) {
      lastWorkers = Arrays.copyOf(lastWorkers, 2 * chunk + 1);
    }
    lastWorkers[chunk] = worker;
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
