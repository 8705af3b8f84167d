package io.spinecut.cluster.catalog.state;

import com.google.protobuf.Int64Value;
import com.google.protobuf.StringValue;
import io.spinecut.cluster.catalog.proto.Command;
import io.spinecut.cluster.catalog.proto.Member;
import io.spinecut.cluster.catalog.proto.Result;
import io.spinecut.tree.error.SpinecutException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** The nodes of the cluster, their disks, and the leases that they take on chores. */
final class Members {
  private final Timeline timeline;
  private final ChangeFeed feed;
  private final Table<Member> members;
  private final Table<StringValue> diskOwners;

  /** The disks of workers that were forgotten while they drained, until they come back. */
  private final Table<StringValue> retiredDisks;

  /** The last epoch in which an operator drained each member, undid that or forgot it. */
  private final Table<Int64Value> orderEpochs;

  /** By member: the disk that was dead when its drain was ordered. Another doesn't inherit that. */
  private final Table<Int64Value> lostDisks;

  /** Here a lease's {@code millis} is when it ends. */
  private final Table<Command.Lease> leases;

  Members(Store store, Timeline timeline, ChangeFeed feed) {
    this.timeline = timeline;
    this.feed = feed;
    members = new Table<>(store, "member", Member.parser());
    diskOwners = new Table<>(store, "disk", StringValue.parser());
    retiredDisks = new Table<>(store, "retired-disk", StringValue.parser());
    orderEpochs = new Table<>(store, "order-epoch", Int64Value.parser());
    lostDisks = new Table<>(store, "lost-disk", Int64Value.parser());
    leases = new Table<>(store, "lease", Command.Lease.parser());
  }

  Optional<Member> get(String id) {
    return members.get(id);
  }

  Member existing(String id) {
    return get(id).orElseThrow(() -> Refusals.noSuchMember(id));
  }

  List<Member> list() {
    return members.values();
  }

  List<Member> list(Command list, Result.Builder result) {
    return members.page(list, result);
  }

  /** The worker that has this disk, unless it is dead. */
  Optional<Member> liveHolder(long diskId) {
    return holder(diskId).filter(member -> !MemberStates.isDead(member));
  }

  Member register(Member member) {
    Limits.checkPresent("member's ID", member.getId());
    if (member.getRole() == Member.Role.WORKER) {
      checkWorker(member);
    }
    Optional<Member> former = get(member.getId());
    former.ifPresent(this::forgetDisk);
    if (member.getRole() == Member.Role.WORKER) {
      diskOwners.put(StringValue.of(member.getId()), Long.toHexString(member.getDiskId()));
    }
    boolean draining = former.filter(MemberStates::isDraining).isPresent();
    if (lostDisks
        .get(member.getId())
        .filter(it -> it.getValue() != member.getDiskId())
        .isPresent()) {
      lostDisks.delete(member.getId());
      draining = false;
    }
    String disk = Long.toHexString(member.getDiskId());
    if (retiredDisks.get(disk).isPresent()) {
      retiredDisks.delete(disk);
      draining = true;
    }
    Member.Builder next =
        member.toBuilder().setState(draining ? Member.State.DRAINING : Member.State.ACTIVE);
    if (timeline.isGuarded()) {
      next.setOrderedRevision(
          former.map(Member::getOrderedRevision).orElseGet(timeline::nextRevision));
    }
    return save(next);
  }

  Member setState(Command.SetMemberState change) {
    String id = change.getId();
    Member member = existing(id);
    if (member.getDiskId() != change.getDiskId()) {
      throw Refusals.conflict("DISK_CHANGED", "Node '" + id + "' has another disk now.");
    }
    Member.Builder next =
        timeline.isGuarded()
            ? changed(member, change)
            : member.toBuilder().setState(change.getState());
    return next.build().equals(member) ? member : save(next);
  }

  /** An order leaves the member's health as it is, and an observation leaves its drain. */
  private Member.Builder changed(Member member, Command.SetMemberState change) {
    Member.State state = change.getState();
    boolean ordered =
        state == Member.State.DRAINING || (state == Member.State.ACTIVE && !change.getObserved());
    boolean draining = ordered ? state == Member.State.DRAINING : MemberStates.isDraining(member);
    // Coordinators of earlier releases don't say that they only observed a worker to be back.
    boolean keepsHealth = ordered && (draining || MemberStates.isDraining(member));
    Member.State health = keepsHealth ? MemberStates.health(member) : state;
    Member.Builder next = member.toBuilder();
    if (ordered) {
      noteOrder(member.getId());
      if (timeline.isFormat6() && draining && change.getDiskLost()) {
        noteLost(member);
      }
      next.setOrderedRevision(timeline.nextRevision());
    }
    return draining
        ? next.setState(Member.State.DRAINING).setHealthWhileDraining(health)
        : next.setState(health).clearHealthWhileDraining();
  }

