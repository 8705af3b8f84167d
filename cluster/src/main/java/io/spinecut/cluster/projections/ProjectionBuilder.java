package io.spinecut.cluster.projections;

import com.google.protobuf.ByteString;
import io.spinecut.cluster.catalog.Catalog;
import io.spinecut.cluster.catalog.CatalogView;
import io.spinecut.cluster.catalog.proto.ProjectionEntry;
import io.spinecut.cluster.catalog.state.ProjectionName;
import io.spinecut.cluster.derive.Derivations;
import io.spinecut.cluster.derive.Projecting;
import io.spinecut.cluster.ingest.Delivery;
import io.spinecut.query.projection.Definition;
import io.spinecut.tree.error.SpinecutException;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Builds each projection for its document's latest version, one at a time, on the coordinator that
 * has the lease. If two build the same one, the catalog takes the first commit.
 */
public final class ProjectionBuilder {
  private static final Logger LOG = LoggerFactory.getLogger(ProjectionBuilder.class);

  /** No token can have this name. */
  private static final String USER = "(projections)";

  private static final String LEASE = "projections";
  private static final Duration LEASE_TIME = Duration.ofSeconds(10);
  private static final Duration LEAST_REST = Duration.ofSeconds(2);
  private static final int LONGEST_FAILURE = 2_000;

  /** So a document that changes faster than its projection is built costs a fifth of the time. */
  private static final int REST_PER_BUILD_TIME = 4;

  private final String node;
  private final Catalog catalog;
  private final CatalogView view;
  private final Derivations derivations;

  /** When a projection's next build may begin, by document and ID. */
  private final Map<List<String>, Long> restingUntil = new HashMap<>();

  private @Nullable Thread build;
  private long leasedNanos = System.nanoTime() - LEASE_TIME.toNanos();

  public ProjectionBuilder(
      String node, Catalog catalog, CatalogView view, Derivations derivations) {
    this.node = node;
    this.catalog = catalog;
    this.view = view;
    this.derivations = derivations;
  }

  /** Whether its latest version has neither a build nor a reason to have none. */
  public static boolean isDue(ProjectionEntry entry) {
    return entry.getSourceVersion() != entry.getLatestVersion()
        && entry.getFailedVersion() != entry.getLatestVersion();
  }

  /** For one thread. It calls the catalog only while there is work. */
  public void tick() {
    if (build != null && build.isAlive()) {
      var _ = hasLease();
      return;
    }
    long now = System.nanoTime();
    restingUntil.values().removeIf(until -> until - now < 0);
    view.projections().stream()
        .filter(it -> isDue(it) && !restingUntil.containsKey(keyOf(it)))
        .min(Comparator.comparingLong(it -> it.hasBuild() ? it.getBuild().getCommittedAt() : 0L))
        .filter(_ -> hasLease())
        .ifPresent(due -> build = Thread.ofVirtual().name("projection").start(() -> build(due)));
  }

  private boolean hasLease() {
    if (System.nanoTime() - leasedNanos < LEASE_TIME.toNanos() / 10) {
      return build != null && build.isAlive();
    }
    leasedNanos = System.nanoTime();
    return catalog.acquireLease(LEASE, node, LEASE_TIME);
  }

  private static List<String> keyOf(ProjectionEntry entry) {
    return List.of(entry.getDocument(), entry.getId());
  }

  private void build(ProjectionEntry entry) {
    var name = new ProjectionName(entry.getDocument(), entry.getId(), entry.getLatestVersion());
    long start = System.nanoTime();
    try {
      attempt(entry, name);
      view.refresh();
    } catch (SpinecutException e) {
      LOG.info("projection {} was not built: {}", name, e.code());
    } finally {
      long end = System.nanoTime();
      if (view.projections(name.document()).stream()
          .anyMatch(it -> it.getId().equals(name.id()) && isDue(it))) {
        long rest = Math.max(LEAST_REST.toNanos(), REST_PER_BUILD_TIME * (end - start));
        restingUntil.put(keyOf(entry), end + rest);
      }
    }
  }

  /** An error that the version decides is recorded. After any other, it is built again. */
  private void attempt(ProjectionEntry entry, ProjectionName name) {
    try {
      var _ = derivations.submit(request(entry, name), Duration.ZERO);
    } catch (SpinecutException e) {
      if (e.retryable()
          || e.kind() == SpinecutException.Kind.CONFLICT
          || e.kind() == SpinecutException.Kind.NOT_FOUND) {
        throw e;
      }
      String reason =
          e.code() + ": " + String.valueOf(e.getMessage()).lines().findFirst().orElse("");
      catalog.failProjection(
          name,
          ByteString.copyFromUtf8(reason.substring(0, Math.min(reason.length(), LONGEST_FAILURE))));
    }
  }

  private static Derivations.Request request(ProjectionEntry entry, ProjectionName name) {
    return new Derivations.Request(
        USER,
        name.toString(),
        "",
        OptionalLong.of(0),
        "",
        name.document(),
        name.version(),
        OptionalLong.empty(),
        new Projecting(new Definition(entry.getRows(), entry.getKey())),
        Delivery.direct(),
        () -> {});
  }
}
