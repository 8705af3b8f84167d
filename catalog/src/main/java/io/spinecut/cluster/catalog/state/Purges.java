package io.spinecut.cluster.catalog.state;

import com.google.protobuf.Int64Value;
import com.google.protobuf.StringValue;
import io.spinecut.cluster.catalog.proto.Command;
import io.spinecut.cluster.catalog.proto.ProjectionEntry;
import io.spinecut.cluster.catalog.proto.Proposal;
import io.spinecut.cluster.catalog.proto.Purge;
import io.spinecut.cluster.catalog.proto.Result;
import io.spinecut.cluster.catalog.proto.Upload;
import io.spinecut.cluster.catalog.proto.Version;
import io.spinecut.tree.error.SpinecutException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * From format 7: takes out of the state all that only a document's earlier versions held. The
 * <em>cut</em> is the moment from which no listed version shares a file or a manifest with them.
 * What came before that is then looked for in whole tables, a page in each command.
 *
 * <p>From format 8 a purge has a kept version. Only the command that begins it removes versions,
 * and those that come later get new files as {@link UnpurgedVersions}. In format 7 the cut removed
 * them.
 */
final class Purges {
  private static final int MOST_LISTED = 100;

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

  private final UnpurgedVersions unpurged;

  /** From format 8: the documents whose last purge hasn't ended. */
  private final Table<StringValue> unfinished;

