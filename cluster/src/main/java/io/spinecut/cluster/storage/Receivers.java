package io.spinecut.cluster.storage;

import io.spinecut.cluster.catalog.proto.GroupOrBuilder;
import io.spinecut.cluster.catalog.proto.Member;
import io.spinecut.cluster.catalog.state.Conventions;
import io.spinecut.cluster.storage.proto.Inventory;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.ToDoubleFunction;

/** Which workers can be given more in one pass, once the copies promised to them have arrived. */
final class Receivers {
  /** What a file system may add to a file, or take for a folder. */
  private static final long BLOCK_BYTES = 4 << 10;

  private final Survey survey;
  private final Setbacks setbacks;
  private final Map<Long, Long> promisedBytes = new HashMap<>();

  Receivers(Collection<Assignment> assignments, Survey survey, Setbacks setbacks) {
    this.survey = survey;
    this.setbacks = setbacks;
    for (Assignment assignment : assignments) {
      if (assignment.bytes().keySet().stream()
          .anyMatch(disk -> survey.asExpected(disk, assignment.upload()) == null)) {
        for (int group = 0; group < assignment.placement().getGroupsCount(); group++) {
          promiseWhatIsMissing(new GroupState(assignment.placement(), group, survey));
        }
      }
    }
  }

  private void promiseWhatIsMissing(GroupState state) {
    for (long disk : state.group().getJoinedMap().keySet()) {
      if (survey.asExpected(disk, state.placement().getUploadId()) == null
          && !state.isComplete(disk)) {
        long present =
            survey.entry(disk, state.holding(disk)).map(Inventory.Entry::getBytes).orElse(0L);
        promise(disk, Math.max(0, space(state.group()) - present));
      }
    }
  }

  static long space(GroupOrBuilder group) {
    return space(group.getBytes(), group.getChunks());
  }

  /** What so many files of so many bytes in all take on a disk, at most. */
  static long space(long bytes, int files) {
    return bytes + BLOCK_BYTES * (files + 2);
  }

  void promise(long disk, long bytes) {
    promisedBytes.merge(disk, bytes, Long::sum);
  }

  long promised(Member worker) {
    return promisedBytes.getOrDefault(worker.getDiskId(), 0L);
  }

  boolean hasRoom(Member worker, long bytes) {
    long free = survey.report(worker.getDiskId()).map(Survey.Report::freeBytes).orElse(0L);
    return free - promised(worker) >= bytes;
  }

  /** Those that have not lately failed to take a copy. */
  List<Member> trusted(Collection<Member> workers) {
    return workers.stream().filter(worker -> !setbacks.doubts(worker.getDiskId())).toList();
  }

  /** Promises copies to the candidates that bring these holders to three machines, or nearest. */
  List<Member> recruit(
      List<Member> holders,
      Collection<Member> candidates,
      long bytes,
      ToDoubleFunction<Member> load) {
    List<Member> team = new ArrayList<>(holders);
    while (Spread.machines(team) < Conventions.COPIES
        && next(team, candidates, bytes, load).orElse(null) instanceof Member recruit) {
      team.add(recruit);
      promise(recruit.getDiskId(), bytes);
    }
    return team.subList(holders.size(), team.size());
  }

  /** One in doubt is better than none. */
  private Optional<Member> next(
      Collection<Member> holders,
      Collection<Member> candidates,
      long bytes,
      ToDoubleFunction<Member> load) {
    List<Member> roomy = candidates.stream().filter(worker -> hasRoom(worker, bytes)).toList();
    return Spread.next(holders, trusted(roomy), load).or(() -> Spread.next(holders, roomy, load));
  }
}
