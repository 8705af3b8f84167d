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
import java.util.Optional;

/** A version's chunks by its manifest and the catalog's placement, for one query. */
public final class VersionLocations implements Locations {
  /** The queries on a version share its holders, until a copy or a member changes. */
  private static final Cache<Manifest, Holders> KNOWN =
      Caffeine.newBuilder().weakKeys().executor(Runnable::run).build();

  private record Holders(Placement placement, List<Member> members, List<List<Holder>> byGroup) {}

  private final CatalogView view;
  private final Version version;
  private final Manifest manifest;
  private long revision = -1;
  private Holders holders = new Holders(Placement.getDefaultInstance(), List.of(), List.of());

  public VersionLocations(CatalogView view, Version version, Manifest manifest) {
    this.view = view;
    this.version = version;
    this.manifest = manifest;
  }

  @Override
  public void refresh() {
    long seen = view.revision();
    if (seen != revision) {
      Placement placement = view.placement(version);
      List<Member> members = view.members();
      Holders known = KNOWN.getIfPresent(manifest);
      if (known == null || !known.placement.equals(placement) || !known.members.equals(members)) {
        known = new Holders(placement, members, holdersByGroup(placement));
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
    return version.getUploadId();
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
  public List<Holder> holders(int chunk) {
    return holders.byGroup.get(holders.placement.getChunkGroups(chunk));
  }

  /** Rotated, so that a worker is first for about a third of its groups, and caches only those. */
  private List<List<Holder>> holdersByGroup(Placement placement) {
    Map<String, Holder> workers = new HashMap<>();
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
