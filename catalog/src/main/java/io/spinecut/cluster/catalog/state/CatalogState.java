package io.spinecut.cluster.catalog.state;

import com.google.protobuf.Int64Value;
import io.spinecut.cluster.catalog.proto.Changes;
import io.spinecut.cluster.catalog.proto.ClockRun;
import io.spinecut.cluster.catalog.proto.Command;
import io.spinecut.cluster.catalog.proto.Mark;
import io.spinecut.cluster.catalog.proto.Member;
import io.spinecut.cluster.catalog.proto.PlacedGroup;
import io.spinecut.cluster.catalog.proto.Placement;
import io.spinecut.cluster.catalog.proto.Purge;
import io.spinecut.cluster.catalog.proto.Result;
import io.spinecut.cluster.catalog.proto.Testimony;
import io.spinecut.cluster.catalog.proto.Upload;
import io.spinecut.cluster.catalog.proto.Version;
import io.spinecut.tree.error.SpinecutException;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * The catalog's state machine: the same commands in the same order give the same store and the same
 * results, on every voter. It reads no clock and draws no random number.
 *
 * <p>There is no rollback, so each action makes all of its checks before its first write.
 *
 * <p>Every query waits while a command runs. So one may cost as much as what it brings or returns,
 * but no more as the state grows. Only a restore and a raise of the format read tables.
 */
public final class CatalogState {
  /**
   * The newest format that this release reads. Format 2 adds the {@link History}, and answers that
   * come with their pin. Format 3 adds {@link Preconditions}, and the other rules that ask {@link
   * Timeline#isGuarded}. Format 4 adds those that ask {@link Timeline#isBinding}, and format 5
   * those that ask {@link Timeline#isTallied}. Format 6 has {@link Timeline#isFormat6}, format 7
   * {@link Projections}, and format 8 {@link Timeline#isFormat8}. The rules of a format that has
   * been published never change.
   */
  public static final int FORMAT = 8;

  /** How long a request's result is kept for its repeats. Clients give up far sooner. */
  private static final long REQUEST_MILLIS = 3_600_000;

  /** A command fires no more timers once they have gone through this many members of sets. */
  private static final int TIMED_MEMBERS = 1_000;

  private static final int PAGE_BYTES = 1 << 20;
  private static final int PAGE_CHANGES = 10_000;

  private final Timeline timeline;
  private final Tallies tallies;
  private final History history;
  private final ChangeFeed feed;
  private final Members members;
  private final WorkerLists workerLists;
  private final PlacementRecords placements;
  private final Placements placementRules;
  private final Documents documents;
  private final Uploads uploads;
  private final Projections projections;
  private final Reservations reservations;
  private final BackupJobs backupJobs;
  private final Ledger ledger;
  private final TokenTable tokens;
  private final Preconditions preconditions;
  private final Purges purges;
  private final Table<Result> requests;
  private final Table<Int64Value> restoredFrom;

  public CatalogState(Store store) {
    Table<Upload> uploadRecords = new Table<>(store, "upload", Upload.parser());
    timeline = new Timeline(store);
    tallies = new Tallies(store, timeline);
    history = new History(store);
    feed = new ChangeFeed(store, timeline);
    members = new Members(store, timeline, feed);
    workerLists = new WorkerLists(store, timeline, members);
    placements = new PlacementRecords(store, timeline, tallies, feed);
    placementRules = new Placements(timeline, members, placements);
    documents = new Documents(store, timeline, tallies, placementRules, placements, uploadRecords);
    uploads = new Uploads(store, timeline, tallies, placementRules, documents, uploadRecords);
    projections = new Projections(store, timeline, feed, documents, uploads);
    tokens = new TokenTable(store, timeline, tallies, feed);
    reservations = new Reservations(store, documents, uploads);
    var restorations =
        new Restorations(
            store, timeline, placementRules, documents, uploads, reservations, projections);
    backupJobs = new BackupJobs(store, timeline, tokens, restorations, reservations);
    ledger = new Ledger(store, timeline, tallies, documents, tokens);
    preconditions = new Preconditions(timeline, members, placements, documents, uploads, tokens);
    requests = new Table<>(store, "request", Result.parser());
    restoredFrom = restoredFrom(store);
    purges =
        new Purges(
            store,
            timeline,
            history,
            documents,
            uploads,
            ledger,
            projections,
            uploadRecords,
            requests);
  }

