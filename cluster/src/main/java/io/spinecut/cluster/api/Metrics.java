package io.spinecut.cluster.api;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.Timer;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.spinecut.cluster.catalog.CatalogView;
import io.spinecut.cluster.projections.ProjectionBudget;
import io.spinecut.cluster.projections.ProjectionBuilder;
import io.spinecut.cluster.projections.ProjectionState;
import io.spinecut.cluster.queries.ProjectionChooser;
import io.spinecut.cluster.queries.QueryService;
import io.spinecut.cluster.queries.proto.QueryOutcome;
import io.spinecut.cluster.scheduler.proto.Heartbeat;
import io.spinecut.cluster.scheduler.proto.SuperstepStats;
import io.spinecut.cluster.security.AuditLog;
import io.spinecut.tree.memory.MemoryPool;
import io.spinecut.tree.memory.MemoryUse;
import java.time.Duration;
import java.util.EnumSet;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.ToDoubleFunction;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** A coordinator's Prometheus metrics. docs/reference/monitoring.md lists them. */
public final class Metrics implements QueryService.Observer, AutoCloseable {
  private static final Set<String> HEALTH =
      Set.of(
          "spinecut_data_at_risk",
          "spinecut_accepts_ingest",
          "spinecut_catalog_has_leader",
          "spinecut_catalog_voters_up",
          "spinecut_workers_up",
          "spinecut_workers_down");

  private final PrometheusMeterRegistry registry =
      new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
  private final Timer waits =
      Timer.builder("spinecut.query")
          .description("From submission to the recorded answer")
          .serviceLevelObjectives(
              LongStream.of(5, 10, 25, 50, 100, 250, 500, 1_000, 2_500, 10_000, 60_000)
                  .mapToObj(Duration::ofMillis)
                  .toArray(Duration[]::new))
          .register(registry);
  private final Counter reused = registry.counter("spinecut.queries.reused");
  private volatile @Nullable ClusterStatus status;

  public Metrics(AuditLog audit) {
    new JvmMemoryMetrics().bindTo(registry);
    FunctionCounter.builder("spinecut.audit.failures", audit, AuditLog::failures)
        .register(registry);
    count(SuperstepStats.getDefaultInstance());
    countDisk(QueryOutcome.getDefaultInstance());
    registry.counter("spinecut.queries", "outcome", "OK");
    gauge("data.at.risk", seen -> seen.risks().isEmpty() ? 0 : 1);
    gaugeOfWorkers("accepts.ingest", seen -> seen.storage().acceptsIngest() ? 1 : 0);
    gaugeOfWorkers("chunks", seen -> seen.storage().chunks());
    gaugeOfWorkers("chunks.under.replicated", seen -> seen.storage().underReplicated());
    gaugeOfWorkers("chunks.unavailable", seen -> seen.storage().unavailable());
    gauge("catalog.has.leader", seen -> seen.leader().isEmpty() ? 0 : 1);
    gauge("catalog.voters.up", ClusterStatus::votersUp);
    gaugeOfWorkers("workers.up", seen -> seen.workers(true));
    gaugeOfWorkers("workers.down", seen -> seen.workers(false));
    gaugeOfWorkers("free.bytes", seen -> total(seen, Heartbeat::getFreeBytes));
    gaugeOfWorkers("corrupt.copies", seen -> total(seen, Heartbeat::getCorruptCopies));
    gauge("exchange.held.bytes", seen -> total(seen, Heartbeat::getHeldGroupBytes));
    gauge("exchange.spilled.bytes", seen -> total(seen, Heartbeat::getSpilledBytes));
    gauge("queries.running", ClusterStatus::running);
    gauge("queries.queued", ClusterStatus::queued);
    for (MemoryUse use : MemoryUse.values()) {
      Gauge.builder("spinecut.memory.reserved.bytes", use, MemoryPool.PROCESS::reserved)
          .tag("use", use.name().toLowerCase(Locale.ROOT))
          .register(registry);
    }
  }

  @Override
  public void ended(String code, long nanos, @Nullable QueryOutcome outcome) {
    registry.counter("spinecut.queries", "outcome", code).increment();
    if (outcome != null) {
      waits.record(nanos, TimeUnit.NANOSECONDS);
      reused.increment(outcome.getReused() ? 1 : 0);
      outcome.getTimelineList().forEach(this::count);
      countDisk(outcome);
    }
  }

  public void watch(ApiServer api) {
    FunctionCounter.builder("spinecut.requests.turned.away", api, ApiServer::turnedAway)
        .register(registry);
  }

  public void watch(CatalogView view, ProjectionBuilder builder, ProjectionChooser chooser) {
    for (ProjectionState state : EnumSet.complementOf(EnumSet.of(ProjectionState.DROPPED))) {
      Gauge.builder(
              "spinecut.projections",
              () ->
                  view.projections().stream().filter(it -> ProjectionState.of(it) == state).count())
          .tag("state", Json.word(state))
          .register(registry);
    }
    Gauge.builder(
            "spinecut.projection.bytes",
            () -> view.projections().stream().mapToLong(ProjectionBudget::bytesOf).sum())
        .register(registry);
    FunctionCounter.builder("spinecut.projection.builds", builder, ProjectionBuilder::builds)
        .register(registry);
    FunctionCounter.builder("spinecut.projection.failures", builder, ProjectionBuilder::failures)
        .register(registry);
    FunctionCounter.builder("spinecut.projection.uses", chooser, ProjectionChooser::uses)
        .register(registry);
    FunctionCounter.builder("spinecut.projection.fallbacks", chooser, ProjectionChooser::fallbacks)
        .register(registry);
  }

  String scrape(ClusterStatus now) {
    status = now;
    return registry.scrape();
  }

  /** Only those that say nothing of the documents, or of what is asked of them. */
  String scrapeHealth(ClusterStatus now) {
    status = now;
    return registry.scrape("text/plain; version=0.0.4; charset=utf-8", HEALTH);
  }

  private void countDisk(QueryOutcome outcome) {
    registry.counter("spinecut.disk.read.bytes").increment((double) outcome.getDiskBytes());
    registry.counter("spinecut.disk.wait.seconds").increment(outcome.getDiskWaitNanos() / 1e9);
  }

  private void count(SuperstepStats superstep) {
    registry.counter("spinecut.tasks").increment(superstep.getTasks());
    registry.counter("spinecut.tasks.retried").increment(superstep.getRetriedTasks());
    registry.counter("spinecut.tasks.hedged").increment(superstep.getHedgedTasks());
  }

  /** Unknown is not 0, which would win an alert's {@code min}. */
  private void gaugeOfWorkers(String name, ToLongFunction<ClusterStatus> value) {
    gauge(name, seen -> seen.isBlank() ? Double.NaN : (double) value.applyAsLong(seen));
  }

  private void gauge(String name, ToDoubleFunction<ClusterStatus> value) {
    ToDoubleFunction<Metrics> read =
        metrics -> {
          ClusterStatus seen = metrics.status;
          return seen == null ? Double.NaN : value.applyAsDouble(seen);
        };
    Gauge.builder("spinecut." + name, this, read).register(registry);
  }

  private static long total(ClusterStatus status, ToLongFunction<Heartbeat> field) {
    return status.members().stream()
        .flatMap(seen -> seen.heartbeat().stream())
        .mapToLong(field)
        .sum();
  }

  @Override
  public void close() {
    registry.close();
  }
}
