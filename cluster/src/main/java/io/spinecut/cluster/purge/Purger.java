package io.spinecut.cluster.purge;

import io.spinecut.cluster.catalog.Catalog;
import io.spinecut.cluster.catalog.CatalogView;
import io.spinecut.cluster.catalog.proto.Purge;
import io.spinecut.cluster.derive.Derivations;
import io.spinecut.cluster.ingest.Blanks;
import io.spinecut.cluster.rpc.RpcErrors;
import io.spinecut.cluster.storage.Concurrency;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/**
 * A coordinator's part in purges. The catalog knows how far each has come, so any coordinator can
 * go on with one: when a client asks it to, or when no other has the purge's lease.
 */
public final class Purger implements AutoCloseable {
  public static final Duration TICK = Duration.ofSeconds(3);

  /** What a caller is told, unless the work keeps failing. */
  public sealed interface State {}

  public record Running(String stage) implements State {}

  /** {@code pending} has the nodes that are down, and so have yet to follow. */
  public record Done(List<String> pending) implements State {}

  private record Name(String document, long revision) {
    Name(Purge purge) {
      this(purge.getDocument(), purge.getRevision());
    }
  }

  private final String node;
  private final Catalog catalog;
  private final CatalogView view;
  private final Derivations derivations;
  private final Leftovers leftovers;
  private final Map<Name, PurgeJob> jobs = new ConcurrentHashMap<>();

  /** When {@link #tick} first saw each unfinished one. */
  private Map<Name, Long> seenNanos = Map.of();

  public Purger(
      String node,
      Catalog catalog,
      CatalogView view,
      Derivations derivations,
      Leftovers leftovers) {
    this.node = node;
    this.catalog = catalog;
    this.view = view;
    this.derivations = derivations;
    this.leftovers = leftovers;
  }

  /** Removes the earlier versions, under a user's precondition. */
  public static Purge begin(Catalog conditional, String document) {
    return conditional.purge(PurgeJob.on(document).setBegin(Blanks.ALL).build());
  }

  /** How far an unfinished one has come, in a user's words. */
  public static String stageOf(Purge purge) {
    return switch (purge.getStage()) {
      case REWRITING -> purge.getOvertaken() ? "stopped" : "rewriting";
      case FILES, ENDED -> "deleting";
      default -> "forgetting";
    };
  }

  /** Goes on with the document's last purge, or joins that work, and waits up to {@code wait}. */
  public State await(String document, Duration wait) {
    var name = new Name(catalog.purge(PurgeJob.on(document).build()));
    PurgeJob job = jobs.computeIfAbsent(name, this::start);
    try {
      Optional<Done> done = job.outcome().get(wait.toNanos(), TimeUnit.NANOSECONDS);
      jobs.remove(name, job);
      return done.<State>map(it -> it).orElseGet(() -> new Running(job.stage()));
    } catch (TimeoutException e) {
      return new Running(job.stage());
    } catch (ExecutionException e) {
      if (job.hasEnded()) {
        jobs.remove(name, job);
      }
      throw RpcErrors.fromStatus(e);
    } catch (InterruptedException e) {
      throw Concurrency.interrupted();
    }
  }

  /** Takes up the purges that nobody works on. Call it often, from one thread. */
  public void tick() {
    long now = System.nanoTime();
    Map<Name, Long> seen = new HashMap<>();
    view.unfinishedPurges().stream()
        .filter(purge -> !purge.getOvertaken())
        .map(Name::new)
        .forEach(name -> seen.put(name, seenNanos.getOrDefault(name, now)));
    seenNanos = seen;
    seen.forEach((name, since) -> {
      // The coordinator that has begun it needs time to take the lease.
      if (now - since > PurgeLease.LENGTH.toNanos()
          && !jobs.containsKey(name)
          && lease(name).acquire()) {
        var _ = jobs.computeIfAbsent(name, this::start);
      }
    });
  }

  private PurgeLease lease(Name name) {
    return new PurgeLease(catalog, name.document, node + " " + name.revision);
  }

  private PurgeJob start(Name name) {
    var job =
        new PurgeJob(catalog, derivations, leftovers, lease(name), name.document, name.revision);
    // Which nodes are down is soon out of date.
    job.start(() ->
        CompletableFuture.delayedExecutor(10, TimeUnit.SECONDS)
            .execute(() -> jobs.remove(name, job)));
    return job;
  }

  @Override
  public void close() {
    jobs.values().forEach(PurgeJob::stop);
  }
}
