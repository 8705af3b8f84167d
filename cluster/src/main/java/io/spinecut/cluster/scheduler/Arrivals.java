package io.spinecut.cluster.scheduler;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/** Outputs on their way from the network's threads to the query's own, which merges them. */
final class Arrivals {
  /** Smaller outputs wait for the end, so that most supersteps wake their query only once. */
  private static final long WAKING_BYTES = 64 << 10;

  private final ReentrantLock lock = new ReentrantLock();
  private final Condition worthTaking = lock.newCondition();
  private final Queue<Outcome.Output> waiting = new ArrayDeque<>();
  private final long maxBytes;
  private long bytes;
  private boolean ended;

  Arrivals(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  /** Never blocks. Returns whether there is room for more. */
  boolean add(Outcome.Output output) {
    lock.lock();
    try {
      waiting.add(output);
      bytes += output.bytes().length;
      if (bytes >= WAKING_BYTES) {
        worthTaking.signal();
      }
      return bytes <= maxBytes;
    } finally {
      lock.unlock();
    }
  }

  /** Nothing more will be added. */
  void end() {
    lock.lock();
    try {
      ended = true;
      worthTaking.signal();
    } finally {
      lock.unlock();
    }
  }

  /** Waits for the next output; null after the last. */
  Outcome.@Nullable Output take() {
    lock.lock();
    try {
      while (!ended && bytes < WAKING_BYTES) {
        worthTaking.awaitUninterruptibly();
      }
      Outcome.Output output = waiting.poll();
      bytes -= output == null ? 0 : output.bytes().length;
      return output;
    } finally {
      lock.unlock();
    }
  }
}
