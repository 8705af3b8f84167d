package io.spinecut.cluster.catalog.state;

import io.spinecut.cluster.catalog.proto.Member;

/**
 * Tells apart the two things that a member's record says: the operator's wish that it be drained,
 * and its health as the coordinators last saw it. A worker can be both draining and dead.
 */
public final class MemberStates {
  private MemberStates() {}

  public static boolean isDraining(Member member) {
    return member.getState() == Member.State.DRAINING;
  }

  public static boolean isDead(Member member) {
    return health(member) == Member.State.DEAD;
  }

  /** Whether it is active, full or dead, be it draining or not. */
  public static Member.State health(Member member) {
    return isDraining(member) ? member.getHealthWhileDraining() : member.getState();
  }
}
