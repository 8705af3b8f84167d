package io.spinecut.cluster.catalog.state;

import com.google.common.collect.EvictingQueue;
import com.google.protobuf.Empty;
import com.google.protobuf.Int64Value;
import com.google.protobuf.StringValue;
import io.spinecut.cluster.catalog.proto.Command;
import io.spinecut.cluster.catalog.proto.Document;
import io.spinecut.cluster.catalog.proto.DocumentOrBuilder;
import io.spinecut.cluster.catalog.proto.Placement;
import io.spinecut.cluster.catalog.proto.Result;
import io.spinecut.cluster.catalog.proto.SetReview;
import io.spinecut.cluster.catalog.proto.Upload;
import io.spinecut.cluster.catalog.proto.Version;
import io.spinecut.tree.error.SpinecutException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Documents and their versions. A version is the later life of an upload: {@code COMMITTED}, then
 * {@code REMOVED} while a hold remains on it, then {@code DELETED}, unless others share its {@link
 * Segments}. Conversion hands the version on to another upload, and the first then ends in the same
 * way.
 */
final class Documents implements QueryVersions.Source {
  /** The holder of holds that nobody releases. A query's holder has a control character in it. */
  private static final String ANYONE = "anyone";

  /** The same, for a table whose other rows may yet be asked for. */
  static final String ROWS = "rows";

  /** Queries that started before their pin may be reading the files that a conversion retires. */
  private static final long RETIRED_MILLIS = 10_000;

  /** Time for an attempt that still reads a converted version's old files to hold them itself. */
  private static final long HANDOVER_MILLIS = 30_000;

  /** How many removed versions one command, or one timer, lets go of. */
  private static final int SWEPT_AT_ONCE = 64;

  /** It stops sooner once their placements have had this many groups. */
  private static final int SWEPT_GROUPS = 4_096;

  /** A page of versions ends once it has so many. A description may take 64 KiB. */
  private static final int PAGE_BYTES = 1 << 20;

  /** So many fit into one command. */
  private static final int MOST_SEEN_REMOVALS = 2_000;

  private final Timeline timeline;
  private final Tallies tallies;
  private final Placements placementRules;
  private final PlacementRecords placements;
  private final Segments segments;
  private final HeldSets sets;
  private final PastVersions past;
  private final BackedUpVersions backedUp;
  private final Table<Upload> uploads;
  private final Table<Document> documents;

  /** The upload ID of each version, by document and number. Some that are removed may be left. */
  private final Table<StringValue> versions;

  /** The versions that a user removed, as retention's are not, by document and number. */
  private final Table<Empty> withdrawn;

  /** The revision at which a version was last acknowledged again, by document and number. */
  private final Table<Int64Value> reaffirmed;

  /** From format 7: the time of the last restore of the data. */
  private final Table<Int64Value> numberFloor;

  /** When each hold ends, by the ID of an upload or a set, and by holder. */
  private final Table<Int64Value> holds;

  /**
   * Earlier formats store no time of a removal, but their log has it. Voters differ in how much of
   * that they have applied, so these count only once a leader has put them into its raise.
   */
  private final Queue<Command.Removal> seenRemovals = EvictingQueue.create(MOST_SEEN_REMOVALS);

  Documents(
      Store store,
      Timeline timeline,
      Tallies tallies,
      Placements placementRules,
      PlacementRecords placements,
      Table<Upload> uploads) {
    this.timeline = timeline;
    this.tallies = tallies;
    this.placementRules = placementRules;
    this.placements = placements;
    this.uploads = uploads;
    segments = new Segments(store, tallies, placements, uploads);
    backedUp = new BackedUpVersions(store, timeline, segments, placements);
    sets = new HeldSets(store, tallies);
    past = new PastVersions(store, timeline);
    documents = new Table<>(store, "document", Document.parser());
    versions = new Table<>(store, "version", StringValue.parser());
    withdrawn = new Table<>(store, "withdrawn", Empty.parser());
    reaffirmed = new Table<>(store, "reaffirmed", Int64Value.parser());
    numberFloor = new Table<>(store, "number-floor", Int64Value.parser());
    holds = new Table<>(store, "hold", Int64Value.parser());
  }

  List<Document> list(Command list, Result.Builder result) {
    List<Document> page = documents.page(list, result);
    if (ProjectionName.isHidden(result.getNext())) {
      result.clearNext();
    }
    return page.stream()
        .filter(document -> document.hasLatest() && !ProjectionName.isHidden(document.getName()))
        .map(document -> document.toBuilder().setLatest(current(document.getLatest())).build())
        .toList();
  }

  /** The number of the latest version, or 0. */
  long latestNumber(String name) {
    return document(name).getLatest().getNumber();
  }

