package io.spinecut.cluster.storage;

import io.spinecut.cluster.catalog.proto.Group;
import io.spinecut.cluster.catalog.proto.Member;
import io.spinecut.cluster.catalog.proto.Placement;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The bytes assigned to each disk, once the moves under way have ended. */
final class Loads {
  private final Map<Long, Long> bytes = new HashMap<>();

  Loads(List<Placement> placements) {
    for (Placement placement : placements) {
      for (Group group : placement.getGroupsList()) {
        for (long disk : group.getJoinedMap().keySet()) {
          add(disk, disk == group.getLeaving() ? 0 : group.getBytes());
        }
      }
    }
  }

  void add(long disk, long change) {
    bytes.merge(disk, change, Long::sum);
  }

  long of(Member worker) {
    return bytes.getOrDefault(worker.getDiskId(), 0L);
  }

  long least(List<Member> workers) {
    return workers.stream().mapToLong(this::of).min().orElse(0);
  }
}
