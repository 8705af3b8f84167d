package io.spinecut.cluster.storage;

import io.spinecut.cluster.catalog.CatalogView;
import io.spinecut.cluster.catalog.proto.Group;
import io.spinecut.cluster.catalog.proto.Member;
import io.spinecut.cluster.catalog.proto.Placement;
import io.spinecut.cluster.storage.proto.Holding;
import io.spinecut.cluster.storage.proto.Source;
import java.util.Comparator;
import java.util.List;

/**
 * Reads the catalog's placement groups. A group's {@code joined} lists every disk that is assigned
 * to it, and its {@code disks} those that were then seen to hold all of its files.
 */
public final class Groups {
  private Groups() {}

  /** The folder in which an assigned disk keeps a group's files. */
  public static Holding holding(Placement placement, int group, long disk) {
    long since = placement.getGroups(group).getJoinedOrThrow(disk);
    return Holdings.of(placement.getUploadId(), group, since);
  }

  /** Where a group's files can be read, with workers that are thought dead last. */
  public static List<Source> sources(CatalogView view, Placement placement, int group) {
    return holders(view, placement.getGroups(group)).stream()
        .sorted(Comparator.comparing(member -> member.getState() == Member.State.DEAD))
        .map(member ->
            Holdings.source(member.getAddress(), holding(placement, group, member.getDiskId())))
        .toList();
  }

  /** The workers that still have one of the group's disks, in whatever state. */
  public static List<Member> holders(CatalogView view, Group group) {
    return group.getDisksList().stream().flatMap(disk -> view.holder(disk).stream()).toList();
  }
}
