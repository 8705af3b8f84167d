package io.spinecut.cluster.storage;

import io.spinecut.cluster.catalog.proto.Member;
import io.spinecut.cluster.catalog.state.Conventions;
import io.spinecut.cluster.catalog.state.MemberStates;
import io.spinecut.cluster.storage.proto.Target;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * What the healer remembers from pass to pass: which workers are away, and which can't be given
 * copies. It decides only how long to wait and whom to prefer, so losing it costs only time.
 */
final class Setbacks {
  /** For how many repair delays a worker is passed over, the first time. */
  private static final int DOUBT_DELAYS = 15;

  private static final int MOST_DOUBLINGS = 8;

  /** Only a reboot is worth a longer wait. */
  private static final long LONGEST_DELAY_NANOS = 20_000_000_000L;

  private record Doubt(long untilNanos, int doublings) {}

  private final boolean waits;
  private final Concurrency clock;
  private final long rebootNanos;
  private final long leastAwaitedBytes;
  private final long delayNanos;
  private final Map<Target, Long> failingSinceNanos = new ConcurrentHashMap<>();
  private final Map<Long, Doubt> doubts = new ConcurrentHashMap<>();
  private Map<Long, Long> absentSinceNanos = Map.of();

  /** The same, counted afresh when a worker that was called dead is back. */
  private Map<Long, Long> muteSinceNanos = Map.of();

  Setbacks(Peers peers) {
    this(peers, true);
  }

  private Setbacks(Peers peers, boolean waits) {
    this.waits = waits;
    clock = peers.concurrency();
    rebootNanos = peers.settings().repairDelay().toNanos();
    leastAwaitedBytes = peers.settings().leastAwaitedBytes();
    delayNanos = Math.min(rebootNanos, LONGEST_DELAY_NANOS);
  }

  /** For a repair that an append waits for. It gives no worker time to come back or to recover. */
  static Setbacks urgent(Peers peers) {
    return new Setbacks(peers, false);
  }

  void noteAbsences(List<Member> members, Survey survey) {
    long now = clock.nanoTime();
    Map<Long, Long> absent = new HashMap<>();
    Map<Long, Long> mute = new HashMap<>();
    for (Member member : members) {
      if (survey.report(member.getDiskId()).isEmpty()) {
        absent.put(member.getDiskId(), absentSinceNanos.getOrDefault(member.getDiskId(), now));
        if (!MemberStates.isDead(member)) {
          mute.put(member.getDiskId(), muteSinceNanos.getOrDefault(member.getDiskId(), now));
        }
      }
    }
    absentSinceNanos = absent;
    muteSinceNanos = mute;
  }

  /** Whether a worker has long failed to tell of its disk, though nobody calls it dead. */
  boolean staysMute(long disk) {
    return muteSinceNanos.get(disk) instanceof Long since && hasWaited(since, Conventions.COPIES);
  }

  /** Tells a worker that is restarting from one that is gone. */
  boolean stillExpects(long disk, long copiesInSight) {
    return waits
        && !hasWaited(absentSinceNanos.getOrDefault(disk, clock.nanoTime()), copiesInSight);
  }

  /** Whether an absent worker's machine may still come back with its disk. */
  boolean mayBeRebooting(long disk) {
    long now = clock.nanoTime();
    return waits && now - absentSinceNanos.getOrDefault(disk, now) < rebootNanos;
  }

  boolean hasAwaitedReboot(long sinceNanos) {
    return clock.nanoTime() - sinceNanos >= rebootNanos;
  }

  /** Whether copying so much is worse than waiting for a reboot. */
  boolean isDearToCopy(long bytes) {
    return bytes >= leastAwaitedBytes;
  }

  /** Files that are down to one copy wait a quarter as long. */
  boolean hasWaited(long sinceNanos, long copiesInSight) {
    return clock.nanoTime() - sinceNanos >= delayNanos / (copiesInSight <= 1 ? 4 : 1);
  }

  /** Says that a holding was not filled by an attempt that started then. */
  void failed(Target target, long startedNanos) {
    failingSinceNanos.putIfAbsent(target, startedNanos);
  }

  boolean hasFailed(Target target) {
    return failingSinceNanos.containsKey(target);
  }

  void forgive(Target target) {
    failingSinceNanos.remove(target);
  }

  /** Forgets the failures of all other holdings. */
  void retain(Set<Target> incomplete) {
    failingSinceNanos.keySet().retainAll(incomplete);
  }

  /**
   * Whether a holding's fills have failed for as long as a worker may be away. Without a complete
   * copy to read from, no other worker need do any better.
   */
  boolean despairsOf(Target target, long copiesInSight) {
    Long since = failingSinceNanos.get(target);
    return since != null && copiesInSight > 0 && (!waits || hasWaited(since, copiesInSight));
  }

  /** Makes a disk the last choice for a while: twice as long each time, so that healing rests. */
  void doubt(long disk) {
    if (!doubts(disk)) {
      Doubt last = doubts.get(disk);
      int doublings = last == null ? 0 : Math.min(last.doublings + 1, MOST_DOUBLINGS);
      long term = (DOUBT_DELAYS * delayNanos) << doublings;
      doubts.put(disk, new Doubt(clock.nanoTime() + term, doublings));
    }
  }

  boolean doubts(long disk) {
    Doubt doubt = doubts.get(disk);
    return doubt != null && clock.nanoTime() - doubt.untilNanos < 0;
  }
}
