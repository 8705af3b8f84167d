package io.spinecut.cluster.catalog.state;

import io.spinecut.cluster.catalog.proto.Command;
import io.spinecut.cluster.catalog.proto.ProjectionEntry;
import io.spinecut.cluster.catalog.proto.Upload;
import io.spinecut.cluster.catalog.proto.Version;
import io.spinecut.tree.error.SpinecutException;
import java.util.List;
import java.util.Optional;

/**
 * Documents' projections, from format 7. Each build of one is the only version of a hidden
 * document, whose {@link ProjectionName} says which version it is a copy of. It is published by its
 * commit, and removed with that version.
 */
final class Projections {
  private static final int MOST_OF_A_DOCUMENT = 16;

  /** Queries that have begun on a build can end there. Later ones read the source. */
  private static final long RETIRED_MILLIS = 10_000;

  private final ChangeFeed feed;
  private final Documents documents;

  /** By document and ID. */
  private final Table<ProjectionEntry> entries;

  Projections(Store store, ChangeFeed feed, Documents documents) {
    this.feed = feed;
    this.documents = documents;
    entries = new Table<>(store, "projection", ProjectionEntry.parser());
  }

  /** Returns the document's projections as they then are. */
  List<ProjectionEntry> execute(Command.OnProjections command) {
    String document = command.getDocument();
    long latest = documents.resolve(document, Conventions.LATEST).getNumber();
    switch (command.getChangeCase()) {
      case ADD -> add(command.getAdd().toBuilder().setDocument(document).setLatestVersion(latest));
      case DROP -> drop(existing(document, command.getDrop()));
      case FAIL -> {
        ProjectionEntry failed = command.getFail();
        save(
            existing(document, failed.getId()).toBuilder()
                .setFailedVersion(failed.getFailedVersion())
                .setFailure(failed.getFailure()));
      }
      case USE -> {
        ProjectionEntry used = existing(document, command.getUse().getId());
        long uses = used.getUses() + command.getUse().getUses();
        entries.put(used.toBuilder().setUses(uses).build(), document, used.getId());
      }
      case CHANGE_NOT_SET -> {}
    }
    return of(document);
  }

  /** To ask for one again has a failed build tried again. */
  private void add(ProjectionEntry.Builder wanted) {
    Optional<ProjectionEntry> known = entries.get(wanted.getDocument(), wanted.getId());
    if (known.isEmpty() && entries.values(wanted.getDocument()).size() >= MOST_OF_A_DOCUMENT) {
      throw Refusals.conflict(
          "TOO_MANY_PROJECTIONS",
          "A document has at most %d projections. Drop one.".formatted(MOST_OF_A_DOCUMENT));
    }
    save(known.map(ProjectionEntry::toBuilder).orElse(wanted).clearFailedVersion().clearFailure());
  }

  private void drop(ProjectionEntry entry) {
    var _ = retire(entry);
    entries.delete(entry.getDocument(), entry.getId());
    feed.note(ChangeFeed.Subject.PROJECTIONS, entry.getDocument());
  }

  private ProjectionEntry.Builder retire(ProjectionEntry entry) {
    if (entry.getSourceVersion() != 0) {
      String name = ProjectionName.of(entry).toString();
      String files = documents.resolve(name, Conventions.LATEST).getUploadId();
      documents.holdAll(List.of(files), RETIRED_MILLIS);
      var _ = documents.removeAll(name);
    }
    return entry.toBuilder().clearSourceVersion();
  }

  /** Throws if the upload is a build that has been dropped, overtaken or outlived by its source. */
  void checkCommit(Upload upload) {
    if (upload.hasVersion()
        || !(ProjectionName.parse(upload.getDocument()).orElse(null)
            instanceof ProjectionName name)) {
      return;
    }
    if (existing(name.document(), name.id()).getSourceVersion() >= name.version()
        || !documents.isListed(name.document(), name.version())) {
      throw Refusals.conflict("UPLOAD_CLOSED", "This build of the projection is out of date.");
    }
  }

  /** After a version has been committed, or has got other files. */
  void follow(Version version) {
    if (!(ProjectionName.parse(version.getDocument()).orElse(null)
        instanceof ProjectionName name)) {
      follow(version.getDocument());
    } else if (documents.latestNumber(version.getDocument()) != 0) {
      ProjectionEntry entry = existing(name.document(), name.id());
      boolean isNew = entry.getSourceVersion() != name.version();
      save((isNew ? retire(entry) : entry.toBuilder()).setSourceVersion(name.version()));
    }
  }

  /** After a document's versions have changed. */
  void follow(String document) {
    for (ProjectionEntry entry : entries.values(document)) {
      long latest = documents.latestNumber(document);
      if (latest == 0) {
        drop(entry);
      } else {
        boolean isKept = documents.isListed(document, entry.getSourceVersion());
        save((isKept ? entry.toBuilder() : retire(entry)).setLatestVersion(latest));
      }
    }
  }

  /** The files of a restored catalog's builds may be gone, so all are built again. */
  void retireAll() {
    entries.values().forEach(entry -> save(retire(entry)));
  }

  List<ProjectionEntry> of(String document) {
    return entries.values(document).stream().map(this::withBuild).toList();
  }

  private ProjectionEntry withBuild(ProjectionEntry entry) {
    return entry.getSourceVersion() == 0
        ? entry
        : entry.toBuilder()
            .setBuild(documents.resolve(ProjectionName.of(entry).toString(), Conventions.LATEST))
            .build();
  }

  private void save(ProjectionEntry.Builder entry) {
    entries.put(entry.build(), entry.getDocument(), entry.getId());
    feed.note(ChangeFeed.Subject.PROJECTIONS, entry.getDocument());
  }

  private ProjectionEntry existing(String document, String id) {
    return entries.get(document, id).orElseThrow(() -> noSuchProjection(document, id));
  }

  private static SpinecutException noSuchProjection(String document, String id) {
    return Refusals.notFound(
        "NO_SUCH_PROJECTION", "'%s' has no projection '%s'.".formatted(document, id));
  }
}
