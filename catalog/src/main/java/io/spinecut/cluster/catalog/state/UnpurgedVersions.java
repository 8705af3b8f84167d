package io.spinecut.cluster.catalog.state;

import com.google.protobuf.Int64Value;
import io.spinecut.cluster.catalog.proto.Purge;
import io.spinecut.cluster.catalog.proto.Upload;
import io.spinecut.cluster.catalog.proto.Version;
import java.util.Optional;

/**
 * From format 8: the versions that a purge keeps, but whose files or manifest come in part from
 * those that it erases. They are the one that was the latest at its start, and the appends and
 * updates that have gone on from it. Each needs new files before the purge can delete the old.
 */
final class UnpurgedVersions {
  private final Documents documents;
  private final Table<Upload> uploads;

  /** By document and number. Some that are removed, or have new files, may be left. */
  private final Table<Int64Value> numbers;

  UnpurgedVersions(Store store, Documents documents, Table<Upload> uploads) {
    this.documents = documents;
    this.uploads = uploads;
    numbers = new Table<>(store, "unpurged", Int64Value.parser());
  }

  /** Whether the version was stored before the purge began, and wasn't the latest then. */
  static boolean erases(Purge purge, Version version) {
    return purge.hasKeptVersion()
        && predates(version, purge)
        && version.getNumber() != purge.getKeptVersion();
  }

  private static boolean predates(Version version, Purge purge) {
    return version.getCommittedRevision() < purge.getRevision();
  }

  /** Whether these files, of a version that the purge doesn't erase, have to be replaced. */
  boolean contains(Upload upload, Purge purge) {
    return predates(upload.getVersion(), purge)
        ? documents.isAppended(upload.getId())
        : upload.getUnpurged();
  }

  void begin(Purge purge) {
    if (documents.isLatestAppended(purge.getDocument())) {
      add(documents.resolve(purge.getDocument(), Conventions.LATEST).getUploadId());
    }
  }

  private void add(String uploadId) {
    Upload upload = uploads.get(uploadId).orElseThrow();
    uploads.put(upload.toBuilder().setUnpurged(true).build(), uploadId);
    long number = upload.getVersion().getNumber();
    numbers.put(Int64Value.of(number), upload.getDocument(), Table.ordered(number));
  }

  /** After an upload has committed on top of {@code base}, which a retention may have deleted. */
  void followCommit(String uploadId, String base) {
    if (documents.isAppended(uploadId)
        && uploads.get(base).filter(Upload::getUnpurged).isPresent()) {
      add(uploadId);
    }
  }

  /** A compaction goes on from the old files, and so stays what they were. */
  void followSwitch(String uploadId) {
    Upload upload = uploads.get(uploadId).orElseThrow();
    if (upload.getUnpurged() && Conventions.isPurged(uploadId)) {
      uploads.put(upload.toBuilder().clearUnpurged().build(), uploadId);
    }
  }

  boolean isEmpty(String document) {
    return numbers.first(1, document).isEmpty();
  }

  /** The oldest, unless none turns up within a page. */
  Optional<Version> next(Purge purge) {
    String name = purge.getDocument();
    for (int dropped = 0; dropped < Table.PAGE_RECORDS && !isEmpty(name); dropped++) {
      long oldest = numbers.first(1, name).getFirst().getValue();
      Optional<Version> next = ifUnpurged(oldest, purge);
      if (next.isPresent()) {
        return next;
      }
      numbers.delete(name, Table.ordered(oldest));
    }
    return Optional.empty();
  }

  /** The document's latest version, if that is one. Appends then keep joining them. */
  Optional<Version> latest(Purge purge) {
    return ifUnpurged(documents.latestNumber(purge.getDocument()), purge);
  }

  private Optional<Version> ifUnpurged(long number, Purge purge) {
    return Optional.of(number)
        .filter(it -> documents.isListed(purge.getDocument(), it))
        .map(it -> documents.resolve(purge.getDocument(), it))
        .filter(it -> contains(uploads.get(it.getUploadId()).orElseThrow(), purge));
  }
}
