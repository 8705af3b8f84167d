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
import io.spinecut.cluster.catalog.proto.Token;
import io.spinecut.cluster.catalog.proto.Upload;
import io.spinecut.cluster.catalog.proto.UsedKey;
import io.spinecut.cluster.catalog.proto.Version;
import io.spinecut.cluster.catalog.proto.WorkerList;
import io.spinecut.cluster.catalog.state.Conventions;
import io.spinecut.cluster.catalog.state.ProjectionName;
import io.spinecut.cluster.catalog.state.QueryVersions;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;

/**
 * The cluster's durable state: members, uploads, placements, versions, the query ledger and tokens.
 *
 * <p>Calls block, are safe from any thread, and are linearizable unless they say otherwise: each is
 * one log entry, so none belongs on a path that runs per chunk, task or heartbeat. A call rides
 * through a change of leader and takes effect at most once. A refusal is a {@code
 * SpinecutException} and changes nothing. After {@code CATALOG_UNAVAILABLE} the call may or may not
 * have taken effect.
 */
public interface Catalog extends AutoCloseable {
  /**
   * This catalog for the changes that one request of a user asks for: removals, aborts, retention,
   * drains and tokens. From format 3 each is refused if the token is revoked by then ({@code
   * TOKEN_INVALID}), or if its document, version, upload or member has changed since the
   * precondition's revision ({@code REQUEST_OVERTAKEN}). Only a retired worker is forgotten ({@code
   * WORKER_IN_USE}). The same change under the same ticket gets the first one's result, on any
   * coordinator.
   */
  Catalog under(Precondition precondition);

  /**
   * Adds or updates a member. It becomes active, except that a draining one stays draining. With a
   * new disk id, the copies on its former disk stop counting.
   */
  Member register(Member member);

  /**
   * Sets a member's state, unless it has come back with another disk ({@code DISK_CHANGED}). From
   * format 3 a draining one stays draining, and any other state sets its health.
   */
  Member setMemberState(String id, long diskId, Member.State state);

  /** Lets a draining member take copies again. Refuses as {@link #setMemberState} does. */
  Member undoDrain(String id, long diskId);

  /** Drains a member whose disk is gone for good. Another disk under its name takes copies. */
  Member drainLostDisk(String id, long diskId);

  /** Forgets a member. Copies on its disk stop counting. */
  void removeMember(String id);

  List<Member> members();

  /**
   * Takes in the workers and drains of a list from before a restore, if that is newer than the
   * backup, and returns the present one without its {@link #members}. It needs format 6.
   */
  WorkerList recall(WorkerList earlier);

  /**
   * Takes or renews a named lease, unless another holder has it. It keeps chores such as repair on
   * one node; safety must not rest on it, since a paused holder does not know that it has lost it.
   */
  boolean acquireLease(String name, String holder, Duration duration);

  /**
   * Opens an upload under a new ID, which is lower-case hexadecimal and never reused.
   *
   * <p>If this user has used the key for this document, the result is that upload instead: an open
   * one with its attempt raised, or one that has committed, with its version. A key whose upload
   * was aborted starts afresh, and one whose version a user removed gets {@code UPLOAD_CLOSED}.
   * From format 3 an open one whose {@code ifMatch} has failed is aborted, even if this call is
   * then refused. From format 5 a key stays bound by a condition that fails at once.
   *
   * @param key the idempotency key, or empty
   * @param ifMatch the number that the latest version must have, now and at the commit ({@code
   *     VERSION_MISMATCH}); 0 if the document must not exist
   * @param source an opaque description of up to 64 KiB, kept for later attempts
   * @param lease how long the upload stays open without being renewed
   */
  Upload beginUpload(
      String user,
      String document,
      String key,
      OptionalLong ifMatch,
      ByteString source,
      Duration lease);

  /**
   * Opens an upload that owns the files of a result, and will never commit. If the ID is known,
   * this returns that upload in whatever state. From format 3, an open one takes a longer lease.
   * Its one attempt is 1.
   */
  default Upload beginResult(String uploadId, String user, Duration lease) {
    return beginResult(uploadId, user, Reads.UNKNOWN, lease);
  }

  /** The same for one that a purge ends only if it erases what the rows come from. */
  Upload beginResult(String uploadId, String user, Reads reads, Duration lease);

