package io.spinecut.cluster.storage;

import io.spinecut.cluster.catalog.proto.Member;
import io.spinecut.cluster.catalog.state.Conventions;
import io.spinecut.tree.error.SpinecutException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Brings new files to three machines, whichever workers fail meanwhile: chunks, manifests, drafts,
 * checkpoints and rows of results. It needs no catalog, so workers have one too.
 */
public final class Replicator {
  /**
   * Where copies may go.
   *
   * @param preferred the disks to use while they are sound and no other gains a rack, the best
   *     first
   * @param seed chooses the others. A group always gives the same one, so that a failure doesn't
   *     multiply the groups
   */
  public record Choice(List<Member> members, List<Long> preferred, long seed) {}

  /**
   * When to turn to a stand-in.
   *
   * @param patience for how long no worker may reply before one more is called
   * @param mostFailures after more than these, none is
   */
  public record Effort(Duration patience, int mostFailures) {}

  /** The workers that have synced the files, each on its own machine, and those that failed. */
  public record Outcome(List<Member> holders, List<Race.Reply<Member, Boolean>> failures) {
    public List<SpinecutException> causes() {
      return failures.stream().map(it -> Objects.requireNonNull(it.failure())).toList();
    }

    /** The failures to read the files, unless a second holder shows that they can be read. */
    public List<SpinecutException> faultsOfTheSource() {
      return holders.size() < 2
          ? causes().stream().filter(e -> e.code().equals("NO_SOURCE")).toList()
          : List.of();
    }
  }

  private final Concurrency concurrency;
  private final Suspects suspects;

  public Replicator(Concurrency concurrency, Suspects suspects) {
    this.concurrency = concurrency;
    this.suspects = suspects;
  }

  /** The three workers that would be called first. Refuses with {@code TOO_FEW_MACHINES}. */
  public List<Member> team(Choice choice) {
    Map<Long, Member> candidates = candidates(choice);
    List<Member> team = new ArrayList<>();
    for (int copy = 0; copy < Conventions.COPIES; copy++) {
      next(choice, candidates, team).ifPresent(team::add);
    }
    Spread.requireMachines(team);
    return team;
  }

  /**
   * Calls each worker at most once. The caller decides whether fewer than three holders will do.
   *
   * @param give returns once the files are durable on a worker
   */
  public Outcome replicate(Choice choice, Effort effort, Consumer<Member> give) {
    Map<Long, Member> uncalled = candidates(choice);
    Race<Member, Boolean> race =
        new Race<>(
            concurrency,
            suspects::add,
            worker -> {
              give.accept(worker);
              return true;
            });
    race.run(
        Conventions.COPIES,
        effort.patience,
        () ->
            isWorthAnother(race, effort)
                ? next(choice, uncalled, race.hopefuls()).map(it -> uncalled.remove(it.getDiskId()))
                : Optional.empty());
    return outcome(race);
  }

  private static boolean isWorthAnother(Race<Member, Boolean> race, Effort effort) {
    Outcome soFar = outcome(race);
    return soFar.failures.size() <= effort.mostFailures && soFar.faultsOfTheSource().isEmpty();
  }

  private static Outcome outcome(Race<Member, Boolean> race) {
    return new Outcome(race.successes().stream().map(Race.Reply::worker).toList(), race.failures());
  }

  private static Map<Long, Member> candidates(Choice choice) {
    Map<Long, Member> byDisk = new LinkedHashMap<>();
    choice.members.stream()
        .filter(Spread::takesCopies)
        .forEach(it -> byDisk.put(it.getDiskId(), it));
    return byDisk;
  }

  private Optional<Member> next(Choice choice, Map<Long, Member> candidates, List<Member> team) {
    Optional<Member> preferred =
        choice.preferred.stream()
            .flatMap(disk -> Stream.ofNullable(candidates.get(disk)))
            .filter(it -> !suspects.contains(it) && !Spread.sharesMachine(it, team))
            .min(Comparator.comparingInt(it -> Spread.rackMates(it, team)));
    if (preferred.filter(it -> Spread.rackMates(it, team) == 0).isPresent()) {
      return preferred;
    }
    List<Member> trusted =
        candidates.values().stream().filter(it -> !suspects.contains(it)).toList();
    return Spread.next(
            team, trusted, it -> new SplittableRandom(choice.seed ^ it.getDiskId()).nextDouble())
        .filter(it -> Spread.rackMates(it, team) == 0 || preferred.isEmpty())
        .or(() -> preferred)
        .or(() -> Spread.next(team, candidates.values(), suspects::nanosLeft));
  }
}