  /** Applies a command where there is no log to number it. */
  public synchronized Result apply(Command command) {
    return apply(command, history.last().getIndex() + 1);
  }

  /** Applies the next entry of the log. */
  public synchronized Result apply(Command command, long index) {
    long lastMillis = timeline.wallMillis();
    long lastNow = timeline.now();
    timeline.advance(command.getStamp());
    if (timeline.isFormat6()) {
      documents.past().advance(lastMillis, timeline.now() - lastNow);
      history.noteTime(command.getStamp(), lastMillis);
    }
    if (timeline.isRestored()) {
      beginEpoch();
      if (timeline.isFormat6()) {
        documents.past().noteLost(lastMillis, timeline.wallMillis());
        documents.releaseBackedUp();
      }
    }
    if (lacks(command.getTestimony().getMark())) {
      history.stop(command.getTestimony());
    }
    timeline.noteUsed(command.getTestimony().getUsedList());
    Result result;
    if (history.lost().isEmpty()) {
      fireTimers();
      result = command.getRequestId().isEmpty() ? attempt(command) : attemptOnce(command);
    } else if (command.hasAcceptLoss()) {
      result = attemptOnce(command);
    } else {
      result = Refusals.toResult(rollback().orElseThrow());
    }
    if (timeline.format() > 1) {
      history.append(index, command.getStamp().getClockId(), timeline.epoch());
    }
    timeline.save();
    return marked(result);
  }

  private static boolean convertsToNewest(Command.Convert convert) {
    String id = convert.getPlacement().getUploadId();
    return id.equals(Conventions.converted(convert.getUploadId()))
        || Documents.isPurgeRewrite(convert);
  }

  private static boolean sharesFiles(Command command) {
    return !command.getCommit().getBase().isEmpty()
        || command.getConvert().getPlacement().getChunkFormat() >= Conventions.SHARING_FORMAT;
  }

  /**
   * Answers from whatever has been applied, if the command's result stays safe when it lags. Any
   * other command must enter the log.
   */
  public synchronized Optional<Result> read(Command command) {
    if (timeline.isTallied() && Senders.isOutdated(command, timeline.format())) {
      return Optional.of(Refusals.toResult(Senders.refusal()));
    }
    if (command.hasConvert() && timeline.format() == 1
        || (command.hasHold() || command.hasRecall()) && !timeline.isFormat6()
        || QueryVersions.formatFor(command.getPin().getQuery()) > timeline.format()
        || convertsToNewest(command.getConvert()) && !timeline.isFormat7()
        || command.hasOnProjections() && !timeline.hasProjections()
        || (command.hasRestore() || command.hasListKeys()) && !timeline.isFormat7()
        || command.getCommit().getBase().equals(Conventions.NO_BASE) && !timeline.isFormat8()
        || Purges.needsFormat8(command) && !timeline.isFormat8()
        || (command.hasOnBackupJob() || command.getRestore().hasJob()) && !timeline.isFormat8()
        || command.hasEndResults() && !timeline.isBinding()
        || sharesFiles(command) && !timeline.isTallied()) {
      // It must stay out of the log, where a voter of the earlier release would stop at it.
      return Optional.of(Refusals.toResult(Refusals.olderVoters()));
    }
    if (command.hasConvert()) {
      return placementRules.refusalOfSwitch(command.getConvert().getPlacement());
    }
    boolean mayLag = command.hasGetChanges() || command.hasGetUploadStates();
    if (!mayLag || timeline.isRestored()) {
      return Optional.empty();
    }
    if (history.lost().isPresent()) {
      return rollback().map(Refusals::toResult);
    }
    return isNews(command.getTestimony())
        ? Optional.empty()
        : Optional.of(marked(attempt(command)));
  }

  /**
   * Notes that this state came from a backup. The next entry begins a new epoch, in which nothing
   * is assumed about what happened after the backup.
   */
  public synchronized void markRestored() {
    markRestored(timeline, history);
  }

  /** The same, for a store that a backup has just filled. */
  public static void markRestored(Store store) {
    var timeline = new Timeline(store);
    if (!timeline.isFormat6()) {
      restoredFrom(store).put(Int64Value.of(timeline.wallMillis()));
    }
    markRestored(timeline, new History(store));
  }

