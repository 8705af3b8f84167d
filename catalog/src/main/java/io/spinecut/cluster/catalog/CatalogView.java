package io.spinecut.cluster.catalog;

import com.google.common.base.Suppliers;
import io.spinecut.cluster.catalog.proto.Changes;
import io.spinecut.cluster.catalog.proto.DocumentProjections;
import io.spinecut.cluster.catalog.proto.Member;
import io.spinecut.cluster.catalog.proto.PlacedGroup;
import io.spinecut.cluster.catalog.proto.Placement;
import io.spinecut.cluster.catalog.proto.ProjectionEntry;
import io.spinecut.cluster.catalog.proto.Purge;
import io.spinecut.cluster.catalog.proto.Token;
import io.spinecut.cluster.catalog.proto.Upload;
import io.spinecut.cluster.catalog.proto.Version;
import io.spinecut.cluster.catalog.state.CatalogState;
import io.spinecut.cluster.catalog.state.Conventions;
import io.spinecut.cluster.catalog.state.ProjectionName;
import io.spinecut.cluster.catalog.state.Refusals;
import io.spinecut.cluster.catalog.state.TokenTable;
import io.spinecut.tree.error.SpinecutException;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A local copy of the members, placements, projections and tokens, as of the last {@link #refresh}.
 * Reading it costs no round trip and takes no lock. It owns no lasting thread.
 */
public final class CatalogView {
  /** A point in the catalog's history. */
  public record Position(long epoch, long revision) {}

  /** A copy that is older than this may lack a revocation that every other coordinator has. */
  private static final Duration STALE_AFTER = Duration.ofMillis(600);

  /** Between reads of the tokens through the log, so that strangers cannot fill it. */
  private static final Duration TOKEN_SPACING = Duration.ofMillis(50);

  private record Copy(
      long epoch,
      long revision,
      long changedRevision,
      Map<String, Member> members,
      Map<String, Placement> placements,
      Map<String, Token> tokens,
      Map<Long, Member> disks,
      List<Member> memberList,
      Supplier<List<Placement>> placementList,
      Map<String, List<ProjectionEntry>> projections) {

    static final Copy EMPTY =
        new Copy(0, 0, 0, Map.of(), Map.of(), Map.of(), Map.of(), List.of(), List::of, Map.of());

    Copy with(Changes changes) {
      // Most revisions only overtake tickets.
      if (changes.getEpoch() == epoch && isEmpty(changes)) {
        return new Copy(
            epoch,
            changes.getRevision(),
            changedRevision,
            members,
            placements,
            tokens,
            disks,
            memberList,
            placementList,
            projections);
      }
      Map<String, Member> newMembers = new HashMap<>(members);
      changes.getMembersList().forEach(member -> newMembers.put(member.getId(), member));
      changes.getRemovedMembersList().forEach(newMembers::remove);
      Map<String, Placement> newPlacements = new HashMap<>(placements);
      changes.getPlacementsList().forEach(each -> newPlacements.put(each.getUploadId(), each));
      changes.getRemovedPlacementsList().forEach(newPlacements::remove);
      patch(newPlacements, changes.getGroupsList());
      Map<String, Token> newTokens = new HashMap<>(tokens);
      changes.getTokensList().forEach(token -> newTokens.put(token.getId(), token));
      Map<Long, Member> newDisks = new HashMap<>();
      for (Member member : newMembers.values()) {
        if (member.getRole() == Member.Role.WORKER) {
          newDisks.put(member.getDiskId(), member);
        }
      }
      Map<String, List<ProjectionEntry>> newProjections = new HashMap<>(projections);
      for (DocumentProjections all : changes.getProjectionsList()) {
        newProjections.put(all.getDocument(), all.getEntriesList());
      }
      newProjections.values().removeIf(List::isEmpty);
      return new Copy(
          changes.getEpoch(),
          changes.getRevision(),
          changes.getRevision(),
          newMembers,
          newPlacements,
          newTokens,
          newDisks,
          newMembers.values().stream().sorted(Comparator.comparing(Member::getId)).toList(),
          Suppliers.memoize(() ->
              newPlacements.values().stream()
                  .sorted(Comparator.comparing(Placement::getUploadId))
                  .toList())
              ::get,
          newProjections);
    }

    /** A placement that isn't known yet comes whole, later in the feed. */
    private static void patch(Map<String, Placement> placements, List<PlacedGroup> groups) {
      Map<String, Placement.Builder> patched = new HashMap<>();
      for (PlacedGroup changed : groups) {
        Placement known = placements.get(changed.getUploadId());
        if (known != null && known.getRevision() < changed.getRevision()) {
          patched
              .computeIfAbsent(known.getUploadId(), _ -> known.toBuilder())
              .setGroups(changed.getIndex(), changed.getGroup())
              .setRevision(changed.getRevision());
        }
      }
      patched.forEach((id, placement) -> placements.put(id, placement.build()));
    }

    private static boolean isEmpty(Changes changes) {
      return changes.toBuilder()
              .clearEpoch()
              .clearRevision()
              .clearFormat()
              .clearSuspendedRetentions()
              .clearUnrestoredDocuments()
              .clearPurges()
              .build()
              .getSerializedSize()
          == 0;
    }
  }

  private final Catalog catalog;
  private final SharedCall<Map<String, Token>> freshTokens;
  private final SharedCall<Boolean> refreshes = new SharedCall<>(this::fetch, Duration.ZERO, false);

  /** By upload ID. An upload never changes its document. */
  private final Map<String, String> documents = new ConcurrentHashMap<>();

  private volatile Copy copy = Copy.EMPTY;
  private volatile int format;
  private volatile long suspendedRetentions;
  private volatile long unrestoredDocuments;
  private volatile List<Purge> purges = List.of();

  /** When the last {@link #follow} began that succeeded. */
  private volatile long followedNanos = System.nanoTime() - STALE_AFTER.toNanos();

  public CatalogView(Catalog catalog) {
    this.catalog = catalog;
    freshTokens = new SharedCall<>(this::readTokens, TOKEN_SPACING, true);
  }

  private Map<String, Token> readTokens() {
    return catalog.tokens().stream().collect(Collectors.toMap(Token::getId, token -> token));
  }

  /** Fetches what has changed, in one small round trip if nothing has. Returns whether any had. */
  public boolean refresh() {
    return refreshes.get();
  }

  private boolean fetch() {
    Copy before = copy;
    Copy next = before;
    Changes changes;
    do {
      changes = changes(next.epoch, next.revision);
      if (changes.getEpoch() != next.epoch) {
        next = Copy.EMPTY.with(changes);
      } else if (changes.getRevision() > next.revision) {
        next = next.with(changes);
      }
    } while (changes.getMore());
    if (format < 6 && changes.getFormat() >= 6 && before.revision > 0) {
      learnDocuments(next.epoch);
    }
    copy = next;
    format = changes.getFormat();
    suspendedRetentions = changes.getSuspendedRetentions();
    unrestoredDocuments = changes.getUnrestoredDocuments();
    purges = changes.getPurgesList();
    return next.epoch != before.epoch || next.changedRevision != before.changedRevision;
  }

  private Changes changes(long epoch, long revision) {
    Changes changes = catalog.changes(epoch, revision);
    documents.putAll(changes.getDocumentsMap());
    changes.getRemovedPlacementsList().forEach(documents::remove);
    return changes;
  }

  /** The placements that came in an earlier format came without them. */
  private void learnDocuments(long epoch) {
    Changes page = changes(epoch, 0);
    while (page.getMore()) {
      page = changes(page.getEpoch(), page.getRevision());
    }
  }

  /** Whether a placement's document passes a test. Before format 6 that is unknown, and all do. */
  public boolean isOf(Placement placement, Predicate<String> document) {
    return !isFormat6()
        || document.test(
            ProjectionName.ownerOf(documents.getOrDefault(placement.getUploadId(), "")));
  }

  /** Before format 6 it is unknown. */
  public Optional<String> documentOf(Placement placement) {
    return Optional.ofNullable(documents.get(placement.getUploadId())).filter(it -> !it.isEmpty());
  }

  /** Whether a placement is that of a projection's build. */
  public boolean isProjection(Placement placement) {
    return ProjectionName.isHidden(documents.getOrDefault(placement.getUploadId(), ""));
  }

  /**
   * Refreshes, for the one caller that keeps the view current. After a gap it first goes through
   * the log, since the leader that it last knew may have been deposed meanwhile and not know it.
   */
  public void follow() {
    long begun = System.nanoTime();
    if (isStale()) {
      var _ = freshTokens.get();
    }
    refresh();
    followedNanos = begun;
  }

  /** Refreshes, and returns whether the view has everything from before this call. */
  public boolean catchUp(Duration patience) {
    Runnable throughTheLog =
        () -> {
          var _ = freshTokens.get();
          refresh();
        };
    return CompletableFuture.runAsync(throughTheLog, Thread::startVirtualThread)
        .orTimeout(patience.toMillis(), TimeUnit.MILLISECONDS)
        .handle((_, failure) -> failure == null)
        .join();
  }

  /** Whether it has not been {@linkplain #follow followed} of late. */
  public boolean isStale() {
    return System.nanoTime() - followedNanos >= STALE_AFTER.toNanos();
  }

  /** Whether the catalog has reached {@link Conventions#GUARDED_FORMAT}. */
  public boolean isGuarded() {
    return format >= Conventions.GUARDED_FORMAT;
  }

  /** Whether it has reached format 5, which has appends and tokens with limits. */
  public boolean isFormat5() {
    return format >= 5;
  }

  /** The first of the purges that haven't ended. */
  public List<Purge> unfinishedPurges() {
    return purges;
  }

  /** Whether it has reached format 6. */
  public boolean isFormat6() {
    return format >= 6;
  }

  /** Whether it has reached format 7. */
  public boolean hasProjections() {
    return format >= 7;
  }

  /** Whether it has reached this release's format. */
  public boolean isUpgraded() {
    return format >= CatalogState.FORMAT;
  }

  /** How many documents an unfinished restore of the whole cluster has yet to bring back. */
  public long unrestoredDocuments() {
    return unrestoredDocuments;
  }

  /** How many documents have a retention that a restore has suspended. */
  public long suspendedRetentions() {
    return suspendedRetentions;
  }

  /** The same among some documents. If there are any at all, this asks the catalog. */
  public long suspendedRetentions(Predicate<String> document) {
    return suspendedRetentions == 0
        ? 0
        : catalog.documents().stream()
            .filter(it -> it.getRetentionSuspended() && document.test(it.getName()))
            .count();
  }

  public Position position() {
    Copy now = copy;
    return new Position(now.epoch, now.revision);
  }

  /** Rises whenever anything in the view changes. */
  public long revision() {
    return copy.changedRevision;
  }

  /** False until a new or restored catalog has been given its first token. */
  public boolean hasTokens() {
    return !copy.tokens.isEmpty();
  }

  /** Every member, by ID. */
  public List<Member> members() {
    return copy.memberList;
  }

  public Optional<Member> member(String id) {
    return Optional.ofNullable(copy.members.get(id));
  }

  /** The worker that has this disk now, in whatever state. */
  public Optional<Member> holder(long diskId) {
    return Optional.ofNullable(copy.disks.get(diskId));
  }

  /** A document's projections, by ID. Their counts of uses may be old. */
  public List<ProjectionEntry> projections(String document) {
    return copy.projections.getOrDefault(document, List.of());
  }

  /** Those of all documents. */
  public List<ProjectionEntry> projections() {
    return copy.projections.values().stream().flatMap(List::stream).toList();
  }

  /** The placement of every upload that has committed and is not yet deleted, by upload ID. */
  public List<Placement> placements() {
    return copy.placementList.get();
  }

  public int placementCount() {
    return copy.placements.size();
  }

  /**
   * A version's placement, no older than the version record. It costs a round trip only if the view
   * is behind that record. Refuses with {@code NO_SUCH_VERSION} if its files are deleted.
   */
  public Placement placement(Version version) {
    if (copy.revision < version.getPlacementRevision()) {
      refresh();
    }
    Placement known = copy.placements.get(version.getUploadId());
    if (known != null && known.getRevision() >= version.getPlacementRevision()) {
      return known;
    }
    return catalog
        .placement(version.getUploadId())
        .orElseThrow(() -> Refusals.noSuchVersion(version.getDocument(), version.getNumber()));
  }

  /** The same for a segment that the version names. The empty ID stands for its own. */
  public Placement placement(Version version, String segment) {
    if (segment.isEmpty()) {
      return placement(version);
    }
    if (!copy.placements.containsKey(segment)) {
      refresh();
    }
    return Optional.ofNullable(copy.placements.get(segment))
        .or(() -> catalog.placement(segment))
        .orElseThrow(() -> Refusals.noSuchVersion(version.getDocument(), version.getNumber()));
  }

  /**
   * The listed versions of some documents that have chunks in any of these placements, each once.
   * As far as it is read, it asks the catalog at most once about each placement and each version.
   */
  public Stream<Version> versionsOf(Set<String> uploadIds, Predicate<String> ofDocument) {
    Map<String, List<Version>> listed = new HashMap<>();
    return uploadIds.stream()
        .flatMap(id -> catalog.upload(id).map(Upload::getVersion).stream())
        .filter(first -> ofDocument.test(ProjectionName.ownerOf(first.getDocument())))
        .flatMap(first ->
            listed.computeIfAbsent(first.getDocument(), this::versionsOrNone).stream()
                .filter(it -> it.getNumber() >= first.getNumber()))
        .distinct()
        .filter(it ->
            uploadIds.contains(it.getUploadId())
                || catalog.sharedBy(it.getUploadId()).stream().anyMatch(uploadIds::contains));
  }

  private List<Version> versionsOrNone(String document) {
    try {
      return catalog.versions(document);
    } catch (SpinecutException e) {
      if (e.kind() != SpinecutException.Kind.NOT_FOUND) {
        throw e;
      }
      return List.of();
    }
  }

  /**
   * The live token with this secret. A revocation takes effect at the next refresh. A deposed
   * leader may serve the feed, so only the log can say that a secret is unknown.
   */
  public Optional<Token> authenticate(String secret) {
    String id = TokenTable.id(TokenTable.hash(secret));
    if (!copy.tokens.containsKey(id)) {
      refresh();
    }
    return Optional.ofNullable(copy.tokens.get(id))
        .or(() -> lookUp(id))
        .filter(token -> TokenTable.admits(token, secret));
  }

  /** The same, but a view that has not been {@linkplain #follow followed} of late asks the log. */
  public Optional<Token> authenticateCurrently(String secret) {
    return isStale()
        ? lookUp(TokenTable.id(TokenTable.hash(secret)))
            .filter(token -> TokenTable.admits(token, secret))
        : authenticate(secret);
  }

  /** Whose secret this was at the last refresh. It never waits, and so must grant nothing. */
  public Optional<String> likelyUser(String secret) {
    return Optional.ofNullable(copy.tokens.get(TokenTable.id(TokenTable.hash(secret))))
        .filter(token -> TokenTable.admits(token, secret))
        .map(token -> TokenTable.holder(token).user());
  }

  private Optional<Token> lookUp(String id) {
    return Optional.ofNullable(freshTokens.get().get(id));
  }
}