  boolean isListed(String name, long number) {
    return listed(document(name), number).isPresent();
  }

  private Optional<StringValue> listed(Document document, long number) {
    return document.hasLatest() && number > 0 && number >= document.getFirstNumber()
        ? versions.get(document.getName(), Table.ordered(number))
        : Optional.empty();
  }

  long changedRevision(String name) {
    return document(name).getChangedRevision();
  }

  /** The revision at which a version was last acknowledged to an uploader. */
  long acknowledgedRevision(String name, long number) {
    long committed = resolve(name, number).getCommittedRevision();
    return reaffirmed.get(name, Table.ordered(number)).map(Int64Value::getValue).orElse(committed);
  }

  /** An uploader is told once more that this is stored, which overtakes earlier requests too. */
  void reaffirm(Version version) {
    String[] key = {version.getDocument(), Table.ordered(version.getNumber())};
    if (timeline.isGuarded() && isListed(version.getDocument(), version.getNumber())) {
      Document document = changed(document(version.getDocument())).build();
      documents.put(document, document.getName());
      reaffirmed.put(Int64Value.of(document.getChangedRevision()), key);
    }
  }

  /** Whether it is gone for another reason than that retention has put later ones in its place. */
  boolean isWithdrawn(Version version) {
    Document document = document(version.getDocument());
    return document.getLatest().getNumber() < version.getNumber()
        || version.getNumber() <= document.getRemovedNumber()
        || isRemovedAlone(version);
  }

  List<Version> versions(Command list, Result.Builder result) {
    String name = list.getListVersions();
    Document document = existing(name);
    if (!list.hasAfter()) {
      return numbers(document, Integer.MAX_VALUE).stream().map(it -> resolve(name, it)).toList();
    }
    String removed = Table.ordered(Math.max(0, document.getFirstNumber() - 1));
    String after = list.getAfter().compareTo(removed) > 0 ? list.getAfter() : removed;
    List<Version> page = new ArrayList<>();
    int bytes = 0;
    for (StringValue id : versions.pageAfter(after, result, name)) {
      if (bytes >= PAGE_BYTES && timeline.isFormat8()) {
        result.setNext(Table.ordered(page.getLast().getNumber()));
        break;
      }
      page.add(version(id));
      bytes += page.getLast().getSerializedSize();
    }
    return List.copyOf(page);
  }

  /** The numbers of a document's oldest versions. */
  private List<Long> numbers(DocumentOrBuilder document, int most) {
    return numbers(document.getName(), document.getFirstNumber(), Long.MAX_VALUE, most);
  }

  private List<Long> numbers(String name, long from, long end, int most) {
    List<Long> numbers = new ArrayList<>();
    versions.scanFrom(
        Table.ordered(from),
        (key, _) -> {
          long number = Long.parseLong(key);
          return number < end && numbers.add(number) && numbers.size() < most;
        },
        name);
    return numbers;
  }

  @Override
  public List<String> names(String prefix, Predicate<String> test, int most) {
    return namesEver(prefix, it -> it.hasLatest() && test.test(it.getName()), most);
  }

  /** The same, of removed documents too. */
  List<String> namesEver(String prefix, Predicate<Document> test, int most) {
    List<String> names = new ArrayList<>();
    documents.scanFrom(
        prefix,
        (name, document) -> {
          if (ProjectionName.isHidden(name)) {
            return false;
          }
          if (test.test(document)) {
            names.add(name);
          }
          return name.startsWith(prefix) && names.size() < most;
        });
    return names;
  }

  @Override
  public Version resolve(String name, long number) {
    Document document = existing(name);
    if (number == Conventions.LATEST) {
      return current(document.getLatest());
    }
    return listed(document, number)
        .map(this::version)
        .orElseThrow(() -> Refusals.noSuchVersion(name, number));
  }

  List<Version> resolveAndHold(Command.VersionName first) {
    List<Command.VersionName> names = new ArrayList<>(List.of(first));
    names.addAll(timeline.isTallied() ? first.getMoreList() : List.of());
    String pinned =
        HeldSets.idOf(names.stream().map(Command.VersionName::getPinnedUploadId).toList());
    if (timeline.isFormat6() && first.getForRows()) {
      List<String> read = names.stream().map(Command.VersionName::getUploadId).toList();
      Optional<List<Version>> held = holdForRows(read, first.getHoldMillis());
      if (held.isPresent()) {
        return held.get();
      }
    }
    List<Version> found =
        names.stream().map(holdGoesOn(pinned, ROWS) ? this::findPinned : this::find).toList();
    List<String> held = new ArrayList<>();
    for (int at = 0; at < names.size(); at++) {
      Command.VersionName name = names.get(at);
      String files =
          name.getUploadId().isEmpty() ? found.get(at).getUploadId() : name.getUploadId();
      if (name.getHoldMillis() > 0 && hasFiles(files)) {
        held.add(files);
      }
    }
    holdAll(held, first.getHoldMillis());
    return found;
  }