  /**
   * Renews the lease, and notes versions that the upload is made from. If a purge erases one of
   * them before the commit, that ends the upload.
   */
  Upload noteReads(String uploadId, int attempt, List<Version> versions);

  /**
   * Keeps up to 64 KiB about a result for ever, under an ID like an upload's. Returns the first
   * note that was made under it.
   */
  ByteString noteOnce(String id, String user, ByteString note);

  /** Renews the lease. Refuses with {@code UPLOAD_CLOSED} or {@code UPLOAD_SUPERSEDED}. */
  Upload renewUpload(String uploadId, int attempt);

  /**
   * Renews the lease and saves one named part of the upload's progress, replacing any of that name.
   * The parts total 3 MiB at most, and are dropped when the upload closes.
   */
  Upload saveProgress(String uploadId, int attempt, String part, ByteString record);

  Map<String, ByteString> progress(String uploadId);

  /**
   * Makes an open upload the document's next version; repeating it returns the same version.
   *
   * <p>Every group must name the present disks of live workers on {@link Conventions#COPIES}
   * machines, none of them draining ({@code PLACEMENT_STALE}, retryable; the upload stays open). An
   * upload cannot commit after its lease, an abort or the document's removal ({@code
   * UPLOAD_CLOSED}), nor from an earlier attempt ({@code UPLOAD_SUPERSEDED}).
   *
   * @param info an opaque description of up to 64 KiB, returned with the version
   */
  default Version commit(String uploadId, int attempt, Placement placement, ByteString info) {
    return commit(uploadId, attempt, placement, info, Sharing.NONE);
  }

  /**
   * The same for an append, which is refused unless its base is the latest ({@code BASE_CHANGED}),
   * and each segment that it shares has its copies too ({@code PLACEMENT_STALE}).
   */
  Version commit(
      String uploadId, int attempt, Placement placement, ByteString info, Sharing sharing);

  /**
   * What an append takes from the version before it.
   *
   * @param base that version's upload ID
   * @param segments the uploads whose chunks it goes on naming. They stay for as long as it does
   * @param joined the appends that its source is made of. Each must be open and have no condition
   *     ({@code UPLOAD_CLOSED}), and then has this version too
   */
  record Sharing(String base, List<String> segments, List<Command.Joined> joined) {
    public static final Sharing NONE = new Sharing("", List.of());

    /** For an append to a document that must have no version. */
    public static final Sharing FIRST = new Sharing(Conventions.NO_BASE, List.of());

    public Sharing(String base, List<String> segments) {
      this(base, segments, List.of());
    }
  }

  /**
   * Makes versions of open uploads whose files come from a backup, and returns each segment's.
   * Repeating it returns the same. Refuses as {@link #commit} does a placement, and with {@code
   * CLUSTER_NOT_EMPTY} if the versions are to keep numbers that their document may have used.
   */
  List<Version> restore(Command.Restore restore);

  /**
   * Takes a step of a backup or a restore of the data. Unless it begins or calls off the job, it is
   * refused with the job's ending, or with {@code BACKUP_STOPPED} if its attempt can't commit.
   */
  BackupJobReply onBackupJob(OnBackupJob step);

  /** Visits a document's versions a page at a time, oldest first. */
  void forEachPageOfVersions(String document, Consumer<List<Version>> visitor);

  /** Visits every idempotency key that has made a version of a user's document. */
  void forEachUsedKey(Consumer<UsedKey> visitor);

  /** The other uploads whose chunks this one's version names. */
  List<String> sharedBy(String uploadId);

  /**
   * Aborts the upload if it is open under this attempt, and returns it as it then is.
   *
   * @param reason kept with the upload; it may be empty
   */
  default Upload abortUpload(String uploadId, int attempt, ByteString reason) {
    return abortUpload(uploadId, attempt, reason, ByteString.EMPTY);
  }

  /** The same, with what a purge puts in place of the reason. That must quote no data. */
  Upload abortUpload(String uploadId, int attempt, ByteString reason, ByteString redacted);

  /**
   * Aborts those of these uploads of results that are open, or none if the use of one has overtaken
   * the precondition. Returns false, and does nothing, if it was done before for this subject under
   * the same ticket. Before format 4 each is checked and aborted by itself, in order.
   */
  boolean endResults(String subject, List<String> uploadIds);

  Optional<Upload> upload(String uploadId);

