package io.spinecut.cluster.backup;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toMap;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.spinecut.cluster.backup.proto.BackupIndex;
import io.spinecut.cluster.backup.proto.SavedDocument;
import io.spinecut.cluster.backup.proto.SavedSegment;
import io.spinecut.cluster.catalog.Catalog;
import io.spinecut.cluster.catalog.proto.Document;
import io.spinecut.cluster.catalog.proto.Placement;
import io.spinecut.cluster.catalog.proto.ProjectionEntry;
import io.spinecut.cluster.catalog.proto.UsedKey;
import io.spinecut.cluster.catalog.proto.Version;
import io.spinecut.cluster.catalog.state.Conventions;
import io.spinecut.cluster.storage.Chore;
import io.spinecut.cluster.storage.FileName;
import io.spinecut.cluster.storage.Groups;
import io.spinecut.cluster.storage.Manifests;
import io.spinecut.cluster.storage.Peers;
import io.spinecut.cluster.storage.proto.Source;
import io.spinecut.tree.error.SpinecutException;
import io.spinecut.tree.spine.Manifest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The cluster's documents as of one moment, whose files are held until this is closed. One catalog
 * entry finds and holds the latest version of each. Older ones are held just after it, so one that
 * is removed in between is left out.
 */
final class Snapshot implements AutoCloseable {
  private static final Duration HOLD = Duration.ofSeconds(30);
  private static final Duration RENEWAL = HOLD.dividedBy(6);
  private static final int HELD_AT_ONCE = 1_000;
  private static final int WIDTH = 8;
  private static final int MOST_TRIES = 20;

  private final Peers peers;
  private final Catalog catalog;
  private final Manifests manifests;
  private final Queue<Version> held = new ConcurrentLinkedQueue<>();

  /** The version that stored each segment, by upload. */
  private final Map<String, Version> makers = new ConcurrentHashMap<>();

  private final Chore renewal;

  Snapshot(Peers peers, Manifests manifests) {
    this.peers = peers;
    this.catalog = peers.catalog();
    this.manifests = manifests;
    this.renewal = new Chore("backup-holds", RENEWAL, RENEWAL, this::renew);
  }

  /** Chooses the moment, and describes what there is. */
  BackupIndex.Builder take() {
    List<Version> latest = holdLatest();
    held.addAll(latest);
    List<List<Version>> versions = peers.concurrency().map(latest, WIDTH, this::holdUpTo);
    Map<String, Integer> retentions =
        catalog.documents().stream().collect(toMap(Document::getName, Document::getKeepVersions));
    List<UsedKey> used = new ArrayList<>();
    catalog.forEachUsedKey(used::add);
    Map<String, List<UsedKey>> keys =
        used.stream()
            .filter(it -> !it.getUpload().getUser().equals(Restore.USER))
            .collect(groupingBy(it -> it.getUpload().getDocument()));
    peers.view().refresh();
    List<SavedDocument> documents =
        peers
            .concurrency()
            .map(
                versions,
                WIDTH,
                all -> {
                  Version last = all.getLast();
                  String name = last.getDocument();
                  var document =
                      SavedDocument.newBuilder()
                          .setName(name)
                          .setKeepVersions(retentions.getOrDefault(name, 0))
                          .addAllSegments(segments(all));
                  keys.getOrDefault(name, List.of()).stream()
                      .filter(it ->
                          it.getWithdrawn()
                              || it.getUpload().getVersion().getNumber() <= last.getNumber())
                      .forEach(it -> document.addKeys(it.toByteString()));
                  askedFor(name).forEach(it -> document.addProjections(it.toByteString()));
                  return document.build();
                });
    var index = BackupIndex.newBuilder().addAllDocuments(documents);
    Map<String, List<UsedKey>> others = new TreeMap<>(keys);
    documents.forEach(it -> others.remove(it.getName()));
    others.forEach((name, all) -> {
      List<ByteString> withdrawn =
          all.stream().filter(UsedKey::getWithdrawn).map(UsedKey::toByteString).toList();
      if (!withdrawn.isEmpty()) {
        index.addRemovedBuilder().setName(name).addAllKeys(withdrawn);
      }
    });
    return index;
  }

  private List<Version> holdLatest() {
    for (int tries = 0; tries < MOST_TRIES; tries++) {
      List<Version> wanted =
          catalog.documents().stream().map(it -> name(it.getName(), Conventions.LATEST)).toList();
      Optional<List<Version>> found = hold(wanted);
      if (found.isPresent() && !lacksADocument(found.get())) {
        return found.get();
      }
    }
    throw SpinecutException.unavailable(
        "BACKUP_OVERTAKEN", "documents kept being added or removed while they were listed");
  }

