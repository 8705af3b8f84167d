package io.spinecut.cluster.derive;

import io.spinecut.cluster.catalog.proto.Version;
import io.spinecut.cluster.catalog.state.QueryVersions;
import io.spinecut.cluster.ingest.Exports;
import io.spinecut.cluster.results.StoredResults;
import io.spinecut.cluster.rounds.Crew;
import io.spinecut.cluster.storage.VersionInfo;
import io.spinecut.formats.Format;
import io.spinecut.query.Query;
import io.spinecut.query.model.Answer;
import io.spinecut.query.model.Page;
import io.spinecut.query.operator.sink.Vocabulary;
import io.spinecut.results.store.Run;
import io.spinecut.results.store.RunShelf;
import io.spinecut.results.store.Shelf;
import io.spinecut.tree.DocumentName;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The versions that a derivation reads. It holds them, and its stored rows, until it is closed. */
final class StoredSource implements Derivation.Source, AutoCloseable {
  /** Answers a query on some of the versions. */
  interface Runner {
    Query.Result run(QueryVersions versions, Query query, Page page);
  }

  private final QueryVersions versions;
  private final Exports exports;
  private final Runner runner;
  private final Crew crew;
  private final Runnable letGo;
  private StoredResults.@Nullable Temporary rows;

  StoredSource(QueryVersions versions, Exports exports, Crew crew, Runner runner) {
    this.versions = versions;
    this.exports = exports;
    this.runner = runner;
    this.crew = crew;
    this.letGo = exports.keepHeld(versions.all());
  }

  private static boolean isXml(Version version) {
    return Format.parse(VersionInfo.of(version).format()) == Format.XML;
  }

  @Override
  public boolean isXml() {
    return isXml(versions.own());
  }

  @Override
  public List<Boolean> areXml(DocumentName name) {
    return versions.list().find(name).stream()
        .mapToObj(at -> isXml(versions.all().get(at)))
        .toList();
  }

  /** The query's own comes first. */
  private List<Version> inXml() {
    return Stream.concat(Stream.of(versions.own()), versions.named().stream())
        .distinct()
        .filter(it -> isXml(it))
        .toList();
  }

  @Override
  public Derivation.Root root() {
    XmlRoot root = new XmlRoot();
    for (Version version : inXml()) {
      AtomicReference<Vocabulary.Found> found = new AtomicReference<>();
      var _ =
          runner.run(
              QueryVersions.of(version),
              Query.parse("count(/*)").findingNamespaces(found::set),
              Page.FIRST);
      root.add(exports.emptyRoot(version), Objects.requireNonNull(found.get()).declarations());
    }
    return root.finish();
  }

  @Override
  public Answer page(Query query, Page page) {
    return runner.run(versions, query, page).answer();
  }

  @Override
  public Query.Result store(Query query) {
    freeRows();
    rows = crew.newShelf();
    return runner.run(versions, query, new Page(0, 0, true).storingOn(shelf()));
  }

  @Override
  public List<Run> sortIntoRuns(List<Query> queries) {
    freeRows();
    rows = crew.newShelf();
    Page all = new Page(0, 0, true).storingOn(new RunShelf(shelf()));
    return queries.stream()
        .flatMap(
            it -> Objects.requireNonNull(runner.run(versions, it, all).table()).runs().stream())
        .toList();
  }

  @Override
  public Shelf shelf() {
    return Objects.requireNonNull(rows).shelf();
  }

  @Override
  public void close() {
    letGo.run();
    freeRows();
  }

  private void freeRows() {
    if (rows != null) {
      rows.close();
      rows = null;
    }
  }
}
