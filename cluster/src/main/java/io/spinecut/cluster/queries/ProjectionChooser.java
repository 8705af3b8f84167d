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
import io.spinecut.query.projection.Projection;
import io.spinecut.tree.Layout;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/** Finds the projection that can answer a query. It goes by the coordinator's view alone. */
public final class ProjectionChooser {
  /** After a fault, queries read the source for so long. */
  private static final Duration SHUNNED = Duration.ofSeconds(30);

  /** A build, and the query as it runs there. */
  public record Choice(ProjectionName name, Version build, ProjectedQuery query) {}

  private final CatalogView view;
  private final Map<ProjectionName, Long> uses = new ConcurrentHashMap<>();
  private final Cache<String, Projection> described =
      Caffeine.newBuilder().executor(Runnable::run).maximumSize(1_000).build();
  private final Cache<ProjectionName, Boolean> faulty =
      Caffeine.newBuilder().executor(Runnable::run).expireAfterWrite(SHUNNED).build();

  public ProjectionChooser(CatalogView view) {
    this.view = view;
  }

  /** What a build holds. */
  public static Projection describe(Version build) {
    return Projection.fromBytes(
        VersionInfo.of(build).origin().orElseThrow().getProjection().toByteArray());
  }

  public Optional<Choice> choose(Query query, Version version, Layout layout) {
    for (ProjectionEntry entry : view.projections(version.getDocument())) {
      var name = new ProjectionName(version.getDocument(), entry.getId(), version.getNumber());
      if (entry.getSourceVersion() == version.getNumber() && faulty.getIfPresent(name) == null) {
        Version build = entry.getBuild();
        Projection projection = described.get(build.getUploadId(), _ -> describe(build));
        if (query.on(projection, layout).orElse(null) instanceof ProjectedQuery projected) {
          return Optional.of(new Choice(name, build, projected));
        }
      }
    }
    return Optional.empty();
  }

  void noteUse(Choice choice) {
    uses.merge(choice.name, 1L, Long::sum);
  }

  void noteFault(Choice choice) {
    faulty.put(choice.name, true);
  }

  /** Adds the uses since the last call to the catalog's counts. A fault may lose some. */
  public void reportUses(Catalog catalog) {
    for (ProjectionName name : List.copyOf(uses.keySet())) {
      if (uses.remove(name) instanceof Long count
          && view.projections(name.document()).stream()
              .anyMatch(it -> it.getId().equals(name.id()))) {
        catalog.countProjectionUses(name, count);
      }
    }
  }
}