  /** Whether one was made after the list of names, but before some version that was found. */
  private boolean lacksADocument(List<Version> found) {
    long moment = found.stream().mapToLong(Version::getCommittedRevision).max().orElse(0);
    Map<String, Version> known = found.stream().collect(toMap(Version::getDocument, it -> it));
    return catalog.documents().stream()
        .filter(it -> !known.containsKey(it.getName()))
        .flatMap(it -> versions(it.getName()).stream())
        .anyMatch(it -> it.getCommittedRevision() < moment);
  }

  /** A document's versions, oldest first. */
  private List<Version> holdUpTo(Version latest) {
    List<Version> older =
        versions(latest.getDocument()).stream()
            .filter(it -> it.getNumber() < latest.getNumber())
            .map(it -> name(it.getDocument(), it.getNumber()))
            .toList();
    List<Version> all = new ArrayList<>();
    for (List<Version> part : Lists.partition(older, HELD_AT_ONCE)) {
      List<Version> found = holdWhatIsLeft(part);
      held.addAll(found);
      all.addAll(found);
    }
    all.add(latest);
    return all;
  }

  /** The catalog holds all or none. The newer half goes first, as a retention takes the oldest. */
  private List<Version> holdWhatIsLeft(List<Version> wanted) {
    return hold(wanted)
        .orElseGet(() -> {
          if (wanted.size() == 1) {
            return List.of();
          }
          int half = wanted.size() / 2;
          List<Version> newer = holdWhatIsLeft(wanted.subList(half, wanted.size()));
          List<Version> older = holdWhatIsLeft(wanted.subList(0, half));
          return Stream.concat(older.stream(), newer.stream()).toList();
        });
  }

  private Optional<List<Version>> hold(List<Version> wanted) {
    return unlessRemoved(() -> wanted.isEmpty() ? wanted : catalog.holdAll(wanted, HOLD));
  }

  private List<Version> versions(String document) {
    return unlessRemoved(() -> catalog.versions(document)).orElse(List.of());
  }

  private static <T> Optional<T> unlessRemoved(Supplier<T> call) {
    try {
      return Optional.of(call.get());
    } catch (SpinecutException e) {
      if (e.kind() != SpinecutException.Kind.NOT_FOUND) {
        throw e;
      }
      return Optional.empty();
    }
  }

  private static Version name(String document, long number) {
    return Version.newBuilder().setDocument(document).setNumber(number).build();
  }

  private void renew() {
    Lists.partition(List.copyOf(held), HELD_AT_ONCE).forEach(this::holdWhatIsLeft);
  }

  private List<SavedSegment> segments(List<Version> versions) {
    List<SavedSegment> segments =
        new ArrayList<>(peers.concurrency().map(versions, WIDTH, it -> describe(it, true)));
    List<String> outlived =
        segments.stream()
            .flatMap(it -> it.getSharedList().stream())
            .distinct()
            .filter(it -> !makers.containsKey(it))
            .toList();
    segments.addAll(
        peers
            .concurrency()
            .map(
                outlived,
                WIDTH,
                it -> describe(catalog.upload(it).orElseThrow().getVersion(), false)));
    segments.sort(
        Comparator.comparingLong(SavedSegment::getNumber).thenComparing(SavedSegment::getListed));
    return segments;
  }

  private SavedSegment describe(Version version, boolean listed) {
    makers.put(version.getUploadId(), version);
    Placement placement = peers.view().placement(version);
    Manifest manifest = manifests.load(version);
    return SavedSegment.newBuilder()
        .setUpload(version.getUploadId())
        .setListed(listed)
        .setNumber(version.getNumber())
        .setUser(version.getUser())
        .setCommittedAt(version.getCommittedAt())
        .setInfo(version.getInfo())
        .setChunkFormat(placement.getChunkFormat())
        .setAppended(placement.getAppended())
        .addAllChunks(
            IntStream.range(0, manifest.chunkCount())
                .filter(chunk -> manifest.segmentOf(chunk).equals(Manifest.OWN_SEGMENT))
                .mapToObj(chunk -> Manifests.chunkFile(manifest, chunk).toString())
                .distinct()
                .toList())
        .addAllShared(listed ? manifest.sharedSegments() : List.of())
        .build();
  }

  private Stream<ProjectionEntry> askedFor(String document) {
    return peers.view().projections(document).stream()
        .filter(it -> !it.getAutomatic() && it.getShelvedUntil() == 0)
        .map(it ->
            it.toBuilder()
                .clearBuild()
                .clearSource()
                .clearSourceVersion()
                .clearFailedVersion()
                .clearFailure()
                .clearUses()
                .build());
  }

  /** Where a file can be read now. */
  List<Source> sources(Layout.Entry entry) {
    Placement placement =
        peers.view().placement(Objects.requireNonNull(makers.get(entry.upload())));
    FileName file = entry.file();
    int group =
        file.kind() == FileName.Kind.MANIFEST ? 0 : placement.getChunkGroups((int) file.number());
    return Groups.sources(peers.view(), placement, group);
  }

  @Override
  public void close() {
    renewal.close();
  }
}