  /** The last upload that was begun under a key, in any state. A leader before 0.6.0 finds none. */
  Optional<Upload> uploadOfKey(String user, String document, String key);

  /**
   * The same, for a reply to this user. From format 3, if the upload is theirs, that overtakes each
   * removal of its version and each abort that was asked for earlier. It is refused if a user has
   * removed the version ({@code UPLOAD_CLOSED}).
   */
  Optional<Upload> showUpload(String uploadId, String user);

  /**
   * Switches a version to its {@linkplain Conventions#converted converted} files, if it still has
   * this upload's; repeating it returns the same. The old files go once nothing holds them. Refuses
   * as {@link #commit} does a placement, and with {@code NO_SUCH_VERSION} or {@code OLDER_VOTERS}.
   *
   * <p>A placement that has the ID of one of the upload's {@linkplain Conventions#compactions
   * compactions} switches to that. A version from before a restore may name fewer than three
   * copies.
   *
   * @param shared the other uploads whose chunks the new manifest names
   */
  Version convert(String uploadId, Placement placement, ByteString info, List<String> shared);

  /** The same for files that are all new. */
  default Version convert(String uploadId, Placement placement, ByteString info) {
    return convert(uploadId, placement, info, List.of());
  }

  /** Shows in the upload's placement how far its conversion is. Refuses as {@link #convert}. */
  void noteConversion(String uploadId, int chunks);

  /**
   * The state of each upload, in order. Files may be deleted on {@code ABORTED} and {@code DELETED}
   * only. This bypasses the log and may lag, which is safe because those two are final.
   */
  List<Upload.State> uploadStates(List<String> uploadIds);

  /**
   * The open uploads of documents, and those with a {@link Conventions#FILES_PART}. This bypasses
   * the log too.
   */
  List<String> uploadsWithFiles();

  /** The placement of an upload that has committed and is not yet deleted. */
  Optional<Placement> placement(String uploadId);

  /**
   * Replaces each group that still equals what the change expects, skips the others, and returns
   * each change's group as it then is. A change is also skipped if it assigns a draining worker,
   * adds a disk that no live worker has, or drops a live copy and leaves live copies on fewer than
   * {@link Conventions#COPIES} machines.
   */
  List<Group> changePlacement(String uploadId, List<GroupChange> changes);

  /**
   * The documents that have a version, by name. A long list, here or of versions or tokens, is read
   * in pages, so it may lack or have what is added or removed during the call.
   */
  List<Document> documents();

  /** A document's versions, oldest first. Refuses with {@code NO_SUCH_DOCUMENT}. */
  List<Version> versions(String document);

  /**
   * Finds a version and keeps its files for at least {@code hold}, which may be zero, even if it is
   * removed. Refuses with {@code NO_SUCH_DOCUMENT} or {@code NO_SUCH_VERSION}.
   */
  Version resolve(String document, long version, Duration hold);

  /**
   * The same for all that a query without an ID reads. They are the versions of one moment, as
   * those of a {@link #pin} are. Refuses as that does.
   */
  QueryVersions resolve(QueryEntry asked, Duration hold);

  /** Renews the hold on the files that {@link #resolve} found, unless they are gone. */
  default void hold(Version version, Duration hold) {
    holdAll(List.of(version), hold);
  }

  /** The same for several, in one entry. Returns their whole records. */
  List<Version> holdAll(List<Version> versions, Duration hold);

  /**
   * The same for a query whose other rows are about to be wanted. From format 6, {@link
   * #resolveAgain} finds these versions for that long, unless a user removes one.
   */
  void holdForRows(String user, QueryVersions pinned, Duration hold);

  /** Does {@link #resolve} for the same names and numbers, in one entry. Users take turns. */
  QueryVersions resolveAgain(String user, QueryVersions pinned, Duration hold);

  /** Removes every version and aborts the document's open uploads. Returns their numbers. */
  List<Version> removeDocument(String document);

  default void removeVersion(String document, long version) {
    removeVersion(document, version, false);
  }

  /** Unless it is forced, a user's removal doesn't take appends that shared a version with it. */
  void removeVersion(String document, long version, boolean force);

  /**
   * Keeps only the newest versions of a document, now and at each commit; 0 keeps all. A restore
   * suspends that until this is called again.
   */
  void setRetention(String document, int keepVersions);

  /**
   * Begins a document's purge, or takes it a step further, and returns how far it has come. The
   * beginning removes all versions but the latest, and aborts the open uploads. It needs format 7.
   */
  Purge purge(Command.OnPurge step);