  /**
   * Keeps from retention the versions whose files a query read, and returns them with the files
   * that they have now. It holds nothing if a user has removed one, or one is gone.
   */
  Optional<List<Version>> holdForRows(List<String> read, long millis) {
    List<Version> now = read.stream().flatMap(id -> stillReadable(id).stream()).toList();
    if (now.size() < read.size()) {
      return Optional.empty();
    }
    holdAll(read, ROWS, millis);
    if (!read.stream().allMatch(this::hasFiles)) {
      holdAll(now.stream().map(Version::getUploadId).toList(), millis);
    }
    return Optional.of(now);
  }

  /** Whoever names the files is reading them, and may finish though the version is removed. */
  private Version find(Command.VersionName name) {
    return timeline.isGuarded() && hasFiles(name.getUploadId())
        ? version(StringValue.of(name.getUploadId()))
        : resolve(name.getDocument(), name.getNumber());
  }

  /** Retention doesn't hide it, but a user's removal does. */
  private Version findPinned(Command.VersionName name) {
    return stillReadable(name.getPinnedUploadId()).orElseGet(() -> find(name));
  }

  private Optional<Version> stillReadable(String uploadId) {
    return uploads
        .get(uploadId)
        .filter(Upload::hasVersion)
        .map(Upload::getVersion)
        .filter(it -> !isWithdrawn(it))
        .flatMap(this::withFiles);
  }

  /** The version with its placement's present revision. */
  Version current(Version version) {
    long revision = placements.revision(version.getUploadId());
    return version.toBuilder().setPlacementRevision(revision).build();
  }

  /** Whether no conversion of it can switch any more. That is final. */
  boolean isPastConversion(Upload upload) {
    return upload.getState() == Upload.State.DELETED
        || (upload.getState() == Upload.State.SHARED && !isInUse(upload));
  }

  List<String> sharedBy(String uploadId) {
    return segments.namedBy(uploadId);
  }

  void checkAppend(String name, Command.Commit commit) {
    segments.check(commit, document(name).getLatest());
    if (timeline.isFormat6()) {
      commit
          .getSharedList()
          .forEach(id -> placementRules.checkDurable(placementRules.existing(id)));
    }
  }

  /** What a restored catalog kept for earlier backups may be gone, and no user could remove it. */
  void releaseBackedUp() {
    documents.values().forEach(document -> backedUp.releaseAll(document.getName()));
  }

  BackedUpVersions backups() {
    return backedUp;
  }

  PastVersions past() {
    return past;
  }

  /** Makes an upload the next version of its document. */
  Version add(Upload upload, Command.Commit commit) {
    Version.Builder version =
        Version.newBuilder()
            .setNumber(nextNumber(upload.getDocument()))
            .setUser(upload.getUser())
            .setCommittedAt(timeline.wallMillis());
    if (timeline.isFormat8() && commit.getJoinedCount() > 1) {
      version.setAppends(commit.getJoinedCount()).setLastSharedNumber(version.getNumber());
    } else if (!commit.getBase().isEmpty()) {
      version.setLastSharedNumber(document(upload.getDocument()).getLatest().getLastSharedNumber());
    }
    return add(upload, commit, version);
  }

  /**
   * A writer who removes the version that its append was given expects to undo only that append. An
   * earlier version may go, since the latest has its appends or has replaced them.
   */
  void checkSharedAppendsStay(String name, long number) {
    Document document = document(name);
    Version latest = document.getLatest();
    long shared = latest.getLastSharedNumber();
    if (number == latest.getNumber()
        && shared > 0
        && numbers(name, Math.max(shared, document.getFirstNumber()), number, 1).isEmpty()) {
      throw Refusals.conflict(
          "SHARED_VERSION",
          "Version %s of '%s' has the last copy of %s, which may be other writers'. To remove them all, add --force (force=true). An update can delete single rows."
              .formatted(
                  number,
                  name,
                  shared == number
                      ? "the " + latest.getAppends() + " appends that share it"
                      : "the appends that shared version " + shared));
    }
  }

  long nextNumber(String name) {
    // Numbers given after a backup are unknown to its restore, which therefore starts far above.
    // A document can get more than a version a second, but not one a millisecond.
    long floor = timeline.isGuarded() ? timeline.epoch() : timeline.epoch() / 1000;
    floor = Math.max(floor, numberFloor.get().map(Int64Value::getValue).orElse(0L));
    return Math.max(document(name).getLastNumber(), floor) + 1;
  }

