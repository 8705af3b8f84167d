package io.spinecut.query.exchange;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;

/**
 * Room for runs outside the heap, which one exchange after another uses. In the heap they would
 * live just long enough to be copied by the collector several times, and to start a marking. Its
 * caller holds one lock for all of it.
 */
final class Slabs {
  static final int BYTES = 2 << 20;

  private final List<MemorySegment> free = new ArrayList<>();
  private final long mostFreeBytes;

  Slabs(long mostFreeBytes) {
    this.mostFreeBytes = mostFreeBytes;
  }

  /** Leaves those that nobody uses to the collector. */
  void shrink() {
    free.clear();
  }

  /** One exchange's. */
  final class Share {
    private final List<MemorySegment> slabs = new ArrayList<>();
    private int used = BYTES;

    /** Room for up to {@link #BYTES}. */
    MemorySegment take(int length) {
      if (length > BYTES - used) {
        slabs.add(free.isEmpty() ? Arena.ofAuto().allocate(BYTES) : free.removeLast());
        used = 0;
      }
      used += length;
      return slabs.getLast().asSlice(used - length, length);
    }

    /** Nothing may read or write what it took any more. */
    void release() {
      for (MemorySegment slab : slabs) {
        if ((long) BYTES * free.size() < mostFreeBytes) {
          free.add(slab);
        }
      }
      slabs.clear();
      used = BYTES;
    }
  }
}
