package io.spinecut.cluster.ingest;

import com.sun.management.OperatingSystemMXBean;
import io.spinecut.formats.source.Compression;
import io.spinecut.tree.error.SpinecutException;
import java.lang.management.ManagementFactory;

/**
 * The memory in which a coordinator's uploads are unpacked. A few bytes of a source can ask for
 * much: 128 MiB of the heap for xz, and 2 GiB outside it for zstd.
 */
final class DecoderMemory {
  private final Pool heap;
  private final Pool outside;

  DecoderMemory(long heapBytes, long outsideBytes) {
    heap = new Pool(heapBytes);
    outside = new Pool(outsideBytes);
  }

  static DecoderMemory forThisProcess() {
    long machine =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
    return new DecoderMemory(Runtime.getRuntime().maxMemory() / 4, machine / 6);
  }

  /** What one upload holds, until it is closed. */
  final class Share implements Compression.Budget, AutoCloseable {
    private long heapHeld;
    private long outsideHeld;

    @Override
    public void heap(long bytes) {
      heapHeld = heap.grow(heapHeld, bytes);
    }

    @Override
    public void outsideHeap(long bytes) {
      outsideHeld = outside.grow(outsideHeld, bytes);
    }

    @Override
    public void close() {
      heap.release(heapHeld);
      outside.release(outsideHeld);
    }
  }

  Share share() {
    return new Share();
  }

  private static final class Pool {
    private final long size;
    private long used;

    Pool(long size) {
      this.size = size;
    }

    /** Returns what is then held. */
    synchronized long grow(long held, long wanted) {
      if (wanted <= held) {
        return held;
      }
      if (wanted > size) {
        throw SpinecutException.invalid(
            "TOO_LONG",
            "unpacking this source takes over "
                + (size >> 20)
                + " MiB, which is more than this coordinator can spare; send it unpacked, or with"
                + " 'spinecut ingest', which unpacks it on your side");
      }
      if (used + wanted - held > size) {
        throw new SpinecutException(
            SpinecutException.Kind.OVERLOADED,
            "TOO_MANY_TRANSFERS",
            "this coordinator has no memory to unpack another upload");
      }
      used += wanted - held;
      return wanted;
    }

    synchronized void release(long held) {
      used -= held;
    }
  }
}
