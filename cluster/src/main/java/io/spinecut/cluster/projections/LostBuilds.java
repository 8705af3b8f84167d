package io.spinecut.cluster.projections;

import io.spinecut.cluster.catalog.Catalog;
import io.spinecut.cluster.catalog.CatalogView;
import io.spinecut.cluster.catalog.proto.ProjectionEntry;
import io.spinecut.cluster.catalog.state.MemberStates;
import io.spinecut.cluster.storage.Health;
import io.spinecut.cluster.storage.Inspector;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;

/** Discards the builds that have a chunk with no copy left, so that they are built again. */
public final class LostBuilds {
  private final Catalog catalog;
  private final CatalogView view;
  private final Supplier<Inspector.Findings> findings;

  public LostBuilds(Catalog catalog, CatalogView view, Supplier<Inspector.Findings> findings) {
    this.catalog = catalog;
    this.view = view;
    this.findings = findings;
  }

  /** While the source is out of reach too, nothing can be built, and both may come back. */
  public void discard() {
    List<ProjectionEntry> built =
        view.projections().stream().filter(ProjectionEntry::hasBuild).toList();
    if (built.isEmpty() || view.isStale()) {
      return;
    }
    Health health = Health.of(view, it -> !MemberStates.isDead(it), findings.get());
    Set<String> lost = health.unavailableUploads();
    for (ProjectionEntry entry : built) {
      if (health.acceptsIngest()
          && lost.contains(entry.getBuild().getUploadId())
          && !lost.contains(entry.getSource().getUploadId())) {
        catalog.discardProjectionBuild(entry.getDocument(), entry.getBuild().getUploadId());
      }
    }
  }
}
