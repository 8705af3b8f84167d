package io.spinecut.cluster.projections;

import io.spinecut.cluster.catalog.Catalog;
import io.spinecut.cluster.catalog.CatalogView;
import io.spinecut.cluster.catalog.proto.Group;
import io.spinecut.cluster.catalog.proto.Member;
import io.spinecut.cluster.catalog.proto.Placement;
import io.spinecut.cluster.catalog.proto.ProjectionEntry;
import io.spinecut.cluster.catalog.state.Conventions;
import io.spinecut.cluster.catalog.state.MemberStates;
import io.spinecut.cluster.scheduler.proto.Heartbeat;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Makes automatic projections give way to repair and ingest. They may have only the disk space that
 * would still be spare once two machines' copies were made anew, and the data had grown by a tenth.
 */
public final class ProjectionRoom {
  private static final String LEASE = "projection-room";
  private static final int LOSSES = 2;
  private static final double GROWTH = 0.1;
  private static final Duration SHELVED = Duration.ofHours(1);

  /** About how long the files of a stopped build, and those of a finished one, take to go. */
  private static final Duration FREEING_DRAFTS = Duration.ofSeconds(6);

  private static final Duration FREEING_BUILDS = Duration.ofSeconds(20);

  /**
   * A machine that takes copies.
   *
   * @param dataBytes of its copies of anything but automatic projections
   */
  record Machine(long freeBytes, long dataBytes) {
    Machine plus(Machine other) {
      return new Machine(freeBytes + other.freeBytes, dataBytes + other.dataBytes);
    }
  }

  private final String node;
  private final Catalog catalog;
  private final CatalogView view;
  private final Function<Member, Optional<Heartbeat>> heartbeats;
  private long restsUntilNanos = System.nanoTime();

  public ProjectionRoom(
      String node,
      Catalog catalog,
      CatalogView view,
      Function<Member, Optional<Heartbeat>> heartbeats) {
    this.node = node;
    this.catalog = catalog;
    this.view = view;
    this.heartbeats = heartbeats;
  }

  /** The wait after a {@link #tick} that took so long. */
  public static Duration rest(Duration took) {
    return Duration.ofSeconds(1).plus(took.multipliedBy(20));
  }

  /** For one thread. It calls the catalog only while room is short. */
  public void tick() {
    List<ProjectionEntry> automatic = live(view.projections());
    if (automatic.isEmpty() || view.isStale() || System.nanoTime() - restsUntilNanos < 0) {
      return;
    }
    long lacking = lackingBytes(automatic);
    if (lacking <= 0 || !catalog.acquireLease(LEASE, node, FREEING_BUILDS.multipliedBy(2))) {
      return;
    }
    // The view's counts of uses are old.
    List<ProjectionEntry> current =
        automatic.stream()
            .map(ProjectionEntry::getDocument)
            .distinct()
            .flatMap(document -> live(catalog.projections(document)).stream())
            .toList();
    List<ProjectionEntry> leaving = toGiveUp(current, lacking, System.currentTimeMillis());
    for (ProjectionEntry entry : leaving) {
      catalog.shelveProjection(
          entry.getDocument(),
          entry.getId(),
          SHELVED,
          "the workers' disks need the room for repair and ingest");
    }
    boolean wereBuilt = leaving.stream().anyMatch(ProjectionEntry::hasBuild);
    restsUntilNanos = System.nanoTime() + (wereBuilt ? FREEING_BUILDS : FREEING_DRAFTS).toNanos();
  }

  private static List<ProjectionEntry> live(List<ProjectionEntry> all) {
    return all.stream().filter(it -> it.getAutomatic() && it.getShelvedUntil() == 0).toList();
  }