  /**
   * The wall time of a backup of an earlier format. A voter that an earlier release restored lacks
   * it, so it counts only once a leader has put it into the log.
   */
  private static Table<Int64Value> restoredFrom(Store store) {
    return new Table<>(store, "restored-from", Int64Value.parser());
  }

  private static void markRestored(Timeline timeline, History history) {
    timeline.markRestored();
    history.forgetPosition();
    timeline.save();
  }

  /** The last entry applied, which is empty in format 1. This takes no lock. */
  public Mark lastMark() {
    return history.last();
  }

  public synchronized boolean hasApplied(Mark mark) {
    return history.contains(mark);
  }

  /** Whether this entry is neither in the history nor among those that an operator gave up. */
  public synchronized boolean lacks(Mark mark) {
    return !hasGivenUp(mark) && !history.contains(mark);
  }

  /** Whether the catalog runs, and would stop if its log turned out to lack this entry. */
  public synchronized boolean wouldStopAt(Mark mark) {
    return !timeline.isRestored() && history.lost().isEmpty() && lacks(mark);
  }

  /** Whether a witness knows something that must enter the log. */
  public synchronized boolean isNews(Testimony testimony) {
    return lacks(testimony.getMark()) || timeline.isNews(testimony.getUsedList());
  }

  /** Whether the entry is from before the latest restore or accepted loss. */
  public synchronized boolean hasGivenUp(Mark mark) {
    return mark.getEpoch() < timeline.epoch();
  }

  /** What every command is refused with, once the catalog has gone back in time. No lock. */
  public Optional<SpinecutException> rollback() {
    return history.lost().map(History::rolledBack);
  }

  /** The command that a leader appends once every voter reads this format. */
  public synchronized Command raiseTo(int format) {
    long backup = restoredFrom.get().map(Int64Value::getValue).orElse(0L);
    return Command.newBuilder()
        .setRaiseFormat(format)
        .setRestoredFrom(backup)
        .addAllRemovals(documents.seenRemovals())
        .build();
  }

  /** The command as a leader logs it. It has the same effect, but no data that would be ignored. */
  public synchronized Command forLog(Command command) {
    return purges.withoutDiscarded(command);
  }

  /** The last one that has ended, of any document. */
  public synchronized Optional<Purge> lastPurge() {
    return purges.lastEnded();
  }

  public synchronized int format() {
    return timeline.format();
  }

  public synchronized List<Member> members() {
    return members.list();
  }

  private void acceptLoss() {
    if (history.lost().isEmpty()) {
      throw Refusals.conflict("NOT_ROLLED_BACK", "The catalog has not stopped over a lost entry.");
    }
    for (ClockRun lost : history.lostTimes(timeline.wallMillis())) {
      documents.past().noteLost(lost.getFirstAt(), lost.getLastAt());
    }
    beginEpoch();
  }

  /** From here on, nothing is assumed about what was acknowledged after this state. */
  private void beginEpoch() {
    workerLists.noteEndOfEpoch();
    timeline.beginEpoch(history.lost().map(Testimony::getMark).map(Mark::getEpoch).orElse(0L));
    history.resume();
    uploads.orphanOpenUploads();
    projections.retireAll();
    tokens.revokeAll();
    documents.backups().assumeSaved();
    if (timeline.isTallied()) {
      documents.suspendRetentions();
    }
  }

  private void raiseFormat(Command raise) {
    boolean wasTallied = timeline.isTallied();
    boolean wasFormat6 = timeline.isFormat6();
    boolean wasFormat8 = timeline.isFormat8();
    timeline.raiseFormat(raise.getRaiseFormat());
    if (timeline.isFormat8() && !wasFormat8) {
      purges.beginFormat8();
    }
    if (timeline.isFormat6() && !wasFormat6) {
      documents.beginPastVersions(raise);
      restoredFrom.delete();
      documents.markCompacted();
      // An upgrade begins with a backup, which earlier formats didn't note.
      documents.backups().assumeSaved();
      ledger.beginQuotas();
      ledger.handOverToBackup();
      tokens.beginTimers();
    }
    if (timeline.isTallied() && !wasTallied) {
      documents.beginTallies();
      uploads.beginTallies();
      placements.beginTallies();
      tokens.beginTallies();
      // A backup of an earlier format is restored first, and raised next.
      if (timeline.epoch() != 0) {
        documents.suspendRetentions();
      }
    }
  }

