package io.spinecut.cluster.catalog.state;

import com.google.protobuf.StringValue;
import io.spinecut.cluster.catalog.proto.Command;
import io.spinecut.cluster.catalog.proto.Result;
import io.spinecut.cluster.catalog.proto.Upload;
import io.spinecut.cluster.catalog.proto.Version;
import io.spinecut.tree.error.SpinecutException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;

/** Uploads while they are open: keys, attempts, leases, progress, and the checks at commit. */
final class Uploads {
  private final Timeline timeline;
  private final Tallies tallies;
  private final Placements placements;
  private final Documents documents;
  private final Table<Upload> uploads;

  /** Upload IDs by user, document and idempotency key. */
  private final Table<StringValue> keys;

  /** The IDs of open uploads, by document and ID. */
  private final Table<StringValue> open;

  private final Table<Result.Part> parts;

  Uploads(
      Store store,
      Timeline timeline,
      Tallies tallies,
      Placements placements,
      Documents documents,
      Table<Upload> uploads) {
    this.timeline = timeline;
    this.tallies = tallies;
    this.placements = placements;
    this.documents = documents;
    this.uploads = uploads;
    keys = new Table<>(store, "key", StringValue.parser());
    open = new Table<>(store, "open", StringValue.parser());
    parts = new Table<>(store, "progress", Result.Part.parser());
  }

  Optional<Upload> get(String id) {
    return uploads.get(id);
  }

  Optional<Upload> ofKey(Command.BeginUpload request) {
    return keys.get(key(request)).flatMap(id -> get(id.getValue()));
  }

  /** Gives the result a page of the keys that have made versions. */
  void listKeys(String after, Result.Builder result) {
    int[] room = {Table.PAGE_RECORDS};
    keys.scanAfter(
        after,
        (key, id) -> {
          Upload upload = existing(id.getValue());
          if (upload.hasVersion() && !ProjectionName.isHidden(upload.getDocument())) {
            result
                .addKeysBuilder()
                .setKey(key.substring(key.lastIndexOf('\0') + 1))
                .setUpload(upload)
                .setWithdrawn(documents.isWithdrawn(upload.getVersion()));
          }
          // A large record counts as one for each KiB.
          room[0] -= 1 + (upload.getSerializedSize() >> 10);
          if (room[0] <= 0) {
            result.setNext(key);
          }
          return room[0] > 0;
        });
  }

  /** Records an upload that has ended under a key, unless the key has one that may still count. */
  boolean addUnlessUsed(String key, Upload ended) {
    var request = Command.BeginUpload.newBuilder().setUpload(ended).setKey(key).build();
    if (ofKey(request).filter(it -> it.getState() != Upload.State.ABORTED).isPresent()) {
      return false;
    }
    uploads.put(ended, ended.getId());
    keys.put(StringValue.of(ended.getId()), key(request));
    return true;
  }

  private static String[] key(Command.BeginUpload request) {
    Upload wanted = request.getUpload();
    return new String[] {wanted.getUser(), wanted.getDocument(), request.getKey()};
  }

  /** What a user is shown as stored overtakes every deletion of it that was asked for before. */
  void show(String id, String user) {
    Upload upload = get(id).filter(found -> found.getUser().equals(user)).orElse(null);
    if (upload == null || !timeline.isGuarded()) {
      return;
    }
    if (upload.hasVersion()) {
      reaffirm(upload.getVersion());
    } else if (upload.getState() == Upload.State.OPEN) {
      uploads.put(used(upload).build(), id);
    }
  }

  private void reaffirm(Version version) {
    checkNotWithdrawn(version);
    documents.reaffirm(version);
  }

