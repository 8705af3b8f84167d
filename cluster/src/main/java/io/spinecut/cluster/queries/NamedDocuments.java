package io.spinecut.cluster.queries;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.spinecut.cluster.catalog.Catalog;
import io.spinecut.cluster.catalog.proto.Document;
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
import java.util.Comparator;
import java.util.List;
import java.util.TreeSet;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Gatherers;

/** Goes from the documents that a query's text names to what the catalog and the engine take. */
public final class NamedDocuments {
  /** Roughly what a set and its manifests take on the heap. */
  private static final int BYTES_PER_CHUNK = 500;

  private static final int BYTES_PER_MEMBER = 64 << 10;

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
                          + (long) BYTES_PER_MEMBER * set.members().size(),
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

  /** What such a request would read, without holding it. */
  public static QueryVersions lookUp(Catalog catalog, QueryEntry asked) {
    return lookUp(
        catalog, asked, (document, number) -> catalog.resolve(document, number, Duration.ZERO));
  }

  /**
   * Finds and holds them in one entry, for a query without an ID. A collection has the documents
   * that it had just before.
   */
  public static QueryVersions hold(Catalog catalog, QueryEntry asked) {
    QueryVersions names =
        lookUp(
            catalog,
            asked,
            (document, number) ->
                Version.newBuilder().setDocument(document).setNumber(number).build());
    QueryVersions held = catalog.resolveAgain(names, Leases.LEASE);
    var inOrder =
        new TreeSet<>(
            Comparator.comparing(Version::getDocument).thenComparingLong(Version::getNumber));
    inOrder.addAll(held.named());
    return new QueryVersions(held.own(), List.copyOf(inOrder));
  }

  private static QueryVersions lookUp(
      Catalog catalog, QueryEntry asked, BiFunction<String, Long, Version> resolver) {
    return QueryVersions.resolve(
        asked,
        new QueryVersions.Source() {
          @Override
          public Version resolve(String document, long number) {
            return resolver.apply(document, number);
          }

          @Override
          public List<String> names(String prefix, Predicate<String> test, int most) {
            return catalog.documents().stream()
                .map(Document::getName)
                .filter(test)
                .limit(most)
                .toList();
          }
        });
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
