package io.spinecut.cluster.catalog.state;

import io.spinecut.cluster.catalog.proto.Command;
import io.spinecut.cluster.catalog.proto.Member;
import io.spinecut.cluster.catalog.proto.WorkerList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Tells a restored catalog of the workers that joined after its backup, which may have the only
 * copies of newer versions, and of the drains that were ordered since.
 */
final class WorkerLists {
  private final Timeline timeline;
  private final Members members;

  /** The position in an earlier epoch up to which all is known. */
  private final Table<WorkerList> known;

  WorkerLists(Store store, Timeline timeline, Members members) {
    this.timeline = timeline;
    this.members = members;
    known = new Table<>(store, "known-workers", WorkerList.parser());
  }

  void noteEndOfEpoch() {
    if (timeline.isFormat6()) {
      known.put(position().build());
    }
  }

  WorkerList recall(WorkerList earlier) {
    if (earlier.getEpoch() < timeline.epoch()
        && MemberStates.OLDEST_LIST_FIRST.compare(
                earlier, known.get().orElse(WorkerList.getDefaultInstance()))
            > 0) {
      known.put(earlier.toBuilder().clearWorkers().clearRetired().build());
      unordered(earlier.getWorkersList()).forEach(this::recallWorker);
      unordered(earlier.getWorkersList())
          .filter(MemberStates::isDraining)
          .flatMap(it -> members.get(it.getId()).stream())
          .filter(WorkerLists::isWorker)
          .forEach(this::drain);
      unordered(earlier.getRetiredList()).forEach(this::recallRetired);
    }
    return position().addAllRetired(members.retired()).build();
  }

  /** What an operator has said since the restore stands. */
  private Stream<Member> unordered(List<Member> workers) {
    return workers.stream().filter(it -> !members.isOrderedSinceRestore(it.getId()));
  }

  private void recallWorker(Member worker) {
    if (members.get(worker.getId()).isEmpty() && members.holder(worker.getDiskId()).isEmpty()) {
      set(members.register(worker), Member.State.DEAD);
    }
  }

  private void recallRetired(Member worker) {
    members.holder(worker.getDiskId()).ifPresentOrElse(this::drain, () -> members.retire(worker));
  }

  private Stream<Member> workers() {
    return members.list().stream().filter(WorkerLists::isWorker);
  }

  private static boolean isWorker(Member member) {
    return member.getRole() == Member.Role.WORKER;
  }

  /** The backup's own drains stay, and together they must leave enough machines for an ingest. */
  private void drain(Member worker) {
    long left =
        workers()
            .filter(it -> !MemberStates.isDraining(it) && !it.equals(worker))
            .map(Member::getMachine)
            .distinct()
            .count();
    if (!MemberStates.isDraining(worker) && left >= Conventions.COPIES) {
      set(worker, Member.State.DRAINING);
    }
  }

  private void set(Member worker, Member.State state) {
    members.setState(
        Command.SetMemberState.newBuilder()
            .setId(worker.getId())
            .setDiskId(worker.getDiskId())
            .setState(state)
            .build());
  }

  private WorkerList.Builder position() {
    return WorkerList.newBuilder().setEpoch(timeline.epoch()).setRevision(timeline.revision());
  }
}