  /** A conversion has no record until its switch, which can't come once its source is deleted. */
  Upload.State state(String id) {
    Optional<Upload> known = get(id);
    if (known.isPresent()) {
      return known.get().getState();
    }
    List<Upload> sources =
        Conventions.sources(id).stream().flatMap(it -> get(it).stream()).toList();
    return !sources.isEmpty() && sources.stream().allMatch(documents::isPastConversion)
        ? Upload.State.ABORTED
        : Upload.State.UNKNOWN;
  }

  /** The open uploads of documents, and those of results that have listed their files. */
  List<String> withFiles(Command list, Result.Builder result) {
    String after = list.getAfter();
    List<StringValue> page =
        after.isEmpty()
            ? open.page(list, result)
            : open.pageAfter(existing(after).getDocument() + '\0' + after, result);
    return page.stream()
        .map(StringValue::getValue)
        .filter(id ->
            !existing(id).getDocument().equals(Conventions.RESULTS)
                || parts.get(id, Conventions.FILES_PART).isPresent())
        .toList();
  }

  Upload begin(Command.BeginUpload request) {
    Upload wanted = request.getUpload();
    Limits.checkPresent("document's name", wanted.getDocument());
    Optional<Upload> repeated = get(wanted.getId());
    if (repeated.isPresent()) {
      return lengthened(repeated.get(), wanted);
    }
    Optional<Upload> former = ofKey(request);
    if (former.isPresent() && former.get().hasVersion()) {
      reaffirm(former.get().getVersion());
      return former.get();
    }
    if (former.isPresent() && isOpen(former.get())) {
      if (!timeline.isGuarded() || matches(former.get())) {
        return resume(former.get(), wanted);
      }
      // Under another condition, an earlier attempt would commit past its own.
      close(former.get().toBuilder().setOutrun(true).build(), Upload.State.ABORTED);
      if (!wanted.hasIfMatch()) {
        checkMatch(former.get());
      }
    }
    if (!request.getKey().isEmpty()) {
      RestoreFence.check(timeline, request.getKey());
    }
    Upload fresh = former.map(ended -> boundBy(ended, wanted)).orElse(wanted);
    if (!request.getKey().isEmpty() && (matches(fresh) || bindsByFailing(wanted))) {
      keys.put(StringValue.of(wanted.getId()), key(request));
      if (!matches(fresh)) {
        uploads.put(closed(fresh, Upload.State.ABORTED).setOutrun(true).build(), fresh.getId());
      }
    }
    checkMatch(fresh);
    open.put(StringValue.of(wanted.getId()), wanted.getDocument(), wanted.getId());
    Upload.Builder opened = fresh.toBuilder().setState(Upload.State.OPEN).setAttempt(1);
    if (notesEndings(wanted)) {
      opened.setFormerEndedRevision(former.map(this::endedRevision).orElse(0L));
    }
    return renew(begun(opened));
  }

  /** By these a coordinator tells a late copy of an ended request from a new run. */
  private boolean notesEndings(Upload upload) {
    return timeline.isFormat6() && !upload.getDocument().equals(Conventions.RESULTS);
  }

  /** A lease that ran out doesn't count. Any other ending that wasn't noted may be recent. */
  private long endedRevision(Upload ended) {
    boolean isOverdue = ended.getState() == Upload.State.OPEN && !isOpen(ended);
    if (Conventions.hasLapsed(ended) || (isOverdue && timeline.isFormat7())) {
      return ended.getFormerEndedRevision();
    }
    return ended.getEndedRevision() > 0 ? ended.getEndedRevision() : timeline.nextRevision();
  }

  private Upload.Builder closed(Upload upload, Upload.State state) {
    Upload.Builder closed = upload.toBuilder().setState(state);
    return state == Upload.State.ABORTED && notesEndings(upload)
        ? closed.setEndedRevision(timeline.nextRevision())
        : closed;
  }

  /** A key whose condition is refused must not be taken up again without one. */
  private boolean bindsByFailing(Upload wanted) {
    return timeline.isTallied() && wanted.hasIfMatch();
  }

