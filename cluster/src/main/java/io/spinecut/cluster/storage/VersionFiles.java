package io.spinecut.cluster.storage;

import io.spinecut.cluster.catalog.proto.Group;
import io.spinecut.cluster.catalog.proto.Member;
import io.spinecut.cluster.catalog.proto.Placement;
import io.spinecut.cluster.catalog.proto.Version;
import io.spinecut.cluster.catalog.state.MemberStates;
import io.spinecut.cluster.storage.proto.Holding;
import io.spinecut.tree.error.SpinecutException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The segments that a version needs, and where their files are now. The catalog's placements may be
 * behind, by a loss or a restore, so this asks the workers.
 *
 * @param segments their upload IDs. Each is needed as a whole, since it is kept and repaired so
 */
public record VersionFiles(Peers peers, Version version, List<String> segments) {
  /** A repair that takes more is left to the healer. */
  private static final int MOST_ROUNDS = 100;

  /** All of a version's: its own, and those that it shares. */
  public static VersionFiles of(Peers peers, Version version) {
    List<String> segments = new ArrayList<>(peers.catalog().sharedBy(version.getUploadId()));
    segments.add(version.getUploadId());
    return new VersionFiles(peers, version, segments);
  }

  /**
   * Refuses, for now, to tell an uploader once more that a listed version is stored, if some of its
   * files are on no worker. A restore lists versions whose files have been deleted since the
   * backup.
   */
  public static void requireStored(Peers peers, Version made) {
    try {
      Version listed = peers.catalog().resolve(made.getDocument(), made.getNumber(), Duration.ZERO);
      VersionFiles files = of(peers, listed);
      if ((files.isRecordedAsLost() || Restores.isRestored(peers.view(), listed))
          && !files.areInReach()) {
        throw files.lost();
      }
    } catch (SpinecutException e) {
      // A retention has put later versions in its place.
      if (e.kind() != SpinecutException.Kind.NOT_FOUND) {
        throw e;
      }
    }
  }

  private boolean isRecordedAsLost() {
    return assignments().values().stream()
        .flatMap(it -> it.placement().getGroupsList().stream())
        .anyMatch(group ->
            Groups.holders(peers.view(), group).stream()
                .allMatch(it ->
                    MemberStates.isDead(it) || group.getDamagedList().contains(it.getDiskId())));
  }

  /** Whether each group is complete on some worker that answers, assigned to it or not. */
  public boolean areInReach() {
    Map<String, Assignment> assignments = assignments();
    Survey survey = Survey.ofSegments(peers.view().members(), assignments, peers);
    return groups(assignments, survey).allMatch(GroupState::isInReach);
  }

  /**
   * Returns once each group has just been seen on three machines, which the catalog knows of. Those
   * that are short are repaired at once, without the healer's wait for a reboot. So are those that
   * lack a rack, as far as one can take them.
   *
   * @return whether that took a repair
   * @throws SpinecutException retryable, if the repair gets no further
   */
  public boolean confirm(Manifests manifests) {
    if (segments.isEmpty()) {
      return false;
    }
    Map<String, Assignment> assignments = assignments();
    Set<Long> disks = new HashSet<>();
    assignments.values().forEach(it -> disks.addAll(it.fingerprints().keySet()));
    List<Member> holders =
        peers.view().members().stream().filter(it -> disks.contains(it.getDiskId())).toList();
    long racks =
        Spread.labelledRacks(peers.view().members().stream().filter(Spread::takesCopies).toList());
    if (groups(assignments, Survey.ofSegments(holders, assignments, peers))
        .noneMatch(it -> it.isShort() || it.lacksRack(racks))) {
      return false;
    }
    repair(manifests);
    return true;
  }

