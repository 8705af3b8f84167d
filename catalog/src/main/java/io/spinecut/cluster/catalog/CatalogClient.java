package io.spinecut.cluster.catalog;

import com.google.protobuf.ByteString;
import io.spinecut.cluster.catalog.proto.BackupJobReply;
import io.spinecut.cluster.catalog.proto.Changes;
import io.spinecut.cluster.catalog.proto.Command;
import io.spinecut.cluster.catalog.proto.Document;
import io.spinecut.cluster.catalog.proto.Group;
import io.spinecut.cluster.catalog.proto.GroupChange;
import io.spinecut.cluster.catalog.proto.Member;
import io.spinecut.cluster.catalog.proto.OnBackupJob;
import io.spinecut.cluster.catalog.proto.Placement;
import io.spinecut.cluster.catalog.proto.Precondition;
import io.spinecut.cluster.catalog.proto.ProjectionEntry;
import io.spinecut.cluster.catalog.proto.Proposal;
import io.spinecut.cluster.catalog.proto.Purge;
import io.spinecut.cluster.catalog.proto.QueryEntry;
import io.spinecut.cluster.catalog.proto.Result;
import io.spinecut.cluster.catalog.proto.Token;
import io.spinecut.cluster.catalog.proto.Upload;
import io.spinecut.cluster.catalog.proto.UsedKey;
import io.spinecut.cluster.catalog.proto.Version;
import io.spinecut.cluster.catalog.proto.WorkerList;
import io.spinecut.cluster.catalog.state.CatalogState;
import io.spinecut.cluster.catalog.state.Conventions;
import io.spinecut.cluster.catalog.state.Limits;
import io.spinecut.cluster.catalog.state.ProjectionName;
import io.spinecut.cluster.catalog.state.QueryVersions;
import io.spinecut.cluster.catalog.state.Refusals;
import io.spinecut.cluster.catalog.state.TokenTable;
import io.spinecut.cluster.catalog.state.UploadIds;
import io.spinecut.cluster.security.Tokens;
import io.spinecut.tree.error.SpinecutException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Turns each call of {@link Catalog} into a command, and its result back into a value. */
final class CatalogClient implements Catalog {
  private static final int IDS_PER_COMMAND = 4_096;

  /** Carries a command to the state machine, perhaps more than once, and brings a result back. */
  interface Transport extends AutoCloseable {
    Result send(Command command);

    @Override
    default void close() {}
  }

  private static final Command.None NONE = Command.None.getDefaultInstance();

  private final Transport transport;
  private final RandomGenerator random;
  private final @Nullable Precondition precondition;
  private final ReaderCalls readers = new ReaderCalls(this::send, this::newId);

  CatalogClient(Transport transport, RandomGenerator random) {
    this(transport, random, null);
  }

  private CatalogClient(
      Transport transport, RandomGenerator random, @Nullable Precondition precondition) {
    this.transport = transport;
    this.random = random;
    this.precondition = precondition;
  }

  @Override
  public Catalog under(Precondition precondition) {
    return new CatalogClient(transport, random, precondition);
  }

  @Override
  public Member register(Member member) {
    var ofThisRelease = member.toBuilder().setCatalogFormat(CatalogState.FORMAT);
    return send(once().setRegister(ofThisRelease)).getMembers(0);
  }

  @Override
  public Member setMemberState(String id, long diskId, Member.State state) {
    var change = Command.SetMemberState.newBuilder().setId(id).setDiskId(diskId).setState(state);
    return send(once().setSetMemberState(change.setObserved(true))).getMembers(0);
  }

  @Override
  public Member undoDrain(String id, long diskId) {
    var change = Command.SetMemberState.newBuilder().setId(id).setDiskId(diskId);
    return send(once().setSetMemberState(change.setState(Member.State.ACTIVE))).getMembers(0);
  }

  @Override
  public Member drainLostDisk(String id, long diskId) {
    var change = Command.SetMemberState.newBuilder().setId(id).setDiskId(diskId).setDiskLost(true);
    return send(once().setSetMemberState(change.setState(Member.State.DRAINING))).getMembers(0);
  }

  @Override
  public void removeMember(String id) {
    send(once().setRemoveMember(id));
  }