  private Result marked(Result result) {
    return history.lost().isPresent() || history.last().getLineage() == 0
        ? result
        : result.toBuilder().setMark(history.last()).build();
  }

  private void fireTimers() {
    if (!timeline.isFormat6()) {
      timeline.takeDue().forEach(this::fire);
      return;
    }
    long enough = documents.membersVisited() + TIMED_MEMBERS;
    timeline.fireDue(timer -> {
      fire(timer);
      return documents.membersVisited() < enough;
    });
  }

  private void fire(Timeline.Timer timer) {
    List<String> subject = timer.subject();
    switch (timer.purpose()) {
      case UPLOAD_LEASE -> uploads.leaseEnded(subject.get(0));
      case HOLD -> ledger.holdEnded(subject.get(0), subject.get(1));
      case ANSWER -> ledger.expire(subject.get(0), subject.get(1));
      case SWEEP -> documents.sweep(subject.get(0));
      case BACKED_UP -> documents.backups().freeDropped();
      case TOKEN -> tokens.expire(subject.get(0));
      case REQUEST -> requests.delete(subject.get(0));
    }
  }

  private Result attemptOnce(Command command) {
    String id = command.getRequestId();
    Optional<Result> first = requests.get(id);
    if (first.isPresent()
        && command.hasChangePlacement()
        && !readsGroups(command)
        && !first.get().hasRefusal()) {
      String uploadId = command.getChangePlacement().getUploadId();
      return attempt(
          Command.newBuilder()
              .setChangePlacement(Command.ChangePlacement.newBuilder().setUploadId(uploadId))
              .build());
    }
    if (first.isPresent()) {
      return command.hasEndResults() ? first.get().toBuilder().clearGranted().build() : first.get();
    }
    Result result = attempt(command);
    // A placement is large, so a repeat reads it again instead.
    requests.put(result.toBuilder().clearPlacement().build(), id);
    timeline.schedule(timeline.now() + REQUEST_MILLIS, Timeline.Purpose.REQUEST, id);
    return result;
  }

  private Result attempt(Command command) {
    try {
      // It may have entered the log just before the format rose.
      if (timeline.isFormat6()
          && command.getSenderFormat() > 0
          && Senders.isOutdated(command, timeline.format())) {
        throw Senders.refusal();
      }
      if (timeline.isGuarded()) {
        preconditions.check(command);
      }
      reservations.check(command);
      Result.Builder result = Result.newBuilder();
      execute(command, result);
      return result.build();
    } catch (SpinecutException refusal) {
      return Refusals.toResult(refusal);
    }
  }

