package io.spinecut.cluster.storage;

import io.spinecut.cluster.catalog.proto.Group;
import io.spinecut.cluster.catalog.proto.Member;
import io.spinecut.cluster.catalog.proto.Placement;
import io.spinecut.cluster.catalog.state.MemberStates;
import io.spinecut.cluster.scheduler.proto.Heartbeat;
import io.spinecut.cluster.storage.proto.Target;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;

/**
 * Looks at the disk of a worker that has restarted or found damage, for this coordinator's status.
 * The healer records the same in the catalog, but only between two rounds of copying.
 */
public final class Inspector {
  /** What a heartbeat says that can mean lost files. */
  private record Stamp(long boot, long corruptCopies) {
    Stamp(Heartbeat heartbeat) {
      this(heartbeat.getBoot(), heartbeat.getCorruptCopies());
    }
  }

  /** What was last found. */
  public static final class Findings {
    public static final Findings NONE = new Findings(Map.of(), Set.of());

    private final Map<Long, Stamp> stamps;

    /** The incomplete holdings that the catalog still counted. */
    private final Set<Target> lacking;

    private Findings(Map<Long, Stamp> stamps, Set<Target> lacking) {
      this.stamps = stamps;
      this.lacking = lacking;
    }

    /** Whether its disk has been looked at since it first sent such a heartbeat. */
    public boolean cover(Member worker, Heartbeat heartbeat) {
      return new Stamp(heartbeat).equals(stamps.get(worker.getDiskId()));
    }

    boolean lack(Placement placement, int group, long disk) {
      return !lacking.isEmpty()
          && placement.getGroups(group).containsJoined(disk)
          && lacking.contains(Holdings.target(disk, Groups.holding(placement, group, disk)));
    }
  }

  /** No heartbeat shows that a file was deleted, so all workers get a look after so many rests. */
  private static final int RESTS_PER_ROUND = 120;

  private final Peers peers;
  private final Function<Member, Optional<Heartbeat>> heartbeats;
  private final Runnable onNews;
  private volatile Findings latest = Findings.NONE;
  private long lookedNanos;
  private long roundNanos;

  public Inspector(Peers peers, Function<Member, Optional<Heartbeat>> heartbeats) {
    this(peers, heartbeats, () -> {});
  }

  /** {@code onNews} is told when a worker has restarted or found damage. */
  public Inspector(Peers peers, Function<Member, Optional<Heartbeat>> heartbeats, Runnable onNews) {
    this.onNews = onNews;
    this.peers = peers;
    this.heartbeats = heartbeats;
    roundNanos = peers.concurrency().nanoTime();
    lookedNanos = peers.concurrency().nanoTime() - Census.LEAST_REST_NANOS;
  }

  /** Read it before the catalog's view and the census, which are then no older. */
  public Findings latest() {
    return latest;
  }

  /** Call it often, from one thread. */
  public void tick() {
    List<Member> members = peers.view().members();
    forgetTheDead(members);

    long rest = Math.max(Census.LEAST_REST_NANOS, Survey.REST_NANOS_PER_MEMBER * members.size());
    boolean isRound =
        peers.concurrency().nanoTime() - roundNanos
            >= Math.max(RESTS_PER_ROUND * rest, Pace.INSPECTION.restNanos(peers.view()));
    Map<Long, Stamp> due = due(members, isRound);
    if (due.isEmpty() || peers.concurrency().nanoTime() - lookedNanos < rest) {
      return;
    }
    lookedNanos = peers.concurrency().nanoTime();
    roundNanos = isRound ? lookedNanos : roundNanos;
    Map<String, Assignment> assignments = new HashMap<>();
    peers.view().placements().forEach(it -> assignments.put(it.getUploadId(), Assignment.of(it)));
    List<Member> workers = members.stream().filter(it -> due.containsKey(it.getDiskId())).toList();
    Survey survey = Survey.take(workers, assignments, peers);
    due.keySet().removeIf(disk -> survey.report(disk).isEmpty());
    if (!latest.stamps.entrySet().containsAll(due.entrySet())) {
      onNews.run();
      var _ = peers.census().take(members, Survey.ofDrafts(members, peers), peers);
    }

    Map<Long, Stamp> stamps = new HashMap<>(latest.stamps);
    stamps.putAll(due);
    Set<Target> lacking = new HashSet<>(latest.lacking);
    lacking.removeIf(it -> due.containsKey(it.getDisk()) || !stamps.containsKey(it.getDisk()));
    assignments.values().forEach(it -> addLacking(it.placement(), survey, lacking));
    latest = new Findings(stamps, lacking);
  }

  /** Results are stored with fewer copies while one is away, so its return needs a look too. */
  private void forgetTheDead(List<Member> members) {
    Set<Long> living = new HashSet<>();
    members.stream()
        .filter(it -> !MemberStates.isDead(it))
        .forEach(it -> living.add(it.getDiskId()));
    if (!living.containsAll(latest.stamps.keySet())) {
      Map<Long, Stamp> stamps = new HashMap<>(latest.stamps);
      stamps.keySet().retainAll(living);
      latest = new Findings(stamps, latest.lacking);
    }
  }

  /** A disk that lacked files is looked at until the catalog says so too, or they are back. */
  private Map<Long, Stamp> due(List<Member> members, boolean all) {
    Set<Long> lacking = new HashSet<>();
    latest.lacking.forEach(target -> lacking.add(target.getDisk()));
    Map<Long, Stamp> due = new HashMap<>();
    for (Member member : members) {
      if (member.getRole() == Member.Role.WORKER && !MemberStates.isDead(member)) {
        heartbeats
            .apply(member)
            .filter(it -> all || !latest.cover(member, it) || lacking.contains(member.getDiskId()))
            .ifPresent(it -> due.put(member.getDiskId(), new Stamp(it)));
      }
    }
    return due;
  }

  private static void addLacking(Placement placement, Survey survey, Set<Target> lacking) {
    for (int index = 0; index < placement.getGroupsCount(); index++) {
      Group group = placement.getGroups(index);
      GroupState state = new GroupState(placement, index, survey);
      for (long disk : group.getDisksList()) {
        if (survey.report(disk).isPresent()
            && group.containsJoined(disk)
            && !group.getDamagedList().contains(disk)
            && !state.isComplete(disk)) {
          lacking.add(state.target(disk));
        }
      }
    }
  }
}