  /** A client that resumes may count on its key's condition, and not know that the upload ended. */
  private Upload boundBy(Upload ended, Upload wanted) {
    return timeline.isBinding() && ended.hasIfMatch() && !wanted.hasIfMatch()
        ? wanted.toBuilder().setIfMatch(ended.getIfMatch()).build()
        : wanted;
  }

  private Upload lengthened(Upload known, Upload wanted) {
    boolean lengthens =
        timeline.isGuarded()
            && known.getState() == Upload.State.OPEN
            && known.getDocument().equals(Conventions.RESULTS)
            && wanted.getLeaseMillis() > known.getLeaseMillis();
    return lengthens
        ? renew(known.toBuilder().setLeaseMillis(wanted.getLeaseMillis()).build())
        : known;
  }

  Upload saveProgress(Command.Progress progress) {
    Upload upload = openAttempt(progress.getUploadId(), progress.getAttempt());
    if (!progress.getPart().isEmpty()) {
      Result.Part part =
          Result.Part.newBuilder()
              .setName(progress.getPart())
              .setRecord(progress.getRecord())
              .build();
      String id = upload.getId();
      long growth =
          (long) part.getSerializedSize()
              - parts.get(id, part.getName()).map(Result.Part::getSerializedSize).orElse(0);
      long saved = tallies.get(Tallies.Of.PROGRESS_BYTES, id, () -> bytes(progress(id)));
      Limits.checkSize("upload's progress", saved + growth, Limits.COMMAND_BYTES);
      tallies.add(Tallies.Of.PROGRESS_BYTES, id, growth);
      parts.put(part, upload.getId(), part.getName());
    }
    return renew(upload);
  }

  private static long bytes(List<Result.Part> parts) {
    return parts.stream().mapToLong(Result.Part::getSerializedSize).sum();
  }

  void beginTallies() {
    tallies.addAll(Tallies.Of.PROGRESS_BYTES, parts.sums(Result.Part::getSerializedSize));
  }

  List<Result.Part> progress(String id) {
    return parts.values(id);
  }

  Version commit(Command.Commit commit) {
    Upload known = existing(commit.getPlacement().getUploadId());
    if (known.hasVersion()) {
      reaffirm(known.getVersion());
      return documents.current(known.getVersion());
    }
    Upload upload = openAttempt(known.getId(), commit.getAttempt());
    checkMatch(upload);
    if (timeline.isFormat8()
        && commit.getBase().equals(Conventions.NO_BASE)
        && documents.latestNumber(upload.getDocument()) == 0) {
      return commit(commit.toBuilder().clearBase().build());
    }
    if (!commit.getBase().isEmpty() || commit.getSharedCount() > 0) {
      documents.checkAppend(upload.getDocument(), commit);
    }
    placements.checkDurable(commit.getPlacement());
    if (timeline.isGuarded()) {
      placements.checkNoneDrains(commit.getPlacement());
    }
    checkJoined(upload, commit.getJoinedList());
    Version version = documents.add(close(upload, Upload.State.COMMITTED), commit);
    for (Command.Joined joined : commit.getJoinedList()) {
      Upload append = existing(joined.getUploadId());
      var own = version.toBuilder().setUser(append.getUser()).setInfo(joined.getInfo());
      // The version has the files of the upload that commits it, so this one needs none.
      close(append.toBuilder().setVersion(own).build(), Upload.State.DELETED);
    }
    return version;
  }

  private void checkJoined(Upload committed, List<Command.Joined> appends) {
    if (!appends.isEmpty() && !timeline.isFormat7()) {
      throw Refusals.olderVoters();
    }
    Set<String> ids = new HashSet<>(Set.of(committed.getId()));
    for (Command.Joined joined : appends) {
      boolean mayJoin =
          get(joined.getUploadId())
              .filter(it -> isOpen(it) && !it.hasIfMatch())
              .filter(it -> it.getDocument().equals(committed.getDocument()))
              .isPresent();
      if (!mayJoin || !ids.add(joined.getUploadId())) {
        throw Refusals.conflict("UPLOAD_CLOSED", "An append that it joins can't commit with it.");
      }
    }
  }

