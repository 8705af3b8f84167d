package io.spinecut.cluster.projections;

import com.google.protobuf.ByteString;
import io.spinecut.cluster.catalog.Catalog;
import io.spinecut.cluster.catalog.CatalogView;
import io.spinecut.cluster.catalog.proto.Member;
import io.spinecut.cluster.catalog.proto.ProjectionEntry;
import io.spinecut.cluster.catalog.state.MemberStates;
import io.spinecut.cluster.catalog.state.ProjectionName;
import io.spinecut.cluster.catalog.state.Refusals;
import io.spinecut.cluster.derive.Derivations;
import io.spinecut.cluster.derive.Projecting;
import io.spinecut.cluster.ingest.Delivery;
import io.spinecut.cluster.queries.ProjectionChooser;
import io.spinecut.cluster.queries.QueryService;
import io.spinecut.cluster.scheduler.RightOfWay;
import io.spinecut.cluster.storage.Concurrency;
import io.spinecut.query.projection.Definition;
import io.spinecut.tree.error.SpinecutException;
import java.time.Duration;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Builds each projection for its document's latest version, on the coordinator that has the lease.
 * If two build the same one, the catalog takes the first commit.
 */
public final class ProjectionBuilder {
  private static final Logger LOG = LoggerFactory.getLogger(ProjectionBuilder.class);

  private static final String LEASE = "projections";
  private static final Duration LEASE_TIME = Duration.ofSeconds(10);
  private static final Duration TURN_POLL = Duration.ofMillis(20);
  private static final int LONGEST_FAILURE = 2_000;

  /** A build that takes longer is stopped. */
  private static final Duration LONGEST_BUILD = Duration.ofHours(3);

  /** After so many faults in a row, which take four minutes at least, it is listed as failed. */
  private static final int MOST_FAULTS = 8;

  private static final Duration SHELVED_FOR_FAULTS = Duration.ofHours(1);

  private final String node;
  private final Catalog catalog;
  private final CatalogView view;
  private final Derivations derivations;
  private final BuildQueue queue = new BuildQueue();
  private final LongAdder builds = new LongAdder();
  private final LongAdder failures = new LongAdder();
  private long askedNanos = System.nanoTime() - LEASE_TIME.toNanos();
  private boolean isLeased;

  public ProjectionBuilder(
      String node, Catalog catalog, CatalogView view, Derivations derivations) {
    this.node = node;
    this.catalog = catalog;
    this.view = view;
    this.derivations = derivations;
  }

  /** How many builds this coordinator has published. */
  public long builds() {
    return builds.sum();
  }

  /** How many it has begun and not published. */
  public long failures() {
    return failures.sum();
  }

  /** For one thread. It calls the catalog only while there is work. */
  public void tick() {
    Optional<ProjectionEntry> due = queue.next(view.projections(), System.nanoTime());
    if ((due.isPresent() || queue.isBusy()) && hasLease() && due.isPresent()) {
      queue.begin(due.get(), System.nanoTime());
      Thread.ofVirtual().name("projection").start(() -> build(due.get()));
    }
  }

  private boolean hasLease() {
    if (System.nanoTime() - askedNanos >= LEASE_TIME.toNanos() / 10) {
      askedNanos = System.nanoTime();
      isLeased = false;
      isLeased = catalog.acquireLease(LEASE, node, LEASE_TIME);
    }
    return isLeased;
  }

  private void build(ProjectionEntry entry) {
    var name = new ProjectionName(entry.getDocument(), entry.getId(), entry.getLatestVersion());
    String fault = "";
    try {
      if (ProjectionState.hasForeignBuild(entry)) {
        catalog.discardProjectionBuild(entry.getDocument(), entry.getBuild().getUploadId());
      }
      begin(name, entry.getBegunAt());
      view.refresh();
    } catch (SpinecutException e) {
      LOG.info("projection {} was not built: {}", name, reason(e));
      fault = reason(e);
    } finally {
      end(entry, name, fault);
    }
  }

  private void begin(ProjectionName name, long lastBegunAt) {
    ProjectionEntry entry = catalog.beginProjection(name);
    if (ProjectionBudget.isIdle(entry, lastBegunAt)) {
      catalog.shelveProjection(
          name.document(), name.id(), Duration.ZERO, "no query has read it lately");
    } else if (ProjectionState.of(entry) == ProjectionState.PENDING) {
      attempt(entry, name);
    }
  }