  @Override
  public List<Member> members() {
    return list(command().setListMembers(NONE), Result::getMembersList);
  }

  @Override
  public WorkerList recall(WorkerList earlier) {
    return send(command().setRecall(earlier)).getWorkerList();
  }

  @Override
  public boolean acquireLease(String name, String holder, Duration duration) {
    var lease =
        Command.Lease.newBuilder().setName(name).setHolder(holder).setMillis(duration.toMillis());
    return send(command().setAcquireLease(lease)).getGranted();
  }

  @Override
  public Upload beginUpload(
      String user,
      String document,
      String key,
      OptionalLong ifMatch,
      ByteString source,
      Duration lease) {
    var upload =
        Upload.newBuilder()
            .setId(UploadIds.of(document, newId()))
            .setUser(user)
            .setDocument(document)
            .setSource(source)
            .setLeaseMillis(lease.toMillis());
    ifMatch.ifPresent(upload::setIfMatch);
    var begin = Command.BeginUpload.newBuilder().setUpload(upload).setKey(key);
    return send(once().setBeginUpload(begin)).getUpload();
  }

  @Override
  public Upload beginResult(String uploadId, String user, Reads reads, Duration lease) {
    return beginResult(
        Upload.newBuilder()
            .setId(uploadId)
            .setUser(user)
            .addAllUploadsRead(reads.uploads())
            .addAllDocumentsRead(reads.documents())
            .setQueryOrder(reads.queryOrder())
            .setLeaseMillis(lease.toMillis()));
  }

  /** An upload's record outlasts its lease, in every format. */
  @Override
  public ByteString noteOnce(String id, String user, ByteString note) {
    return beginResult(Upload.newBuilder().setId(id).setUser(user).setSource(note)).getSource();
  }

  private Upload beginResult(Upload.Builder upload) {
    upload.setDocument(Conventions.RESULTS);
    return send(command().setBeginUpload(Command.BeginUpload.newBuilder().setUpload(upload)))
        .getUpload();
  }

  @Override
  public Upload renewUpload(String uploadId, int attempt) {
    return send(command().setSaveProgress(attempt(uploadId, attempt))).getUpload();
  }

  @Override
  public Upload noteReads(String uploadId, int attempt, List<Version> versions) {
    var note = attempt(uploadId, attempt).addAllUploadsRead(Reads.of(versions).uploads());
    return send(command().setSaveProgress(note)).getUpload();
  }

  @Override
  public Upload saveProgress(String uploadId, int attempt, String part, ByteString record) {
    var progress = attempt(uploadId, attempt).setPart(part).setRecord(record);
    return send(once().setSaveProgress(progress)).getUpload();
  }

  @Override
  public Map<String, ByteString> progress(String uploadId) {
    Map<String, ByteString> parts = new LinkedHashMap<>();
    for (Result.Part part : send(command().setGetProgress(uploadId)).getPartsList()) {
      parts.put(part.getName(), part.getRecord());
    }
    return parts;
  }

  @Override
  public Version commit(
      String uploadId, int attempt, Placement placement, ByteString info, Sharing sharing) {
    var commit =
        Command.Commit.newBuilder()
            .setAttempt(attempt)
            .setPlacement(placement.toBuilder().setUploadId(uploadId))
            .setInfo(info)
            .setBase(sharing.base())
            .addAllShared(sharing.segments())
            .addAllJoined(sharing.joined());
    return send(once().setCommit(commit)).getVersions(0);
  }

  @Override
  public List<Version> restore(Command.Restore restore) {
    return send(command().setRestore(restore)).getVersionsList();
  }

  @Override
  public BackupJobReply onBackupJob(OnBackupJob step) {
    boolean isOnce = step.hasBegin() || step.hasAnnounce() || step.hasRefuse() || step.hasFinish();
    return send((isOnce ? once() : command()).setOnBackupJob(step)).getBackupJob();
  }

  @Override
  public void forEachPageOfVersions(String document, Consumer<List<Version>> visitor) {
    String after = "";
    do {
      Result page = send(command().setListVersions(document).setAfter(after));
      visitor.accept(page.getVersionsList());
      after = page.getNext();
    } while (!after.isEmpty());
  }

