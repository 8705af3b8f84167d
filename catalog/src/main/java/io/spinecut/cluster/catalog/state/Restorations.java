package io.spinecut.cluster.catalog.state;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.StringValue;
import io.spinecut.cluster.catalog.proto.Command;
import io.spinecut.cluster.catalog.proto.Document;
import io.spinecut.cluster.catalog.proto.OnBackupJob;
import io.spinecut.cluster.catalog.proto.ProjectionEntry;
import io.spinecut.cluster.catalog.proto.Reservation;
import io.spinecut.cluster.catalog.proto.Upload;
import io.spinecut.cluster.catalog.proto.UsedKey;
import io.spinecut.cluster.catalog.proto.Version;
import io.spinecut.cluster.security.Tokens;
import io.spinecut.tree.error.SpinecutException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * From format 7: makes versions of the files that have been copied from a backup of the data. The
 * catalog itself is not restored by that, and keeps its epoch. From format 8, a whole restore
 * reserves its names, stages their versions and IDs, and then publishes each document in one step.
 */
public final class Restorations {
  /** The part of an upload's progress that has its segment, for a command that only names it. */
  public static final String SEGMENT_PART = "restored";

  private static final int UPLOAD_ID_LENGTH = 32;

  private final Timeline timeline;
  private final Placements placements;
  private final Documents documents;
  private final Uploads uploads;
  private final Reservations reservations;
  private final Projections projections;

  /** The backup that each document was restored from, by name. */
  private final Table<StringValue> origins;

  /** The last backup that any was restored from. */
  private final Table<StringValue> last;

  Restorations(
      Store store,
      Timeline timeline,
      Placements placements,
      Documents documents,
      Uploads uploads,
      Reservations reservations,
      Projections projections) {
    this.projections = projections;
    this.reservations = reservations;
    this.timeline = timeline;
    this.placements = placements;
    this.documents = documents;
    this.uploads = uploads;
    origins = new Table<>(store, "restored-document", StringValue.parser());
    last = new Table<>(store, "restored-backup", StringValue.parser());
  }

  /** Returns each segment's version. One that is committed already is passed over. */
  List<Version> restore(Command.Restore command) {
    String name = command.getDocument();
    boolean keepsNumbers = !command.getBackup().isEmpty();
    List<Command.Restore.Segment> left = uncommitted(command);
    if (keepsNumbers) {
      checkNumbers(command, left);
    }
    checkFiles(name, left);
    command.getKeysList().forEach(key -> restoreKey(name, key));
    long next = documents.nextNumber(name);
    for (Command.Restore.Segment segment : left) {
      Upload upload = uploads.close(uploads.existing(idOf(segment)), Upload.State.COMMITTED);
      Version.Builder original =
          keepsNumbers
              ? asSaved(segment)
              : Version.newBuilder()
                  .setUser(segment.getUser())
                  .setNumber(next)
                  .setCommittedAt(timeline.wallMillis());
      if (segment.getListed()) {
        var _ = documents.add(upload, segment.getCommit(), original);
      } else {
        documents.addOutlived(upload, segment.getCommit(), original);
      }
    }
    if (keepsNumbers && !left.isEmpty()) {
      noteRestored(command.getBackup(), name, command.getKeepVersions());
    }
    return command.getSegmentsList().stream()
        .map(it -> uploads.existing(idOf(it)).getVersion())
        .toList();
  }

  private List<Command.Restore.Segment> uncommitted(Command.Restore command) {
    return command.getSegmentsList().stream()
        .filter(it -> !uploads.existing(idOf(it)).hasVersion())
        .map(it -> it.getSaved() ? saved(uploads.existing(idOf(it))) : it)
        .toList();
  }

  private Command.Restore.Segment saved(Upload upload) {
    var _ = uploads.openAttempt(upload.getId(), upload.getAttempt());
    try {
      return Command.Restore.Segment.parseFrom(
          uploads.progress(upload.getId()).stream()
              .filter(it -> it.getName().equals(SEGMENT_PART))
              .findFirst()
              .orElseThrow(Restorations::badSegments)
              .getRecord());
    } catch (InvalidProtocolBufferException e) {
      throw badSegments();
    }
  }

