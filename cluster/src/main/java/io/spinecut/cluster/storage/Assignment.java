package io.spinecut.cluster.storage;

import io.spinecut.cluster.catalog.proto.Group;
import io.spinecut.cluster.catalog.proto.Placement;
import java.util.HashMap;
import java.util.Map;

/**
 * What one revision of a placement gives each disk.
 *
 * @param bytes by disk, once the moves under way have ended
 * @param fingerprints by disk, of the holdings that it has when all of them are complete
 */
record Assignment(Placement placement, Map<Long, Long> bytes, Map<Long, Long> fingerprints) {
  static Assignment of(Placement placement) {
    var assignment = new Assignment(placement, new HashMap<>(), new HashMap<>());
    for (int index = 0; index < placement.getGroupsCount(); index++) {
      Group group = placement.getGroups(index);
      for (Map.Entry<Long, Long> joined : group.getJoinedMap().entrySet()) {
        Long disk = joined.getKey();
        assignment.bytes.merge(disk, disk == group.getLeaving() ? 0 : group.getBytes(), Long::sum);
        long term = Fingerprints.of(index, joined.getValue(), group.getDigest(), 0);
        assignment.fingerprints.merge(disk, term, Long::sum);
      }
    }
    return assignment;
  }

  String upload() {
    return placement.getUploadId();
  }
}
