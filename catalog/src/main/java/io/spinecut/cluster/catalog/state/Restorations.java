package io.spinecut.cluster.catalog.state;

import com.google.protobuf.StringValue;
import io.spinecut.cluster.catalog.proto.Command;
import io.spinecut.cluster.catalog.proto.Document;
import io.spinecut.cluster.catalog.proto.Upload;
import io.spinecut.cluster.catalog.proto.UsedKey;
import io.spinecut.cluster.catalog.proto.Version;
import io.spinecut.cluster.security.Tokens;
import io.spinecut.tree.error.SpinecutException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * From format 7: makes versions of the files that have been copied from a backup of the data. The
 * catalog itself is not restored by that, and keeps its epoch.
 */
public final class Restorations {
  private static final int UPLOAD_ID_LENGTH = 32;

  private final Timeline timeline;
  private final Placements placements;
  private final Documents documents;
  private final Uploads uploads;

  /** The backup that each document was restored from, by name. */
  private final Table<StringValue> origins;

  /** The last backup that any was restored from. */
  private final Table<StringValue> last;

  Restorations(
      Store store, Timeline timeline, Placements placements, Documents documents, Uploads uploads) {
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
    List<Command.Restore.Segment> left =
        command.getSegmentsList().stream()
            .filter(it -> !uploads.existing(idOf(it)).hasVersion())
            .toList();
    if (keepsNumbers) {
      checkNumbers(command, left);
    }
    checkFiles(name, left);
    command.getKeysList().forEach(key -> restoreKey(name, key));
    long next = documents.nextNumber(name);
    for (Command.Restore.Segment segment : left) {
      Upload upload = uploads.close(uploads.existing(idOf(segment)), Upload.State.COMMITTED);
      Version.Builder original =
          Version.newBuilder()
              .setUser(segment.getUser())
              .setNumber(keepsNumbers ? segment.getNumber() : next)
              .setCommittedAt(keepsNumbers ? segment.getCommittedAt() : timeline.wallMillis());
      if (segment.getListed()) {
        var _ = documents.add(upload, segment.getCommit(), original);
      } else {
        documents.addOutlived(upload, segment.getCommit(), original);
      }
    }
    if (keepsNumbers && !left.isEmpty()) {
      noteRestored(command);
    }
    return command.getSegmentsList().stream()
        .map(it -> uploads.existing(idOf(it)).getVersion())
        .toList();
  }

  public static SpinecutException notEmpty(String document) {
    return Refusals.conflict(
        "CLUSTER_NOT_EMPTY",
        ("This cluster has or had a document '%s', and a whole restore needs a new cluster."
                + " Bring back single documents with --document NAME."
                + " To go on with a restore that was broken off, name its backup with --backup ID.")
            .formatted(document));
  }

  private static String idOf(Command.Restore.Segment segment) {
    return segment.getCommit().getPlacement().getUploadId();
  }

  /** A number is given once, so the name must be new or have only what this backup has given it. */
  private void checkNumbers(Command.Restore command, List<Command.Restore.Segment> left) {
    Document document = documents.document(command.getDocument());
    boolean isBegun =
        document.hasLatest()
            && document.getLatest().getNumber() == document.getLastNumber()
            && origins
                .get(document.getName())
                .filter(it -> it.getValue().equals(command.getBackup()))
                .isPresent();
    long number = document.getLastNumber();
    if (number != 0 && !isBegun) {
      throw notEmpty(document.getName());
    }
    for (Command.Restore.Segment segment : left) {
      if (segment.getListed() && segment.getNumber() <= number) {
        throw notEmpty(document.getName());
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

  private void noteRestored(Command.Restore command) {
    StringValue backup = StringValue.of(command.getBackup());
    origins.put(backup, command.getDocument());
    documents.suspendRetention(command.getDocument(), command.getKeepVersions());
    if (last.get().filter(backup::equals).isEmpty()) {
      last.put(backup);
      documents.numberAbove(timeline.wallMillis());
      documents.past().noteLost(0, timeline.wallMillis());
    }
  }
}
