package io.spinecut.cluster.node;

import io.spinecut.cluster.catalog.CatalogView;
import io.spinecut.cluster.catalog.proto.Placement;
import io.spinecut.cluster.catalog.proto.Version;
import io.spinecut.cluster.scheduler.Locations;
import io.spinecut.cluster.storage.Groups;
import io.spinecut.tree.spine.Manifest;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** A version's chunks by its manifest and the catalog's placement, for one query. */
public final class VersionLocations implements Locations {
  private final CatalogView view;
  private final Version version;
  private final Manifest manifest;
  private final List<List<Holder>> holdersByGroup = new ArrayList<>();
  private long revision = -1;
  private Placement placement = Placement.getDefaultInstance();

  public VersionLocations(CatalogView view, Version version, Manifest manifest) {
    this.view = view;
    this.version = version;
    this.manifest = manifest;
  }

  @Override
  public void refresh() {
    long seen = view.revision();
    if (seen != revision) {
      placement = view.placement(version);
      holdersByGroup.clear();
      for (int group = 0; group < placement.getGroupsCount(); group++) {
        holdersByGroup.add(holdersOfGroup(group));
      }
      revision = seen;
    }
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
    return holdersByGroup.get(placement.getChunkGroups(chunk));
  }

  /** Rotated, so that a worker is first for about a third of its groups, and caches only those. */
  private List<Holder> holdersOfGroup(int group) {
    List<Holder> holders = new ArrayList<>();
    Groups.holders(view, placement.getGroups(group))
        .forEach(worker -> holders.add(new Holder(worker.getId(), worker.getCores())));
    Collections.rotate(holders, group);
    return holders;
  }
}
