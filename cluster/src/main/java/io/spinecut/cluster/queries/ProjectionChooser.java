package io.spinecut.cluster.queries;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.spinecut.cluster.catalog.Catalog;
import io.spinecut.cluster.catalog.CatalogView;
import io.spinecut.cluster.catalog.proto.ProjectionEntry;
import io.spinecut.cluster.catalog.proto.Version;
import io.spinecut.cluster.catalog.state.ProjectionName;
import io.spinecut.cluster.storage.VersionInfo;
import io.spinecut.query.ProjectedQuery;
import io.spinecut.query.Query;
import io.spinecut.query.projection.Definition;
import io.spinecut.query.projection.Projection;
import io.spinecut.tree.Layout;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds the cheapest way to answer a query. It goes by the coordinator's view and its own runs. */
public final class ProjectionChooser {
  private static final Logger LOG = LoggerFactory.getLogger(ProjectionChooser.class);

  /** An engine that answers otherwise may give rows other keys, so it reads only its own builds. */
  public static final int REVISION = Outcomes.ENGINE;

  /** After a fault, queries read the source for so long. */
  private static final Duration SHUNNED = Duration.ofSeconds(30);

  /** A build, and the query as it runs there. */
  public record Choice(ProjectionName name, Version build, ProjectedQuery query) {
    public String describe() {
      Definition definition = ProjectionChooser.describe(build).definition();
      return "from the projection %s, of %s by %s"
          .formatted(name.id(), definition.rowsText(), definition.keyText());
    }
  }

  /** What a query has to read, in rows and then in bytes. */
  private static final Comparator<ProjectionEntry> SMALLEST_FIRST =
      Comparator.comparing(
          (ProjectionEntry it) -> VersionInfo.of(it.getBuild()),
          Comparator.comparingLong((VersionInfo it) -> it.origin().orElseThrow().getRows())
              .thenComparingLong(VersionInfo::storedBytes));

  private final CatalogView view;
  private final Consumer<UnservedQuery> unserved;
  private final RouteCosts costs = new RouteCosts();
  private final Semaphore trials = new Semaphore(1);
  private final Map<ProjectionName, Long> unreportedUses = new ConcurrentHashMap<>();
  private final LongAdder uses = new LongAdder();
  private final LongAdder fallbacks = new LongAdder();
  private final Cache<String, Projection> described =
      Caffeine.newBuilder().executor(Runnable::run).maximumSize(1_000).build();

  /** The checks of names that have passed, each with its build's upload. */
  private final Cache<List<Object>, Boolean> checked =
      Caffeine.newBuilder().executor(Runnable::run).maximumSize(10_000).build();

  /** By the builds' uploads. */
  private final Cache<String, Boolean> faulty =
      Caffeine.newBuilder().executor(Runnable::run).expireAfterWrite(SHUNNED).build();

  /** {@code unserved} learns of the queries that no projection matches, and must not wait. */
  public ProjectionChooser(CatalogView view, Consumer<UnservedQuery> unserved) {
    this.view = view;
    this.unserved = unserved;
  }

  /** Whether it has a build that this engine can read. Any other has to be built again. */
  public static boolean hasOwnBuild(ProjectionEntry entry) {
    return entry.hasBuild()
        && VersionInfo.of(entry.getBuild()).origin().stream()
            .anyMatch(it -> it.getProjectionRevision() == REVISION);
  }

  /** Whether it can answer for a version. */
  public static boolean isReadyFor(ProjectionEntry entry, Version version) {
    return entry.getSourceVersion() == version.getNumber() && hasOwnBuild(entry);
  }

  /** What one of this engine's builds holds. */
  public static Projection describe(Version build) {
    return Projection.fromBytes(
        VersionInfo.of(build).origin().orElseThrow().getProjection().toByteArray());
  }

  /** Whether the cluster chose it before any query, with columns that none may need. */
  public static boolean isGuess(ProjectionEntry entry) {
    return entry.getAutomatic() && entry.getQueryNanos() == 0;
  }

  /** Empty if the source is to be read. */
  public Optional<Choice> choose(Query query, Version version, Layout layout) {
    return match(known(version), query, version, layout).filter(it -> isBest(it, query, version));
  }

  /** Why {@link #choose} gives none. */
  public String whyNone(Query query, Version version, Layout layout) {
    List<ProjectionEntry> known = known(version);
    return match(known, query, version, layout)
        .map(this::whyPassedOver)
        .orElseGet(() -> whyNoneMatches(known, query, version));
  }

  String whyPassedOver(Choice match) {
    return "no projection: "
        + match.name.id()
        + (isShunned(match.build)
            ? " has just failed, and is left alone for a while"
            : " could answer, but the document itself was quicker for queries of this form");
  }