  /** A build whose version has been outdated may fail for that alone, which is no fault. */
  private void end(ProjectionEntry entry, ProjectionName name, String fault) {
    Optional<ProjectionEntry> pending =
        view.projections(entry.getDocument()).stream()
            .filter(it -> it.getId().equals(entry.getId()))
            .filter(it -> ProjectionState.of(it) == ProjectionState.PENDING)
            .findFirst();
    boolean isFault =
        pending.filter(it -> it.getLatestVersion() == entry.getLatestVersion()).isPresent();
    int faults = queue.end(entry, pending.isPresent(), isFault, System.nanoTime());
    if (faults >= MOST_FAULTS) {
      giveUp(
          entry, name, "%d builds in a row have failed, the last with %s".formatted(faults, fault));
    }
  }

  private void giveUp(ProjectionEntry entry, ProjectionName name, String reason) {
    try {
      if (entry.getAutomatic()) {
        catalog.shelveProjection(entry.getDocument(), entry.getId(), SHELVED_FOR_FAULTS, reason);
      } else {
        catalog.failProjection(name, ByteString.copyFromUtf8(reason));
      }
    } catch (SpinecutException e) {
      LOG.info("projection {} was not given up: {}", name, e.code());
    }
  }

  private static String reason(SpinecutException failure) {
    String reason =
        failure.code() + ": " + String.valueOf(failure.getMessage()).lines().findFirst().orElse("");
    return reason.substring(0, Math.min(reason.length(), LONGEST_FAILURE));
  }

  /** An error that the version decides is recorded. After any other, it is built again. */
  private void attempt(ProjectionEntry entry, ProjectionName name) {
    try {
      var _ = derivations.submit(request(entry, name), Duration.ZERO);
      builds.increment();
    } catch (SpinecutException e) {
      failures.increment();
      if (e.retryable()
          || e.kind() == SpinecutException.Kind.CONFLICT
          || e.kind() == SpinecutException.Kind.NOT_FOUND) {
        throw e;
      }
      catalog.failProjection(name, ByteString.copyFromUtf8(reason(e)));
    }
  }

  private Set<Long> drainingDisks() {
    return view.members().stream()
        .filter(MemberStates::isDraining)
        .map(Member::getDiskId)
        .collect(Collectors.toSet());
  }

  /**
   * Throws once the build should stop: it hangs, it is no longer wanted, or a drain would wait for
   * it.
   */
  private Runnable stopCheck(ProjectionName name) {
    long start = System.nanoTime();
    Set<Long> draining = drainingDisks();
    return () -> {
      if (System.nanoTime() - start > LONGEST_BUILD.toNanos()
          || !draining.containsAll(drainingDisks())
          || view.projections(name.document()).stream().noneMatch(it -> wants(it, name))) {
        throw Refusals.conflict("UPLOAD_CLOSED", "This build of the projection was stopped.");
      }
    };
  }

  /** An automatic one of an earlier version would only hold up those of the latest. */
  static boolean wants(ProjectionEntry entry, ProjectionName build) {
    return entry.getId().equals(build.id())
        && entry.getShelvedUntil() == 0
        && !(entry.getAutomatic() && entry.getLatestVersion() > build.version());
  }

  private void awaitTurn(ProjectionEntry entry, Runnable stopCheck) {
    while (!queue.isInTurn(entry, System.nanoTime())) {
      stopCheck.run();
      Concurrency.system().sleep(TURN_POLL);
    }
  }

  private Derivations.Request request(ProjectionEntry entry, ProjectionName name) {
    Runnable stopCheck = stopCheck(name);
    return new Derivations.Request(
        // No query is known to wait for a guess.
        ProjectionChooser.isGuess(entry) ? QueryService.PROJECTING_USER : RightOfWay.BUILDING_USER,
        name.toString(),
        "",
        OptionalLong.of(0),
        "",
        name.document(),
        name.version(),
        OptionalLong.empty(),
        new Projecting(
            new Definition(entry.getRows(), entry.getKey()), () -> awaitTurn(entry, stopCheck)),
        Delivery.direct(),
        stopCheck);
  }
}