  @Override
  public void forEachUsedKey(Consumer<UsedKey> visitor) {
    ByteString after = ByteString.EMPTY;
    do {
      Result page = send(command().setListKeys(after));
      page.getKeysList().forEach(visitor);
      after = page.getNextBytes();
    } while (!after.isEmpty());
  }

  @Override
  public List<String> sharedBy(String uploadId) {
    return send(command().setGetUpload(uploadId)).getUploadIdsList();
  }

  @Override
  public Upload abortUpload(String uploadId, int attempt, ByteString reason, ByteString redacted) {
    var abort = attempt(uploadId, attempt).setRecord(reason).setRedacted(redacted);
    return send(command().setAbortUpload(abort)).getUpload();
  }

  @Override
  public boolean endResults(String subject, List<String> uploadIds) {
    var ids = Command.UploadIds.newBuilder().addAllIds(uploadIds);
    // A repeat finds other uploads, so it is known by its subject.
    var named = command().setEndResults(Command.UploadIds.newBuilder().addIds(subject));
    try {
      return send(once().setEndResults(ids), named).getGranted();
    } catch (SpinecutException e) {
      if (!e.code().equals("OLDER_VOTERS") && !e.code().equals("UNKNOWN_COMMAND")) {
        throw e;
      }
    }
    uploadIds.forEach(id -> abortUpload(id, 1, ByteString.EMPTY));
    return true;
  }

  @Override
  public Optional<Upload> upload(String uploadId) {
    return showUpload(uploadId, "");
  }

  @Override
  public Optional<Upload> uploadOfKey(String user, String document, String key) {
    var owner = Upload.newBuilder().setUser(user).setDocument(document);
    var ofKey = Command.BeginUpload.newBuilder().setUpload(owner).setKey(key);
    Result result = send(command().setGetUpload("").setOfKey(ofKey));
    return result.hasUpload() ? Optional.of(result.getUpload()) : Optional.empty();
  }

  @Override
  public Optional<Upload> showUpload(String uploadId, String user) {
    Result result = send(command().setGetUpload(uploadId).setShownTo(user));
    return Optional.of(result).filter(Result::hasUpload).map(Result::getUpload);
  }

  @Override
  public Version convert(
      String uploadId, Placement placement, ByteString info, List<String> shared) {
    var convert =
        Command.Convert.newBuilder()
            .setUploadId(uploadId)
            .setPlacement(placement)
            .setInfo(info)
            .addAllShared(shared);
    return send(command().setConvert(convert)).getVersions(0);
  }

  @Override
  public void noteConversion(String uploadId, int chunks) {
    var note = Command.Convert.newBuilder().setUploadId(uploadId).setConvertedChunks(chunks);
    send(command().setConvert(note));
  }

  @Override
  public List<Upload.State> uploadStates(List<String> uploadIds) {
    List<Upload.State> states = new ArrayList<>();
    do {
      int end = Math.min(uploadIds.size(), states.size() + IDS_PER_COMMAND);
      var ids = Command.UploadIds.newBuilder().addAllIds(uploadIds.subList(states.size(), end));
      states.addAll(send(command().setGetUploadStates(ids)).getUploadStatesList());
    } while (states.size() < uploadIds.size());
    return states;
  }

  @Override
  public List<String> uploadsWithFiles() {
    var ids = Command.UploadIds.newBuilder().setListThoseWithFiles(true);
    return list(command().setGetUploadStates(ids), Result::getUploadIdsList);
  }

  @Override
  public Optional<Placement> placement(String uploadId) {
    Result result = send(command().setGetPlacement(uploadId));
    return Optional.of(result).filter(Result::hasPlacement).map(Result::getPlacement);
  }

  @Override
  public List<Group> changePlacement(String uploadId, List<GroupChange> changes) {
    var change = Command.ChangePlacement.newBuilder().setUploadId(uploadId).addAllChanges(changes);
    Result result = send(once().setChangePlacement(change));
    return result.hasPlacement()
        ? changes.stream().map(each -> result.getPlacement().getGroups(each.getGroup())).toList()
        : result.getGroupsList();
  }

