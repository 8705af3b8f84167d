package io.spinecut.cluster.results;

import io.spinecut.cluster.catalog.proto.Member;
import io.spinecut.cluster.catalog.state.MemberStates;
import io.spinecut.cluster.results.proto.ShelfAddress;
import io.spinecut.cluster.results.proto.ShelfAddress.Keeper;
import io.spinecut.cluster.storage.Spread;
import java.util.List;

/**
 * Carries the cluster's workers in a shelf's address, to nodes that have no view of the catalog.
 */
final class Keepers {
  private Keepers() {}

  static List<Keeper> of(List<Member> members) {
    return members.stream()
        .filter(it -> it.getRole() == Member.Role.WORKER)
        .map(Keepers::keeper)
        .toList();
  }

  static List<Member> in(ShelfAddress address) {
    return address.getKeepersList().stream().map(Keepers::member).toList();
  }

  private static Keeper keeper(Member member) {
    return Keeper.newBuilder()
        .setDisk(member.getDiskId())
        .setAddress(member.getAddress())
        .setMachine(member.getMachine())
        .setRack(member.getRack())
        .setCores(member.getCores())
        .setRevision(member.getRevision())
        .setThoughtDead(MemberStates.isDead(member))
        .setTakesFiles(Spread.takesCopies(member))
        .build();
  }

  /** To a shelf, one that is draining is as good as full. */
  static Member member(Keeper keeper) {
    Member.State refusing = keeper.getThoughtDead() ? Member.State.DEAD : Member.State.FULL;
    return Member.newBuilder()
        .setRole(Member.Role.WORKER)
        .setDiskId(keeper.getDisk())
        .setAddress(keeper.getAddress())
        .setMachine(keeper.getMachine())
        .setRack(keeper.getRack())
        .setCores(keeper.getCores())
        .setRevision(keeper.getRevision())
        .setState(keeper.getTakesFiles() ? Member.State.ACTIVE : refusing)
        .build();
  }
}
