package io.spinecut.cluster.catalog.state;

import io.spinecut.cluster.catalog.proto.ClusterRestore;
import io.spinecut.cluster.catalog.proto.Command;
import io.spinecut.cluster.catalog.proto.OnBackupJob;
import io.spinecut.cluster.catalog.proto.Reservation;
import io.spinecut.tree.error.SpinecutException;
import java.util.List;
import java.util.Optional;

/**
 * From format 8: the names that the restore of a whole cluster has yet to show. Nothing else may
 * write them, so it can always be finished. Their versions are staged, and no reader finds those.
 */
final class Reservations {
  /** One command lets go of so many names and staged versions. */
  private static final int DISCARDED_AT_ONCE = 64;

  private final Documents documents;
  private final Uploads uploads;
  private final Table<Reservation> names;
  private final Table<ClusterRestore> restore;

  Reservations(Store store, Documents documents, Uploads uploads) {
    this.documents = documents;
    this.uploads = uploads;
    names = new Table<>(store, "reservation", Reservation.parser());
    restore = new Table<>(store, "cluster-restore", ClusterRestore.parser());
  }

  ClusterRestore restore() {
    return restore.get().orElse(ClusterRestore.getDefaultInstance());
  }

  Optional<ClusterRestore> unfinished() {
    return restore.get().filter(it -> it.getReservedDocuments() > 0);
  }

  /** Whether the unfinished restore is of this backup, and can go on. */
  boolean areOf(String backup) {
    return unfinished()
        .filter(it -> it.getBackup().equals(backup) && !it.getDiscarding())
        .isPresent();
  }

  Optional<Reservation> get(String name) {
    return names.get(name);
  }

  /** Refuses what would write a reserved name, unless it is the restore's own. */
  void check(Command command) {
    if (command.hasOnPurge()) {
      checkFree(command.getOnPurge().getDocument());
    } else if (command.hasBeginUpload()
        && !command.getBeginUpload().getUpload().getUser().equals(Conventions.RESTORE)) {
      checkFree(command.getBeginUpload().getUpload().getDocument());
    }
  }

  void checkFree(String name) {
    if (get(name).isPresent()) {
      throw SpinecutException.unavailable("RESTORE_UNFINISHED", advice(name));
    }
  }

  void checkNone() {
    for (Reservation first : names.first(1)) {
      throw Refusals.conflict("RESTORE_UNFINISHED", advice(first.getDocument()));
    }
  }

  private String advice(String name) {
    return ("The restore of backup %s has yet to bring back '%s'. If it was broken off, run"
            + " 'spinecut restore' again, or give that document up with 'spinecut rm'.")
        .formatted(restore().getBackup(), name);
  }

  /** An upload that is open by now could store again what the backup has, so it is aborted. */
  void add(String backup, List<Reservation> wanted, boolean areAll) {
    ClusterRestore.Builder next =
        unfinished()
            .map(ClusterRestore::toBuilder)
            .orElse(ClusterRestore.newBuilder().setGeneration(restore().getGeneration()));
    for (Reservation each : wanted) {
      if (get(each.getDocument()).isEmpty()) {
        var _ = uploads.abortAll(each.getDocument());
        save(each);
        next.setReservedDocuments(next.getReservedDocuments() + 1);
      }
    }
    restore.put(next.setBackup(backup).setAllReserved(areAll).build());
  }

  void save(Reservation reservation) {
    names.put(reservation, reservation.getDocument());
  }

  void seal() {
    restore.put(restore().toBuilder().setSealed(true).build());
  }

  void release(String name) {
    names.delete(name);
    ClusterRestore now = restore();
    ClusterRestore.Builder next =
        now.toBuilder().setReservedDocuments(now.getReservedDocuments() - 1);
    if (next.getReservedDocuments() == 0 && now.getDiscarding()) {
      next.setGeneration(now.getGeneration() + 1);
    }
    restore.put(next.build());
  }

  /**
   * For the removal of a document. If some of it was restored, its numbers count as used, and its
   * IDs as those of removed versions.
   *
   * @return whether the name was reserved
   */
  boolean giveUp(String name) {
    Optional<Reservation> reserved = get(name);
    reserved.ifPresent(it -> {
      var _ = uploads.abortAll(name);
      if (it.getStagedVersions() > 0 || restore().getSealed()) {
        documents.skipNumbers(name, it.getLastNumber());
      }
      var _ = documents.removeAll(name);
      release(name);
    });
    return reserved.isPresent();
  }

  /** Repeat it until no name is reserved. The cluster is then as it was before the restore. */
  void discard(String backup) {
    if (unfinished().filter(it -> it.getBackup().equals(backup)).isEmpty()) {
      return;
    }
    if (restore().getSealed()) {
      checkNone();
    }
    restore.put(restore().toBuilder().setDiscarding(true).clearAllReserved().build());
    int room = DISCARDED_AT_ONCE;
    for (Reservation each : names.first(room)) {
      if (!unstage(each, room)) {
        return;
      }
      room -= each.getStagedVersions();
      release(each.getDocument());
    }
  }

  /** Returns the name if this must be repeated for it. A sealed restore keeps what it has. */
  Optional<String> unstage(OnBackupJob.Unstage step) {
    long generation = step.getGeneration();
    if (unfinished().filter(it -> it.getGeneration() == generation && !it.getSealed()).isEmpty()) {
      return Optional.empty();
    }
    boolean isLast = step.getDocument().isEmpty();
    restore.put(
        restore().toBuilder()
            .setDiscarding(!isLast)
            .setGeneration(isLast ? generation + 1 : generation)
            .build());
    return get(step.getDocument())
        .filter(it -> !unstage(it, DISCARDED_AT_ONCE))
        .map(Reservation::getDocument);
  }

  /** Returns whether nothing is left. */
  private boolean unstage(Reservation reserved, int mostVersions) {
    int left = Math.max(0, reserved.getStagedVersions() - mostVersions);
    for (int count = reserved.getStagedVersions(); count > left; count--) {
      documents.unstageLast(reserved.getDocument());
    }
    save(reserved.toBuilder().setStagedVersions(left).clearStagedNumber().build());
    if (left == 0) {
      var _ = uploads.abortAll(reserved.getDocument());
    }
    return left == 0;
  }
}
