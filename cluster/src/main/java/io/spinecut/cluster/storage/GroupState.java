package io.spinecut.cluster.storage;

import io.spinecut.cluster.catalog.proto.Group;
import io.spinecut.cluster.catalog.proto.Member;
import io.spinecut.cluster.catalog.proto.Placement;
import io.spinecut.cluster.catalog.state.Conventions;
import io.spinecut.cluster.catalog.state.MemberStates;
import io.spinecut.cluster.storage.proto.Holding;
import io.spinecut.cluster.storage.proto.Inventory;
import io.spinecut.cluster.storage.proto.Source;
import io.spinecut.cluster.storage.proto.Target;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Stream;

/** One placement group, beside what a survey found on its disks. */
record GroupState(Placement placement, int index, Survey survey) {
  Group group() {
    return placement.getGroups(index);
  }

  /** Every assigned disk, in a fixed order. */
  List<Long> assigned() {
    return group().getJoinedMap().keySet().stream().sorted().toList();
  }

  Holding holding(long disk) {
    return Groups.holding(placement, index, disk);
  }

  Target target(long disk) {
    return Holdings.target(disk, holding(disk));
  }

  /** Whether the disk was seen to have each of the group's files, and no other chunk. */
  boolean isComplete(long disk) {
    return survey
        .entry(disk, holding(disk))
        .filter(entry -> entry.getDigest() == group().getDigest())
        .isPresent();
  }

  boolean hasLeftovers(long disk) {
    return survey.entry(disk, holding(disk)).map(Inventory.Entry::getOtherFiles).orElse(0) > 0;
  }

  /** The workers with a complete copy. */
  List<Member> complete() {
    return assigned().stream()
        .filter(this::isComplete)
        .map(disk -> survey.report(disk).orElseThrow().member())
        .toList();
  }

  /**
   * The three holders of a group that needs no repair and has no move under way, or else none.
   * Nearly every group is like that, so this is much quicker than the other questions.
   */
  List<Member> holdersAtRest() {
    Group group = group();
    if (group.getDisksCount() != Conventions.COPIES
        || group.getJoinedCount() != Conventions.COPIES
        || group.getDamagedCount() > 0
        || group.getLeaving() != 0) {
      return List.of();
    }
    List<Member> holders = new ArrayList<>(Conventions.COPIES);
    for (int copy = 0; copy < Conventions.COPIES; copy++) {
      long disk = group.getDisks(copy);
      Member worker = survey.asExpected(disk, placement.getUploadId());
      if (worker == null
          || MemberStates.isDraining(worker)
          || !group.containsJoined(disk)
          || Spread.sharesMachine(worker, holders)) {
        return List.of();
      }
      holders.add(worker);
    }
    return Collections.unmodifiableList(holders);
  }

  /** What gives an assigned worker these files, which must be all of the group's. */
  Repair repair(Member worker, List<FileName> files) {
    Holding holding = holding(worker.getDiskId());
    List<Source> sources = survey.sources(placement.getUploadId(), index);
    sources.remove(Holdings.source(worker.getAddress(), holding));
    Collections.rotate(sources, index);
    return new Repair(
        worker, holding, files, sources, copies(), OptionalLong.of(group().getDigest()));
  }

  /** Whether it was seen complete on fewer than three of the machines that the catalog counts. */
  boolean isShort() {
    return Spread.machines(counted()) < Conventions.COPIES;
  }

  /** The same for racks, of which so many are there to be had. */
  boolean lacksRack(long racks) {
    return Spread.racks(counted()) < Math.min(racks, Conventions.COPIES);
  }

  private List<Member> counted() {
    List<Long> disks = group().getDisksList();
    return complete().stream().filter(it -> disks.contains(it.getDiskId())).toList();
  }

  /** Whether any holding is complete, even one that has left the placement. */
  boolean isInReach() {
    return copies() > 0 || unexpected().anyMatch(it -> it.digest() == group().getDigest());
  }

  /** The complete holdings that a restore has forgotten, and that nobody can be deleting. */
  List<Survey.Seen> forgotten() {
    return unexpected()
        .filter(it -> it.digest() == group().getDigest() && !hasLeft(it.holding()))
        .filter(it -> !complete().contains(it.worker()))
        .toList();
  }

  private Stream<Survey.Seen> unexpected() {
    return survey.unexpected(placement.getUploadId(), index).stream();
  }

  /**
   * After a restore, any holding may be from a forgotten move. Once the group has three copies
   * again, its generation is raised to the restore's epoch, and only then have the others left.
   */
  private boolean hasLeft(Holding unassigned) {
    return group().getGeneration() >= Math.max(survey.epoch, unassigned.getSince());
  }

  /** Whether some holding awaits that raise. */
  boolean awaitsRaise() {
    return group().getGeneration() < survey.epoch && unexpected().findAny().isPresent();
  }

  long copies() {
    return Spread.machines(complete());
  }

  /**
   * Whether a holding of this group may be deleted. It must have left the placement, which is for
   * good. Three copies must have been seen too: a catalog restored from a backup may have forgotten
   * that the group moved to this very disk.
   */
  boolean isSurplus(long disk, Holding holding) {
    return hasLeft(holding)
        && holding.getSince() != group().getJoinedOrDefault(disk, -1)
        && copies() >= Conventions.COPIES;
  }
}