  private void execute(Command command, Result.Builder result) {
    switch (command.getActionCase()) {
      case TICK -> {
        if (command.getBacksUp()) {
          documents.backups().noteBegun();
        } else if (command.hasBackedUp()) {
          documents.backups().noteSaved(command.getBackedUp());
        }
      }
      case RAISE_FORMAT -> raiseFormat(command);
      case ACCEPT_LOSS -> acceptLoss();
      case REGISTER -> result.addMembers(changed(members.register(command.getRegister())));
      case SET_MEMBER_STATE ->
          result.addMembers(changed(members.setState(command.getSetMemberState())));
      case REMOVE_MEMBER -> members.remove(command.getRemoveMember());
      case RECALL -> result.setWorkerList(workerLists.recall(command.getRecall()));
      case LIST_MEMBERS -> result.addAllMembers(members.list(command, result));
      case ACQUIRE_LEASE -> result.setGranted(members.acquire(command.getAcquireLease()));
      case BEGIN_UPLOAD -> {
        projections.checkBegin(command.getBeginUpload().getUpload().getDocument());
        result.setUpload(purges.revoke(uploads.begin(command.getBeginUpload())));
      }
      case SAVE_PROGRESS ->
          result.setUpload(
              purges.noteReads(
                  uploads.saveProgress(command.getSaveProgress()),
                  command.getSaveProgress().getUploadsReadList()));
      case GET_PROGRESS -> result.addAllParts(uploads.progress(command.getGetProgress()));
      case COMMIT -> {
        Optional<Upload> upload =
            uploads.get(command.getCommit().getPlacement().getUploadId()).map(purges::revoke);
        upload.ifPresent(projections::checkCommit);
        result.addVersions(uploads.commit(command.getCommit()));
        upload
            .filter(it -> !it.hasVersion())
            .ifPresent(it -> purges.follow(it, command.getCommit().getBase()));
        projections.follow(result.getVersions(0));
        workerLists.noteCommit();
      }
      case RESTORE -> {
        result.addAllVersions(backupJobs.restore(command.getRestore()));
        if (result.getVersionsCount() > 0) {
          purges.noteReplacement(command.getRestore().getDocument());
          projections.follow(command.getRestore().getDocument());
          workerLists.noteCommit();
        }
      }
      case ON_BACKUP_JOB -> {
        result.setBackupJob(backupJobs.execute(command));
        if (command.getOnBackupJob().hasPublish()) {
          workerLists.noteCommit();
        }
      }
      case LIST_KEYS -> uploads.listKeys(command.getListKeys().toStringUtf8(), result);
      case ABORT_UPLOAD -> result.setUpload(uploads.abort(command.getAbortUpload()));
      case END_RESULTS -> {
        uploads.endResults(command.getEndResults().getIdsList());
        result.setGranted(true);
      }
      case GET_UPLOAD -> {
        if (!command.getShownTo().isEmpty()) {
          uploads.show(command.getGetUpload(), command.getShownTo());
        }
        (command.hasOfKey()
                ? uploads.ofKey(command.getOfKey())
                : uploads.get(command.getGetUpload()))
            .ifPresent(result::setUpload);
        result.addAllUploadIds(documents.sharedBy(command.getGetUpload()));
      }
      case GET_UPLOAD_STATES -> addUploadStates(command, result);
      case CONVERT -> {
        purges.checkSwitch(command.getConvert());
        result.addVersions(documents.convert(command.getConvert()));
        purges.followSwitch(result.getVersions(0));
        projections.follow(result.getVersions(0));
      }
      case GET_PLACEMENT ->
          placements.get(command.getGetPlacement()).ifPresent(result::setPlacement);
      case CHANGE_PLACEMENT -> changePlacement(command, result);
      case LIST_DOCUMENTS -> result.addAllDocuments(documents.list(command, result));
      case LIST_VERSIONS -> result.addAllVersions(documents.versions(command, result));
      case RESOLVE -> result.addAllVersions(documents.resolveAndHold(command.getResolve()));
      case REMOVE -> {
        result.addAllVersions(remove(command.getRemove()));
        projections.follow(command.getRemove().getDocument());
      }
      case SET_RETENTION -> {
        documents.setRetention(command.getSetRetention());
        projections.follow(command.getSetRetention().getDocument());
      }
      case ON_PROJECTIONS ->
          result.addAllProjections(projections.execute(command.getOnProjections()));
      case ON_PURGE -> result.setPurge(purges.execute(command.getOnPurge()));
      case PIN -> result.setQuery(ledger.pin(command.getPin()));
      case HOLD -> ledger.holdWithoutId(command.getHold()).putInto(result.getQueryBuilder());
      case RECORD -> result.setQuery(ledger.whole(ledger.record(command.getRecord())));
      case CANCEL -> result.setQuery(ledger.whole(ledger.cancel(command.getCancel())));
      case GET_QUERY ->
          ledger.get(command.getGetQuery()).map(ledger::whole).ifPresent(result::setQuery);
      case LIST_QUERIES -> result.addAllQueries(ledger.recent(command));
      case ADD_TOKEN -> result.addTokens(tokens.add(command.getAddToken()));
      case REVOKE_TOKEN ->
          result
              .addTokens(tokens.revoke(command.getRevokeToken()))
              .addAllQueries(ledger.cancelAll(command.getRevokeToken()));
      case LIST_TOKENS -> result.addAllTokens(tokens.list(command, result));
      case GET_TOKEN -> tokens.get(command.getGetToken()).ifPresent(result::addTokens);
      case GET_CHANGES -> result.setChanges(changes(command));
      // Skipping a command that a newer release wrote would make this voter differ from the rest.
      case ACTION_NOT_SET -> throw new IllegalStateException("The log holds an unknown command");
    }
  }

