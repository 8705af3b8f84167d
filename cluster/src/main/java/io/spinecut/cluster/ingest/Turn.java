package io.spinecut.cluster.ingest;

import io.spinecut.cluster.storage.Concurrency;
import io.spinecut.cluster.storage.Peers;
import io.spinecut.tree.error.SpinecutException;
import java.time.Duration;

/**
 * Lets the appends to a document go one at a time, so that none does its work in vain. Only the
 * commit's check of the base makes them safe.
 */
final class Turn implements AutoCloseable {
  private static final Duration LEASE = Duration.ofSeconds(3);
  private static final Duration POLL = Duration.ofMillis(25);

  /** After this it goes ahead, since the other may be stuck. */
  private static final Duration PATIENCE = Duration.ofSeconds(20);

  /** Leases are never forgotten, so documents share this many. */
  private static final int NAMES = 1 << 16;

  private final Peers peers;
  private final String name;
  private final String holder;
  private volatile boolean closed;

  private Turn(Peers peers, String document, String holder) {
    this.peers = peers;
    this.name = "append-" + Math.floorMod(document.hashCode(), NAMES);
    this.holder = holder;
  }

  /** {@code waiting} is run often until the turn has come. */
  static Turn take(Peers peers, String document, String holder, Runnable waiting) {
    Turn turn = new Turn(peers, document, holder);
    Concurrency clock = peers.concurrency();
    long start = clock.nanoTime();
    while (!turn.hold(LEASE) && clock.nanoTime() - start < PATIENCE.toNanos()) {
      waiting.run();
      clock.sleep(POLL);
    }
    var _ = clock.fork(turn::renew);
    return turn;
  }

  private boolean renew() {
    do {
      peers.concurrency().sleep(LEASE.dividedBy(3));
    } while (!closed && hold(LEASE));
    return true;
  }

  private boolean hold(Duration time) {
    try {
      return peers.catalog().acquireLease(name, holder, time);
    } catch (SpinecutException unreachable) {
      return false;
    }
  }

  @Override
  public void close() {
    closed = true;
    var _ = hold(Duration.ZERO);
  }
}
