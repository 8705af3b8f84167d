package io.spinecut.cluster.node;

import io.spinecut.cluster.catalog.Catalog;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;

/**
 * Keeps a worker alive while any coordinator reaches it. One that finds a worker wrongly marked
 * dead takes the lease {@code reaches-ID}. One that is kept from marking it by that takes {@code
 * misses-ID}. Each renews its lease for as long as the other does, so a worker that all agree on
 * costs nothing.
 */
final class Disputes {
  /** Shorter than a worker takes to count as dead, so that a real death waits for no lease. */
  private static final Duration LEASE = Duration.ofSeconds(7);

  /** How many rounds the coordinator that marked the worker may take to try again. */
  private static final int ROUNDS_UNOPPOSED = 10;

  private final Catalog catalog;
  private final String node;

  /** The workers that this coordinator vouches for, with the rounds left unless one objects. */
  private final Map<String, Integer> vouched = new ConcurrentHashMap<>();

  private final Set<String> conceded = ConcurrentHashMap.newKeySet();

  Disputes(Catalog catalog, String node) {
    this.catalog = catalog;
    this.node = node;
  }

  /** To be called before reporting that a dead worker answers. */
  void vouchFor(String worker) {
    var _ = catalog.acquireLease(reaches(worker), node, LEASE);
    vouched.put(worker, ROUNDS_UNOPPOSED);
  }

  /** To be asked before marking a worker dead. */
  boolean mayCallDead(String worker) {
    if (isFree(reaches(worker))) {
      return true;
    }
    conceded.add(worker);
    return false;
  }

  /** Whether another coordinator is known to reach it. This makes no call. */
  boolean isConceded(String worker) {
    return conceded.contains(worker);
  }

  /** To be called every three seconds, from one thread. */
  void renew(Predicate<String> answers) {
    conceded.removeIf(worker -> answers.test(worker) || isFree(reaches(worker)));
    for (String worker : conceded) {
      var _ = catalog.acquireLease(misses(worker), node, LEASE);
    }
    for (String worker : Set.copyOf(vouched.keySet())) {
      int left = isFree(misses(worker)) ? vouched.getOrDefault(worker, 0) - 1 : ROUNDS_UNOPPOSED;
      if (left > 0 && answers.test(worker)) {
        vouched.put(worker, left);
        var _ = catalog.acquireLease(reaches(worker), node, LEASE);
      } else {
        vouched.remove(worker);
      }
    }
  }

  private boolean isFree(String lease) {
    return catalog.acquireLease(lease, node, Duration.ZERO);
  }

  private static String reaches(String worker) {
    return "reaches-" + worker;
  }

  private static String misses(String worker) {
    return "misses-" + worker;
  }
}
