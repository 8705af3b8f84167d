package io.spinecut.cluster.node;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.spinecut.cluster.catalog.CatalogView;
import io.spinecut.cluster.catalog.proto.Member;
import io.spinecut.cluster.catalog.proto.Placement;
import io.spinecut.cluster.catalog.proto.Version;
import io.spinecut.cluster.scheduler.Locations;
import io.spinecut.cluster.storage.Groups;
import io.spinecut.tree.spine.Manifest;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/** A version's chunks by its manifest and the catalog's placement, for one query. */
public final class VersionLocations implements Locations {
  /** Of about 20 MB of source. */
  static final long ROWS_WORTH_A_CALL = 2_000_000;

  /** The queries on a version share its holders, until a copy or a member changes. */
  private static final Cache<Manifest, Holders> KNOWN =
      Caffeine.newBuilder().weakKeys().executor(Runnable::run).build();

  /**
   * Where the chunks are.
   *
   * @param placements by the manifest's names of their segments
   * @param usual the segment with the most chunks, which tasks need not name
   */
  private record Holders(
      Map<String, Placement> placements,
      List<Member> members,
      List<List<Holder>> byChunk,
      String usual) {}

  private final CatalogView view;
  private final Version version;
  private final Manifest manifest;
  private long revision = -1;
  private Holders holders = new Holders(Map.of(), List.of(), List.of(), Manifest.OWN_SEGMENT);

  public VersionLocations(CatalogView view, Version version, Manifest manifest) {
    this.view = view;
    this.version = version;
    this.manifest = manifest;
  }

  @Override
  public void refresh() {
    long seen = view.revision();
    if (seen != revision) {
      Holders known = KNOWN.getIfPresent(manifest);
      Map<String, Placement> placements = new HashMap<>();
      for (String segment : known == null ? manifest.segments() : known.placements.keySet()) {
        placements.put(segment, view.placement(version, segment));
      }
      List<Member> members = view.members();
      if (known == null || !known.placements.equals(placements) || !known.members.equals(members)) {
        known = locate(placements, members);
        KNOWN.put(manifest, known);
      }
      holders = known;
      revision = seen;
    }
  }

  @Override
  public Optional<Object> arrangement() {
    return Optional.of(holders);
  }

  @Override
  public String upload() {
    return id(holders.usual);
  }

  @Override
  public String segment(int chunk) {
    String segment = manifest.segmentOf(chunk);
    return segment.equals(holders.usual) ? "" : id(segment);
  }

  @Override
  public int fileShift(int chunk) {
    return manifest.numberOf(chunk) - chunk;
  }

  private String id(String segment) {
    return segment.equals(Manifest.OWN_SEGMENT) ? version.getUploadId() : segment;
  }

  @Override
  public int checksum(int chunk) {
    return manifest.chunkChecksum(chunk);
  }

  @Override
  public long cost(int chunk) {
    return Math.max(1, manifest.chunkCost(chunk));
  }

  @Override
  public long costWorthACall() {
    return ROWS_WORTH_A_CALL;
  }

  @Override
  public List<Holder> holders(int chunk) {
    return holders.byChunk.get(chunk);
  }

  private Holders locate(Map<String, Placement> placements, List<Member> members) {
    Map<String, Holder> workers = new HashMap<>();
    Map<String, List<List<Holder>>> byGroup = new HashMap<>();
    Map<String, Integer> counts = new HashMap<>();
    List<List<Holder>> byChunk = new ArrayList<>(manifest.chunkCount());
    for (int chunk = 0; chunk < manifest.chunkCount(); chunk++) {
      String segment = manifest.segmentOf(chunk);
      Placement placement = Objects.requireNonNull(placements.get(segment));
      counts.merge(segment, 1, Integer::sum);
      byChunk.add(
          byGroup
              .computeIfAbsent(segment, _ -> holdersByGroup(placement, workers))
              .get(placement.getChunkGroups(manifest.numberOf(chunk))));
    }
    String usual = Collections.max(counts.entrySet(), Map.Entry.comparingByValue()).getKey();
    return new Holders(placements, members, byChunk, usual);
  }

  /** Rotated, so that a worker is first for about a third of its groups, and caches only those. */
  private List<List<Holder>> holdersByGroup(Placement placement, Map<String, Holder> workers) {
    List<List<Holder>> byGroup = new ArrayList<>();
    for (int group = 0; group < placement.getGroupsCount(); group++) {
      List<Holder> own = new ArrayList<>();
      for (Member worker : Groups.holders(view, placement.getGroups(group))) {
        own.add(workers.computeIfAbsent(worker.getId(), id -> new Holder(id, worker.getCores())));
      }
      Collections.rotate(own, group);
      byGroup.add(List.copyOf(own));
    }
    return byGroup;
  }
}