  /** Every version that gets the next number from now on gets a higher one than this. */
  void numberAbove(long floor) {
    if (floor > numberFloor.get().map(Int64Value::getValue).orElse(0L)) {
      numberFloor.put(Int64Value.of(floor));
    }
  }

  /** Stores a segment that is no version. A version must name it in the same command. */
  void addOutlived(Upload upload, Command.Commit commit, Version.Builder original) {
    original
        .setDocument(upload.getDocument())
        .setUploadId(upload.getId())
        .setInfo(commit.getInfo());
    placements.put(commit.getPlacement().toBuilder().setOutlivedVersion(true).build());
    uploads.put(
        upload.toBuilder().setState(Upload.State.SHARED).setVersion(original).build(),
        upload.getId());
  }

  /** Stores a version of a document that has none. Nothing finds it until it is published. */
  void stage(Upload upload, Command.Commit commit, Version.Builder original) {
    original
        .setDocument(upload.getDocument())
        .setUploadId(upload.getId())
        .setInfo(commit.getInfo())
        .setCommittedRevision(timeline.nextRevision());
    placements.put(commit.getPlacement());
    segments.add(upload.getId(), commit.getSharedList());
    uploads.put(upload.toBuilder().setVersion(original).build(), upload.getId());
    versions.put(
        StringValue.of(upload.getId()), upload.getDocument(), Table.ordered(original.getNumber()));
  }

  void publishStaged(String name, long lastNumber, int count) {
    trim(changed(document(name)).setLastNumber(lastNumber).setVersionCount(count));
  }

  void unstageLast(String name) {
    var _ = unlist(version(versions.last(name).orElseThrow()));
  }

  /** The document's next version gets a higher number than this. */
  void skipNumbers(String name, long number) {
    Document document = document(name);
    save(document.toBuilder().setLastNumber(Math.max(number, document.getLastNumber())).build());
  }

  void checkKept(List<String> uploadIds) {
    segments.checkKept(uploadIds);
  }

  /** Notes a retention from a backup, which removes nothing until it is set again. */
  void suspendRetention(String name, int keepVersions) {
    save(
        document(name).toBuilder()
            .setKeepVersions(keepVersions)
            .setRetentionSuspended(keepVersions > 0)
            .build());
  }

  /** Makes an upload the latest version, with the number, user and time of {@code original}. */
  Version add(Upload upload, Command.Commit commit, Version.Builder original) {
    Document.Builder document = changed(document(upload.getDocument()));
    if (timeline.isGuarded() && !document.hasLatest()) {
      // A retention ends with its document, however the last version went.
      withRetention(document, 0).setRemovedNumber(document.getLastNumber());
    }
    long number = original.getNumber();
    Version version =
        original
            .setDocument(upload.getDocument())
            .setUploadId(upload.getId())
            .setInfo(commit.getInfo())
            .setCommittedRevision(document.getChangedRevision())
            .build();
    placements.put(commit.getPlacement());
    segments.add(upload.getId(), commit.getSharedList());
    if (commit.getBase().isEmpty()) {
      backedUp.releaseAll(upload.getDocument());
    } else {
      backedUp.noteAppendTo(document.getLatest());
    }
    uploads.put(
        upload.toBuilder().setState(Upload.State.COMMITTED).setVersion(version).build(),
        upload.getId());
    versions.put(StringValue.of(upload.getId()), upload.getDocument(), Table.ordered(number));
    trim(document.setLastNumber(number).setVersionCount(document.getVersionCount() + 1));
    return current(version);
  }

  /** Whether the latest version's files or manifest come in part from earlier versions. */
  boolean isLatestAppended(String name) {
    return document(name).hasLatest() && isAppended(document(name).getLatest().getUploadId());
  }

  /** The same for any upload that has files. */
  boolean isAppended(String uploadId) {
    return placements.get(uploadId).orElseThrow().getAppended() || !sharedBy(uploadId).isEmpty();
  }

  /** Removes the earlier versions as a user would, with what is kept of them for backups. */
  void keepOnlyLatest(String name) {
    backedUp.releaseAll(name);
    noteRetirement();
    Document.Builder document = changed(document(name));
    if (document.hasLatest()) {
      long latest = document.getLatest().getNumber();
      sweep(document, latest);
      trim(document.setVersionCount(1).setRemovedNumber(latest - 1));
    }
  }

  /** Whether timers have yet to release some of what has been removed. */
  boolean isLettingGo(String name) {
    return document(name).getSweptNumber() < document(name).getFirstNumber()
        || backedUp.isFreeing();
  }

