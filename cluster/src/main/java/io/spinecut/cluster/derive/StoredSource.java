package io.spinecut.cluster.derive;

import com.google.protobuf.ByteString;
import io.spinecut.cluster.catalog.proto.Version;
import io.spinecut.cluster.ingest.Exports;
import io.spinecut.cluster.results.StoredResults;
import io.spinecut.cluster.rounds.Crew;
import io.spinecut.cluster.rounds.proto.Frame;
import io.spinecut.cluster.storage.VersionInfo;
import io.spinecut.formats.Format;
import io.spinecut.query.Query;
import io.spinecut.query.model.Answer;
import io.spinecut.query.model.Page;
import io.spinecut.results.store.Shelf;
import java.util.function.BiFunction;

/** A version that a derivation reads. Closing it frees the rows that it has stored. */
final class StoredSource implements Derivation.Source, AutoCloseable {
  private final Version version;
  private final BiFunction<Query, Page, Query.Result> runner;
  private final Frame root;
  private final StoredResults.Temporary rows;

  StoredSource(
      Version version, Exports exports, Crew crew, BiFunction<Query, Page, Query.Result> runner) {
    this.version = version;
    this.runner = runner;
    this.root = isXml(version) ? frameOf(exports.emptyRoot(version)) : Frame.getDefaultInstance();
    this.rows = crew.newShelf();
  }

  private static Frame frameOf(String emptyElement) {
    String tag = emptyElement.substring(1, emptyElement.length() - "/>".length());
    return Frame.newBuilder()
        .setFormat(Format.XML.toString())
        .setHead(ByteString.copyFromUtf8("<" + tag + ">"))
        .setTail(ByteString.copyFromUtf8("</" + tag.split(" ", 2)[0] + ">"))
        .build();
  }

  private static boolean isXml(Version version) {
    return Format.parse(VersionInfo.of(version).format()) == Format.XML;
  }

  @Override
  public boolean isXml() {
    return isXml(version);
  }

  @Override
  public Frame root() {
    return root;
  }

  @Override
  public Answer first(Query query) {
    return runner.apply(query, new Page(0, 1)).answer();
  }

  @Override
  public Query.Result store(Query query) {
    return runner.apply(query, new Page(0, 0, true).storingOn(shelf()));
  }

  @Override
  public Shelf shelf() {
    return rows.shelf();
  }

  @Override
  public void close() {
    rows.close();
  }
}