  /** A document's projections, by ID. All calls about those need format 7. */
  List<ProjectionEntry> projections(String document);

  /**
   * Asks for a projection by its document, ID, rows and key, or has one that failed built again. It
   * is built by uploading a document under a {@link ProjectionName}, whose commit publishes it. An
   * automatic one changes nothing if it is known, unless it was shelved and that time is over.
   */
  ProjectionEntry addProjection(ProjectionEntry wanted);

  /** It isn't chosen again for a day. Refuses with {@code NO_SUCH_PROJECTION}, as the next do. */
  void dropProjection(String document, String id);

  /** Notes why a version can't have a projection. An automatic one is shelved for a day. */
  void failProjection(ProjectionName name, ByteString reason);

  void countProjectionUses(ProjectionName name, long uses);

  /** Notes when a build begins, and returns the projection as it is now. */
  ProjectionEntry beginProjection(ProjectionName name);

  /** Removes an automatic one's build, and keeps it from being chosen for a time. */
  void shelveProjection(String document, String id, Duration time, String reason);

  /** Removes a build that is lost, so that it is built again. Does nothing the second time. */
  void discardProjectionBuild(String document, String uploadId);

  /**
   * Binds a query ID to its text and its versions, which are those of one moment, and holds them
   * for {@code lease}.
   *
   * <p>The request gives user, id, document, requested version, text, options and the text's names.
   * A known ID returns its entry, in whatever state, and renews the hold if it is running; with
   * anything else different it is refused ({@code QUERY_ID_CONFLICT}). A running query whose
   * version was deleted after its lease ran out becomes {@code EXPIRED}. Names or a time that the
   * catalog's format lacks are refused with the retryable {@code OLDER_VOTERS}.
   *
   * <p>Only a running entry, from here or from {@link #renew}, is sure to have the descriptions of
   * its named versions.
   */
  QueryEntry pin(QueryEntry request, Duration lease);

  /**
   * Pins, and in the same entry records an answer that is already worked out. The answer is taken
   * only if the ID is new and the request resolves to the very version that the answer read.
   * Otherwise this is a plain pin. Either way, show only what the returned entry holds.
   */
  QueryEntry pin(QueryEntry request, Duration lease, Proposal proposal);

  /** The same as pinning an entry that a pin has given, but large parameters aren't sent again. */
  QueryEntry renew(QueryEntry pinned, Duration lease);

  /**
   * Records the answer of a running query, to be kept for {@code keep}. The first record wins: show
   * only what the returned entry holds, which may be another's answer or a cancellation.
   */
  QueryEntry record(String user, String id, ByteString answer, Duration keep);

  /** Cancels a running query, and returns its entry as it then is ({@code NO_SUCH_QUERY}). */
  QueryEntry cancel(String user, String id);

  Optional<QueryEntry> query(String user, String id);

  /**
   * A user's last {@link Conventions#RECENT_QUERIES} queries, newest first, without their answers.
   */
  List<QueryEntry> recentQueries(String user);

  /**
   * All users' running queries and the most recent of the others, newest first. Each has only its
   * heading and the beginning of its text.
   */
  List<QueryEntry> everyonesQueries();

  /**
   * Stores a token by its hash, as {@code security.Tokens.hash} gives it. A hash that is already
   * known returns its token unchanged, so a revoked one stays revoked.
   */
  default Token addToken(String user, Token.Role role, String hash) {
    return addToken(Token.newBuilder().setUser(user).setRole(role).build(), hash);
  }

  /** Likewise, with the user, the role and any limits of {@code grant}. */
  Token addToken(Token grant, String hash);

  /**
   * Revokes for good, cancels the running queries that the token submitted, and returns their users
   * and IDs. Refuses with {@code NO_SUCH_TOKEN} or {@code LAST_ADMIN_TOKEN}.
   */
  List<QueryEntry> revokeToken(String tokenId);

  List<Token> tokens();

  /** The token with this secret, unless it is unknown or revoked. */
  Optional<Token> authenticate(String secret);

  /**
   * A page of changes after a revision of an epoch; from the start if the epoch is not the present
   * one. This bypasses the log and may lag. {@link CatalogView} is the convenient way to follow.
   */
  Changes changes(long epoch, long revision);

  @Override
  void close();
}