  @Override
  public List<Document> documents() {
    return list(command().setListDocuments(NONE), Result::getDocumentsList);
  }

  @Override
  public List<Version> versions(String document) {
    return list(command().setListVersions(document), Result::getVersionsList);
  }

  @Override
  public Version resolve(String document, long version, Duration hold) {
    var name = versionName(document, version).setHoldMillis(hold.toMillis());
    return send(command().setResolve(name)).getVersions(0);
  }

  @Override
  public QueryVersions resolve(QueryEntry asked, Duration hold) {
    return readers.resolve(asked, hold);
  }

  @Override
  public List<Version> holdAll(List<Version> versions, Duration hold) {
    return readers.holdAll(versions, hold);
  }

  @Override
  public void holdForRows(String user, QueryVersions pinned, Duration hold) {
    readers.holdForRows(user, pinned, hold);
  }

  @Override
  public QueryVersions resolveAgain(String user, QueryVersions pinned, Duration hold) {
    return readers.resolveAgain(user, pinned, hold);
  }

  @Override
  public List<Version> removeDocument(String document) {
    return send(once().setRemove(versionName(document, 0))).getVersionsList();
  }

  @Override
  public void removeVersion(String document, long version, boolean force) {
    if (version <= 0) {
      throw Refusals.noSuchVersion(document, version);
    }
    send(once().setRemove(versionName(document, version).setForce(force)));
  }

  @Override
  public void setRetention(String document, int keepVersions) {
    var retention =
        Command.Retention.newBuilder().setDocument(document).setKeepVersions(keepVersions);
    send(once().setSetRetention(retention));
  }

  @Override
  public Purge purge(Command.OnPurge step) {
    return send((step.hasBegin() ? once() : command()).setOnPurge(step)).getPurge();
  }

  @Override
  public List<ProjectionEntry> projections(String document) {
    return send(command().setOnProjections(onProjections(document))).getProjectionsList();
  }

  @Override
  public ProjectionEntry addProjection(ProjectionEntry wanted) {
    var add = onProjections(wanted.getDocument()).setAdd(wanted);
    return projectionIn(send(once().setOnProjections(add)), wanted.getId());
  }

  private static ProjectionEntry projectionIn(Result result, String id) {
    return result.getProjectionsList().stream()
        .filter(it -> it.getId().equals(id))
        .findFirst()
        .orElseThrow();
  }

  @Override
  public ProjectionEntry beginProjection(ProjectionName name) {
    var begin = onProjections(name.document()).setBegin(name.id());
    return projectionIn(send(command().setOnProjections(begin)), name.id());
  }

  @Override
  public void shelveProjection(String document, String id, Duration time, String reason) {
    var shelve =
        Command.OnProjections.Shelve.newBuilder()
            .setId(id)
            .setMillis(time.toMillis())
            .setReason(ByteString.copyFromUtf8(reason));
    send(command().setOnProjections(onProjections(document).setShelve(shelve)));
  }

  @Override
  public void discardProjectionBuild(String document, String uploadId) {
    send(command().setOnProjections(onProjections(document).setDiscard(uploadId)));
  }

  @Override
  public void dropProjection(String document, String id) {
    send(once().setOnProjections(onProjections(document).setDrop(id)));
  }

  @Override
  public void failProjection(ProjectionName name, ByteString reason) {
    var failed =
        ProjectionEntry.newBuilder()
            .setId(name.id())
            .setFailedVersion(name.version())
            .setFailure(reason);
    send(command().setOnProjections(onProjections(name.document()).setFail(failed)));
  }

  @Override
  public void countProjectionUses(ProjectionName name, long uses) {
    var used = ProjectionEntry.newBuilder().setId(name.id()).setUses(uses);
    send(command().setOnProjections(onProjections(name.document()).setUse(used)));
  }

  private static Command.OnProjections.Builder onProjections(String document) {
    return Command.OnProjections.newBuilder().setDocument(document);
  }

  @Override
  public QueryEntry pin(QueryEntry request, Duration lease) {
    return pin(request, lease, Proposal.getDefaultInstance());
  }

  @Override
  public QueryEntry pin(QueryEntry request, Duration lease, Proposal proposal) {
    return readers.pin(request, lease, proposal);
  }

