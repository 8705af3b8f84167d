package io.spinecut.cluster.catalog.state;

import com.google.protobuf.StringValue;
import io.spinecut.cluster.catalog.proto.Command;
import io.spinecut.cluster.catalog.proto.Placement;
import io.spinecut.cluster.catalog.proto.Upload;
import io.spinecut.cluster.catalog.proto.Version;
import io.spinecut.tree.error.SpinecutException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Which versions name the files of other uploads. An upload's files go when its own version, and
 * the last that names them, has been removed and is no longer held.
 */
final class Segments {
  private final Tallies tallies;
  private final PlacementRecords placements;
  private final Table<Upload> uploads;

  /** By upload ID, for as long as its version can be read. */
  private final Table<Command.UploadIds> shared;

  /** By upload ID: its converted copy, which is kept for the versions that still name the old. */
  private final Table<StringValue> successors;

  Segments(Store store, Tallies tallies, PlacementRecords placements, Table<Upload> uploads) {
    this.tallies = tallies;
    this.placements = placements;
    this.uploads = uploads;
    shared = new Table<>(store, "shared", Command.UploadIds.parser());
    successors = new Table<>(store, "successor", StringValue.parser());
  }

  /** The other uploads whose chunks a version names. */
  List<String> namedBy(String uploadId) {
    return shared.get(uploadId).<List<String>>map(Command.UploadIds::getIdsList).orElse(List.of());
  }

  /**
   * Marks the placements of compactions as appended, which release 0.4.0 left out. One that shares
   * nothing has no waste, and is left as it is.
   */
  void markCompacted() {
    List<String> compacted = new ArrayList<>();
    shared.scanFrom(
        "", (owner, _) -> Lineage.of(owner) != Lineage.COMPACTED || compacted.add(owner));
    compacted.stream()
        .flatMap(id -> placements.get(id).stream())
        .filter(it -> !it.getAppended())
        .forEach(it -> placements.put(it.toBuilder().setAppended(true).build()));
  }

  /** An append may name only what its base keeps in being. */
  void check(Command.Commit append, Version latest) {
    checkBase(append.getBase(), latest);
    Set<String> kept = new HashSet<>(namedBy(append.getBase()));
    kept.add(append.getBase());
    if (!append.getSharedList().stream().allMatch(kept::remove)) {
      throw SpinecutException.invalid(
          "BAD_PLACEMENT", "An append names files that its base has not.");
    }
  }

  void checkBase(String base, Version latest) {
    if (!latest.getUploadId().equals(base)) {
      throw SpinecutException.unavailable(
          "BASE_CHANGED", "The version that was appended to is no longer the latest.");
    }
  }

  /** A conversion may name any files that are still kept. */
  void checkKept(List<String> named) {
    if (Set.copyOf(named).size() < named.size()
        || !named.stream().allMatch(id -> uploads.get(id).filter(Segments::isKept).isPresent())) {
      throw SpinecutException.unavailable(
          "PLACEMENT_STALE", "A conversion names files that the catalog doesn't keep.");
    }
  }

  private static boolean isKept(Upload upload) {
    return upload.hasVersion() && upload.getState() != Upload.State.DELETED;
  }

  /** If versions name an upload's chunks, its converted copy stays for as long as it does. */
  void succeed(String uploadId, String converted) {
    if (isNamed(uploadId)) {
      successors.put(StringValue.of(converted), uploadId);
      tallies.add(Tallies.Of.SHARERS, converted, 1);
    }
  }

  /** Keeps uploads for an owner: the upload of a version, or a key of {@link BackedUpVersions}. */
  void add(String owner, List<String> named) {
    if (!named.isEmpty()) {
      shared.put(Command.UploadIds.newBuilder().addAllIds(named).build(), owner);
      named.forEach(id -> tallies.add(Tallies.Of.SHARERS, id, 1));
    }
  }

  /** Lets go of a version that nothing holds. Returns about how many records that has changed. */
  int release(Upload upload) {
    int changes = releaseNamedBy(upload.getId());
    return changes + (isNamed(upload.getId()) ? keep(upload) : delete(upload));
  }

  /** Undoes {@link #add}. */
  int releaseNamedBy(String owner) {
    List<String> named = namedBy(owner);
    int changes = named.size();
    for (String id : named) {
      changes += unname(id);
    }
    if (!named.isEmpty()) {
      shared.delete(owner);
    }
    return changes;
  }

  private int unname(String id) {
    tallies.add(Tallies.Of.SHARERS, id, -1);
    return isNamed(id)
        ? 0
        : uploads
            .get(id)
            .filter(it -> it.getState() == Upload.State.SHARED)
            .map(this::delete)
            .orElse(0);
  }

  private boolean isNamed(String uploadId) {
    return tallies.get(Tallies.Of.SHARERS, uploadId) > 0;
  }

  private int keep(Upload upload) {
    uploads.put(upload.toBuilder().setState(Upload.State.SHARED).build(), upload.getId());
    Placement placement = placements.get(upload.getId()).orElseThrow();
    placements.put(placement.toBuilder().setOutlivedVersion(true).build());
    return placement.getGroupsCount();
  }

  private int delete(Upload upload) {
    uploads.put(upload.toBuilder().setState(Upload.State.DELETED).build(), upload.getId());
    Optional<String> successor = successors.get(upload.getId()).map(StringValue::getValue);
    successor.ifPresent(_ -> successors.delete(upload.getId()));
    return placements.delete(upload.getId()) + successor.map(this::unname).orElse(0);
  }
}