  /**
   * Returns the names that are yet to be restored. Once all have been reserved, whatever has become
   * of the others is no obstacle.
   */
  List<String> reserve(OnBackupJob.Reserve request) {
    String backup = request.getBackup();
    if (!reservations.areOf(backup)) {
      reservations.checkNone();
    }
    if (!reservations.areOf(backup) || !reservations.restore().getAllReserved()) {
      List<Reservation> lacking = new ArrayList<>();
      for (Reservation wanted : request.getDocumentsList()) {
        long number = checkUnused(wanted.getDocument(), backup);
        if (number == 0 || number < wanted.getLastNumber()) {
          lacking.add(wanted.toBuilder().setStagedNumber(number).build());
        }
      }
      reservations.add(backup, lacking, request.getLastPage());
      if (lacking.stream().anyMatch(it -> it.getStagedNumber() > 0)) {
        reservations.seal();
      }
    }
    return request.getDocumentsList().stream()
        .map(Reservation::getDocument)
        .filter(name -> reservations.get(name).isPresent())
        .toList();
  }

  /** Empty if another attempt has published the document. */
  private Optional<Reservation> reservation(String backup, String name) {
    Optional<Reservation> found = reservations.get(name).filter(_ -> reservations.areOf(backup));
    if (found.isEmpty() && !isFrom(backup, name)) {
      throw notEmpty(name);
    }
    return found;
  }

  void stage(Command.Restore command) {
    reservation(command.getBackup(), command.getDocument()).ifPresent(it -> stage(command, it));
  }

  private void stage(Command.Restore command, Reservation reserved) {
    String name = command.getDocument();
    List<Command.Restore.Segment> left = uncommitted(command);
    checkRising(name, reserved.getStagedNumber(), left);
    checkFiles(name, left);
    if (command.getKeysCount() > 0) {
      seal(command.getBackup());
      command.getKeysList().forEach(key -> restoreKey(name, key));
    }
    Reservation.Builder next = reserved.toBuilder();
    for (Command.Restore.Segment segment : left) {
      Upload upload = uploads.close(uploads.existing(idOf(segment)), Upload.State.COMMITTED);
      Version.Builder original = asSaved(segment);
      if (!segment.getListed()) {
        documents.addOutlived(upload, segment.getCommit(), original);
        continue;
      }
      next.setStagedNumber(segment.getNumber());
      if (documents.latestNumber(name) > 0) {
        // A restore under format 7 has shown its first versions.
        var _ = documents.add(upload, segment.getCommit(), original);
      } else {
        documents.stage(upload, segment.getCommit(), original);
        next.setStagedVersions(next.getStagedVersions() + 1);
      }
    }
    reservations.save(next.build());
  }

  void publish(OnBackupJob.Publish request) {
    String name = request.getDocument();
    Reservation reserved = reservation(request.getBackup(), name).orElse(null);
    if (reserved == null) {
      return;
    }
    if (reserved.getStagedNumber() != reserved.getLastNumber()) {
      throw badSegments();
    }
    seal(request.getBackup());
    if (reserved.getStagedVersions() > 0) {
      documents.publishStaged(name, reserved.getLastNumber(), reserved.getStagedVersions());
    }
    noteRestored(request.getBackup(), name, request.getKeepVersions());
    for (ProjectionEntry wanted : request.getProjectionsList()) {
      var _ =
          projections.execute(
              Command.OnProjections.newBuilder().setDocument(name).setAdd(wanted).build());
    }
    reservations.release(name);
  }

  private void seal(String backup) {
    reservations.seal();
    noteBegun(backup);
  }

  public static SpinecutException notEmpty(String document) {
    return Refusals.conflict(
        "CLUSTER_NOT_EMPTY",
        ("This cluster has or had a document '%s', and a whole restore needs a new cluster."
                + " Bring back single documents with --document NAME."
                + " To go on with a restore that was broken off, name its backup with --backup ID.")
            .formatted(document));
  }

