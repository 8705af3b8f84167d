package io.spinecut.cluster.projections;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.spinecut.cluster.catalog.Catalog;
import io.spinecut.cluster.catalog.CatalogView;
import io.spinecut.cluster.catalog.proto.Group;
import io.spinecut.cluster.catalog.proto.Placement;
import io.spinecut.cluster.catalog.proto.Version;
import io.spinecut.cluster.catalog.state.Conventions;
import io.spinecut.cluster.queries.Evaluator;
import io.spinecut.cluster.queries.ProjectionChooser;
import io.spinecut.cluster.storage.Concurrency;
import io.spinecut.cluster.storage.VersionInfo;
import io.spinecut.formats.Format;
import io.spinecut.query.materialize.LikelyKeys;
import io.spinecut.query.projection.Definition;
import io.spinecut.tree.error.SpinecutException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Adds the likeliest projections to a document that has just been stored and has none. A fault may
 * lose a guess, and then the document's queries lead to its projections.
 */
public final class ProjectionGuesser {
  private static final Logger LOG = LoggerFactory.getLogger(ProjectionGuesser.class);

  private static final String LEASE = "projection-guesses";
  private static final Duration LEASE_TIME = Duration.ofSeconds(10);

  /** Records with many keys don't shrink by more. */
  private static final int MOST_COMPRESSION = 50;

  /** An older document gets none for being listed. */
  private static final Duration RECENT = Duration.ofMinutes(10);

  private final String node;
  private final Catalog catalog;
  private final CatalogView view;
  private final Evaluator evaluator;
  private final ProjectionSettings settings;

  /** By upload, the guessing that this coordinator has begun. */
  private final Cache<String, Thread> begun =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .expireAfterWrite(RECENT.multipliedBy(2))
          .build();

  /** The uploads that the last tick saw. */
  private @Nullable Set<String> known;

  public ProjectionGuesser(
      String node,
      Catalog catalog,
      CatalogView view,
      Evaluator evaluator,
      ProjectionSettings settings) {
    this.node = node;
    this.catalog = catalog;
    this.view = view;
    this.evaluator = evaluator;
    this.settings = settings;
  }

  /** For one thread. It calls the catalog only after a large ingest. */
  public void tick() {
    if (!isOn()) {
      return;
    }
    List<Placement> placements = view.placements();
    Set<String> before = known;
    known = placements.stream().map(Placement::getUploadId).collect(Collectors.toSet());
    List<String> documents =
        placements.stream()
            .filter(it -> before != null && !before.contains(it.getUploadId()))
            .filter(it -> !it.getAppended() && !view.isProjection(it) && mayBeLarge(it))
            .flatMap(it -> view.documentOf(it).stream())
            .filter(it -> view.projections(it).isEmpty())
            .distinct()
            .toList();
    if (!documents.isEmpty() && catalog.acquireLease(LEASE, node, LEASE_TIME)) {
      documents.forEach(this::guessAndWait);
    }
  }

  private boolean isOn() {
    return settings.budgetPercent() > 0 && view.hasProjections();
  }

  private void guessAndWait(String document) {
    try {
      if (guessing(document) instanceof Thread thread) {
        thread.join();
      }
    } catch (SpinecutException e) {
      LOG.info("no projection of {} was guessed: {}", document, e.code());
    } catch (InterruptedException e) {
      throw Concurrency.interrupted();
    }
  }

  /**
   * Whether guesses for a document may still come. No coordinator can tell that another has found
   * none, so one that is asked looks for itself.
   */
  public boolean isGuessing(String document) {
    return isOn() && guessing(document) instanceof Thread thread && thread.isAlive();
  }

  /** Begins it if it is due. */
  private @Nullable Thread guessing(String document) {
    Version version = catalog.resolve(document, Conventions.LATEST, Duration.ZERO);
    boolean isDue =
        view.projections(document).isEmpty()
            && System.currentTimeMillis() - version.getCommittedAt() < RECENT.toMillis()
            && VersionInfo.of(version).sourceBytes() >= settings.leastBytes()
            && !view.placement(version).getAppended();
    return isDue
        ? begun.get(
            version.getUploadId(),
            _ -> Thread.ofPlatform().daemon().name("guess").start(() -> guessFor(version)))
        : begun.getIfPresent(version.getUploadId());
  }

  private boolean mayBeLarge(Placement placement) {
    long stored = placement.getGroupsList().stream().mapToLong(Group::getBytes).sum();
    return stored * MOST_COMPRESSION >= settings.leastBytes();
  }

  private void guessFor(Version version) {
    String document = version.getDocument();
    try {
      VersionInfo info = VersionInfo.of(version);
      List<Definition> guesses =
          LikelyKeys.of(
              Format.parse(info.format()) == Format.XML,
              info.nodes(),
              (query, page) ->
                  evaluator.runInBackground(
                      "guess/" + version.getUploadId(), version, query, page));
      // Another coordinator may have guessed meanwhile, from another sample.
      if (guesses.isEmpty()
          || catalog.projections(document).stream().anyMatch(ProjectionChooser::isGuess)) {
        return;
      }
      for (Definition guess : guesses) {
        var _ =
            catalog.addProjection(
                ProjectionAdvisor.entryOf(document, guess).setAutomatic(true).build());
      }
    } catch (SpinecutException e) {
      LOG.info("no projection of {} was guessed: {}", document, e.code());
    }
  }
}