  Upload abort(Command.Progress request) {
    Upload upload = existing(request.getUploadId());
    boolean isUndecided = upload.getState() == Upload.State.OPEN || Conventions.hasLapsed(upload);
    if (!isUndecided || upload.getAttempt() != request.getAttempt()) {
      return upload;
    }
    Upload.Builder aborted = upload.toBuilder().setReason(request.getRecord());
    if (timeline.isFormat8()) {
      aborted.setRedactedReason(request.getRedacted());
    }
    if (timeline.isBinding() && request.getRecord().isEmpty()) {
      // Its user has given it up, and the condition with it.
      aborted.clearIfMatch();
    }
    return close(aborted.build(), Upload.State.ABORTED);
  }

  void endResults(List<String> ids) {
    for (String id : ids) {
      get(id)
          .filter(upload -> upload.getState() == Upload.State.OPEN)
          .filter(upload -> upload.getDocument().equals(Conventions.RESULTS))
          .ifPresent(upload -> close(upload, Upload.State.ABORTED));
    }
  }

  void leaseEnded(String id) {
    Upload ended = close(existing(id), Upload.State.ABORTED);
    if (timeline.isFormat7()) {
      uploads.put(ended.toBuilder().clearEndedRevision().build(), id);
    }
  }

  /** The revision at which one of the document's open uploads was last begun or resumed, or 0. */
  long begunRevision(String document) {
    return open.values(document).stream()
        .mapToLong(id -> existing(id.getValue()).getBegunRevision())
        .max()
        .orElse(0);
  }

  /** Removes a document and aborts its open uploads. */
  List<Version> removeDocument(String name) {
    if (!abortAll(name) && documents.latestNumber(name) == 0) {
      throw Refusals.noSuchDocument(name);
    }
    return documents.removeAll(name);
  }

  /** Returns whether the document had any open upload. */
  boolean abortAll(String name) {
    List<StringValue> ids = open.values(name);
    ids.forEach(id -> close(existing(id.getValue()), Upload.State.ABORTED));
    return !ids.isEmpty();
  }

  /** The documents that have open uploads, and whose names begin with a text. */
  List<String> openDocuments(String prefix) {
    List<String> names = new ArrayList<>();
    open.scanFrom(
        prefix,
        (id, _) -> {
          String name = existing(id).getDocument();
          return name.startsWith(prefix) && names.add(name);
        });
    return names;
  }

  /** A page of the open uploads of results. */
  List<Upload> openResults(String after, Result.Builder result) {
    return open.pageAfter(after, result, Conventions.RESULTS).stream()
        .map(id -> existing(id.getValue()))
        .toList();
  }

  /** After a restore, an open upload may in truth have committed, so it must never be aborted. */
  void orphanOpenUploads() {
    // That of a result never commits.
    open.values(Conventions.RESULTS)
        .forEach(id -> close(existing(id.getValue()), Upload.State.ABORTED));
    open.values().forEach(id -> close(existing(id.getValue()), Upload.State.ORPHANED));
  }

  private Upload resume(Upload former, Upload wanted) {
    Upload.Builder resumed =
        former.toBuilder()
            .setAttempt(former.getAttempt() + 1)
            .setLeaseMillis(wanted.getLeaseMillis());
    if (wanted.hasIfMatch()) {
      resumed.setIfMatch(wanted.getIfMatch());
    }
    if (timeline.isFormat6() && !former.hasIfMatch() && !matches(resumed.build())) {
      // A condition binds its key even if it fails, and no late copy may meet it afterwards.
      close(resumed.setOutrun(true).build(), Upload.State.ABORTED);
    }
    checkMatch(resumed.build());
    return renew(begun(resumed));
  }