  private Version.Builder asSaved(Command.Restore.Segment segment) {
    Version.Builder version =
        Version.newBuilder()
            .setUser(segment.getUser())
            .setNumber(segment.getNumber())
            .setCommittedAt(segment.getCommittedAt());
    return timeline.isFormat8()
        ? version
            .setAppends(segment.getAppends())
            .setLastSharedNumber(segment.getLastSharedNumber())
        : version;
  }

  private static String idOf(Command.Restore.Segment segment) {
    return segment.getCommit().getPlacement().getUploadId();
  }

  private void checkNumbers(Command.Restore command, List<Command.Restore.Segment> left) {
    String name = command.getDocument();
    checkRising(name, checkUnused(name, command.getBackup()), left);
  }

  /**
   * A number is given once, so the name must be new or have only what this backup has given it.
   * Returns its last number.
   */
  private long checkUnused(String name, String backup) {
    Document document = documents.document(name);
    long number = document.getLastNumber();
    if (number != 0 && !(document.getLatest().getNumber() == number && isFrom(backup, name))) {
      throw notEmpty(name);
    }
    return number;
  }

  private boolean isFrom(String backup, String name) {
    return origins.get(name).filter(it -> it.getValue().equals(backup)).isPresent();
  }

  private static void checkRising(String name, long above, List<Command.Restore.Segment> left) {
    long number = above;
    for (Command.Restore.Segment segment : left) {
      if (segment.getListed() && segment.getNumber() <= number) {
        throw notEmpty(name);
      }
      number = segment.getListed() ? segment.getNumber() : number;
    }
  }

  /** Each has its copies. A version names only what is kept, and nothing is kept for no version. */
  private void checkFiles(String name, List<Command.Restore.Segment> left) {
    Set<String> added = new HashSet<>();
    Set<String> unnamed = new HashSet<>();
    for (Command.Restore.Segment segment : left) {
      Upload upload = uploads.existing(idOf(segment));
      var _ = uploads.openAttempt(upload.getId(), upload.getAttempt());
      placements.checkDurable(segment.getCommit().getPlacement());
      placements.checkNoneDrains(segment.getCommit().getPlacement());
      List<String> earlier = new ArrayList<>(segment.getCommit().getSharedList());
      earlier.removeAll(added);
      documents.checkKept(earlier);
      if (!upload.getDocument().equals(name) || !added.add(upload.getId())) {
        throw badSegments();
      }
      if (segment.getListed()) {
        segment.getCommit().getSharedList().forEach(unnamed::remove);
      } else {
        unnamed.add(upload.getId());
      }
    }
    if (!unnamed.isEmpty()) {
      throw badSegments();
    }
  }

  private static SpinecutException badSegments() {
    return SpinecutException.invalid("BAD_PLACEMENT", "These segments make no whole versions.");
  }

  /** Its upload gets another ID, under which no worker has files. */
  private void restoreKey(String document, UsedKey used) {
    String id = Tokens.hash("restored " + used.getUpload().getId()).substring(0, UPLOAD_ID_LENGTH);
    Upload.Builder upload =
        used.getUpload().toBuilder().setId(id).setDocument(document).setState(Upload.State.DELETED);
    upload.getVersionBuilder().setUploadId(id).clearCommittedRevision().clearPlacementRevision();
    if (uploads.addUnlessUsed(used.getKey(), upload.build()) && used.getWithdrawn()) {
      documents.noteWithdrawn(upload.getVersion());
    }
  }

  private void noteRestored(String backup, String name, int keepVersions) {
    origins.put(StringValue.of(backup), name);
    documents.suspendRetention(name, keepVersions);
    noteBegun(backup);
  }

  private void noteBegun(String id) {
    StringValue backup = StringValue.of(id);
    if (last.get().filter(backup::equals).isEmpty()) {
      last.put(backup);
      documents.numberAbove(timeline.wallMillis());
      documents.past().noteLost(0, timeline.wallMillis());
    }
  }
}