  /** The revision after which each upload notes the versions that it reads. */
  private final Table<Int64Value> readsNotedAfter;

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
    unpurged = new UnpurgedVersions(store, documents, uploadRecords);
    unfinished = new Table<>(store, "unfinished-purge", StringValue.parser());
    readsNotedAfter = new Table<>(store, "reads-noted-after", Int64Value.parser());
  }

  /** A purge in format 7 could remove later versions, so none is begun or goes on in that. */
  static boolean needsFormat8(Command command) {
    return command.hasOnPurge() || Documents.isPurgeRewrite(command.getConvert());
  }

  /** A purge that has yet to make its cut doesn't know which versions came after its start. */
  void beginFormat8() {
    readsNotedAfter.put(Int64Value.of(timeline.revision()));
    for (Purge purge : purges.values()) {
      Purge.Builder raised = purge.toBuilder();
      if (purge.getStage() == Purge.Stage.REWRITING) {
        save(raised.setOvertaken(true));
      } else if (purge.getStage() != Purge.Stage.ENDED) {
        var document = documents.document(purge.getDocument());
        long kept = document.hasLatest() ? document.getRemovedNumber() + 1 : 0;
        save(raised.setRevision(purge.getCutRevision()).setKeptVersion(kept));
      }
    }
  }

  private Purge save(Purge.Builder purge) {
    String name = purge.getDocument();
    if (timeline.isFormat8() && purge.getStage() != Purge.Stage.ENDED) {
      unfinished.put(StringValue.of(name), name);
    } else if (unfinished.get(name).isPresent()) {
      unfinished.delete(name);
    }
    return purges.put(purge.build(), name);
  }

  /** The first of those that haven't ended, in brief. */
  List<Purge> unfinished() {
    return unfinished.first(MOST_LISTED).stream()
        .map(name -> purges.get(name.getValue()).orElseThrow())
        .map(it -> it.toBuilder().clearUsers().clearBlanks().clearAfter().build())
        .toList();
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
    } else if (isOfRemoved(command.getPin().getProposal())) {
      bare.getPinBuilder().getProposalBuilder().clearUploadId().clearAnswer();
    }
    return bare.build();
  }

  /** A coordinator may remember the answer of any version, and offer it with a new query's pin. */
  private boolean isOfRemoved(Proposal proposal) {
    return !proposal.getAnswer().isEmpty()
        && !Stream.concat(
                Stream.of(proposal.getUploadId()), proposal.getNamedUploadIdsList().stream())
            .allMatch(id -> uploads.state(id) == Upload.State.COMMITTED);
  }

  /** Adds to the versions that an open upload has read, and ends it if one of them is erased. */
  Upload noteReads(Upload upload, List<String> read) {
    if (read.isEmpty() || !timeline.isFormat8()) {
      return upload;
    }
    List<String> all =
        Stream.concat(upload.getUploadsReadList().stream(), read.stream()).distinct().toList();
    Upload noted = upload.toBuilder().clearUploadsRead().addAllUploadsRead(all).build();
    return revoke(uploadRecords.put(noted, upload.getId()));
  }

  /** Ends an open upload if a purge has erased what it comes from, and returns it as it then is. */
  Upload revoke(Upload upload) {
    if (!timeline.isFormat8() || upload.getState() != Upload.State.OPEN) {
      return upload;
    }
    boolean isErased =
        versionsRead(upload).anyMatch(this::isErased)
            || (upload.getQueryOrder() > 0
                && upload.getDocumentsReadList().stream()
                    .flatMap(name -> purges.get(name).stream())
                    .anyMatch(purge -> upload.getQueryOrder() < purge.getCutOrder()));
    return isErased ? uploads.close(upload, Upload.State.ABORTED) : upload;
  }

  private Stream<Version> versionsRead(Upload upload) {
    return upload.getUploadsReadList().stream()
        .flatMap(id -> uploads.get(id).stream())
        .map(Upload::getVersion);
  }

  private boolean isErased(Version version) {
    return purges
        .get(version.getDocument())
        .filter(purge -> UnpurgedVersions.erases(purge, version))
        .isPresent();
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
      return withNext(save(begin(name, command.getBegin())));
    }
    if (command.hasMend()) {
      mend(command.getMend());
      return Purge.getDefaultInstance();
    }
    Purge purge =
        purges
            .get(name)
            .orElseThrow(
                () -> Refusals.notFound("NO_SUCH_PURGE", "No purge of '" + name + "' has begun."));
    checkNotOvertaken(purge);
    if (purge.getStage() == Purge.Stage.FILES && command.getFilesGone() == purge.getRevision()) {
      return save(purge.toBuilder().setStage(Purge.Stage.RESULTS));
    }
    if (command.hasGiveUp()) {
      giveUp(command.getGiveUp(), purge);
      return purge;
    }
    return withNext(save(advance(purge.toBuilder())));
  }

  private Purge withNext(Purge purge) {
    if (!purge.hasKeptVersion() || purge.getStage() != Purge.Stage.REWRITING) {
      return purge;
    }
    Purge.Builder told = purge.toBuilder();
    unpurged.next(purge).ifPresent(it -> told.setNext(it.toBuilder().clearInfo()));
    unpurged.latest(purge).ifPresent(it -> told.setLatest(it.toBuilder().clearInfo()));
    return told.build();
  }

  /** Gives a version that format 7 has blanked, though others name its chunks, a description. */
  private void mend(Command.OnPurge.Mend mend) {
    uploads
        .get(mend.getUploadId())
        .filter(it -> it.getState() == Upload.State.SHARED)
        .filter(it -> it.getVersion().getInfo().equals(mend.getBlank()))
        .map(Upload::toBuilder)
        .ifPresent(upload -> {
          upload.getVersionBuilder().setInfo(mend.getInfo());
          uploadRecords.put(upload.build(), upload.getId());
        });
  }

  /**
   * Ends uploads that a restore has forgotten, so that their files are deleted. A purge from before
   * that restore may not, since they may have been stored after it began.
   */
  private void giveUp(Command.OnPurge.GiveUp request, Purge purge) {
    if (purge.getEpoch() != timeline.epoch() || purge.getRevision() != request.getRevision()) {
      return;
    }
    for (String id : request.getUploadIdsList()) {
      Upload.Builder known = uploads.get(id).map(Upload::toBuilder).orElse(Upload.newBuilder());
      if (known.getState() == Upload.State.UNKNOWN) {
        known.setId(id).setDocument(purge.getDocument());
      } else if (known.getState() != Upload.State.ORPHANED) {
        continue;
      }
      uploadRecords.put(known.setState(Upload.State.ABORTED).build(), id);
    }
  }

  private Purge.Builder begin(String name, Purge.Blanks blanks) {
    if (!uploads.abortAll(name) && documents.document(name).getLastNumber() == 0) {
      throw Refusals.noSuchDocument(name);
    }
    documents.keepOnlyLatest(name);
    projections.follow(name);
    Purge.Builder purge =
        Purge.newBuilder()
            .setDocument(name)
            .setRevision(timeline.nextRevision())
            .setBlanks(blanks)
            // An unfinished one has expired the entries that named them.
            .addAllUsers(
                purges.get(name).map(it -> List.copyOf(it.getUsersList())).orElse(List.of()))
            .setStage(Purge.Stage.REWRITING);
    if (timeline.isFormat8()) {
      purge
          .setKeptVersion(documents.latestNumber(name))
          .setEpoch(timeline.epoch())
          // Until its own cut, what the last one has ended stays ended.
          .setCutOrder(purges.get(name).map(Purge::getCutOrder).orElse(0L));
      unpurged.begin(purge.build());
    }
    return cutIfSeparate(purge);
  }

  private static void checkNotOvertaken(Purge purge) {
    if (purge.getOvertaken()) {
      throw Refusals.conflict(
          "PURGE_OVERTAKEN",
          "The purge of '%s' has stopped, so as to remove no version that came after its start. Purge again."
              .formatted(purge.getDocument()));
    }
  }

  /** After a version that doesn't go on from the one before it. The cut would remove that one. */
  void noteReplacement(String name) {
    purges
        .get(name)
        .filter(it -> it.getStage() == Purge.Stage.REWRITING && !it.hasKeptVersion())
        .ifPresent(it -> purges.put(it.toBuilder().setOvertaken(true).build(), name));
  }

  /** The latest version may have been removed. */
  private Purge.Builder cutIfSeparate(Purge.Builder purge) {
    String name = purge.getDocument();
    boolean isSeparate =
        purge.hasKeptVersion()
            ? unpurged.next(purge.build()).isEmpty() && unpurged.isEmpty(name)
            : !documents.isLatestAppended(name);
    return isSeparate ? cut(purge) : purge;
  }

  private Purge.Builder cut(Purge.Builder purge) {
    String name = purge.getDocument();
    if (purge.hasKeptVersion()) {
      documents.backups().releaseAll(name);
    } else {
      documents.keepOnlyLatest(name);
    }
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
  void follow(Upload upload, String base) {
    String name = upload.getDocument();
    Optional<Purge> purge = rewriting(name);
    if (purge.isPresent() && purge.get().hasKeptVersion()) {
      unpurged.followCommit(upload.getId(), base);
    } else if (purge.isPresent() && !documents.isLatestAppended(name)) {
      noteReplacement(name);
    }
  }

  private Optional<Purge> rewriting(String name) {
    return purges.get(name).filter(it -> it.getStage() == Purge.Stage.REWRITING);
  }

  /**
   * An earlier purge's late rewrite may share what the last one erases. Nor may a version name a
   * later one's chunks: a backup from between the two, or a restore in their order, lacks those.
   */
  void checkSwitch(Command.Convert request) {
    if (timeline.isFormat8() && Documents.isPurgeRewrite(request)) {
      documents.checkKept(request.getSharedList());
      long number = uploads.existing(request.getUploadId()).getVersion().getNumber();
      for (String segment : request.getSharedList()) {
        Upload shared = uploads.existing(segment);
        if (!Conventions.isPurged(segment)
            || shared.getVersion().getNumber() >= number
            || purges
                .get(shared.getDocument())
                .filter(it -> it.hasKeptVersion() && mustGo(shared, it))
                .isPresent()) {
          throw SpinecutException.unavailable(
              "PLACEMENT_STALE", "A purge's rewrite names files that it may not share.");
        }
      }
    }
  }

  /** After a switch to new files. Were the cut a later command, an append could come first. */
  void followSwitch(Version switched) {
    rewriting(switched.getDocument())
        .filter(it -> !it.getOvertaken())
        .ifPresent(purge -> {
          unpurged.followSwitch(switched.getUploadId());
          save(cutIfSeparate(purge.toBuilder()));
        });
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
        var _ = revoke(found);
        continue;
      }
      noteUser(found.getUser(), purge);
      // Deleting one may have changed the next.
      Upload upload = uploads.existing(found.getId());
      if (upload.getState() == Upload.State.OPEN
          && ProjectionName.isHidden(upload.getDocument())
          && upload.getBegunRevision() < purge.getCutRevision()) {
        var _ = uploads.close(upload, Upload.State.ABORTED);
      } else if (upload.getState() == Upload.State.REMOVED && mustGo(upload, purge.build())) {
        documents.deleteThoughHeld(upload);
      }
      uploadRecords.put(blanked(uploads.existing(upload.getId()), purge), upload.getId());
    }
    return page.getNext();
  }

  /** Whether a version's files go, even from those who still read them. */
  private boolean mustGo(Upload upload, Purge purge) {
    if (!purge.hasKeptVersion() || ProjectionName.isHidden(upload.getDocument())) {
      return upload.getVersion().getCommittedRevision() < purge.getCutRevision();
    }
    return UnpurgedVersions.erases(purge, upload.getVersion()) || unpurged.contains(upload, purge);
  }

  /** Another document's refused upload may have been made from this one. */
  private boolean mayQuote(Upload upload, Purge.Builder purge) {
    return !upload.getReason().isEmpty()
        && upload.getBegunRevision() <= purge.getCutRevision()
        && (!notesReads(upload)
            || versionsRead(upload).anyMatch(it -> isOf(it.getDocument(), purge)));
  }

  private boolean notesReads(Upload upload) {
    return readsNotedAfter
        .get()
        .filter(after -> upload.getBegunRevision() > after.getValue())
        .isPresent();
  }

  /** The kept version and later ones have no erased content, and others may name their files. */
  private boolean isGone(Version version, Purge.Builder purge) {
    return documents.isWithdrawn(version)
        && (!purge.hasKeptVersion()
            || ProjectionName.isHidden(version.getDocument())
            || UnpurgedVersions.erases(purge.build(), version));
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
        now.hasVersion() ? isGone(now.getVersion(), purge) : now.getState() != Upload.State.OPEN;
    if (!isGone || now.getBegunRevision() > purge.getCutRevision()) {
      return upload;
    }
    Upload.Builder blank = redacted(upload).setSource(purge.getBlanks().getSource());
    if (upload.hasVersion()) {
      blank.getVersionBuilder().setInfo(purge.getBlanks().getInfo());
    }
    return blank.build();
  }

  /** Results from before format 8 don't name their versions, so all that may be of these go. */
  private String endResults(Purge.Builder purge) {
    var page = Result.newBuilder();
    uploads.endResults(
        uploads.openResults(purge.getAfter(), page).stream()
            .map(this::revoke)
            .filter(it -> it.getUploadsReadCount() == 0 && it.getQueryOrder() == 0)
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
      if (isOf(version.getDocument(), purge) && isGone(version.build(), purge)) {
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
