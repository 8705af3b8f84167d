package io.spinecut.cluster.ingest;

import io.spinecut.cluster.storage.Concurrency;
import io.spinecut.cluster.storage.Peers;
import io.spinecut.tree.error.SpinecutException;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/**
 * Lets the appends to a document go one at a time, so that none does its work in vain. Only the
 * commit's check of the base makes them safe.
 *
 * <p>The coordinators stand in a line of leases, of which place 0 is the turn. Each leaves its
 * place only once it has the one ahead, so it isn't passed by those behind it.
 */
final class Turns {
  private static final Duration LEASE = Duration.ofSeconds(3);
  private static final Duration RENEWAL = LEASE.dividedBy(3);
  private static final Duration POLL = Duration.ofMillis(25);
  private static final Duration LONGEST_POLL = Duration.ofMillis(500);

  /** The places are those before it. Further coordinators vie for the last. */
  private static final int NO_PLACE = 5;

  /** If the line stands still for so long, an append goes ahead, since the others may be stuck. */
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
      turn.close();
      throw e;
    }
    var _ = peers.concurrency().fork(turn::renew);
    return turn;
  }

  /** One append's place in the line, and then its lease. */
  final class Turn implements AutoCloseable {
    private final String name;
    private final String holder;
    private final Concurrency clock = peers.concurrency();
    private volatile int place = NO_PLACE;
    private volatile long movedNanos = clock.nanoTime();
    private long renewedNanos;
    private boolean hasAsked;
    private volatile boolean closed;
    private volatile @Nullable Duration longest;

    private Turn(String name, String holder) {
      this.name = name;
      this.holder = holder;
    }

    private void await(Runnable waiting) {
      Turn first = first();
      while (!(first.equals(this) && moveUp()) && waited().compareTo(PATIENCE) < 0) {
        waiting.run();
        clock.sleep(first.equals(this) ? pause() : POLL);
        Turn next = first();
        movedNanos = next.equals(first) ? Math.max(movedNanos, first.movedNanos) : clock.nanoTime();
        first = next;
      }
    }

    private Duration waited() {
      return Duration.ofNanos(clock.nanoTime() - movedNanos);
    }

    /** Each question is an entry in the catalog's log. Only the next in line delays the appends. */
    private Duration pause() {
      long nanos = waited().toNanos() / (place == 1 ? 8 : 2);
      return Duration.ofNanos(Math.clamp(nanos, POLL.toNanos(), LONGEST_POLL.toNanos()));
    }

    /** Goes as far as the places ahead are free, and returns whether its turn has come. */
    private boolean moveUp() {
      if (!hasAsked) {
        // Mostly nobody waits.
        hasAsked = true;
        var _ = moveTo(1);
      }
      while (moveTo(place - 1)) {
        if (place == 0) {
          return true;
        }
      }
      if (clock.nanoTime() - renewedNanos > RENEWAL.toNanos()) {
        renewedNanos = clock.nanoTime();
        var _ = hold(place, LEASE);
      }
      return false;
    }

    private boolean moveTo(int ahead) {
      if (!hold(ahead, LEASE)) {
        return false;
      }
      int left = place;
      var _ = clock.fork(() -> hold(left, Duration.ZERO));
      place = ahead;
      movedNanos = clock.nanoTime();
      renewedNanos = movedNanos;
      return true;
    }

    private Turn first() {
      return line.stream().filter(other -> other.name.equals(name)).findFirst().orElse(this);
    }

    /** The turn passes on after about this long, though the work in it goes on. */
    void endAfter(Duration time) {
      longest = time;
    }

    private boolean renew() {
      long begunNanos = clock.nanoTime();
      do {
        clock.sleep(RENEWAL);
        if (!closed
            && longest instanceof Duration most
            && clock.nanoTime() - begunNanos >= most.toNanos()) {
          close();
        }
      } while (!closed && hold(place, LEASE));
      return true;
    }

    private boolean hold(int at, Duration time) {
      try {
        return at != NO_PLACE
            && peers.catalog().acquireLease(at == 0 ? name : name + "-" + at, holder, time);
      } catch (SpinecutException unreachable) {
        return false;
      }
    }

    @Override
    public void close() {
      closed = true;
      var _ = hold(place, Duration.ZERO);
      line.remove(this);
    }
  }
}
