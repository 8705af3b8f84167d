package io.spinecut.cluster.storage;

import io.spinecut.cluster.catalog.CatalogView;
import io.spinecut.cluster.catalog.proto.Group;
import io.spinecut.cluster.catalog.proto.Member;
import io.spinecut.cluster.catalog.proto.Placement;
import io.spinecut.cluster.catalog.state.Conventions;
import io.spinecut.cluster.catalog.state.MemberStates;
import java.util.HashSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;

/**
 * How safe the stored chunks are, by the catalog's placements. A copy in which the healer has found
 * files missing or corrupt counts as none, for its whole group, until it is repaired. A manifest
 * that is alone in its group counts as a chunk.
 *
 * @param underReplicated chunks that are on fewer than three machines that are up
 * @param unavailable those of them that are on none
 * @param unavailableUploads the uploads that those belong to
 * @param disksInUse the disks that some placement names; a draining worker is drained without one
 */
public record Health(
    long chunks,
    long underReplicated,
    long unavailable,
    Set<String> unavailableUploads,
    boolean acceptsIngest,
    Set<Long> disksInUse) {

  public static Health of(CatalogView view, Predicate<Member> up) {
    return of(view, up, Inspector.Findings.NONE);
  }

  /** The same, less the copies that this coordinator has itself found incomplete. */
  public static Health of(CatalogView view, Predicate<Member> up, Inspector.Findings found) {
    return of(view, up, found, _ -> true);
  }

  /** The same, with the chunks of only some placements in its counts. */
  public static Health of(
      CatalogView view,
      Predicate<Member> up,
      Inspector.Findings found,
      Predicate<Placement> counts) {
    long chunks = 0;
    long underReplicated = 0;
    long unavailable = 0;
    Set<String> unavailableUploads = new TreeSet<>();
    Set<Long> disksInUse = new HashSet<>();
    for (Placement placement : view.placements()) {
      boolean isCounted = counts.test(placement);
      for (int at = 0; at < placement.getGroupsCount(); at++) {
        int index = at;
        Group group = placement.getGroups(index);
        long machines =
            Groups.holders(view, group).stream()
                .filter(up)
                .filter(worker -> !group.getDamagedList().contains(worker.getDiskId()))
                .filter(worker -> !found.lack(placement, index, worker.getDiskId()))
                .map(Member::getMachine)
                .distinct()
                .count();
        int files = isCounted ? Math.max(group.getChunks(), index == 0 ? 1 : 0) : 0;
        chunks += files;
        underReplicated += machines < Conventions.COPIES ? files : 0;
        if (machines == 0 && files > 0) {
          unavailable += files;
          unavailableUploads.add(placement.getUploadId());
        }
        disksInUse.addAll(group.getDisksList());
        // One that is being filled becomes a holder when that ends, even if it is draining by then.
        for (long disk : group.getJoinedMap().keySet()) {
          if (!disksInUse.contains(disk)
              && view.holder(disk).filter(it -> !MemberStates.isDead(it)).isPresent()) {
            disksInUse.add(disk);
          }
        }
      }
    }
    long writable =
        view.members().stream()
            .filter(member -> Spread.takesCopies(member) && up.test(member))
            .map(Member::getMachine)
            .distinct()
            .count();
    return new Health(
        chunks,
        underReplicated,
        unavailable,
        unavailableUploads,
        writable >= Conventions.COPIES,
        disksInUse);
  }
}
