package io.spinecut.cluster.purge;

import io.spinecut.cluster.catalog.Catalog;
import io.spinecut.cluster.catalog.proto.Upload;
import io.spinecut.cluster.catalog.state.Conventions;
import io.spinecut.cluster.catalog.state.ProjectionName;
import io.spinecut.cluster.storage.ForgottenVersions;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;

/**
 * The uploads that a restored catalog has forgotten, and that may have a document's content:
 * versions, projections, results and drafts. Nothing deletes their files.
 *
 * @param own those that are known to be of the document
 * @param unknown those whose document nothing tells
 */
record ForgottenUploads(SortedSet<String> own, SortedSet<String> unknown) {
  /** Finds them among the uploads that have files. */
  static ForgottenUploads of(
      String document, List<String> held, Catalog catalog, ForgottenVersions versions) {
    var found = new ForgottenUploads(new TreeSet<>(), new TreeSet<>());
    if (held.isEmpty() || !versions.mayExist()) {
      return found;
    }
    List<Upload.State> states = catalog.uploadStates(held);
    for (int at = 0; at < held.size(); at++) {
      if (states.get(at) == Upload.State.UNKNOWN || states.get(at) == Upload.State.ORPHANED) {
        String id = held.get(at);
        Optional<Upload> origin = origin(id, catalog);
        if (origin.isEmpty()) {
          found.unknown.add(id);
        } else if (origin.get().getState() == Upload.State.ORPHANED) {
          // Any other is being converted, and its conversion ends when it does.
          found.add(id, origin.get(), document);
        }
      }
    }
    // An append or an update is of the same document as the segments that it shares.
    Map<String, Set<String>> shared = versions.segmentsSharedBy(Set.copyOf(found.unknown));
    shared.forEach((id, segments) ->
        segments.stream()
            .flatMap(it -> origin(it, catalog).stream())
            .findFirst()
            .ifPresent(segment -> {
              found.unknown.remove(id);
              found.add(id, segment, document);
            }));
    return found;
  }

  private void add(String id, Upload origin, String document) {
    if (ProjectionName.ownerOf(origin.getDocument()).equals(document)) {
      own.add(id);
    }
  }

  /** An upload's record. A conversion or a rewrite has none until its switch, so its source's. */
  static Optional<Upload> origin(String id, Catalog catalog) {
    return catalog
        .upload(id)
        .or(() ->
            Conventions.sources(id).stream()
                .flatMap(it -> origin(it, catalog).stream())
                .findFirst());
  }
}
