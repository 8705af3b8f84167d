package io.spinecut.cluster.results;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;

/**
 * So many bytes, for work that lasts as long as its client likes. So what finds no room is refused,
 * and one user leaves a quarter to others. One is always let in.
 */
public final class Shares {
  private final long budget;
  private final Map<String, Long> takenByUser = new HashMap<>();
  private long taken;

  public Shares(long budget) {
    this.budget = budget;
  }

  synchronized long taken() {
    return taken;
  }

  /** Throws a retryable error if there is no room. */
  public synchronized Room.Place enter(String user, long bytes) {
    long own = takenByUser.getOrDefault(user, 0L);
    if (taken > 0 && (taken + bytes > budget || own + bytes > budget - budget / 4)) {
      throw Room.full();
    }
    taken += bytes;
    takenByUser.put(user, own + bytes);
    AtomicLong held = new AtomicLong(bytes);
    return () -> leave(user, held.getAndSet(0));
  }

  private synchronized void leave(String user, long bytes) {
    taken -= bytes;
    takenByUser.computeIfPresent(user, (_, own) -> own == bytes ? null : own - bytes);
  }
}
