package io.spinecut.tree.text;

import io.spinecut.tree.bits.ByteWriter;

/** Takes stretches of bytes that will be read and checked apart from each other. */
public interface PartWriter {
  /** Where the parts are appended. It may hold other things before them. */
  ByteWriter body();

  /** Appends a checksum to the body's bytes from this one on, so that they can be read alone. */
  void endPart(int start);

  /** Takes back all that has been written from some place on. */
  default void discardFrom(int start) {
    body().resize(start);
  }

  default void writePart(byte[] bytes, int from, int to) {
    int start = body().size();
    body().write(bytes, from, to);
    endPart(start);
  }
}
