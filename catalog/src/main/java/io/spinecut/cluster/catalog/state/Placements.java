package io.spinecut.cluster.catalog.state;

import io.spinecut.cluster.catalog.proto.Command;
import io.spinecut.cluster.catalog.proto.Group;
import io.spinecut.cluster.catalog.proto.GroupChange;
import io.spinecut.cluster.catalog.proto.Member;
import io.spinecut.cluster.catalog.proto.PlacedGroup;
import io.spinecut.cluster.catalog.proto.Placement;
import io.spinecut.cluster.catalog.proto.Result;
import io.spinecut.tree.error.SpinecutException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The rules for placements: none is short of copies at first, and no change gives up a needed one.
 */
final class Placements {
  private final Timeline timeline;
  private final Members members;
  private final PlacementRecords records;

  Placements(Timeline timeline, Members members, PlacementRecords records) {
    this.timeline = timeline;
    this.members = members;
    this.records = records;
  }

  /** Refuses a placement that would not survive two machine losses. */
  void checkDurable(Placement placement) {
    checkCopies(placement, Conventions.COPIES);
  }

  /**
   * The same for files that a restored catalog has found, and which may be all that is left of
   * their version. Its groups then name fewer than three copies, on any live workers.
   */
  void checkFound(Placement placement) {
    if (isFound(placement)) {
      checkCopies(placement, 1);
    } else {
      checkDurable(placement);
      checkNoneDrains(placement);
    }
  }

  /**
   * Before format 6 the log takes a switch onto a draining worker. So the leader keeps it out,
   * which leaves no time for a drain to end in between.
   */
  Optional<Result> refusalOfSwitch(Placement converted) {
    return !timeline.isFormat6() && anyDrains(converted)
        ? Optional.of(Refusals.toResult(draining()))
        : Optional.empty();
  }

  private static boolean isFound(Placement placement) {
    return placement.getGroupsList().stream()
        .allMatch(it -> it.getDisksCount() < Conventions.COPIES);
  }

  private void checkCopies(Placement placement, int needed) {
    int groups = placement.getGroupsCount();
    if (groups == 0
        || placement.getChunkGroupsList().stream()
            .anyMatch(group -> group < 0 || group >= groups)) {
      throw SpinecutException.invalid("BAD_PLACEMENT", "A chunk has no placement group.");
    }
    LiveDisks live = new LiveDisks();
    for (int group = 0; group < groups; group++) {
      long machines = live.machines(placement.getGroups(group));

      if (machines < needed) {
        throw SpinecutException.unavailable(
            "PLACEMENT_STALE",
            "Placement group %s has live copies on %s machines, and needs %s."
                .formatted(group, machines, needed));
      }
    }
  }

  /** Refuses a placement on a draining worker, which may have been called drained already. */
  void checkNoneDrains(Placement placement) {
    if (anyDrains(placement)) {
      throw draining();
    }
  }

  private boolean anyDrains(Placement placement) {
    return placement.getGroupsList().stream()
        .flatMap(group -> group.getDisksList().stream())
        .distinct()
        .anyMatch(this::drains);
  }

  private static SpinecutException draining() {
    return SpinecutException.unavailable("PLACEMENT_STALE", "A copy is on a draining worker.");
  }

  private boolean drains(long disk) {
    return members.liveHolder(disk).filter(MemberStates::isDraining).isPresent();
  }

  /** Only a plan that was made before the drain does so. */
  private boolean assignsDraining(GroupChange change) {
    return timeline.isGuarded()
        && change.getReplacement().getJoinedMap().keySet().stream()
            .anyMatch(disk -> !change.getExpected().containsJoined(disk) && drains(disk));
  }

  /** Makes the changes that are still in order, and returns each one's group as it then is. */
  List<Group> change(Command.ChangePlacement request) {
    String id = request.getUploadId();
    if (!records.split(id)) {
      throw deleted();
    }
    LiveDisks live = new LiveDisks();
    List<Group> after = new ArrayList<>();
    for (GroupChange change : request.getChangesList()) {
      Optional<PlacedGroup> present = records.group(id, change.getGroup());
      Group group = present.map(PlacedGroup::getGroup).orElse(Group.getDefaultInstance());
      if (present.isPresent()
          && isInOrder(change, group, live)
          && !group.equals(change.getReplacement())) {
        group = change.getReplacement();
        records.replace(id, change.getGroup(), present.get(), group);
      }
      after.add(group);
    }
    return after;
  }

  /** The same as formats before 5 do it. */
  void changeWhole(Command.ChangePlacement request) {
    Placement before = existing(request.getUploadId());
    Placement.Builder after = before.toBuilder();
    LiveDisks live = new LiveDisks();
    for (GroupChange change : request.getChangesList()) {
      int group = change.getGroup();
      if (group >= 0
          && group < after.getGroupsCount()
          && isInOrder(change, after.getGroups(group), live)) {
        after.setGroups(group, change.getReplacement());
      }
    }
    if (!after.build().equals(before)) {
      records.put(after.build());
    }
  }

  Placement existing(String uploadId) {
    return records.get(uploadId).orElseThrow(Placements::deleted);
  }

  private boolean isInOrder(GroupChange change, Group present, LiveDisks live) {
    return present.equals(change.getExpected())
        && !assignsDraining(change)
        && live.allows(change.getExpected(), change.getReplacement());
  }

  private static SpinecutException deleted() {
    return Refusals.notFound("NO_SUCH_VERSION", "The version is deleted.");
  }

  /** Looks each disk up once in a command. */
  private final class LiveDisks {
    private final Map<Long, Optional<String>> machines = new HashMap<>();

    long machines(Group group) {
      return group.getDisksList().stream()
          .flatMap(disk -> machine(disk).stream())
          .distinct()
          .count();
    }

    boolean allows(Group before, Group after) {
      List<Long> had = before.getDisksList();
      List<Long> has = after.getDisksList();
      boolean addsLostDisk =
          has.stream().anyMatch(disk -> !had.contains(disk) && machine(disk).isEmpty());
      boolean dropsLiveCopy =
          had.stream().anyMatch(disk -> !has.contains(disk) && machine(disk).isPresent());
      return !addsLostDisk
          && !has.isEmpty()
          && (!dropsLiveCopy || machines(after) >= Conventions.COPIES);
    }

    private Optional<String> machine(long disk) {
      return machines.computeIfAbsent(disk, id -> members.liveHolder(id).map(Member::getMachine));
    }
  }
}
