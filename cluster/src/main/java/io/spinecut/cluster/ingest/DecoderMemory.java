package io.spinecut.cluster.ingest;

import com.sun.management.OperatingSystemMXBean;
import io.spinecut.formats.source.Compression;
import io.spinecut.tree.error.SpinecutException;
import io.spinecut.tree.memory.MemoryUse;
import io.spinecut.tree.memory.Room;
import java.lang.management.ManagementFactory;

/**
 * The memory in which a coordinator's uploads are unpacked. A few bytes of a source can ask for
 * much: 128 MiB of the heap for xz, and 2 GiB outside it for zstd.
 */
final class DecoderMemory {
  private final Room heap;
  private final Room outside;

  DecoderMemory(Room heap, Room outside) {
    this.heap = heap;
    this.outside = outside;
  }

  static DecoderMemory forThisProcess() {
    long machine =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
    return new DecoderMemory(MemoryUse.DECODERS.room(), Room.apart(machine / 6));
  }

  /** What one upload holds, until it is closed. */
  final class Share implements Compression.Budget, AutoCloseable {
    private final Room.Share ofHeap = heap.share();
    private final Room.Share ofOutside = outside.share();

    @Override
    public void heap(long bytes) {
      grow(ofHeap, bytes, heap.size());
    }

    @Override
    public void outsideHeap(long bytes) {
      grow(ofOutside, bytes, outside.size());
    }

    @Override
    public void close() {
      ofHeap.close();
      ofOutside.close();
    }
  }

  Share share() {
    return new Share();
  }

  private static void grow(Room.Share share, long wanted, long size) {
    if (wanted > size) {
      throw SpinecutException.invalid(
          "TOO_LONG",
          "unpacking this source takes over "
              + (size >> 20)
              + " MiB, which is more than this coordinator can spare; send it unpacked, or with"
              + " 'spinecut ingest', which unpacks it on your side");
    }
    if (wanted > share.held() && !share.tryResize(wanted)) {
      throw new SpinecutException(
          SpinecutException.Kind.OVERLOADED,
          "TOO_MANY_TRANSFERS",
          "this coordinator has no memory to unpack another upload");
    }
  }
}
