package io.spinecut.cluster.ingest;

import io.spinecut.tree.error.SpinecutException;
import java.util.function.LongConsumer;

/**
 * The heap in which a coordinator's uploads hold their DTDs and long tags. Reading a DTD can take
 * forty times its size. An upload that is alone may take twice what several share.
 */
final class MarkupMemory {
  /** An upload's own buffers cover this much, so a usual DTD never waits for a large one. */
  private static final long FREE_BYTES = 1 << 20;

  private final long sharedBytes;
  private long used;

  MarkupMemory(long sharedBytes) {
    this.sharedBytes = sharedBytes;
  }

  /** What one upload holds, until it is closed. */
  final class Share implements SliceMemory.Held {
    private long held;

    /** Holds at least this much, or throws. */
    void grow(long bytes) {
      if (bytes > held) {
        resize(bytes);
      }
    }

    /** For memory on top of what it holds now. */
    LongConsumer besides() {
      long base = held;
      return bytes -> grow(base + bytes);
    }

    /** Holds this much, or throws. */
    void resize(long bytes) {
      long wanted = bytes > FREE_BYTES ? bytes : 0;
      if (wanted > 2 * sharedBytes) {
        throw SpinecutException.invalid(
            "TOO_LONG",
            "the DTD or a long tag takes over "
                + (2 * sharedBytes >> 20)
                + " MiB of memory, which is more than this coordinator can spare; leave out the"
                + " declarations that the document doesn't use, or give coordinators more heap");
      }
      synchronized (MarkupMemory.this) {
        long others = used - held;
        if (wanted > held && others > 0 && others + wanted > sharedBytes) {
          throw new SpinecutException(
              SpinecutException.Kind.OVERLOADED,
              "TOO_MANY_TRANSFERS",
              "this coordinator has no memory for another large DTD or tag");
        }
        used = others + wanted;
        held = wanted;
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
