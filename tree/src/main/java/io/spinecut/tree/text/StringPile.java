package io.spinecut.tree.text;

import io.spinecut.tree.bits.ByteWriter;
import io.spinecut.tree.bits.Bytes;
import java.util.Arrays;

/** Strings that are about to be stored, side by side. */
public final class StringPile {
  /** Room for reading a whole word of the planes, or of the widest grid, from any string. */
  private static final int SLACK = GridWriter.WIDEST + 64;

  private final ByteWriter text = new ByteWriter();
  private int[] starts = new int[16];
  private int size;

  public void clear(int capacity) {
    text.clear();
    size = 0;
    if (starts.length <= capacity) {
      starts = Arrays.copyOf(starts, capacity + capacity / 2 + 1);
    }
  }

  /** Where the bytes of the next string are appended. */
  public ByteWriter text() {
    return text;
  }

  public void endString() {
    starts[++size] = text.size();
  }

  public int size() {
    return size;
  }

  /** The text, with room after it. */
  byte[] bytes() {
    text.reserve(SLACK);
    return text.array();
  }

  int totalBytes() {
    return text.size();
  }

  /** Where each string starts, and where the last ends. */
  int[] starts() {
    return starts;
  }

  /** The first eight of so many bytes as a little-endian word, with zeros for any that lack. */
  public static long word(byte[] bytes, int at, int length) {
    int halfBits = 4 * Math.clamp(length, 0, Long.BYTES);
    return Bytes.word(bytes, at) & ~(-1L << halfBits << halfBits);
  }
}
