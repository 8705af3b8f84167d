package io.spinecut.cluster.ingest;

import io.spinecut.cluster.storage.Concurrency;
import io.spinecut.tree.error.SpinecutException;
import io.spinecut.tree.memory.MemoryPool;
import io.spinecut.tree.memory.MemoryUse;
import io.spinecut.tree.memory.Room;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * The memory that a coordinator's uploads share. A slice is held until its draft is on three
 * machines, so that a worker's death costs no resending. When the budget is spent, uploads stop
 * reading their sockets: that is all the back-pressure there is.
 *
 * <p>Slices lie outside the heap, in pages that are kept for later ones. The collector would stop
 * the process, with its queries and its vote, to copy them.
 */
final class SliceMemory {
  /** A page is one message to a worker: small enough to stay in a core's cache on its way. */
  private static final int PAGE_BYTES = 256 << 10;

  private final Concurrency concurrency;
  private final Room slices;
  private final Room requests;
  private final Deque<ByteBuffer> idlePages = new ConcurrentLinkedDeque<>();
  private final AtomicInteger transfers = new AtomicInteger();

  /** Memory that is given back by closing it, once. */
  interface Held extends AutoCloseable {
    @Override
    void close();
  }

  /** A copy of a slice's bytes. */
  record Payload(List<ByteBuffer> pages, Held held) {}

  SliceMemory(Concurrency concurrency, MemoryPool pool) {
    this.concurrency = concurrency;
    requests = pool.room(MemoryUse.TRANSFERS);
    slices = pool.room(MemoryUse.SLICES_SENT);
  }

  /** Sets aside a request's own buffers, or refuses it. One request is always let in. */
  Held admit(long bytes) {
    Room.Share share = requests.share();
    if (!share.tryResize(bytes)) {
      throw new SpinecutException(
          SpinecutException.Kind.OVERLOADED,
          "TOO_MANY_TRANSFERS",
          "this coordinator has no memory for another upload or export");
    }
    transfers.incrementAndGet();
    return () -> {
      share.close();
      transfers.decrementAndGet();
    };
  }

  /** How many requests have been admitted and haven't ended. */
  int transfers() {
    return transfers.get();
  }

  /** Waits until there is room. */
  Payload copy(ByteBuffer source) {
    long bytes = source.remaining();
    Room.Share share = slices.share();
    concurrency.pollUntil(() -> share.tryResize(bytes));
    List<ByteBuffer> copy = new ArrayList<>();
    Held held =
        () -> {
          copy.stream().filter(ByteBuffer::isDirect).forEach(idlePages::addFirst);
          copy.clear();
          share.close();
        };
    try {
      while (source.hasRemaining()) {
        int length = Math.min(PAGE_BYTES, source.remaining());
        copy.add(page(length).put(0, source, source.position(), length));
        source.position(source.position() + length);
      }
    } catch (OutOfMemoryError e) {
      held.close();
      throw e;
    }
    return new Payload(copy, held);
  }

  private ByteBuffer page(int length) {
    if (length < PAGE_BYTES) {
      return ByteBuffer.allocate(length);
    }
    ByteBuffer idle = idlePages.pollFirst();
    return idle != null ? idle : ByteBuffer.allocateDirect(PAGE_BYTES);
  }
}
