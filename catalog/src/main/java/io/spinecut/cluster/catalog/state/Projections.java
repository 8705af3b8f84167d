package io.spinecut.cluster.catalog.state;

import com.google.protobuf.ByteString;
import io.spinecut.cluster.catalog.proto.Command;
import io.spinecut.cluster.catalog.proto.ProjectionEntry;
import io.spinecut.cluster.catalog.proto.Upload;
import io.spinecut.cluster.catalog.proto.Version;
import io.spinecut.tree.error.SpinecutException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * Documents' projections, from format 7. Each build of one is the only version of a hidden
 * document, whose {@link ProjectionName} says which version it is a copy of. It is published by its
 * commit, and removed with that version.
 *
 * <p>One that has been dropped, or an automatic one that has been given up, stays as a shelved
 * entry, so that the next query doesn't bring it back.
 */
final class Projections {
  // A document has each of these limits apart, so that no kind takes another's room.
  private static final int MOST_ASKED_FOR = 16;
  private static final int MOST_AUTOMATIC = 16;
  private static final int MOST_SHELVED = 32;

  private static final long SHELVED_MILLIS = Duration.ofDays(1).toMillis();

  /** Queries that have begun on a build can end there. Later ones read the source. */
  private static final long RETIRED_MILLIS = 10_000;

  private final Timeline timeline;
  private final ChangeFeed feed;
  private final Documents documents;
  private final Uploads uploads;

  /** By document and ID. */
  private final Table<ProjectionEntry> entries;

