package io.spinecut.cluster.rpc;

import io.spinecut.tree.memory.MemoryPool;
import io.spinecut.tree.memory.MemoryUse;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Recycles the large arrays in which a process moves slices, runs and files. Left to the collector,
 * they live long enough to be promoted, and then cost full collections, which stop queries. An
 * array that nobody has wanted for ten seconds is let go.
 */
public final class Buffers {
  public static final Buffers SHARED =
      MemoryPool.PROCESS.manage(
          new Buffers(0, Duration.ofSeconds(10)), MemoryUse.IDLE_BUFFERS.limit(), Buffers::resize);

  /** Smaller arrays die young, at no cost. */
  private static final int SMALLEST_BYTES = 64 << 10;

  /** Lengths have this many significant bits, so that arrays of about one size can be exchanged. */
  private static final int LENGTH_BITS = 4;

  private record Idle(byte[] array, long sinceNanos) {}

  private long mostIdleBytes;
  private final long lifeNanos;

  /** The latest first. */
  private final Deque<Idle> idle = new ArrayDeque<>();

  private long idleBytes;
  private boolean sweeping;

  Buffers(long mostIdleBytes, Duration life) {
    this.mostIdleBytes = mostIdleBytes;
    this.lifeNanos = life.toNanos();
  }

  /**
   * An array with any content, at most an eighth longer than asked. A power of two is never
   * rounded.
   */
  public byte[] take(int length) {
    if (length < SMALLEST_BYTES) {
      return new byte[length];
    }
    int rounded = round(length);
    synchronized (this) {
      for (Iterator<Idle> each = idle.iterator(); each.hasNext(); ) {
        byte[] array = each.next().array();
        if (array.length == rounded) {
          each.remove();
          idleBytes -= rounded;
          return array;
        }
      }
    }
    return new byte[rounded];
  }

  /** An array of exactly this length, with any content. */
  public byte[] takeExactly(int length) {
    return length >= SMALLEST_BYTES && round(length) == length ? take(length) : new byte[length];
  }

  /** Takes over any array, which the caller must not touch again. */
  public void give(byte[] array) {
    if (array.length < SMALLEST_BYTES || round(array.length) != array.length) {
      return;
    }
    synchronized (this) {
      idle.addFirst(new Idle(array, System.nanoTime()));
      idleBytes += array.length;
      if (sweeping) {
        trim();
      } else {
        sweep();
      }
    }
  }

  /** Takes over the whole array behind a buffer. */
  @SuppressWarnings("ByteBufferBackingArray") // Where the buffer lies in the array doesn't matter.
  public void give(ByteBuffer buffer) {
    give(buffer.array());
  }

  synchronized long idleBytes() {
    return idleBytes;
  }

  private synchronized long resize(long bytes) {
    long before = idleBytes;
    mostIdleBytes = bytes;
    trim();
    return before - idleBytes;
  }

  private synchronized void sweep() {
    trim();
    sweeping = !idle.isEmpty();
    if (sweeping) {
      CompletableFuture.delayedExecutor(lifeNanos / 4, TimeUnit.NANOSECONDS, Runnable::run)
          .execute(this::sweep);
    }
  }

  private void trim() {
    long now = System.nanoTime();
    while (!idle.isEmpty()
        && (idleBytes > mostIdleBytes || now - idle.getLast().sinceNanos() >= lifeNanos)) {
      idleBytes -= idle.removeLast().array().length;
    }
  }

  private static int round(int length) {
    int step = Integer.highestOneBit(length) >> (LENGTH_BITS - 1);
    return Math.ceilDiv(length, step) * step;
  }
}
