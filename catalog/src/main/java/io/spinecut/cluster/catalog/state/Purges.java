package io.spinecut.cluster.catalog.state;

import io.spinecut.cluster.catalog.proto.Command;
import io.spinecut.cluster.catalog.proto.ProjectionEntry;
import io.spinecut.cluster.catalog.proto.Purge;
import io.spinecut.cluster.catalog.proto.Result;
import io.spinecut.cluster.catalog.proto.Upload;
import io.spinecut.cluster.catalog.proto.Version;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * From format 7: takes out of the state all that only a document's earlier versions held. The
 * <em>cut</em> is the moment from which its one version shares no file and no manifest with them.
 * What came before that is then looked for in whole tables, a page in each command.
 */
final class Purges {
  private final Timeline timeline;
  private final History history;
  private final Documents documents;
  private final Uploads uploads;
  private final Ledger ledger;
  private final Projections projections;
  private final Table<Upload> uploadRecords;
  private final Table<Result> requests;

  /** The last of each document. */
  private final Table<Purge> purges;

  /** The last of all that has ended. */
  private final Table<Purge> last;

  Purges(
      Store store,
      Timeline timeline,
      History history,
      Documents documents,
      Uploads uploads,
      Ledger ledger,
      Projections projections,
      Table<Upload> uploadRecords,
      Table<Result> requests) {
    this.timeline = timeline;
    this.history = history;
    this.documents = documents;
    this.uploads = uploads;
    this.ledger = ledger;
    this.projections = projections;
    this.uploadRecords = uploadRecords;
    this.requests = requests;
    purges = new Table<>(store, "purge", Purge.parser());
    last = new Table<>(store, "last-purge", Purge.parser());
  }

  Optional<Purge> lastEnded() {
    return last.get();
  }

  /**
   * Work that a purge has ended may still send what it has found, which must stay out of the log.
   */
  Command withoutDiscarded(Command command) {
    if (purges.first(1).isEmpty()) {
      return command;
    }
    Command.Builder bare = command.toBuilder();
    if (command.hasRecord() && ledger.hasExpired(command.getRecord().getQuery())) {
      bare.getRecordBuilder().clearAnswer();
    } else if (command.hasSaveProgress() && isAborted(command.getSaveProgress())) {
      bare.getSaveProgressBuilder().clearRecord();
    } else if (command.hasAbortUpload() && isAborted(command.getAbortUpload())) {
      bare.getAbortUploadBuilder().clearRecord();
    }
    return bare.build();
  }

  private boolean isAborted(Command.Progress progress) {
    return uploads
        .get(progress.getUploadId())
        .filter(it -> it.getState() == Upload.State.ABORTED && !Conventions.hasLapsed(it))
        .isPresent();
  }

  Purge execute(Command.OnPurge command) {
    String name = command.getDocument();
    if (command.hasBegin()) {
      return purges.put(begin(name, command.getBegin()).build(), name);
    }
    Purge purge =
        purges
            .get(name)
            .orElseThrow(
                () -> Refusals.notFound("NO_SUCH_PURGE", "No purge of '" + name + "' has begun."));
    checkNotOvertaken(purge);
    if (purge.getStage() == Purge.Stage.FILES && command.getFilesGone() == purge.getRevision()) {
      return purges.put(purge.toBuilder().setStage(Purge.Stage.RESULTS).build(), name);
    }
    return purges.put(advance(purge.toBuilder()).build(), name);
  }

  private Purge.Builder begin(String name, Purge.Blanks blanks) {
    if (!uploads.abortAll(name) && documents.document(name).getLastNumber() == 0) {
      throw Refusals.noSuchDocument(name);
    }
    documents.keepOnlyLatest(name);
    projections.follow(name);
    return cutIfSeparate(
        Purge.newBuilder()
            .setDocument(name)
            .setRevision(timeline.nextRevision())
            .setBlanks(blanks)
            // An unfinished one has expired the entries that named them.
            .addAllUsers(
                purges.get(name).map(it -> List.copyOf(it.getUsersList())).orElse(List.of()))
            .setStage(Purge.Stage.REWRITING));
  }

  private static void checkNotOvertaken(Purge purge) {
    if (purge.getOvertaken()) {
      throw Refusals.conflict(
          "PURGE_OVERTAKEN",
          "'%s' was stored anew during its purge, which has stopped so as to remove no newer version. Purge again."
              .formatted(purge.getDocument()));
    }
  }