  Projections(
      Store store, Timeline timeline, ChangeFeed feed, Documents documents, Uploads uploads) {
    this.uploads = uploads;
    this.timeline = timeline;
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
      case DROP -> drop(document, command.getDrop());
      case FAIL -> fail(existing(document, command.getFail().getId()), command.getFail());
      case USE -> {
        ProjectionEntry used = existing(document, command.getUse().getId());
        long uses = used.getUses() + command.getUse().getUses();
        saveQuietly(used.toBuilder().setUses(uses).setUsedAt(timeline.wallMillis()));
      }
      case BEGIN ->
          saveQuietly(
              existing(document, command.getBegin()).toBuilder().setBegunAt(timeline.wallMillis()));
      case DISCARD ->
          entries.values(document).stream()
              .filter(it -> it.getSourceVersion() != 0)
              .filter(it -> buildOf(it).getUploadId().equals(command.getDiscard()))
              .forEach(it -> save(retire(it)));
      case SHELVE -> {
        ProjectionEntry entry = existing(document, command.getShelve().getId());
        if (entry.getAutomatic()) {
          shelve(entry, command.getShelve().getMillis(), command.getShelve().getReason());
        }
      }
      case CHANGE_NOT_SET -> {}
    }
    if (command.hasDrop() || command.hasFail() || command.hasShelve()) {
      abortUnwanted(document);
    }
    return of(document);
  }

  private static boolean isShelved(ProjectionEntry entry) {
    return entry.getShelvedUntil() != 0;
  }

  /** A user who asks for a known one makes it his own, and has a failed build tried again. */
  private void add(ProjectionEntry.Builder wanted) {
    long now = timeline.wallMillis();
    boolean isAutomatic = wanted.getAutomatic();
    Optional<ProjectionEntry> known = entries.get(wanted.getDocument(), wanted.getId());
    if (isAutomatic
        && known.filter(it -> !isShelved(it) || it.getShelvedUntil() > now).isPresent()) {
      return;
    }
    long others =
        entries.values(wanted.getDocument()).stream()
            .filter(it -> !isShelved(it) && it.getAutomatic() == isAutomatic)
            .filter(it -> !it.getId().equals(wanted.getId()))
            .count();
    int most = isAutomatic ? MOST_AUTOMATIC : MOST_ASKED_FOR;
    if (others >= most) {
      throw Refusals.conflict(
          "TOO_MANY_PROJECTIONS",
          "A document has at most %d projections. Drop one.".formatted(most));
    }
    save(
        known
            .filter(it -> !isShelved(it))
            .map(it -> it.toBuilder().clearAutomatic().clearFailedVersion().clearFailure())
            .orElseGet(() -> wanted.setAddedAt(now).setUsedAt(now)));
  }

  private void drop(String document, String id) {
    ProjectionEntry entry =
        entries
            .get(document, id)
            .filter(it -> !isShelved(it) || !it.getFailure().isEmpty())
            .orElseThrow(() -> noSuchProjection(document, id));
    shelve(entry, SHELVED_MILLIS, ByteString.EMPTY);
  }

  private void fail(ProjectionEntry entry, ProjectionEntry failed) {
    if (entry.getAutomatic()) {
      shelve(entry, SHELVED_MILLIS, failed.getFailure());
    } else {
      save(
          entry.toBuilder()
              .setFailedVersion(failed.getFailedVersion())
              .setFailure(failed.getFailure()));
    }
  }

  private void shelve(ProjectionEntry entry, long millis, ByteString reason) {
    save(retire(entry).setShelvedUntil(timeline.wallMillis() + millis).setFailure(reason));
    entries.values(entry.getDocument()).stream()
        .filter(Projections::isShelved)
        .sorted(Comparator.comparingLong(ProjectionEntry::getShelvedUntil).reversed())
        .skip(MOST_SHELVED)
        .forEach(this::delete);
  }

  private void delete(ProjectionEntry entry) {
    var _ = retire(entry);
    entries.delete(entry.getDocument(), entry.getId());
    feed.note(ChangeFeed.Subject.PROJECTIONS, entry.getDocument());
  }

  private ProjectionEntry.Builder retire(ProjectionEntry entry) {
    if (entry.getSourceVersion() != 0) {
      documents.holdAll(List.of(buildOf(entry).getUploadId()), RETIRED_MILLIS);
      var _ = documents.removeAll(ProjectionName.of(entry).toString());
    }
    return entry.toBuilder().clearSourceVersion();
  }

  /** Throws if the upload is a build that has been dropped, overtaken or outlived by its source. */
  void checkCommit(Upload upload) {
    if (!upload.hasVersion()) {
      checkWanted(upload.getDocument());
    }
  }

  /** From format 8, nor can such a build begin. */
  void checkBegin(String document) {
    if (timeline.isFormat8()) {
      checkWanted(document);
    }
  }

  private void checkWanted(String document) {
    if (ProjectionName.parse(document).orElse(null) instanceof ProjectionName name
        && isOutdated(name, existing(name.document(), name.id()))) {
      throw Refusals.conflict("UPLOAD_CLOSED", "This build of the projection is out of date.");
    }
  }

  private boolean isOutdated(ProjectionName build, ProjectionEntry entry) {
    return entry.getSourceVersion() >= build.version()
        || !documents.isListed(build.document(), build.version());
  }

  /**
   * From format 8, a build ends once it can't commit. Its coordinator may have stopped, and its
   * drafts would then stay till its lease ends.
   */
  private void abortUnwanted(String document) {
    if (!timeline.isFormat8()) {
      return;
    }
    for (String hidden : uploads.openDocuments(ProjectionName.prefixOf(document))) {
      ProjectionName build = ProjectionName.parse(hidden).orElseThrow();
      if (entries.get(document, build.id()).stream()
          .allMatch(it -> isShelved(it) || isOutdated(build, it))) {
        var _ = uploads.abortAll(hidden);
      }
    }
  }

  /** After a version has been committed, or has got other files. */
  void follow(Version version) {
    if (!(ProjectionName.parse(version.getDocument()).orElse(null)
        instanceof ProjectionName name)) {
      follow(version.getDocument());
    } else if (documents.latestNumber(version.getDocument()) != 0) {
      ProjectionEntry entry = existing(name.document(), name.id());
      if (entry.getSourceVersion() != name.version()) {
        long millis = Math.max(0, timeline.wallMillis() - entry.getBegunAt());
        save(retire(entry).setSourceVersion(name.version()).setBuildMillis(millis));
        abortUnwanted(name.document());
      } else {
        save(entry.toBuilder());
      }
    }
  }

  /** After a document's versions have changed. */
  void follow(String document) {
    for (ProjectionEntry entry : entries.values(document)) {
      long latest = documents.latestNumber(document);
      if (latest == 0) {
        delete(entry);
      } else if (!isShelved(entry)) {
        boolean isKept = documents.isListed(document, entry.getSourceVersion());
        save((isKept ? entry.toBuilder() : retire(entry)).setLatestVersion(latest));
      }
    }
    abortUnwanted(document);
  }

  /** The files of a restored catalog's builds may be gone, so all are built again. */
  void retireAll() {
    entries.values().forEach(entry -> save(retire(entry)));
  }

  List<ProjectionEntry> of(String document) {
    return entries.values(document).stream().map(this::withBuild).toList();
  }

  private ProjectionEntry withBuild(ProjectionEntry entry) {
    if (entry.getSourceVersion() == 0) {
      return entry;
    }
    ProjectionEntry.Builder filled = entry.toBuilder().setBuild(buildOf(entry));
    if (documents.isListed(entry.getDocument(), entry.getSourceVersion())) {
      filled.setSource(documents.resolve(entry.getDocument(), entry.getSourceVersion()));
    }
    return filled.build();
  }

  private Version buildOf(ProjectionEntry entry) {
    return documents.resolve(ProjectionName.of(entry).toString(), Conventions.LATEST);
  }

  private void save(ProjectionEntry.Builder entry) {
    saveQuietly(entry);
    feed.note(ChangeFeed.Subject.PROJECTIONS, entry.getDocument());
  }

  private void saveQuietly(ProjectionEntry.Builder entry) {
    entries.put(entry.build(), entry.getDocument(), entry.getId());
  }

  private ProjectionEntry existing(String document, String id) {
    return entries
        .get(document, id)
        .filter(it -> !isShelved(it))
        .orElseThrow(() -> noSuchProjection(document, id));
  }

  private static SpinecutException noSuchProjection(String document, String id) {
    return Refusals.notFound(
        "NO_SUCH_PROJECTION", "'%s' has no projection '%s'.".formatted(document, id));
  }
}
