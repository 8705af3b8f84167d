package io.spinecut.cluster.catalog.state;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.spinecut.cluster.catalog.proto.AwaitedDrain;
import io.spinecut.cluster.catalog.proto.Command;
import io.spinecut.cluster.catalog.proto.Member;
import io.spinecut.cluster.catalog.proto.WorkerList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Tells a restored catalog of the workers that joined after its backup, which may have the only
 * copies of newer versions, and of the drains that were ordered since.
 */
final class WorkerLists {
  /**
   * A running worker registers sooner than this, which is how long a drain waits after a commit.
   */
  private static final long DRAIN_WAIT_MILLIS = 10_000;

  private static final long ANY_DISK = 0;

  private final Timeline timeline;
  private final Members members;

  /** The position in an earlier epoch up to which all is known. */
  private final Table<WorkerList> known;

  /** The drains that are yet to be ordered again, by ID. */
  private final Table<AwaitedDrain> awaited;

  /** Those that a list has ordered, by ID and disk. It may be stale, so a newer one undoes them. */
  private final Table<AwaitedDrain> recalled;

  WorkerLists(Store store, Timeline timeline, Members members) {
    this.timeline = timeline;
    this.members = members;
    known = new Table<>(store, "known-workers", WorkerList.parser());
    awaited = new Table<>(store, "awaited-drain", AwaitedDrain.parser());
    recalled = new Table<>(store, "recalled-drain", AwaitedDrain.parser());
  }

  void noteEndOfEpoch() {
    if (timeline.isFormat6()) {
      known.put(position().build());
      recalled.values().forEach(it -> recalled.delete(key(it)));
    }
  }

  WorkerList recall(WorkerList earlier) {
    if (earlier.getEpoch() < timeline.epoch()
        && MemberStates.OLDEST_LIST_FIRST.compare(
                earlier, known.get().orElse(WorkerList.getDefaultInstance()))
            > 0) {
      known.put(earlier.toBuilder().clearWorkers().clearRetired().build());
      undoLastList();
      unordered(earlier.getWorkersList()).forEach(this::recallWorker);
      List<Member> retired = unordered(earlier.getRetiredList()).toList();
      List<Member> draining =
          unordered(earlier.getWorkersList())
              .filter(MemberStates::isDraining)
              .filter(it -> retired.stream().noneMatch(lost -> lost.getDiskId() == it.getDiskId()))
              .toList();
      retired.forEach(it -> recallRetired(it, draining, retired));
      draining.stream()
          .flatMap(it -> members.get(it.getId()).stream())
          .filter(WorkerLists::isWorker)
          .forEach(it -> await(it.getId(), ANY_DISK));
      orderDrains();
    }
    return position().addAllRetired(members.retired()).addAllRetired(members.lost()).build();
  }

  private void undoLastList() {
    for (AwaitedDrain drain : awaited.values()) {
      awaited.delete(drain.getId());
      subject(drain)
          .filter(it -> !MemberStates.isDraining(it))
          .ifPresent(it -> members.forgetLost(it.getId()));
    }
    for (AwaitedDrain drain : recalled.values()) {
      recalled.delete(key(drain));
      if (!members.isOrderedSinceRestore(drain.getId())) {
        members.reinstate(drain.getDiskId());
        subject(drain)
            .filter(it -> MemberStates.isDraining(it) && !members.isOrderedSinceRestore(it.getId()))
            .ifPresent(it -> set(it, Member.State.ACTIVE));
      }
    }
  }

  private void noteRecalled(AwaitedDrain drain) {
    recalled.put(drain, key(drain));
  }

  private static String[] key(AwaitedDrain drain) {
    return new String[] {drain.getId(), Long.toHexString(drain.getDiskId())};
  }

  private Optional<Member> subject(AwaitedDrain drain) {
    return drain.getDiskId() == ANY_DISK
        ? members.get(drain.getId())
        : members.holder(drain.getDiskId());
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

  /** Its drain was that disk's alone. A new one under the same ID drains only if it was told to. */
  private void recallRetired(Member worker, List<Member> draining, List<Member> retired) {
    boolean isDrainedAgain = draining.stream().anyMatch(it -> it.getId().equals(worker.getId()));
    Optional<Member> holder = members.holder(worker.getDiskId());
    if (holder.isEmpty()) {
      if (!members.isRetired(worker.getDiskId())) {
        members.retire(worker);
        noteRecalled(
            AwaitedDrain.newBuilder().setId(worker.getId()).setDiskId(worker.getDiskId()).build());
      }
      members
          .get(worker.getId())
          .filter(it -> MemberStates.isDraining(it) && !isDrainedAgain)
          .filter(it -> retired.stream().noneMatch(other -> other.getDiskId() == it.getDiskId()))
          .ifPresent(it -> set(it, Member.State.ACTIVE));
    } else if (!isDrainedAgain) {
      members.noteLost(holder.get());
      await(holder.get().getId(), worker.getDiskId());
    }
  }

  private Stream<Member> workers() {
    return members.list().stream().filter(WorkerLists::isWorker);
  }

  private static boolean isWorker(Member member) {
    return member.getRole() == Member.Role.WORKER;
  }

  private void await(String id, long disk) {
    var drain = AwaitedDrain.newBuilder().setId(id).setDiskId(disk).setAwaitedUntil(Long.MAX_VALUE);
    awaited.put(drain.build(), id);
  }

  /** The cluster is in use without the drains that still wait, so none may begin long after. */
  void noteCommit() {
    long end = timeline.now() + DRAIN_WAIT_MILLIS;
    awaited.values().stream()
        .filter(it -> it.getAwaitedUntil() > end)
        .forEach(it -> awaited.put(it.toBuilder().setAwaitedUntil(end).build(), it.getId()));
  }

  /**
   * Call it whenever a member has changed. The backup's own drains stay, and together they must
   * leave enough live machines for an ingest.
   */
  void orderDrains() {
    List<AwaitedDrain> drains = awaited.values();
    if (drains.isEmpty()) {
      return;
    }
    Multiset<String> machines = HashMultiset.create();
    workers().filter(WorkerLists::takesCopies).forEach(it -> machines.add(it.getMachine()));
    for (AwaitedDrain drain : drains) {
      Member worker = subject(drain).orElse(null);
      if (worker != null
          && timeline.now() <= drain.getAwaitedUntil()
          && !MemberStates.isDraining(worker)
          && !members.isOrderedSinceRestore(worker.getId())) {
        int share = takesCopies(worker) ? 1 : 0;
        machines.remove(worker.getMachine(), share);
        if (machines.elementSet().size() < Conventions.COPIES) {
          machines.add(worker.getMachine(), share);
          continue;
        }
        set(worker, Member.State.DRAINING);
        noteRecalled(drain);
      }
      awaited.delete(drain.getId());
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
            .setDiskLost(members.isLost(worker))
            .build());
    if (state != Member.State.DEAD) {
      members.forgetOrder(worker.getId());
    }
  }

  private WorkerList.Builder position() {
    return WorkerList.newBuilder().setEpoch(timeline.epoch()).setRevision(timeline.revision());
  }
}