  /** After a version that doesn't go on from the one before it. The cut would remove that one. */
  void noteReplacement(String name) {
    purges
        .get(name)
        .filter(it -> it.getStage() == Purge.Stage.REWRITING)
        .ifPresent(it -> purges.put(it.toBuilder().setOvertaken(true).build(), name));
  }

  /** The latest version may have been removed. */
  private Purge.Builder cutIfSeparate(Purge.Builder purge) {
    return documents.isLatestAppended(purge.getDocument()) ? purge : cut(purge);
  }

  private Purge.Builder cut(Purge.Builder purge) {
    String name = purge.getDocument();
    documents.keepOnlyLatest(name);
    projections.follow(name);
    projections.of(name).forEach(this::forgetBuild);
    return purge
        .setStage(Purge.Stage.QUERIES)
        .setCutRevision(timeline.nextRevision())
        .setCutOrder(timeline.nextQueryOrder());
  }

  /** A failure may quote a value. */
  private void forgetBuild(ProjectionEntry entry) {
    var command = Command.OnProjections.newBuilder().setDocument(entry.getDocument());
    if (entry.hasBuild()) {
      var _ = projections.execute(command.setDiscard(entry.getBuild().getUploadId()).build());
    }
    if (!entry.getFailure().isEmpty()) {
      var again = ProjectionEntry.newBuilder().setId(entry.getId());
      var _ =
          projections.execute(
              (entry.getShelvedUntil() == 0
                      ? command.setAdd(again)
                      : command.setDrop(entry.getId()))
                  .build());
    }
  }

  /** After an upload that was open has committed. */
  void follow(Upload upload) {
    String name = upload.getDocument();
    if (purges.get(name).isPresent() && !documents.isLatestAppended(name)) {
      noteReplacement(name);
    }
  }

  /** After a switch to new files. Were the cut a later command, an append could come first. */
  void followSwitch(Version switched) {
    purges
        .get(switched.getDocument())
        .filter(it -> it.getStage() == Purge.Stage.REWRITING && !it.getOvertaken())
        .ifPresent(it -> purges.put(cutIfSeparate(it.toBuilder()).build(), it.getDocument()));
  }

  private Purge.Builder advance(Purge.Builder purge) {
    return switch (purge.getStage()) {
      case REWRITING -> cutIfSeparate(purge);
      case QUERIES -> goOn(purge, expireQueries(purge), Purge.Stage.UPLOADS);
      // Timers let go of many versions a few at a time, and each command fires some.
      case UPLOADS ->
          documents.isLettingGo(purge.getDocument())
              ? purge
              : goOn(purge, clearUploads(purge), Purge.Stage.FILES);
      case RESULTS -> goOn(purge, endResults(purge), Purge.Stage.REQUESTS);
      case REQUESTS -> {
        if (goOn(purge, clearRequests(purge), Purge.Stage.ENDED).getStage() == Purge.Stage.ENDED) {
          purge.clearUsers().clearBlanks().setEndRevision(timeline.nextRevision());
          last.put(purge.setEnd(history.last()).build());
        }
        yield purge;
      }
      case FILES, ENDED, UNRECOGNIZED -> purge;
    };
  }

  private static Purge.Builder goOn(Purge.Builder purge, String after, Purge.Stage next) {
    return after.isEmpty() ? purge.clearAfter().setStage(next) : purge.setAfter(after);
  }

  /** Each of these returns the key after which to go on, or "" at the end of its table. */
  private String expireQueries(Purge.Builder purge) {
    return ledger.expirePage(
        purge.getAfter(),
        entry -> {
          boolean reads =
              entry.getDocument().equals(purge.getDocument())
                  || entry.getNamedList().stream()
                      .anyMatch(it -> it.getDocument().equals(purge.getDocument()));
          if (reads) {
            noteUser(entry.getUser(), purge);
          }
          return reads && entry.getOrder() < purge.getCutOrder();
        });
  }

  private static void noteUser(String user, Purge.Builder purge) {
    if (!purge.getUsersList().contains(user)) {
      purge.addUsers(user);
    }
  }