  /** For a removed version. Its readers then find its files gone. */
  void deleteThoughHeld(Upload removed) {
    segments.release(removed);
  }

  Version convert(Command.Convert request) {
    String id = convertedId(request);
    Optional<Upload> done = uploads.get(id);
    if (done.isPresent()) {
      return current(done.get().getVersion());
    }
    if (Conventions.isPurged(id) && !timeline.isFormat8()) {
      checkPurgeRewrite(request);
    }
    Upload old =
        Conventions.isPurged(id) && timeline.isFormat8()
            ? rewritten(request)
            : uploads
                .get(request.getUploadId())
                .filter(this::isInUse)
                .orElseThrow(Documents::removed);
    if (!request.hasPlacement()) {
      Placement placement = placements.get(old.getId()).orElseThrow();
      placements.put(
          placement.toBuilder().setConvertedChunks(request.getConvertedChunks()).build());
      return current(old.getVersion());
    }
    checkCopies(old.getVersion(), request.getPlacement());
    segments.checkKept(request.getSharedList());
    Version version =
        old.getVersion().toBuilder().setUploadId(id).setInfo(request.getInfo()).build();
    boolean outlived = old.getState() == Upload.State.SHARED;
    placements.put(
        request.getPlacement().toBuilder().setUploadId(id).setOutlivedVersion(outlived).build());
    uploads.put(old.toBuilder().setId(id).setVersion(version).build(), id);
    if (!placements.get(old.getId()).orElseThrow().getAppended()) {
      segments.succeed(old.getId(), id);
    }
    if (outlived) {
      return current(version);
    }
    segments.add(id, request.getSharedList());
    if (!isInUse(old)) {
      // Retention has removed the version, but the purge's next rewrite shares its new chunks.
      hold(id, ANYONE, HANDOVER_MILLIS);
      deleteUnlessHeld(uploads.get(id).orElseThrow());
      return current(version);
    }
    versions.put(StringValue.of(id), version.getDocument(), Table.ordered(version.getNumber()));
    trim(document(version.getDocument()).toBuilder());
    noteRetirement();
    hold(old.getId(), ANYONE, RETIRED_MILLIS);
    deleteUnlessHeld(old);
    return current(version);
  }

  private void checkCopies(Version version, Placement converted) {
    if (timeline.isFormat6() && version.getNumber() <= timeline.epoch()) {
      placementRules.checkFound(converted);
      return;
    }
    placementRules.checkDurable(converted);
    if (timeline.isFormat6()) {
      placementRules.checkNoneDrains(converted);
    }
  }

  static boolean isPurgeRewrite(Command.Convert request) {
    return Conventions.rewrites(request.getUploadId())
        .contains(request.getPlacement().getUploadId());
  }

  /**
   * From format 8: the upload whose place a purge's rewrite takes. Appends may have come since it
   * was read, and so may a compaction, which leaves the same content.
   */
  private Upload rewritten(Command.Convert request) {
    Upload read =
        uploads
            .get(request.getUploadId())
            .filter(it -> it.hasVersion() && !isWithdrawn(it.getVersion()))
            .orElseThrow(Documents::removed);
    Upload now =
        listed(document(read.getDocument()), read.getVersion().getNumber())
            .flatMap(id -> uploads.get(id.getValue()))
            .orElse(read);
    String whole = Conventions.purged(read.getId());
    if (!hasFiles(now.getId())
        || !Conventions.purged(now.getId()).equals(whole)
        || now.getId().equals(whole)) {
      throw removed();
    }
    Placement files = request.getPlacement();
    boolean isWhole = files.getUploadId().equals(whole);
    if (!isAppended(now.getId())
        || files.getAppended() == isWhole
        || (isWhole && request.getSharedCount() > 0)) {
      throw badRewrite();
    }
    return now;
  }

  /** After a restore, a rewrite is found again whatever has been stored since. */
  private void checkPurgeRewrite(Command.Convert request) {
    Version old =
        uploads.get(request.getUploadId()).map(Upload::getVersion).orElseThrow(Documents::removed);
    if (old.getNumber() > timeline.epoch()) {
      segments.checkBase(request.getUploadId(), document(old.getDocument()).getLatest());
    }
    if (request.getSharedCount() > 0
        || request.getPlacement().getAppended()
        || !placements.get(request.getUploadId()).orElseThrow(Documents::removed).getAppended()) {
      throw badRewrite();
    }
  }

  private static SpinecutException badRewrite() {
    return SpinecutException.invalid(
        "BAD_PLACEMENT", "A purge's rewrite replaces appended files, and shares none.");
  }

