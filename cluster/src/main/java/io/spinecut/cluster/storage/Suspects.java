package io.spinecut.cluster.storage;

import io.spinecut.cluster.catalog.proto.Member;
import java.time.Duration;
import java.util.Collections;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * A node's view of which workers to go round, before the catalog calls them dead: those that have
 * just failed a call or miss their heartbeats, and for work that is waited for, the slow ones.
 */
public final class Suspects {
  /** A call lags if it takes so many times as long as the next slowest, and so much longer. */
  private static final int LAG_FACTOR = 3;

  private static final Duration LEAST_LAG = Duration.ofMillis(40);

  /** One lag may be a collection. Each one after these doubles the time as a slow worker. */
  private static final int LAGS_OF_A_SLOW_WORKER = 2;

  private static final int MOST_DOUBLINGS = 4;

  private record Lags(int inARow, long lastNanos) {}

  private final Concurrency clock;
  private final long termNanos;
  private final Map<Long, Long> sinceNanos = new ConcurrentHashMap<>();
  private final Set<Long> silent = ConcurrentHashMap.newKeySet();
  private final Map<Long, Lags> lags = new ConcurrentHashMap<>();

  public Suspects(Concurrency clock, Duration term) {
    this.clock = clock;
    this.termNanos = term.toNanos();
  }

  public void add(Member worker) {
    sinceNanos.put(worker.getDiskId(), clock.nanoTime());
  }

  /** It is a suspect for as long as it misses its heartbeats. */
  public void setSilent(Member worker, boolean isSilent) {
    var _ = isSilent ? silent.add(worker.getDiskId()) : silent.remove(worker.getDiskId());
  }

  public boolean contains(Member worker) {
    return nanosLeft(worker) > 0;
  }

  /** For how long it stays a suspect. Where all are, the one with the least is the best hope. */
  public long nanosLeft(Member worker) {
    if (silent.contains(worker.getDiskId())) {
      return termNanos;
    }
    Long since = sinceNanos.get(worker.getDiskId());
    return since == null ? 0 : Math.max(0, termNanos - (clock.nanoTime() - since));
  }

  /** Takes the times in which several workers did the same work at once. */
  public void compare(Map<Member, Long> nanos) {
    if (nanos.size() < 2) {
      return;
    }
    long slowest = Collections.max(nanos.values());
    long next = nanos.values().stream().sorted().toList().get(nanos.size() - 2);
    boolean hasLagged = slowest > Math.max(LAG_FACTOR * next, next + LEAST_LAG.toNanos());
    nanos.forEach((worker, time) -> {
      if (hasLagged && time == slowest) {
        lags.merge(
            worker.getDiskId(),
            new Lags(1, clock.nanoTime()),
            (before, now) -> new Lags(before.inARow + 1, now.lastNanos));
      } else {
        lags.remove(worker.getDiskId());
      }
    });
  }

  /** A slow worker is sound, and takes its share of anything large. */
  public boolean isSlow(Member worker) {
    return lags.get(worker.getDiskId()) instanceof Lags seen
        && seen.inARow >= LAGS_OF_A_SLOW_WORKER
        && clock.nanoTime() - seen.lastNanos
            < termNanos << Math.min(seen.inARow - LAGS_OF_A_SLOW_WORKER, MOST_DOUBLINGS);
  }
}