  /** Returns the member as it is once the drains that waited for such a change are ordered. */
  private Member changed(Member member) {
    workerLists.orderDrains();
    return members.existing(member.getId());
  }

  /** Whether the sender takes single groups in place of a whole placement. */
  private boolean readsGroups(Command command) {
    return timeline.isTallied() && command.getSenderFormat() >= Timeline.TALLIED_FORMAT;
  }

  private void changePlacement(Command command, Result.Builder result) {
    Command.ChangePlacement request = command.getChangePlacement();
    if (timeline.isTallied()) {
      result.addAllGroups(placementRules.change(request));
    } else {
      placementRules.changeWhole(request);
    }
    if (!readsGroups(command)) {
      result.clearGroups().setPlacement(placementRules.existing(request.getUploadId()));
    }
  }

  private void addUploadStates(Command command, Result.Builder result) {
    Command.UploadIds wanted = command.getGetUploadStates();
    wanted.getIdsList().forEach(id -> result.addUploadStates(uploads.state(id)));
    if (wanted.getListThoseWithFiles()) {
      result.addAllUploadIds(uploads.withFiles(command, result));
    }
  }

  private List<Version> remove(Command.VersionName name) {
    if (name.getNumber() != 0) {
      reservations.checkFree(name.getDocument());
    } else if (reservations.giveUp(name.getDocument())) {
      return List.of();
    }
    return name.getNumber() == 0
        ? uploads.removeDocument(name.getDocument())
        : List.of(documents.remove(name.getDocument(), name.getNumber()));
  }

  private Changes changes(Command command) {
    Command.Since since = command.getGetChanges();
    Changes.Builder page =
        Changes.newBuilder().setEpoch(timeline.epoch()).setRevision(timeline.revision());
    if (timeline.isGuarded()) {
      page.setFormat(timeline.format());
    }
    page.addAllPurges(purges.unfinished());
    page.setSuspendedRetentions(tallies.get(Tallies.Of.SUSPENDED_RETENTIONS, Tallies.ALL));
    page.setUnrestoredDocuments(reservations.restore().getReservedDocuments());
    int[] bytes = {0};
    Set<String> whole = new HashSet<>();
    feed.after(
        since.getEpoch() == timeline.epoch() ? since.getRevision() : 0,
        change -> {
          bytes[0] += PAGE_BYTES / PAGE_CHANGES + addTo(page, change, whole, readsGroups(command));
          if (bytes[0] >= PAGE_BYTES) {
            page.setRevision(change.revision()).setMore(true);
          }
          return !page.getMore();
        });
    return page.build();
  }

  /** Adds a changed record's present value to a page, and returns its size if that may be large. */
  private int addTo(
      Changes.Builder page, ChangeFeed.Change change, Set<String> whole, boolean readsGroups) {
    String id = change.id();
    switch (change.subject()) {
      case MEMBER ->
          members.get(id).ifPresentOrElse(page::addMembers, () -> page.addRemovedMembers(id));
      case TOKEN -> tokens.get(id).ifPresent(page::addTokens);
      case PROJECTIONS -> {
        var all = page.addProjectionsBuilder().setDocument(id).addAllEntries(projections.of(id));
        return all.build().getSerializedSize();
      }
      case PLACEMENT -> {
        return addPlacement(page, id, whole);
      }
      case GROUP -> {
        PlacedGroup group = placements.group(change);
        if (!readsGroups || whole.contains(group.getUploadId())) {
          return addPlacement(page, group.getUploadId(), whole);
        }
        page.addGroups(group);
      }
    }
    return 0;
  }

  /** {@code whole} has the IDs of those that the page has already. */
  private int addPlacement(Changes.Builder page, String id, Set<String> whole) {
    if (!whole.add(id)) {
      return 0;
    }
    Optional<Placement> placement = placements.get(id);
    if (placement.isPresent() && timeline.isFormat6()) {
      uploads.get(id).ifPresent(upload -> page.putDocuments(id, upload.getDocument()));
    }
    placement.ifPresentOrElse(page::addPlacements, () -> page.addRemovedPlacements(id));
    return placement.map(Placement::getSerializedSize).orElse(0);
  }
}
