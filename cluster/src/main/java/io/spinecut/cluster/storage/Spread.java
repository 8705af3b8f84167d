package io.spinecut.cluster.storage;

import io.spinecut.cluster.catalog.proto.Member;
import io.spinecut.cluster.catalog.state.Conventions;
import io.spinecut.tree.error.SpinecutException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.ToDoubleFunction;

/** Chooses workers for copies: never two on a machine, and on different racks where it can. */
public final class Spread {
  private Spread() {}

  public static boolean takesCopies(Member member) {
    return member.getRole() == Member.Role.WORKER && member.getState() == Member.State.ACTIVE;
  }

  /** The candidate to add to a group: on a new machine, then on a new rack, then least loaded. */
  public static Optional<Member> next(
      Collection<Member> group, Collection<Member> candidates, ToDoubleFunction<Member> load) {
    record Choice(Member member, int rackMates, double load) {}
    List<Choice> choices = new ArrayList<>();
    for (Member candidate : candidates) {
      if (!sharesMachine(candidate, group)) {
        choices.add(
            new Choice(candidate, rackMates(candidate, group), load.applyAsDouble(candidate)));
      }
    }
    return choices.stream()
        .min(Comparator.comparingInt(Choice::rackMates).thenComparingDouble(Choice::load))
        .map(Choice::member);
  }

  static boolean sharesMachine(Member candidate, Collection<Member> group) {
    for (Member member : group) {
      if (member.getMachine().equals(candidate.getMachine())) {
        return true;
      }
    }
    return false;
  }

  /** How many of the others are on the member's rack. An unlabelled worker is on its own. */
  static int rackMates(Member member, Collection<Member> group) {
    int mates = 0;
    for (Member other : group) {
      boolean same = !member.getRack().isEmpty() && other.getRack().equals(member.getRack());
      mates += same && other.getDiskId() != member.getDiskId() ? 1 : 0;
    }
    return mates;
  }

  public static long machines(Collection<Member> workers) {
    return workers.stream().map(Member::getMachine).distinct().count();
  }

  /** How many racks they are on. An unlabelled machine is on its own. */
  static long racks(Collection<Member> workers) {
    return labelledRacks(workers)
        + machines(workers.stream().filter(it -> it.getRack().isEmpty()).toList());
  }

  public static long labelledRacks(Collection<Member> workers) {
    return workers.stream().map(Member::getRack).filter(rack -> !rack.isEmpty()).distinct().count();
  }

  /** Refuses with the retryable {@code TOO_FEW_MACHINES}. */
  public static void requireMachines(Collection<Member> workers) {
    if (machines(workers) < Conventions.COPIES) {
      throw SpinecutException.unavailable(
          "TOO_FEW_MACHINES",
          "a document is saved on %d machines, and workers that can take data are on only %d"
              .formatted(Conventions.COPIES, machines(workers)));
    }
  }
}
