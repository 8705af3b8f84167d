package io.spinecut.bench.scale;

import com.google.protobuf.ByteString;
import io.spinecut.cli.trial.Specimen;
import io.spinecut.cluster.catalog.proto.Member;
import io.spinecut.cluster.catalog.proto.QueryEntry;
import io.spinecut.cluster.node.VersionLocations;
import io.spinecut.cluster.scheduler.ClusterExecutor;
import io.spinecut.cluster.scheduler.Dispatcher;
import io.spinecut.cluster.scheduler.HedgePolicy;
import io.spinecut.cluster.scheduler.proto.SuperstepStats;
import io.spinecut.query.Query;
import io.spinecut.query.model.Answer;
import io.spinecut.query.model.Page;
import io.spinecut.reference.workload.CheckedQuery;
import io.spinecut.tree.error.SpinecutException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/** A coordinator's real ledger writes, driver and scheduler, over simulated workers. */
final class SimulatedCoordinator implements AutoCloseable {
  private static final int EVENT_LOOPS = 4;
  private static final Duration LEASE = Duration.ofMinutes(1);

  /**
   * One right answer.
   *
   * @param driverMillis the part of the time that was spent outside the scheduler's supersteps
   */
  record Timing(double millis, double driverMillis, long hedgedTasks) {}

  private final Archive archive;
  private final Dispatcher dispatcher;
  private final AtomicLong queries = new AtomicLong();
  private final List<ScheduledExecutorService> eventLoops =
      Stream.generate(Executors::newSingleThreadScheduledExecutor).limit(EVENT_LOOPS).toList();

  SimulatedCoordinator(Archive archive, Duration taskTime) {
    this.archive = archive;
    Map<String, SimulatedWorker> workers = new HashMap<>();
    for (Member member : archive.view().members()) {
      var eventLoop = eventLoops.get(workers.size() % EVENT_LOOPS);
      workers.put(
          member.getId(), new SimulatedWorker(archive::miniature, eventLoop, taskTime.toNanos()));
    }
    dispatcher = new Dispatcher(id -> Objects.requireNonNull(workers.get(id)), HedgePolicy.DEFAULT);
  }

  /** Throws unless the answer is the expected one. Time counts from {@code arrivalNanos}. */
  Timing ask(Archive.Entry entry, CheckedQuery query, long arrivalNanos) {
    String id = "q" + queries.incrementAndGet();
    QueryEntry request =
        QueryEntry.newBuilder()
            .setUser("bench")
            .setId(id)
            .setDocument(entry.version().getDocument())
            .setText(query.text())
            .build();
    var version = archive.catalog().pin(request, LEASE).getVersion();
    ClusterExecutor executor =
        dispatcher.executor(id, new VersionLocations(archive.view(), version, entry.manifest()));
    // Tasks name their manifest, and the outputs were recorded with this one.
    var recorded = archive.miniature(version.getUploadId()).manifest();
    long start = System.nanoTime();
    Answer answer = Query.parse(query.text()).run(recorded, Page.FIRST, executor).answer();
    long nanos = System.nanoTime() - start;
    List<SuperstepStats> timeline = executor.timeline();
    long driverNanos = nanos - timeline.stream().mapToLong(SuperstepStats::getNanos).sum();
    if (!(answer instanceof Answer.Scalar scalar
        && scalar.value().text().equals(query.expected()))) {
      throw new SpinecutException(
          SpinecutException.Kind.INTERNAL,
          Specimen.WRONG_ANSWER,
          query.text() + " gave " + answer + ", not " + query.expected());
    }
    archive.catalog().record("bench", id, ByteString.copyFromUtf8(query.expected()), LEASE);
    return new Timing(
        (System.nanoTime() - arrivalNanos) / 1e6,
        driverNanos / 1e6,
        timeline.stream().mapToLong(SuperstepStats::getHedgedTasks).sum());
  }

  @Override
  public void close() {
    dispatcher.close();
    eventLoops.forEach(ScheduledExecutorService::shutdownNow);
  }
}
