package io.spinecut.cluster.node;

import io.spinecut.cluster.catalog.CatalogView;
import io.spinecut.cluster.catalog.proto.Placement;
import io.spinecut.cluster.queries.QueryService;
import io.spinecut.cluster.storage.Manifests;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Gets a coordinator ready for a new version of a document that it has been asked about. The first
 * query would otherwise run on the old version, find that out, and then wait for the manifest.
 */
final class NewVersions {
  private final CatalogView view;
  private final QueryService queries;
  private final Manifests manifests;
  private long revision;
  private Set<String> uploads = Set.of();

  NewVersions(CatalogView view, QueryService queries, Manifests manifests) {
    this.view = view;
    this.queries = queries;
    this.manifests = manifests;
  }

  /** For one thread. It calls the catalog only if the view shows an upload that is new. */
  void follow() {
    long seen = view.revision();
    if (seen == revision) {
      return;
    }
    Set<String> committed =
        view.placements().stream().map(Placement::getUploadId).collect(Collectors.toSet());
    if (!uploads.containsAll(committed)) {
      queries.expectLatest().forEach(manifests::load);
    }
    uploads = committed;
    revision = seen;
  }
}