  static String whyNoneMatches(List<ProjectionEntry> known, Query query, Version version) {
    if (query.namesDocuments()) {
      return "no projection: none serves a query that uses documents' names or random()";
    }
    List<String> built =
        known.stream().filter(it -> isReadyFor(it, version)).map(ProjectionEntry::getId).toList();
    String reason =
        built.isEmpty()
            ? "none is built for this version"
            : "none of those built (%s) has its key and all that it reads"
                .formatted(String.join(", ", built));
    return "no projection: "
        + wantedBy(query).stream()
            .findFirst()
            .map(
                it -> "%s. It wants one of %s by %s".formatted(reason, it.rowsText(), it.keyText()))
            .orElse(reason + ", and a query of this form asks for none");
  }

  /** The projections that would serve a query. It needs none, whatever goes wrong here. */
  public static List<Definition> wantedBy(Query query) {
    try {
      return query.wantedProjections();
    } catch (RuntimeException | StackOverflowError e) {
      LOG.warn("no projection could be sought for a query: {}", e.getClass().getName());
      return List.of();
    }
  }

  List<ProjectionEntry> known(Version version) {
    return view.projections(version.getDocument());
  }

  /** The smallest that can answer the query, of those that aren't shunned if there are any. */
  Optional<Choice> match(List<ProjectionEntry> known, Query query, Version version, Layout layout) {
    return known.stream()
        .filter(it -> isReadyFor(it, version))
        .sorted(
            Comparator.comparing((ProjectionEntry it) -> isShunned(it.getBuild()))
                .thenComparing(SMALLEST_FIRST))
        .flatMap(entry -> match(entry, query, version, layout).stream())
        .findFirst();
  }

  /** The source can answer whatever goes wrong here. */
  private Optional<Choice> match(
      ProjectionEntry entry, Query query, Version version, Layout layout) {
    Version build = entry.getBuild();
    var name = new ProjectionName(version.getDocument(), entry.getId(), version.getNumber());
    try {
      return query
          .on(described.get(build.getUploadId(), _ -> describe(build)), layout)
          .map(it -> new Choice(name, build, it));
    } catch (RuntimeException | StackOverflowError e) {
      LOG.warn("projection {} could not be matched with a query: {}", name, e.getClass().getName());
      return Optional.empty();
    }
  }

  /** Throws if the source has names for which the query is refused. */
  void checkNames(Choice choice, Function<Query, Query.Result> onSource) {
    if (choice.query.nameCheck().orElse(null) instanceof ProjectedQuery.NameCheck check) {
      List<Object> key = List.of(choice.build.getUploadId(), check.identity());
      if (checked.getIfPresent(key) == null) {
        var _ = onSource.apply(check.query());
        checked.put(key, true);
      }
    }
  }

  boolean isBest(Choice choice, Query query, Version version) {
    return !isShunned(choice.build) && !costs.prefersSource(kindOf(query, version));
  }

  private boolean isShunned(Version build) {
    return faulty.getIfPresent(build.getUploadId()) != null;
  }

  private static RouteCosts.Kind kindOf(Query query, Version version) {
    return new RouteCosts.Kind(version.getUploadId(), query.formHash());
  }

  void noteUnserved(UnservedQuery run) {
    unserved.accept(run);
  }

  void noteSourceRun(Query query, Version version, long taskNanos) {
    costs.ranOnSource(kindOf(query, version), taskNanos);
  }

  /**
   * It may start the trial in the background, if no other is running.
   *
   * @param trial gives the query's task time on the source, unless that is clearly dearer
   */
  void noteProjectedRun(
      Query query, Version version, long taskNanos, Supplier<OptionalLong> trial) {
    RouteCosts.Kind kind = kindOf(query, version);
    costs.ranOnProjection(kind, taskNanos);
    if (costs.wantsTrial(kind) && trials.tryAcquire()) {
      costs.noteTrial(kind);
      Thread.ofPlatform()
          .daemon()
          .name("projection-trial")
          .start(() -> {
            try {
              trial.get().ifPresent(nanos -> costs.ranOnSource(kind, nanos));
            } finally {
              trials.release();
            }
          });
    }
  }

  void noteUse(Choice choice) {
    uses.increment();
    unreportedUses.merge(choice.name, 1L, Long::sum);
  }

  /** {@code isFault} unless it was the query's own error. */
  void noteFallback(Choice choice, boolean isFault) {
    fallbacks.increment();
    if (isFault) {
      faulty.put(choice.build.getUploadId(), true);
    }
  }

  /** How many queries have begun on a projection here. */
  public long uses() {
    return uses.sum();
  }

  /** How many have had to go on to the source. */
  public long fallbacks() {
    return fallbacks.sum();
  }

  /** Adds the uses since the last call to the catalog's counts. A fault may lose some. */
  public void reportUses(Catalog catalog) {
    for (ProjectionName name : List.copyOf(unreportedUses.keySet())) {
      if (unreportedUses.remove(name) instanceof Long count
          && view.projections(name.document()).stream()
              .anyMatch(it -> it.getId().equals(name.id()) && it.hasBuild())) {
        catalog.countProjectionUses(name, count);
      }
    }
  }
}
