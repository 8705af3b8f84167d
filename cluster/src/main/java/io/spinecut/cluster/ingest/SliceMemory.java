package io.spinecut.cluster.ingest;

import io.spinecut.cluster.rpc.Buffers;
import io.spinecut.cluster.storage.Concurrency;
import io.spinecut.tree.SpinecutException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * The heap that a coordinator's uploads share. A slice is held until its draft is on three
 * machines, so that a worker's death costs no resending. When the budget is spent, uploads stop
 * reading their sockets: that is all the back-pressure there is.
 */
final class SliceMemory {
  /** A page is one message to a worker: small enough to stay in a core's cache on its way. */
  private static final int PAGE_BYTES = 256 << 10;

  private final Concurrency concurrency;
  private final long sliceBudget;
  private final long requestBudget;
  private long sliceBytes;
  private long requestBytes;

  /** Memory that is given back by closing it, once. */
  interface Held extends AutoCloseable {
    @Override
    void close();
  }

  /** A copy of a slice's bytes. */
  record Payload(List<ByteBuffer> pages, Held held) {}

  SliceMemory(Concurrency concurrency, long bytes) {
    this.concurrency = concurrency;
    this.requestBudget = bytes / 3;
    this.sliceBudget = bytes - requestBudget;
  }

  /** Sets aside a request's own buffers, or refuses it. One request is always let in. */
  synchronized Held admit(long bytes) {
    if (requestBytes > 0 && requestBytes + bytes > requestBudget) {
      throw new SpinecutException(
          SpinecutException.Kind.OVERLOADED,
          "TOO_MANY_TRANSFERS",
          "this coordinator has no memory for another upload or export");
    }
    requestBytes += bytes;
    return () -> release(bytes, 0);
  }

  /** Waits until there is room. */
  Payload copy(ByteBuffer source) {
    long bytes = source.remaining();
    concurrency.pollUntil(() -> tryReserve(bytes));
    List<ByteBuffer> copy = new ArrayList<>();
    while (source.hasRemaining()) {
      int length = Math.min(PAGE_BYTES, source.remaining());
      byte[] page = Buffers.SHARED.takeExactly(length);
      source.get(page, 0, length);
      copy.add(ByteBuffer.wrap(page));
    }
    return new Payload(
        copy,
        () -> {
          copy.forEach(Buffers.SHARED::give);
          copy.clear();
          release(0, bytes);
        });
  }

  private synchronized boolean tryReserve(long bytes) {
    boolean fits = sliceBytes == 0 || sliceBytes + bytes <= sliceBudget;
    sliceBytes += fits ? bytes : 0;
    return fits;
  }

  private synchronized void release(long request, long slice) {
    requestBytes -= request;
    sliceBytes -= slice;
  }
}
