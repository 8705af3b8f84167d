package io.spinecut.cluster.scheduler;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;

/** Outputs on their way from the network's threads to the query's own, which merges them. */
final class Arrivals {
  /** Smaller outputs wait for the end, so that most supersteps wake their query only once. */
  private static final long WAKING_BYTES = 64 << 10;

  private final ReentrantLock lock = new ReentrantLock();
  private final Condition worthTaking = lock.newCondition();
  private final long maxBytes;
  private Queue<Outcome.Output> waiting = new ArrayDeque<>();
  private long bytes;
  private long takenBytes;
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
      return takenBytes + bytes <= maxBytes;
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

  /** Waits for more outputs; there are none after the last. They take room until the next call. */
  Queue<Outcome.Output> take() {
    lock.lock();
    try {
      takenBytes = 0;
      while (!ended && bytes < WAKING_BYTES) {
        worthTaking.awaitUninterruptibly();
      }
      Queue<Outcome.Output> taken = waiting;
      waiting = new ArrayDeque<>();
      takenBytes = bytes;
      bytes = 0;
      return taken;
    } finally {
      lock.unlock();
    }
  }
}