  private static SpinecutException removed() {
    return Refusals.notFound("NO_SUCH_VERSION", "The version is removed.");
  }

  private String convertedId(Command.Convert request) {
    Placement placement = request.getPlacement();
    int newest = timeline.isFormat7() ? Conventions.CONVERTED_FORMAT : Conventions.SHARING_FORMAT;
    if (timeline.isFormat7() && isPurgeRewrite(request)) {
      return placement.getUploadId();
    }
    return timeline.isFormat6()
            && Conventions.compactions(request.getUploadId()).contains(placement.getUploadId())
        ? placement.getUploadId()
        : Conventions.converted(
            request.getUploadId(), Math.min(newest, placement.getChunkFormat()));
  }

  /** Whether its version is listed, or others name its chunks and could name converted ones. */
  private boolean isInUse(Upload upload) {
    return switch (upload.getState()) {
      case COMMITTED -> isListed(upload.getDocument(), upload.getVersion().getNumber());
      case SHARED -> !placements.get(upload.getId()).orElseThrow().getAppended();
      default -> false;
    };
  }

  /**
   * The version with its converted files if it has any, or else with those that it had. After a
   * restore the old ones may be gone, whatever their upload's state says.
   */
  Optional<Version> withFiles(Version version) {
    String own = version.getUploadId();
    List<String> oldestFirst =
        new ArrayList<>(
            List.of(
                own,
                own + Conventions.FORMERLY_CONVERTED,
                Conventions.converted(own, Conventions.SHARING_FORMAT)));
    oldestFirst.addAll(Conventions.beforePurged(own));
    oldestFirst.add(Conventions.converted(own));
    oldestFirst.add(Conventions.purged(own));
    return (timeline.isGuarded() ? oldestFirst.reversed() : oldestFirst)
        .stream().filter(this::hasFiles).findFirst().map(id -> version(StringValue.of(id)));
  }

  /** Ends a hold on files that their holder has left for converted ones. */
  void handOver(String uploadId, String holder) {
    if (holds.get(uploadId, holder).isPresent()) {
      hold(uploadId, ANYONE, HANDOVER_MILLIS);
      release(uploadId, holder);
    }
  }

  /** Removes every version, and the retention setting with them. */
  List<Version> removeAll(String name) {
    Document document = document(name);
    List<Version> removed =
        numbers(document, Integer.MAX_VALUE).stream()
            .map(number ->
                timeline.isGuarded()
                    ? Version.newBuilder().setNumber(number).build()
                    : resolve(name, number))
            .toList();
    if (timeline.isTallied()) {
      document = document.toBuilder().setFirstNumber(document.getLastNumber() + 1).build();
    } else {
      versions.values(name).stream().map(this::version).toList().forEach(this::withdraw);
    }
    noteRetirement();
    trim(withRetention(changed(document), 0).clearVersionCount());
    return removed;
  }

  Version remove(String name, long number) {
    Version version = resolve(name, number);
    if (!timeline.isFormat6()) {
      seenRemovals.add(
          Command.Removal.newBuilder()
              .setDocument(name)
              .setNumber(number)
              .setRevision(timeline.revision())
              .setWallMillis(timeline.wallMillis())
              .build());
    }
    withdraw(version);
    noteRetirement();
    backedUp.release(name, number);
    Document document = document(name);
    trim(document.toBuilder().setVersionCount(document.getVersionCount() - 1));
    return version;
  }

  void setRetention(Command.Retention retention) {
    if (retention.getKeepVersions() < 0) {
      throw SpinecutException.invalid("BAD_RETENTION", "Keep 1 or more versions, or 0 for all.");
    }
    Document.Builder document = changed(existing(retention.getDocument()));
    if (timeline.isFormat7()) {
      document.setRetainedNumber(document.getLastNumber());
    }
    trim(withRetention(document, retention.getKeepVersions()));
    if (retention.getKeepVersions() > 0) {
      backedUp.makeRoom(retention.getDocument());
    }
  }

  /** Whether it would keep fewer versions than one that was set since the latest was stored. */
  boolean undercutsNewRetention(Command.Retention retention) {
    Document document = document(retention.getDocument());
    int kept = document.getRetentionSuspended() ? 0 : document.getKeepVersions();
    return document.hasLatest()
        && document.getRetainedNumber() >= document.getLatest().getNumber()
        && retention.getKeepVersions() > 0
        && (kept == 0 || retention.getKeepVersions() < kept);
  }

  private static Document.Builder withRetention(Document.Builder document, int keepVersions) {
    return document.setKeepVersions(keepVersions).clearRetentionSuspended();
  }

