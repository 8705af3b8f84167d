package io.spinecut.cluster.backup;

import static java.util.stream.Collectors.toMap;

import com.google.common.collect.Lists;
import io.spinecut.cluster.backup.proto.SavedSegment;
import io.spinecut.cluster.catalog.Catalog;
import io.spinecut.cluster.catalog.proto.Document;
import io.spinecut.cluster.catalog.proto.Placement;
import io.spinecut.cluster.catalog.proto.ProjectionEntry;
import io.spinecut.cluster.catalog.proto.Version;
import io.spinecut.cluster.catalog.state.Conventions;
import io.spinecut.cluster.storage.FileName;
import io.spinecut.cluster.storage.Groups;
import io.spinecut.cluster.storage.Manifests;
import io.spinecut.cluster.storage.Peers;
import io.spinecut.cluster.storage.proto.Source;
import io.spinecut.tree.spine.Manifest;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The cluster's documents as of one moment, whose files are held until this is closed. That is the
 * moment of their latest versions. Older ones are held just after it, so one that is removed in
 * between is left out.
 */
final class Snapshot implements AutoCloseable {
  private static final int WIDTH = 8;
  private static final int DESCRIBED_AT_ONCE = 32;

  private final Peers peers;
  private final Catalog catalog;
  private final Manifests manifests;
  private final HeldVersions held;

  Snapshot(Peers peers, Manifests manifests) {
    this.peers = peers;
    this.catalog = peers.catalog();
    this.manifests = manifests;
    this.held = new HeldVersions(catalog);
  }

  /** Chooses the moment, and fills an empty index with what there is. */
  Index describeIn(Index index) {
    List<List<Version>> versions =
        peers.concurrency().map(held.holdLatest(), WIDTH, held::holdUpTo);
    Map<String, Integer> retentions =
        catalog.documents().stream().collect(toMap(Document::getName, Document::getKeepVersions));
    for (List<Version> all : versions) {
      Index.Document document = index.newDocument(all.getLast().getDocument());
      document.keepVersions = retentions.getOrDefault(document.name, 0);
      index.documents.add(document);
    }
    addKeys(index, versions);
    peers.view().refresh();
    peers
        .concurrency()
        .map(
            IntStream.range(0, versions.size()).boxed().toList(),
            WIDTH,
            at -> describe(versions.get(at), index.documents.get(at)));
    return index;
  }

  private void addKeys(Index index, List<List<Version>> versions) {
    Map<String, Long> latest =
        versions.stream()
            .map(List::getLast)
            .collect(toMap(Version::getDocument, Version::getNumber));
    Map<String, Index.Document> byName =
        new TreeMap<>(index.documents.stream().collect(toMap(it -> it.name, it -> it)));
    catalog.forEachUsedKey(key -> {
      String name = key.getUpload().getDocument();
      boolean isSaved = key.getUpload().getVersion().getNumber() <= latest.getOrDefault(name, 0L);
      if ((isSaved || key.getWithdrawn())
          && !key.getUpload().getUser().equals(Conventions.RESTORE)) {
        byName.computeIfAbsent(name, index::newDocument).keys.add(key);
      }
    });
    byName.values().stream().filter(it -> !latest.containsKey(it.name)).forEach(index.removed::add);
  }

  private Index.Document describe(List<Version> versions, Index.Document into) {
    Set<String> known = new HashSet<>();
    versions.forEach(it -> known.add(it.getUploadId()));
    for (List<Version> part : Lists.partition(versions, DESCRIBED_AT_ONCE)) {
      for (SavedSegment version : peers.concurrency().map(part, WIDTH, it -> describe(it, true))) {
        List<String> outlived = version.getSharedList().stream().filter(known::add).toList();
        for (List<String> ids : Lists.partition(outlived, DESCRIBED_AT_ONCE)) {
          into.segments.addAll(peers.concurrency().map(ids, WIDTH, this::describeOutlived));
        }
        into.segments.add(version);
      }
    }
    askedFor(into.name).forEach(into.projections::add);
    return into;
  }

  private SavedSegment describeOutlived(String upload) {
    return describe(catalog.upload(upload).orElseThrow().getVersion(), false);
  }

  private SavedSegment describe(Version version, boolean listed) {
    Placement placement = peers.view().placement(version);
    Manifest manifest = manifests.load(version);
    return SavedSegment.newBuilder()
        .setUpload(version.getUploadId())
        .setListed(listed)
        .setNumber(version.getNumber())
        .setUser(version.getUser())
        .setCommittedAt(version.getCommittedAt())
        .setAppends(version.getAppends())
        .setLastSharedNumber(version.getLastSharedNumber())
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
        peers.view().placement(Version.newBuilder().setUploadId(entry.upload()).build());
    FileName file = entry.file();
    int group =
        file.kind() == FileName.Kind.MANIFEST ? 0 : placement.getChunkGroups((int) file.number());
    return Groups.sources(peers.view(), placement, group);
  }

  @Override
  public void close() {
    held.close();
  }
}
