package io.spinecut.cluster.purge;

import io.spinecut.cluster.catalog.Catalog;
import io.spinecut.cluster.catalog.proto.Upload;
import io.spinecut.cluster.catalog.state.Conventions;
import io.spinecut.cluster.catalog.state.ProjectionName;
import io.spinecut.cluster.catalog.state.Refusals;
import io.spinecut.cluster.catalog.state.UploadIds;
import io.spinecut.cluster.storage.ForgottenVersions;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * The uploads that a restored catalog has forgotten, and that may have a document's content:
 * versions, projections, results and drafts. Their files stay until a purge gives them up.
 *
 * @param own those that are known to be of the document, and all results, which no ID leads to
 * @param unknown those from before 0.7.0 whose document nothing tells
 */
record ForgottenUploads(SortedSet<String> own, SortedSet<String> unknown) {
  private static final int MOST_NAMED = 500;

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
        if (UploadIds.isOfResult(id)) {
          found.own.add(id);
        } else if (origin.isEmpty()) {
          Optional<Boolean> isOwn = UploadIds.isOf(id, document);
          if (isOwn.orElse(true)) {
            (isOwn.isPresent() ? found.own : found.unknown).add(id);
          }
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

  /** Throws if files stay that may have what is to be purged. */
  void requireNone(ForgottenVersions.Kept kept) {
    Set<String> known = new TreeSet<>(own);
    known.addAll(kept.sharers());
    List<String> others = unknown.stream().filter(it -> !known.contains(it)).toList();
    if (kept.uploads().isEmpty() && known.isEmpty() && others.isEmpty()) {
      return;
    }
    var message =
        new StringBuilder(
            "All else is purged, but workers keep files that a restore of the catalog has forgotten.");
    if (!kept.uploads().isEmpty() && kept.sharers().isEmpty()) {
      message.append(" Start or forget the workers that are down, and purge again.");
    }
    if (!known.isEmpty()) {
      message
          .append(" These folders are of this document, and a new purge deletes them ")
          .append(folders(known));
    }
    if (!others.isEmpty()) {
      message
          .append(" An earlier release wrote these, which may be of any document ")
          .append(folders(others))
          .append(
              " They may be the only copy of what was stored after the catalog's backup. If you can"
                  + " give that up, delete them on every worker while it runs, and purge again.");
    }
    throw Refusals.conflict("PURGE_INCOMPLETE", message.toString());
  }

  private static String folders(Collection<String> uploads) {
    String more =
        uploads.size() > MOST_NAMED ? " and " + (uploads.size() - MOST_NAMED) + " more" : "";
    return uploads.stream()
        .limit(MOST_NAMED)
        .map(it -> "holdings/" + it + "-*")
        .collect(Collectors.joining(" ", "(", more + ")."));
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
