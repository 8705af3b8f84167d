package io.spinecut.query.exchange;

import io.spinecut.query.group.GroupHashes;
import io.spinecut.query.group.GroupTable;

/** Tables that can be exchanged with each other: they have the same keys, totals and buckets. */
public interface TableKind {
  /** An empty one. */
  GroupTable start();

  GroupHashes hashes(GroupTable table, long seed);

  /** Whether a merged group may take as much heap as all of its parts did, as a set does. */
  default boolean grows() {
    return false;
  }

  /** Whether its groups are rows, of which no two merge even if they have the same keys. */
  default boolean hasRows() {
    return false;
  }

  /** Whether its keys are likely to be new in every task, and the driver has no use for them. */
  default boolean prefersToStay() {
    return false;
  }

  /** Is shown a partition as it fills, which was to have about so many groups. It may throw. */
  default void watch(GroupTable partition, int expected) {}

  /** About what tables take once they are merged, given all their bytes and groups. */
  default long mergedFootprint(long footprint, long groups, long distinctGroups) {
    return groups == 0 || grows() || hasRows()
        ? footprint
        : distinctGroups * Math.ceilDiv(footprint, groups);
  }
}