  /** Takes the healer's steps, of which any number are safe at once, for the short groups alone. */
  private void repair(Manifests manifests) {
    Concurrency clock = peers.concurrency();
    Duration patience = peers.settings().callTimeout();
    Setbacks setbacks = Setbacks.urgent(peers);
    var fills = new Fills(clock);
    var recruited = new Recruited();
    long advancedNanos = clock.nanoTime();
    for (int round = 1; ; round++) {
      Map<String, Assignment> assignments = assignments();
      Survey survey = Survey.ofSegments(peers.view().members(), assignments, peers);
      long racks = Spread.labelledRacks(survey.receivers());
      Predicate<GroupState> isShort = it -> it.isShort() && !recruited.provedSpare(it);
      Predicate<GroupState> isLacking = isShort.or(it -> !it.isShort() && it.lacksRack(racks));
      List<GroupState> lacking = groups(assignments, survey).filter(isLacking).toList();
      if (lacking.isEmpty()) {
        return;
      }
      var receivers = new Receivers(assignments.values(), survey, setbacks);
      var planner =
          new PlacementPlanner(peers.view(), assignments.values(), survey, setbacks, receivers);
      var repairs = new Repairs(peers, manifests, setbacks, fills);
      boolean changed = false;
      for (Assignment before : assignments.values()) {
        Placement after =
            repairs.carryOut(before.placement(), planner.plan(before, isLacking), survey);
        recruited.note(before.placement(), after, survey);
        changed |= !after.equals(before.placement());
      }
      repairs.start();
      if ((fills.await() || changed) && round < MOST_ROUNDS) {
        advancedNanos = clock.nanoTime();
      } else if (lacking.stream().noneMatch(isShort)) {
        return;
      } else if (clock.nanoTime() - advancedNanos < patience.toNanos()) {
        clock.sleep(patience.dividedBy(20));
      } else {
        throw lacking.stream().allMatch(GroupState::isInReach) ? tooFew() : lost();
      }
    }
  }

  /**
   * The groups that one repair has changed. A healer that reaches more workers may undo each such
   * change. But it lets a disk leave only if it saw three complete copies after it read the group,
   * which is all that the repair is there to know, unless another copy has gone missing since.
   */
  private static final class Recruited {
    private final Map<Holding, Set<Long>> disks = new HashMap<>();

    /** Those whose copies were not seen when the group was last changed. */
    private final Map<Holding, List<Long>> unseen = new HashMap<>();

    void note(Placement before, Placement after, Survey survey) {
      for (int index = 0; index < after.getGroupsCount(); index++) {
        Group group = after.getGroups(index);
        if (!group.equals(before.getGroups(index))) {
          Holding key = Holdings.of(after.getUploadId(), index, 0);
          var state = new GroupState(before, index, survey);
          if (!unseenOf(state).equals(unseen.put(key, unseenOf(state)))) {
            disks.remove(key);
          }
          disks.computeIfAbsent(key, _ -> new HashSet<>()).addAll(group.getJoinedMap().keySet());
        }
      }
    }

    boolean provedSpare(GroupState state) {
      Holding group = Holdings.of(state.placement().getUploadId(), state.index(), 0);
      return state.group().getDamagedCount() == 0
          && !state.assigned().containsAll(disks.getOrDefault(group, Set.of()))
          && unseen.getOrDefault(group, List.of()).containsAll(unseenOf(state));
    }

    private static List<Long> unseenOf(GroupState state) {
      return state.group().getDisksList().stream()
          .filter(it -> !state.isComplete(it))
          .sorted()
          .toList();
    }
  }

  private SpinecutException tooFew() {
    return SpinecutException.unavailable(
        "TOO_FEW_COPIES", subject() + " are not on three machines yet; see 'spinecut status'");
  }

  private SpinecutException lost() {
    return SpinecutException.unavailable(
        "TOO_FEW_COPIES",
        "no copy of "
            + subject()
            + " is in reach. Start the workers that have them. If they are gone for good,"
            + " remove that version, and store its content under a new ID");
  }

  private String subject() {
    return "some files of version %d of '%s'".formatted(version.getNumber(), version.getDocument());
  }

  private Map<String, Assignment> assignments() {
    peers.view().refresh();
    Map<String, Assignment> assignments = new LinkedHashMap<>();
    segments.forEach(it -> assignments.put(it, Assignment.of(peers.view().placement(version, it))));
    return assignments;
  }

  private static Stream<GroupState> groups(Map<String, Assignment> assignments, Survey survey) {
    return assignments.values().stream()
        .map(Assignment::placement)
        .flatMap(it ->
            IntStream.range(0, it.getGroupsCount())
                .mapToObj(group -> new GroupState(it, group, survey)));
  }
}
