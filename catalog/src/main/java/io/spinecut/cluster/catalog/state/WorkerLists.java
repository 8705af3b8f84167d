package io.spinecut.cluster.catalog.state;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.protobuf.StringValue;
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

  /** The IDs of the workers whose drains are yet to be ordered again. */
  private final Table<StringValue> awaited;

  WorkerLists(Store store, Timeline timeline, Members members) {
    this.timeline = timeline;
    this.members = members;
    known = new Table<>(store, "known-workers", WorkerList.parser());
    awaited = new Table<>(store, "awaited-drain", StringValue.parser());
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
          .forEach(this::await);
      unordered(earlier.getRetiredList()).forEach(this::recallRetired);
      orderDrains();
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
    members.holder(worker.getDiskId()).ifPresentOrElse(this::await, () -> members.retire(worker));
  }

  private Stream<Member> workers() {
    return members.list().stream().filter(WorkerLists::isWorker);
  }

  private static boolean isWorker(Member member) {
    return member.getRole() == Member.Role.WORKER;
  }

  private void await(Member worker) {
    awaited.put(StringValue.of(worker.getId()), worker.getId());
  }

  /**
   * Call it whenever a member has changed. The backup's own drains stay, and together they must
   * leave enough live machines for an ingest.
   */
  void orderDrains() {
    List<StringValue> ids = awaited.values();
    if (ids.isEmpty()) {
      return;
    }
    Multiset<String> machines = HashMultiset.create();
    workers().filter(WorkerLists::takesCopies).forEach(it -> machines.add(it.getMachine()));
    for (StringValue id : ids) {
      Member worker = members.get(id.getValue()).orElse(null);
      if (worker != null
          && !MemberStates.isDraining(worker)
          && !members.isOrderedSinceRestore(worker.getId())) {
        int share = takesCopies(worker) ? 1 : 0;
        machines.remove(worker.getMachine(), share);
        if (machines.elementSet().size() < Conventions.COPIES) {
          machines.add(worker.getMachine(), share);
          continue;
        }
        set(worker, Member.State.DRAINING);
      }
      awaited.delete(id.getValue());
    }
  }

  private static boolean takesCopies(Member worker) {
    return !MemberStates.isDraining(worker) && !MemberStates.isDead(worker);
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
