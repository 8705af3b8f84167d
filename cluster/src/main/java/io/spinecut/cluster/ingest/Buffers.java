package io.spinecut.cluster.ingest;

import java.lang.ref.WeakReference;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * Recycles large arrays, which a copying collector would otherwise move for every slice. They are
 * held weakly, so a node that has stopped ingesting gets the memory back.
 */
final class Buffers {
  private final Queue<WeakReference<byte[]>> free = new ConcurrentLinkedQueue<>();

  /** An array of at least this length, with any content. */
  byte[] take(int length) {
    for (var next = free.poll(); next != null; next = free.poll()) {
      byte[] buffer = next.get();
      if (buffer != null && buffer.length >= length && buffer.length / 2 <= length) {
        return buffer;
      }
    }
    return new byte[length];
  }

  void give(byte[] buffer) {
    free.add(new WeakReference<>(buffer));
  }
}
