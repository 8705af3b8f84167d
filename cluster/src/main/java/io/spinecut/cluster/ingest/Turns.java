package io.spinecut.cluster.ingest;

import io.spinecut.cluster.storage.Concurrency;
import io.spinecut.cluster.storage.Peers;
import io.spinecut.tree.error.SpinecutException;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * Lets the appends to a document go one at a time, so that none does its work in vain. Only the
 * commit's check of the base makes them safe.
 */
final class Turns {
  private static final Duration LEASE = Duration.ofSeconds(3);
  private static final Duration POLL = Duration.ofMillis(25);

  /** After this an append goes ahead, since the others may be stuck. */
  private static final Duration PATIENCE = Duration.ofSeconds(20);

  /** Leases are never forgotten, so documents share this many. */
  private static final int NAMES = 1 << 16;

  private final Peers peers;

  /** Of a coordinator's appends to a document, only the first asks the catalog. */
  private final Queue<Turn> line = new ConcurrentLinkedQueue<>();

  Turns(Peers peers) {
    this.peers = peers;
  }

  /** {@code waiting} is run often until the turn has come. */
  Turn take(String document, String holder, Runnable waiting) {
    Turn turn = new Turn("append-" + Math.floorMod(document.hashCode(), NAMES), holder);
    line.add(turn);
    try {
      turn.await(waiting);
    } catch (RuntimeException e) {
      line.remove(turn);
      throw e;
    }
    var _ = peers.concurrency().fork(turn::renew);
    return turn;
  }

  /** One append's place in the line, and then its lease. */
  final class Turn implements AutoCloseable {
    private final String name;
    private final String holder;
    private volatile boolean closed;

    private Turn(String name, String holder) {
      this.name = name;
      this.holder = holder;
    }

    private void await(Runnable waiting) {
      Concurrency clock = peers.concurrency();
      Turn first = first();
      long movedNanos = clock.nanoTime();
      while (!(first.equals(this) && hold(LEASE))
          && clock.nanoTime() - movedNanos < PATIENCE.toNanos()) {
        waiting.run();
        clock.sleep(POLL);
        Turn next = first();
        movedNanos = next.equals(first) ? movedNanos : clock.nanoTime();
        first = next;
      }
    }

    private Turn first() {
      return line.stream().filter(other -> other.name.equals(name)).findFirst().orElse(this);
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
      line.remove(this);
    }
  }
}
