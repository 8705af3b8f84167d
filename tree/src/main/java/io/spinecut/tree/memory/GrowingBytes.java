package io.spinecut.tree.memory;

import java.io.OutputStream;
import java.util.Arrays;

/** Collects bytes for one thread, and announces each array to the {@link Heap}. */
public final class GrowingBytes extends OutputStream {
  private static final int LONGEST = Integer.MAX_VALUE - 8;

  private byte[] bytes = new byte[64];
  private int size;

  @Override
  public void write(int value) {
    if (size == bytes.length) {
      grow(1);
    }
    bytes[size++] = (byte) value;
  }

  @Override
  public void write(byte[] from, int start, int length) {
    if (length > bytes.length - size) {
      grow(length);
    }
    System.arraycopy(from, start, bytes, size, length);
    size += length;
  }

  public int size() {
    return size;
  }

  public void reset() {
    size = 0;
  }

  public byte[] toByteArray() {
    Heap.expect(size);
    return Arrays.copyOf(bytes, size);
  }

  private void grow(int more) {
    long needed = (long) size + more;
    if (needed > LONGEST) {
      throw Heap.tooLarge();
    }
    int length = (int) Math.min(LONGEST, needed + size / 2 + 64);
    Heap.expect(length);
    bytes = Arrays.copyOf(bytes, length);
  }
}