  private String clearUploads(Purge.Builder purge) {
    var page = Result.newBuilder();
    for (Upload found : uploadRecords.pageAfter(purge.getAfter(), page)) {
      if (!isOf(found.getDocument(), purge)) {
        if (mayQuote(found, purge)) {
          uploadRecords.put(redacted(found).build(), found.getId());
        }
        continue;
      }
      noteUser(found.getUser(), purge);
      // Deleting one may have changed the next.
      Upload upload = uploads.existing(found.getId());
      if (upload.getState() == Upload.State.OPEN
          && ProjectionName.isHidden(upload.getDocument())
          && upload.getBegunRevision() < purge.getCutRevision()) {
        var _ = uploads.close(upload, Upload.State.ABORTED);
      } else if (upload.getState() == Upload.State.REMOVED
          && upload.getVersion().getCommittedRevision() < purge.getCutRevision()) {
        documents.deleteThoughHeld(upload);
      }
      uploadRecords.put(blanked(uploads.existing(upload.getId()), purge), upload.getId());
    }
    return page.getNext();
  }

  /** Another document's refused upload may have been made from this one. */
  private static boolean mayQuote(Upload upload, Purge.Builder purge) {
    return !upload.getReason().isEmpty() && upload.getBegunRevision() <= purge.getCutRevision();
  }

  private static Upload.Builder redacted(Upload upload) {
    return upload.toBuilder().setReason(upload.getRedactedReason());
  }

  private static boolean isOf(String document, Purge.Builder purge) {
    return ProjectionName.ownerOf(document).equals(purge.getDocument());
  }

  /** A source has an append's query, and a refusal or a version's description may quote data. */
  private Upload blanked(Upload upload, Purge.Builder purge) {
    Upload now = uploads.get(upload.getId()).orElse(upload);
    boolean isGone =
        now.hasVersion()
            ? documents.isWithdrawn(now.getVersion())
            : now.getState() != Upload.State.OPEN;
    if (!isGone || now.getBegunRevision() > purge.getCutRevision()) {
      return upload;
    }
    Upload.Builder blank = redacted(upload).setSource(purge.getBlanks().getSource());
    if (upload.hasVersion()) {
      blank.getVersionBuilder().setInfo(purge.getBlanks().getInfo());
    }
    return blank.build();
  }

  /** Of those that don't name their documents, all of the document's readers' go. */
  private String endResults(Purge.Builder purge) {
    var page = Result.newBuilder();
    uploads.endResults(
        uploads.openResults(purge.getAfter(), page).stream()
            .filter(it ->
                it.getDocumentsReadCount() == 0
                    ? purge.getUsersList().contains(it.getUser())
                    : it.getDocumentsReadList().contains(purge.getDocument()))
            .map(Upload::getId)
            .toList());
    return page.getNext();
  }

  private String clearRequests(Purge.Builder purge) {
    Map<String, Result> page = new LinkedHashMap<>();
    requests.scanFrom(
        purge.getAfter() + '\1',
        (id, result) -> {
          page.put(id, result);
          return page.size() < Table.PAGE_RECORDS;
        });
    String after = "";
    for (Map.Entry<String, Result> request : page.entrySet()) {
      Result blank = blanked(request.getValue(), purge);
      if (!blank.equals(request.getValue())) {
        requests.put(blank, request.getKey());
      }
      after = request.getKey();
    }
    return page.size() < Table.PAGE_RECORDS ? "" : after;
  }

  private Result blanked(Result result, Purge.Builder purge) {
    Result.Builder blank = result.toBuilder();
    if (result.hasUpload() && isOf(result.getUpload().getDocument(), purge)) {
      blank.setUpload(blanked(result.getUpload(), purge));
    } else if (mayQuote(result.getUpload(), purge)) {
      blank.setUpload(redacted(result.getUpload()));
    }
    for (Version.Builder version : blank.getVersionsBuilderList()) {
      if (isOf(version.getDocument(), purge) && documents.isWithdrawn(version.build())) {
        version.setInfo(purge.getBlanks().getInfo());
      }
    }
    for (ProjectionEntry.Builder entry : blank.getProjectionsBuilderList()) {
      if (isOf(entry.getDocument(), purge)) {
        entry.clearFailure().clearBuild().clearSource().clearSourceVersion();
      }
    }
    return blank.build();
  }
}
