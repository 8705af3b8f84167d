package io.spinecut.cluster.rounds;

import io.spinecut.cluster.rounds.proto.Drafting;
import io.spinecut.cluster.rounds.proto.Frame;
import io.spinecut.formats.Format;
import io.spinecut.formats.Passage;
import io.spinecut.results.rows.Buffer;
import io.spinecut.tree.memory.Heap;

/** Puts a document's head before its first slice's rows, and its tail after the last one's. */
public final class Slices {
  private Slices() {}

  /** A buffer for about so many bytes of rows, which are to be added to it. */
  public static Buffer begin(Drafting slice, int bytes) {
    Frame frame = slice.getFrame();
    int capacity = bytes + frame.getHead().size() + frame.getTail().size() + Passage.SPARE_BYTES;
    Heap.expect(capacity);
    Buffer text = new Buffer(capacity);
    if (slice.getSlice() == 0) {
      text.put(frame.getHead().toByteArray());
    }
    return text;
  }

  /** The arguments are a {@link Passage}'s, but {@code descent} is that of the rows alone. */
  public static Passage end(Drafting slice, Buffer text, int before, long descent) {
    Format format = Format.parse(slice.getFrame().getFormat());
    boolean isLast = slice.getSlice() == slice.getSlices() - 1;
    if (isLast) {
      text.put(slice.getFrame().getTail().toByteArray());
    }
    int ofRoot = format == Format.JSONL ? 0 : (slice.getSlice() == 0 ? 1 : 0) - (isLast ? 1 : 0);
    return new Passage(format, text, slice.getSlice(), isLast, before, descent + ofRoot);
  }
}