  /** After a restore, any retention may be one that was lifted since the backup. */
  void suspendRetentions() {
    documents.values().stream()
        .filter(document -> document.getKeepVersions() > 0)
        .forEach(document -> save(document.toBuilder().setRetentionSuspended(true).build()));
  }

  void markCompacted() {
    segments.markCompacted();
  }

  void beginTallies() {
    tallies.addAll(Tallies.Of.HOLDS, holds.sums(_ -> 1));
  }

  List<Command.Removal> seenRemovals() {
    return List.copyOf(seenRemovals);
  }

  void beginPastVersions(Command raise) {
    seenRemovals.clear();
    var earlier =
        new EarlierVersions(
            timeline.wallMillis(),
            uploads,
            placements,
            this::isRemovedAlone,
            raise.getRemovalsList());
    past.begin(earlier);
    for (String name : namesEver("", _ -> true, Integer.MAX_VALUE)) {
      past.note(name, latestNumber(name));
    }
    if (timeline.epoch() != 0) {
      long known = Math.max(raise.getRestoredFrom(), earlier.lastCommitBefore(timeline.epoch()));
      past.noteLost(known, timeline.epoch());
    }
  }

  /** Whether a user has removed it by its number. */
  private boolean isRemovedAlone(Version version) {
    return withdrawn.get(version.getDocument(), Table.ordered(version.getNumber())).isPresent();
  }

  /** Takes over a version that is held for the backup from before the upgrade. */
  void keepForBackup(Version version) {
    if (!isWithdrawn(version) && !isReplaced(version)) {
      backedUp.noteHeld(version);
      if (!isListed(version.getDocument(), version.getNumber())) {
        backedUp.takeOver(version);
      }
    }
  }

  /** Whether the latest version is a later one, which was ingested anew. */
  private boolean isReplaced(Version version) {
    Version latest = document(version.getDocument()).getLatest();
    return latest.getNumber() > version.getNumber()
        && !placements.get(latest.getUploadId()).orElseThrow().getAppended();
  }

  private boolean hasFiles(String uploadId) {
    Upload.State state = uploads.get(uploadId).map(Upload::getState).orElse(Upload.State.UNKNOWN);
    return state == Upload.State.COMMITTED || state == Upload.State.REMOVED;
  }

  private void noteRetirement() {
    if (timeline.isFormat6()) {
      sets.noteRetirement();
    }
  }

  /** What has become of versions that are held as one, or nothing if they no longer are. */
  Optional<SetReview> review(QueryVersions held) {
    List<Version> all = held.all();
    Supplier<SetReview.Builder> look =
        () ->
            SetReview.newBuilder()
                .setWithdrawn(all.stream().anyMatch(this::isWithdrawn))
                .setConverted(all.stream().anyMatch(this::hasOtherFiles));
    return Optional.of(held.uploadIds())
        .filter(ids -> sets.isHeld(HeldSets.idOf(ids)))
        .map(ids -> sets.review(ids, look));
  }

  private boolean hasOtherFiles(Version version) {
    return withFiles(version)
        .filter(it -> it.getUploadId().equals(version.getUploadId()))
        .isEmpty();
  }

  long membersVisited() {
    return sets.membersVisited();
  }

  /** Keeps the files of uploads for at least this long. */
  void holdAll(List<String> uploadIds, long millis) {
    holdAll(uploadIds, ANYONE, millis);
  }

  /** From format 6 that is one hold, under {@link HeldSets#idOf}. */
  void holdAll(List<String> uploadIds, String holder, long millis) {
    if (timeline.isFormat6() && !uploadIds.isEmpty()) {
      hold(sets.open(uploadIds), holder, millis);
    } else {
      uploadIds.forEach(id -> hold(id, holder, millis));
    }
  }

  boolean holdGoesOn(String uploadId, String holder) {
    return holds.get(uploadId, holder).filter(end -> end.getValue() > timeline.now()).isPresent();
  }

  /** Keeps an upload's files for at least this long, or until the holder releases them. */
  void hold(String uploadId, String holder, long millis) {
    long end = timeline.now() + millis;
    Optional<Int64Value> former = holds.get(uploadId, holder);
    if (former.isEmpty() || former.get().getValue() < end) {
      former.ifPresent(
          old -> timeline.cancel(old.getValue(), Timeline.Purpose.HOLD, uploadId, holder));
      holds.put(Int64Value.of(end), uploadId, holder);
      tallies.add(Tallies.Of.HOLDS, uploadId, former.isEmpty() ? 1 : 0);
      timeline.schedule(end, Timeline.Purpose.HOLD, uploadId, holder);
    }
  }

