package io.spinecut.cluster.ingest;

import io.spinecut.tree.error.SpinecutException;
import io.spinecut.tree.memory.Room;
import java.util.function.LongConsumer;

/**
 * The heap in which a coordinator's uploads hold their DTDs and long tags. Reading a DTD can take
 * forty times its size. An upload that is alone may take twice what several share.
 */
final class MarkupMemory {
  /** An upload's own buffers cover this much, so a usual DTD never waits for a large one. */
  private static final long FREE_BYTES = 1 << 20;

  private final Room room;

  MarkupMemory(Room room) {
    this.room = room;
  }

  /** What one upload holds, until it is closed. */
  final class Share implements SliceMemory.Held {
    private final Room.Share share = room.share();

    /** Holds at least this much, or throws. */
    void grow(long bytes) {
      if (bytes > share.held()) {
        resize(bytes);
      }
    }

    /** For memory on top of what it holds now. */
    LongConsumer besides() {
      long base = share.held();
      return bytes -> grow(base + bytes);
    }

    /** Holds this much, or throws. */
    void resize(long bytes) {
      long wanted = bytes > FREE_BYTES ? bytes : 0;
      if (wanted > 2 * room.size()) {
        throw SpinecutException.invalid(
            "TOO_LONG",
            "the DTD or a long tag takes over "
                + (2 * room.size() >> 20)
                + " MiB of memory, which is more than this coordinator can spare; leave out the"
                + " declarations that the document doesn't use, or give coordinators more heap");
      }
      if (!share.tryResize(wanted)) {
        throw new SpinecutException(
            SpinecutException.Kind.OVERLOADED,
            "TOO_MANY_TRANSFERS",
            "this coordinator has no memory for another large DTD or tag");
      }
    }

    @Override
    public void close() {
      resize(0);
    }
  }

  Share share() {
    return new Share();
  }
}
