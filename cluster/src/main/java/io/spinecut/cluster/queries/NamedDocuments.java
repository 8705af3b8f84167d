package io.spinecut.cluster.queries;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.spinecut.cluster.catalog.Catalog;
import io.spinecut.cluster.catalog.proto.QueryEntry;
import io.spinecut.cluster.catalog.proto.Version;
import io.spinecut.cluster.catalog.state.QueryVersions;
import io.spinecut.cluster.storage.PooledCaches;
import io.spinecut.query.Query;
import io.spinecut.tree.DocumentName;
import io.spinecut.tree.DocumentSet;
import io.spinecut.tree.Layout;
import io.spinecut.tree.memory.MemoryUse;
import io.spinecut.tree.spine.Manifest;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Gatherers;

/** Goes from the documents that a query's text names to what the catalog and the engine take. */
public final class NamedDocuments {
  /** Roughly what a set takes on the heap, beside its manifests. */
  private static final int BYTES_PER_CHUNK = 200;

  private static final int READS_AT_ONCE = 16;

  private record Files(String own, List<String> all) {}

  /** Plans and tasks are kept by the identity of their layout. */
  private final Cache<Files, DocumentSet> sets =
      PooledCaches.of(
          Caffeine.newBuilder()
              .executor(Runnable::run)
              .expireAfterAccess(Duration.ofMinutes(10))
              .maximumWeight(MemoryUse.DOCUMENT_SETS.limit())
              .weigher((Files _, DocumentSet set) ->
                  Math.clamp(
                      (long) BYTES_PER_CHUNK * set.chunkCount()
                          + set.members().stream()
                              .mapToLong(it -> ((Manifest) it).heapBytes())
                              .sum(),
                      0,
                      Integer.MAX_VALUE))
              .build());

  private final Function<Version, Manifest> manifests;

  public NamedDocuments(Function<Version, Manifest> manifests) {
    this.manifests = manifests;
  }

  /** A request that has the catalog pin them too. */
  public static QueryEntry addTo(QueryEntry asked, Query query) {
    if (!query.namesDocuments()) {
      return asked;
    }
    QueryEntry.Builder named = asked.toBuilder();
    named.addNamesBuilder().setName(asked.getDocument()).setVersion(asked.getRequestedVersion());
    for (DocumentName it : query.documentNames()) {
      named
          .addNamesBuilder()
          .setName(it.name())
          .setVersion(it.version())
          .setCollection(it.isCollection());
    }
    return named.build();
  }

  /** Finds and holds what such a request reads, for a query without an ID. */
  public static QueryVersions hold(Catalog catalog, QueryEntry asked) {
    return catalog.resolve(asked, Leases.LEASE);
  }

  /** A manifest, or a set of them. Throws a retryable error if one is out of reach. */
  public Layout layout(QueryVersions versions) {
    if (versions.named().isEmpty()) {
      return manifests.apply(versions.own());
    }
    Files files = new Files(versions.own().getUploadId(), versions.namedUploadIds());
    DocumentSet set = sets.getIfPresent(files);
    if (set == null) {
      set =
          new DocumentSet(
              versions.list(),
              versions.named().stream()
                  .gather(Gatherers.mapConcurrent(READS_AT_ONCE, manifests))
                  .toList());
      sets.put(files, set);
    }
    return set;
  }
}