  void release(String uploadId, String holder) {
    holds
        .get(uploadId, holder)
        .ifPresent(end -> {
          timeline.cancel(end.getValue(), Timeline.Purpose.HOLD, uploadId, holder);
          holds.delete(uploadId, holder);
          tallies.add(Tallies.Of.HOLDS, uploadId, -1);
          for (String id : sets.released(uploadId)) {
            Upload upload = uploads.get(id).orElseThrow();
            if (upload.getState() == Upload.State.REMOVED) {
              deleteUnlessHeld(upload);
            }
          }
        });
  }

  /** Applies retention to a document whose count of versions is right, and saves it. */
  private void trim(Document.Builder document) {
    int keep = document.getRetentionSuspended() ? 0 : document.getKeepVersions();
    int surplus = document.getVersionCount() - keep;
    long first = document.getFirstNumber();
    if (keep > 0 && surplus > 0) {
      first = numbers(document, surplus).getLast() + 1;
      document.setVersionCount(keep);
    }
    sweep(document, first);
    document.clearLatest();
    if (document.getVersionCount() > 0) {
      document.setLatest(version(versions.last(document.getName()).orElseThrow()));
    } else {
      backedUp.releaseAll(document.getName());
    }
    save(document.build());
  }

  /** Goes on with what a removal or a retention has left. */
  void sweep(String name) {
    Document.Builder document = document(name).toBuilder();
    sweep(document, document.getFirstNumber());
    save(document.build());
    backedUp.makeRoom(name);
  }

  /** Removes the versions below a number at once, and lets go of their files a few at a time. */
  private void sweep(Document.Builder document, long first) {
    if (document.getSweptNumber() >= first) {
      return;
    }
    String name = document.getName();
    int most = timeline.isTallied() ? SWEPT_AT_ONCE : Integer.MAX_VALUE;
    List<Long> numbers = numbers(name, document.getSweptNumber(), first, most);
    int swept = 0;
    for (int groups = 0; swept < numbers.size() && groups < SWEPT_GROUPS; swept++) {
      groups +=
          unlist(version(versions.get(name, Table.ordered(numbers.get(swept))).orElseThrow()));
    }
    if (swept == most || swept < numbers.size()) {
      document.setFirstNumber(first).setSweptNumber(numbers.get(swept - 1) + 1);
      timeline.schedule(timeline.now(), Timeline.Purpose.SWEEP, name);
    } else if (timeline.isTallied()) {
      document.setFirstNumber(first).setSweptNumber(first);
    }
  }

  private void save(Document document) {
    long latest = document.getLatest().getNumber();
    if (timeline.isFormat6() && latest != latestNumber(document.getName())) {
      past.note(document.getName(), latest);
    }
    long change = suspensions(document) - suspensions(document(document.getName()));
    tallies.add(Tallies.Of.SUSPENDED_RETENTIONS, Tallies.ALL, change);
    documents.put(document, document.getName());
  }

  private static long suspensions(Document document) {
    return document.getRetentionSuspended() && document.hasLatest() ? 1 : 0;
  }

  /** Notes a change that overtakes every request made before it. */
  private Document.Builder changed(Document document) {
    Document.Builder next = document.toBuilder();
    return timeline.isGuarded() ? next.setChangedRevision(timeline.nextRevision()) : next;
  }

  private void withdraw(Version version) {
    if (timeline.isGuarded()) {
      noteWithdrawn(version);
    }
    unlist(version);
  }

  void noteWithdrawn(Version version) {
    withdrawn.put(
        Empty.getDefaultInstance(), version.getDocument(), Table.ordered(version.getNumber()));
  }

  /** Returns how many groups went with it. */
  private int unlist(Version version) {
    backedUp.takeOver(version);
    versions.delete(version.getDocument(), Table.ordered(version.getNumber()));
    reaffirmed.delete(version.getDocument(), Table.ordered(version.getNumber()));
    return deleteUnlessHeld(uploads.get(version.getUploadId()).orElseThrow());
  }

  private int deleteUnlessHeld(Upload upload) {
    String id = upload.getId();
    boolean held = tallies.get(Tallies.Of.HOLDS, id, () -> holds.first(1, id).size()) > 0;
    if (!held) {
      return segments.release(upload);
    }
    uploads.put(upload.toBuilder().setState(Upload.State.REMOVED).build(), id);
    return 0;
  }

  private Version version(StringValue uploadId) {
    return current(uploads.get(uploadId.getValue()).orElseThrow().getVersion());
  }

  Document document(String name) {
    return documents.get(name).orElseGet(() -> Document.newBuilder().setName(name).build());
  }

  private Document existing(String name) {
    return documents
        .get(name)
        .filter(Document::hasLatest)
        .orElseThrow(() -> Refusals.noSuchDocument(name));
  }
}