  /** Notes an attempt, which overtakes every removal of its document that was asked for before. */
  private Upload begun(Upload.Builder upload) {
    if (timeline.isGuarded() && !upload.getDocument().equals(Conventions.RESULTS)) {
      upload.setBegunRevision(timeline.nextRevision());
    }
    return upload.build();
  }

  private Upload renew(Upload upload) {
    timeline.cancel(upload.getLeasedUntil(), Timeline.Purpose.UPLOAD_LEASE, upload.getId());
    long end = timeline.now() + upload.getLeaseMillis();
    timeline.schedule(end, Timeline.Purpose.UPLOAD_LEASE, upload.getId());
    return uploads.put(used(upload).setLeasedUntil(end).build(), upload.getId());
  }

  private Upload.Builder used(Upload upload) {
    Upload.Builder next = upload.toBuilder();
    return timeline.isGuarded() ? next.setUsedRevision(timeline.nextRevision()) : next;
  }

  Upload close(Upload upload, Upload.State state) {
    timeline.cancel(upload.getLeasedUntil(), Timeline.Purpose.UPLOAD_LEASE, upload.getId());
    open.delete(upload.getDocument(), upload.getId());
    List<Result.Part> saved = progress(upload.getId());
    saved.forEach(part -> parts.delete(upload.getId(), part.getName()));
    tallies.add(Tallies.Of.PROGRESS_BYTES, upload.getId(), -bytes(saved));
    return uploads.put(closed(upload, state).build(), upload.getId());
  }

  /** The lease is checked here too, because its timer may be queued behind others. */
  private boolean isOpen(Upload upload) {
    return upload.getState() == Upload.State.OPEN && upload.getLeasedUntil() > timeline.now();
  }

  Upload openAttempt(String id, int attempt) {
    Upload upload = existing(id);
    if (!isOpen(upload)) {
      String why =
          upload.hasVersion() || upload.getState() == Upload.State.ORPHANED
              ? "it is " + upload.getState().name().toLowerCase(Locale.ROOT)
              : "its lease ran out, it was aborted, or the document was removed";
      throw Refusals.conflict("UPLOAD_CLOSED", "The upload is closed: " + why + ".");
    }
    if (upload.getAttempt() != attempt) {
      throw Refusals.conflict("UPLOAD_SUPERSEDED", "A later attempt has taken this upload over.");
    }
    return upload;
  }

  /** To be given its version again would tell the uploader that the source is stored. */
  private void checkNotWithdrawn(Version version) {
    if (timeline.isGuarded() && documents.isWithdrawn(version)) {
      String advice =
          timeline.isFormat6()
              ? "Versions that were appended to it still have its content. If there are none, a new ID stores it again."
              : "To store it again, use a new ID.";
      throw Refusals.conflict(
          "UPLOAD_CLOSED",
          "This ID made version %s of '%s', which has been removed. %s"
              .formatted(version.getNumber(), version.getDocument(), advice));
    }
  }

  private boolean matches(Upload upload) {
    return !upload.hasIfMatch()
        || upload.getIfMatch() == documents.latestNumber(upload.getDocument());
  }

  private void checkMatch(Upload upload) {
    if (!matches(upload)) {
      long latest = documents.latestNumber(upload.getDocument());
      throw timeline.isTallied() && upload.getIfMatch() == 0
          ? Refusals.conflict(
              "VERSION_MISMATCH",
              "'%s' exists already, in version %s.".formatted(upload.getDocument(), latest))
          : Refusals.versionMismatch(upload.getDocument(), latest, upload.getIfMatch());
    }
  }

  Upload existing(String id) {
    return get(id).orElseThrow(Uploads::noSuchUpload);
  }

  private static SpinecutException noSuchUpload() {
    return Refusals.notFound("NO_SUCH_UPLOAD", "There is no upload with this ID.");
  }
}
