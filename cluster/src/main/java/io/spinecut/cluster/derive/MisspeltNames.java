package io.spinecut.cluster.derive;

import io.spinecut.cluster.catalog.state.QueryVersions;
import io.spinecut.query.Query;
import io.spinecut.query.model.Page;
import io.spinecut.tree.Description;
import io.spinecut.tree.spine.Manifest;
import java.util.List;

/**
 * Stops work that changes a document which it reads, if a query has a name that occurs nowhere. A
 * hint would come after the commit, when a retention may have removed the only version with the
 * rows.
 */
final class MisspeltNames {
  private MisspeltNames() {}

  /**
   * {@code own} is the manifest of the version that the queries are sent to. They list an update's
   * targets, or else what is to be kept.
   */
  static void requireNone(
      List<Query> queries,
      boolean listTargets,
      QueryVersions versions,
      Manifest own,
      StoredSource.Runner runner) {
    List<Description.Name> counted =
        own.description().names().stream().filter(it -> it.count() > 0).toList();
    for (Query query : queries) {
      query.requireNames(
          listTargets,
          used ->
              used.isOwn()
                  && counted.stream()
                      .anyMatch(it -> it.kind() == used.kind() && it.name().equals(used.name())),
          search ->
              runner.run(
                  search.namesDocuments() ? versions : QueryVersions.of(versions.own()),
                  search,
                  Page.FIRST));
    }
  }
}
