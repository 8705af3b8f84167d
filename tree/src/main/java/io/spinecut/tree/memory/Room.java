package io.spinecut.tree.memory;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;
import java.util.concurrent.locks.Condition;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Where one use reserves memory, up to its own limit and to what its {@link MemoryPool} has left.
 * Whoever is alone in a room gets what he asks for. So work of any size can run, and no use waits
 * for another's memory while it has none. Any thread may call it.
 */
public final class Room {
  /** A reservation. Closing it again is harmless. */
  public interface Place extends AutoCloseable {
    @Override
    void close();
  }

  private final MemoryPool pool;
  private final @Nullable MemoryUse use;
  private final long size;
  private final Deque<Condition> waiting = new ArrayDeque<>();
  private long taken;

  Room(MemoryPool pool, @Nullable MemoryUse use, long size) {
    this.pool = pool;
    this.use = use;
    this.size = size;
  }

  /** So much of anything, outside every pool. */
  public static Room apart(long size) {
    return new Room(new MemoryPool(0), null, size);
  }

  public long size() {
    return size;
  }

  public long taken() {
    pool.lock.lock();
    try {
      return taken;
    } finally {
      pool.lock.unlock();
    }
  }

  /** It is negative while somebody who came alone has more than there is. */
  public long free() {
    pool.lock.lock();
    try {
      return use == null ? size - taken : Math.min(size - taken, pool.spare(use, taken));
    } finally {
      pool.lock.unlock();
    }
  }

  /** Waits in turn. */
  public Place enter(long bytes) throws InterruptedException {
    return enter(bytes, Duration.ofNanos(Long.MAX_VALUE)).orElseThrow();
  }

  /** The same, but it is empty if the turn is too long in coming. */
  public Optional<Place> enter(long bytes, Duration patience) throws InterruptedException {
    Share share = new Share();
    Condition turn = pool.lock.newCondition();
    pool.lock.lockInterruptibly();
    try {
      waiting.addLast(turn);
      long nanos = patience.toNanos();
      while (!waiting.getFirst().equals(turn) || !share.resize(bytes, true)) {
        if (nanos <= 0) {
          return Optional.empty();
        }
        pool.wanted.add(this);
        nanos = turn.awaitNanos(nanos);
      }
      return Optional.of(share);
    } finally {
      leaveQueue(turn);
      pool.lock.unlock();
      pool.fitCaches();
    }
  }

  private void leaveQueue(Condition turn) {
    waiting.remove(turn);
    if (waiting.isEmpty()) {
      pool.wanted.remove(this);
    } else {
      waiting.getFirst().signal();
    }
  }

  /** A reservation of nothing yet. */
  public Share share() {
    return new Share();
  }

  /** A reservation that can change, and never waits. */
  public final class Share implements Place {
    private volatile long held;

    private Share() {}

    public long held() {
      return held;
    }

    /** Returns whether it now holds this much. If not, it is unchanged. */
    public boolean tryResize(long bytes) {
      return change(_ -> bytes, true);
    }

    /** Adds bytes only if they fit, even if it is alone. */
    public boolean tryAdd(long bytes) {
      return change(before -> before + bytes, false);
    }

    public void giveBack(long bytes) {
      var _ = tryAdd(-bytes);
    }

    @Override
    public void close() {
      var _ = tryResize(0);
    }

    private boolean change(LongUnaryOperator wanted, boolean anyIfAlone) {
      pool.lock.lock();
      try {
        return resize(wanted.applyAsLong(held), anyIfAlone);
      } finally {
        pool.lock.unlock();
        pool.fitCaches();
      }
    }

    private boolean resize(long bytes, boolean anyIfAlone) {
      long more = bytes - held;
      if (more > 0 && more > free() && !(anyIfAlone && taken == held)) {
        return false;
      }
      held = bytes;
      taken += more;
      if (use != null) {
        pool.add(use, more);
      }
      if (more < 0) {
        pool.wanted.forEach(room -> room.waiting.getFirst().signal());
      }
      return true;
    }
  }
}
