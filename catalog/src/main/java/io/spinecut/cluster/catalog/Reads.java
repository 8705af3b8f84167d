package io.spinecut.cluster.catalog;

import io.spinecut.cluster.catalog.proto.QueryEntry;
import io.spinecut.cluster.catalog.proto.Version;
import java.util.List;
import java.util.stream.Stream;

/**
 * What a result's rows come from, by which a purge tells whether to end it.
 *
 * @param uploads those of the versions that work without a query's ID reads
 * @param documents those that a recorded query reads
 * @param queryOrder that query's, or 0
 */
public record Reads(List<String> uploads, List<String> documents, long queryOrder) {
  public static final Reads UNKNOWN = new Reads(List.of(), List.of(), 0);

  public static Reads of(List<Version> versions) {
    return new Reads(versions.stream().map(Version::getUploadId).toList(), List.of(), 0);
  }

  public static Reads of(QueryEntry query) {
    Stream<String> named = query.getNamedList().stream().map(Version::getDocument);
    return new Reads(
        List.of(),
        Stream.concat(Stream.of(query.getDocument()), named).distinct().toList(),
        query.getOrder());
  }
}
