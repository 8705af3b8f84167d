package io.spinecut.formats.source;

import java.util.Arrays;
import java.util.function.LongConsumer;

/** A growing UTF-8 buffer for values that differ from their source bytes. */
public final class ValueBuffer {
  private byte[] bytes = new byte[2 * Bytes.PADDING];
  private int length;
  private final LongConsumer beforeGrowing;

  public ValueBuffer() {
    this(_ -> {});
  }

  /** {@code beforeGrowing} hears each new capacity, and may throw. */
  public ValueBuffer(LongConsumer beforeGrowing) {
    this.beforeGrowing = beforeGrowing;
  }

  /** The content, followed by at least {@link Bytes#PADDING} spare bytes. */
  public byte[] bytes() {
    return bytes;
  }

  public int length() {
    return length;
  }

  public void truncate(int newLength) {
    length = newLength;
  }

  public void append(byte[] source, int from, int to) {
    reserve(to - from);
    System.arraycopy(source, from, bytes, length, to - from);
    length += to - from;
  }

  public void appendCodePoint(int codePoint) {
    reserve(4);
    length = Utf8.write(codePoint, bytes, length);
  }

  /** Makes room for so many more bytes, which a caller may write and then {@link #truncate} to. */
  public void reserve(int more) {
    long needed = (long) length + more + Bytes.PADDING;
    if (needed > bytes.length) {
      long capacity = Math.max(needed, (long) bytes.length + bytes.length / 2);
      beforeGrowing.accept(capacity);
      bytes = Arrays.copyOf(bytes, Math.toIntExact(capacity));
    }
  }
}