  /**
   * All that aren't built yet, and as many of the others as a lack needs, by their saving a byte.
   */
  static List<ProjectionEntry> toGiveUp(List<ProjectionEntry> automatic, long lacking, long now) {
    List<ProjectionEntry> leaving =
        automatic.stream().filter(it -> !it.hasBuild()).collect(Collectors.toList());
    if (leaving.stream().anyMatch(it -> it.getBegunAt() != 0)) {
      // Their drafts may be all that is lacking.
      return leaving;
    }
    List<ProjectionEntry> built =
        automatic.stream()
            .filter(ProjectionEntry::hasBuild)
            .sorted(
                Comparator.comparingDouble(
                    it -> ProjectionBudget.saving(it, now) / (double) ProjectionBudget.bytesOf(it)))
            .toList();
    long freed = 0;
    for (int at = 0; at < built.size() && freed < lacking; at++) {
      leaving.add(built.get(at));
      freed += Conventions.COPIES * ProjectionBudget.bytesOf(built.get(at));
    }
    return leaving;
  }

  /** A coordinator that doesn't hear every living worker leaves this to the others. */
  private long lackingBytes(List<ProjectionEntry> automatic) {
    Map<Long, Long> dataByDisk = dataByDisk(automatic);
    Map<String, Machine> staying = new HashMap<>();
    for (Member worker : view.members()) {
      if (worker.getRole() == Member.Role.WORKER
          && !MemberStates.isDead(worker)
          && !MemberStates.isDraining(worker)) {
        Optional<Heartbeat> heard = heartbeats.apply(worker);
        if (heard.isEmpty()) {
          return 0;
        }
        long data = dataByDisk.getOrDefault(worker.getDiskId(), 0L);
        staying.merge(
            worker.getMachine(), new Machine(heard.get().getFreeBytes(), data), Machine::plus);
      }
    }
    long allData = dataByDisk.values().stream().mapToLong(Long::longValue).sum();
    return lackingBytes(List.copyOf(staying.values()), allData);
  }

  private Map<Long, Long> dataByDisk(List<ProjectionEntry> automatic) {
    Set<String> builds =
        automatic.stream().map(it -> it.getBuild().getUploadId()).collect(Collectors.toSet());
    Map<Long, Long> bytes = new HashMap<>();
    for (Placement placement : view.placements()) {
      if (!builds.contains(placement.getUploadId())) {
        for (Group group : placement.getGroupsList()) {
          // A copy that has moved is listed last, and the one that it replaces is about to leave.
          List<Long> disks = group.getDisksList().reversed();
          disks.stream()
              .limit(Conventions.COPIES)
              .forEach(disk -> bytes.merge(disk, group.getBytes(), Long::sum));
        }
      }
    }
    return bytes;
  }

  /**
   * How much must be freed, in all. It is negative if there is room to spare.
   *
   * @param allData the bytes of three copies, with those on machines that are lost or draining
   */
  static long lackingBytes(List<Machine> staying, long allData) {
    if (staying.size() < Conventions.COPIES) {
      // No room would help.
      return 0;
    }
    List<Machine> left = new ArrayList<>(staying);
    left.sort(Comparator.comparingLong(it -> it.freeBytes + it.dataBytes));
    for (int lost = 0; lost < LOSSES && left.size() > Conventions.COPIES; lost++) {
      left.removeLast();
    }
    long owed = allData - left.stream().mapToLong(Machine::dataBytes).sum();
    return owed + (long) (GROWTH * (double) allData) - usableBytes(left);
  }

  /** Each copy needs a machine of its own, so much room on one or two is of little use. */
  private static long usableBytes(List<Machine> machines) {
    long[] free = machines.stream().mapToLong(Machine::freeBytes).sorted().toArray();
    long rest = machines.stream().mapToLong(Machine::freeBytes).sum();
    long forOneCopy = Long.MAX_VALUE;
    for (int roomiest = 0; roomiest < Conventions.COPIES; roomiest++) {
      forOneCopy = Math.min(forOneCopy, rest / (Conventions.COPIES - roomiest));
      rest -= free[free.length - 1 - roomiest];
    }
    return Conventions.COPIES * forOneCopy;
  }
}
