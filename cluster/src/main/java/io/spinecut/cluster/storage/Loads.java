package io.spinecut.cluster.storage;

import io.spinecut.cluster.catalog.proto.Member;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;

/** The bytes assigned to each disk, once the moves under way have ended. */
final class Loads {
  private final Map<Long, Long> bytes = new HashMap<>();

  Loads(Collection<Assignment> assignments) {
    assignments.forEach(assignment -> assignment.bytes().forEach(this::add));
  }

  void add(long disk, long change) {
    bytes.merge(disk, change, Long::sum);
  }

  long of(Member worker) {
    return of(worker.getDiskId());
  }

  long of(long disk) {
    return bytes.getOrDefault(disk, 0L);
  }

  long most() {
    return bytes.values().stream().mapToLong(each -> each).max().orElse(0);
  }

  long least(Collection<Member> workers) {
    return workers.stream().mapToLong(this::of).min().orElse(0);
  }
}