  @Override
  public QueryEntry renew(QueryEntry pinned, Duration lease) {
    return readers.renew(pinned, lease);
  }

  @Override
  public QueryEntry record(String user, String id, ByteString answer, Duration keep) {
    var record =
        Command.RecordAnswer.newBuilder()
            .setQuery(queryName(user, id))
            .setAnswer(answer)
            .setKeepMillis(keep.toMillis());
    return send(command().setRecord(record)).getQuery();
  }

  @Override
  public QueryEntry cancel(String user, String id) {
    return send(command().setCancel(queryName(user, id))).getQuery();
  }

  @Override
  public Optional<QueryEntry> query(String user, String id) {
    Result result = send(command().setGetQuery(queryName(user, id)));
    return Optional.of(result).filter(Result::hasQuery).map(Result::getQuery);
  }

  @Override
  public List<QueryEntry> recentQueries(String user) {
    return send(command().setListQueries(user)).getQueriesList();
  }

  @Override
  public List<QueryEntry> everyonesQueries() {
    return recentQueries("");
  }

  @Override
  public Token addToken(Token grant, String hash) {
    var token = grant.toBuilder().setHash(ByteString.fromHex(hash));
    return send(command().setAddToken(token)).getTokens(0);
  }

  @Override
  public List<QueryEntry> revokeToken(String tokenId) {
    return send(command().setRevokeToken(tokenId)).getQueriesList();
  }

  @Override
  public List<Token> tokens() {
    return list(command().setListTokens(NONE), Result::getTokensList);
  }

  @Override
  public Optional<Token> authenticate(String secret) {
    return send(command().setGetToken(TokenTable.id(TokenTable.hash(secret))))
        .getTokensList()
        .stream()
        .filter(token -> TokenTable.admits(token, secret))
        .findFirst();
  }

  @Override
  public Changes changes(long epoch, long revision) {
    var since = Command.Since.newBuilder().setEpoch(epoch).setRevision(revision);
    return send(command().setGetChanges(since)).getChanges();
  }

  @Override
  public void close() {
    transport.close();
  }

  /** A command that is harmless to repeat, however late. */
  private static Command.Builder command() {
    return Command.newBuilder();
  }

  /** A command whose late repeat could undo what came after it. */
  private Command.Builder once() {
    return Command.newBuilder().setRequestId(newId());
  }

  private String newId() {
    byte[] bytes = new byte[16];
    synchronized (random) {
      random.nextBytes(bytes);
    }
    return HexFormat.of().formatHex(bytes);
  }

  private <T> List<T> list(Command.Builder command, Function<Result, List<T>> records) {
    List<T> all = new ArrayList<>();
    String after = "";
    do {
      Result page = send(command.setAfter(after));
      all.addAll(records.apply(page));
      after = page.getNext();
    } while (!after.isEmpty());
    return all;
  }

  private Result send(Command.Builder builder) {
    return send(builder, builder);
  }

  /** Under a ticket, commands with the same {@code identity} are copies of one. */
  private Result send(Command.Builder builder, Command.Builder identity) {
    if (precondition != null) {
      Command same = identity.setPrecondition(precondition).clearRequestId().build();
      builder
          .setPrecondition(precondition)
          .setRequestId(precondition.getTicket().isEmpty() ? newId() : digest(same));
    }
    Command command = builder.setSenderFormat(CatalogState.FORMAT).build();
    Limits.check(command);
    return Refusals.orThrow(transport.send(command));
  }

  /** A ticket that is used again for another change must not get the first one's result. */
  private static String digest(Command command) {
    return Tokens.hash(HexFormat.of().formatHex(command.toByteArray()));
  }

  private static Command.Progress.Builder attempt(String uploadId, int attempt) {
    return Command.Progress.newBuilder().setUploadId(uploadId).setAttempt(attempt);
  }

  private static Command.VersionName.Builder versionName(String document, long version) {
    return Command.VersionName.newBuilder().setDocument(document).setNumber(version);
  }

  private static Command.QueryName.Builder queryName(String user, String id) {
    return Command.QueryName.newBuilder().setUser(user).setId(id);
  }
}