  /** Its drain, if it has one, ends if it comes back with another disk. */
  void noteLost(Member worker) {
    lostDisks.put(Int64Value.of(worker.getDiskId()), worker.getId());
  }

  boolean isLost(Member worker) {
    return lostDisks.get(worker.getId()).isPresent();
  }

  /** Those that drain because their disks are lost, and no more than a page. */
  List<Member> lost() {
    List<Member> lost = new ArrayList<>();
    lostDisks.scanFrom(
        "",
        (id, _) -> {
          get(id)
              .filter(it -> it.getRole() == Member.Role.WORKER && MemberStates.isDraining(it))
              .ifPresent(lost::add);
          return lost.size() < Table.PAGE_RECORDS;
        });
    return lost;
  }

  /** Undoes {@link #noteLost}. */
  void forgetLost(String id) {
    lostDisks.delete(id);
  }

  /** The last change of its drain was no operator's. */
  void forgetOrder(String id) {
    orderEpochs.delete(id);
  }

  private void noteOrder(String id) {
    lostDisks.delete(id);
    if (timeline.isFormat6() && timeline.epoch() != 0) {
      orderEpochs.put(Int64Value.of(timeline.epoch()), id);
    }
  }

  boolean isOrderedSinceRestore(String id) {
    return orderEpochs.get(id).filter(it -> it.getValue() == timeline.epoch()).isPresent();
  }

  /** Only the ID and the disk of each, and no more than a page. */
  List<Member> retired() {
    List<Member> retired = new ArrayList<>();
    retiredDisks.scanFrom(
        "",
        (disk, id) ->
            retired.add(
                    Member.newBuilder()
                        .setId(id.getValue())
                        .setDiskId(Long.parseUnsignedLong(disk, 16))
                        .build())
                && retired.size() < Table.PAGE_RECORDS);
    return retired;
  }

  /** If its disk comes back, it is draining. */
  void retire(Member worker) {
    retiredDisks.put(StringValue.of(worker.getId()), Long.toHexString(worker.getDiskId()));
  }

  boolean isRetired(long diskId) {
    return retiredDisks.get(Long.toHexString(diskId)).isPresent();
  }

  /** Undoes {@link #retire}. */
  void reinstate(long diskId) {
    retiredDisks.delete(Long.toHexString(diskId));
  }

  void remove(String id) {
    noteOrder(id);
    get(id)
        .ifPresent(member -> {
          forgetDisk(member);
          if (timeline.isFormat6()
              && member.getRole() == Member.Role.WORKER
              && MemberStates.isDraining(member)) {
            retire(member);
          }
          members.delete(id);
          feed.note(ChangeFeed.Subject.MEMBER, id);
        });
  }

  boolean acquire(Command.Lease wanted) {
    boolean taken =
        leases
            .get(wanted.getName())
            .filter(lease -> lease.getMillis() > timeline.now())
            .filter(lease -> !lease.getHolder().equals(wanted.getHolder()))
            .isPresent();
    if (!taken) {
      long end = timeline.now() + wanted.getMillis();
      leases.put(wanted.toBuilder().setMillis(end).build(), wanted.getName());
    }
    return !taken;
  }

  private void checkWorker(Member worker) {
    Limits.checkPresent("worker's machine", worker.getMachine());
    if (worker.getDiskId() == 0) {
      throw SpinecutException.invalid("BAD_DISK_ID", "A worker needs a disk id.");
    }
    Optional<Member> holder = holder(worker.getDiskId());
    if (holder.isPresent() && !holder.get().getId().equals(worker.getId())) {
      throw Refusals.conflict(
          "DISK_IN_USE",
          "This folder belongs to node '"
              + holder.get().getId()
              + "', or is a copy of its folder.");
    }
  }

  Optional<Member> holder(long diskId) {
    return diskOwners.get(Long.toHexString(diskId)).flatMap(id -> get(id.getValue()));
  }

  private void forgetDisk(Member member) {
    if (member.getRole() == Member.Role.WORKER) {
      diskOwners.delete(Long.toHexString(member.getDiskId()));
    }
  }

  private Member save(Member.Builder member) {
    long revision = feed.note(ChangeFeed.Subject.MEMBER, member.getId());
    return members.put(member.setRevision(revision).build(), member.getId());
  }
}
