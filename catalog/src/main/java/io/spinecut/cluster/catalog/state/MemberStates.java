package io.spinecut.cluster.catalog.state;

import io.spinecut.cluster.catalog.proto.Member;
import io.spinecut.cluster.catalog.proto.Placement;
import io.spinecut.cluster.catalog.proto.WorkerList;
import java.util.Comparator;
import java.util.List;

/**
 * Tells apart the two things that a member's record says: the operator's wish that it be drained,
 * and its health as the coordinators last saw it. A worker can be both draining and dead.
 */
public final class MemberStates {
  public static final Comparator<WorkerList> OLDEST_LIST_FIRST =
      Comparator.comparingLong(WorkerList::getEpoch).thenComparingLong(WorkerList::getRevision);

  private MemberStates() {}

  public static boolean isDraining(Member member) {
    return member.getState() == Member.State.DRAINING;
  }

  /** Tells one order to drain from the next. In earlier formats any change of the record does. */
  public static long order(Member member) {
    return member.getOrderedRevision() != 0 ? member.getOrderedRevision() : member.getRevision();
  }

  public static boolean isDead(Member member) {
    return health(member) == Member.State.DEAD;
  }

  /** Whether it is active, full or dead, be it draining or not. */
  public static Member.State health(Member member) {
    return isDraining(member) ? member.getHealthWhileDraining() : member.getState();
  }

  /** Refuses with {@code WORKER_IN_USE} a worker that takes copies, or holds one of these. */
  public static void checkRetired(Member member, List<Placement> placements) {
    checkRetired(
        member,
        placements.stream()
            .flatMap(placement -> placement.getGroupsList().stream())
            .anyMatch(group -> group.getDisksList().contains(member.getDiskId())));
  }

  static void checkRetired(Member member, boolean holdsCopies) {
    if (member.getRole() == Member.Role.WORKER
        && (holdsCopies || !(isDraining(member) || isDead(member)))) {
      throw Refusals.conflict(
          "WORKER_IN_USE", "drain the worker first, and wait until it is drained");
    }
  }
}
