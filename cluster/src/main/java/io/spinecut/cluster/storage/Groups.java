package io.spinecut.cluster.storage;

import io.spinecut.cluster.catalog.CatalogView;
import io.spinecut.cluster.catalog.proto.Group;
import io.spinecut.cluster.catalog.proto.Member;
import io.spinecut.cluster.catalog.proto.Placement;
import io.spinecut.cluster.catalog.state.MemberStates;
import io.spinecut.cluster.storage.proto.Holding;
import io.spinecut.cluster.storage.proto.Source;
import io.spinecut.tree.spine.Manifest;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;

/**
 * Reads the catalog's placement groups. A group's {@code joined} lists every disk that is assigned
 * to it, and its {@code disks} those that were then seen to hold all of its files.
 */
public final class Groups {
  private Groups() {}

  /** A group as it is committed: these disks hold these files, since its present generation. */
  public static Group of(List<Member> holders, List<FileName> files, long generation) {
    Group.Builder group =
        Group.newBuilder()
            .setGeneration(generation)
            .setDigest(FileName.digest(files))
            .setBytes(files.stream().mapToLong(FileName::length).sum())
            .setChunks((int) files.stream().filter(f -> f.kind() == FileName.Kind.CHUNK).count());
    holders.forEach(
        holder -> group.addDisks(holder.getDiskId()).putJoined(holder.getDiskId(), generation));
    return group.build();
  }

  /** The folder in which an assigned disk keeps a group's files. */
  public static Holding holding(Placement placement, int group, long disk) {
    long since = placement.getGroups(group).getJoinedOrThrow(disk);
    return Holdings.of(placement.getUploadId(), group, since);
  }

  /** Where a group's files can be read, with workers that are thought dead last. */
  public static List<Source> sources(CatalogView view, Placement placement, int group) {
    return holders(view, placement.getGroups(group)).stream()
        .sorted(Comparator.comparing(MemberStates::isDead))
        .map(member ->
            Holdings.source(member.getAddress(), holding(placement, group, member.getDiskId())))
        .toList();
  }

  /** The same for a chunk, given the placement of each segment. */
  public static List<Source> sources(
      CatalogView view, Function<String, Placement> placements, Manifest manifest, int chunk) {
    Placement placement = placements.apply(manifest.segmentOf(chunk));
    return sources(view, placement, placement.getChunkGroups(manifest.numberOf(chunk)));
  }

  /** The workers that still have one of the group's disks, in whatever state. */
  public static List<Member> holders(CatalogView view, Group group) {
    List<Member> holders = new ArrayList<>(group.getDisksCount());
    for (int at = 0; at < group.getDisksCount(); at++) {
      view.holder(group.getDisks(at)).ifPresent(holders::add);
    }
    return holders;
  }
}
