package io.spinecut.cluster.storage;

import io.spinecut.cluster.catalog.proto.Member;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The workers that have just failed a call. A node goes round them before they are called dead. */
public final class Suspects {
  private final Concurrency clock;
  private final long termNanos;
  private final Map<Long, Long> sinceNanos = new ConcurrentHashMap<>();

  public Suspects(Concurrency clock, Duration term) {
    this.clock = clock;
    this.termNanos = term.toNanos();
  }

  public void add(Member worker) {
    sinceNanos.put(worker.getDiskId(), clock.nanoTime());
  }

  public boolean contains(Member worker) {
    return nanosLeft(worker) > 0;
  }

  /** For how long it stays a suspect. Where all are, the one with the least is the best hope. */
  public long nanosLeft(Member worker) {
    Long since = sinceNanos.get(worker.getDiskId());
    return since == null ? 0 : Math.max(0, termNanos - (clock.nanoTime() - since));
  }
}
