package io.spinecut.results.rows;

import io.spinecut.tree.memory.Heap;
import java.io.OutputStream;
import java.util.Arrays;

/** Bytes that grow at the end, and that a reader may use in place. */
public final class Buffer {
  /** Smaller arrays aren't announced, so that a command line never has to look at its heap. */
  private static final int LARGE_BYTES = 2 << 20;

  private byte[] bytes;
  private int size;

  public Buffer(int capacity) {
    bytes = new byte[capacity];
  }

  /** Valid until the next write. */
  public byte[] bytes() {
    return bytes;
  }

  public int size() {
    return size;
  }

  public void clear() {
    truncate(0);
  }

  public void truncate(int newSize) {
    size = newSize;
  }

  /** Adds so many bytes, for the caller to fill in, and returns where they start. */
  public int extend(int count) {
    int start = size;
    if (count > bytes.length - start) {
      grow(Math.addExact(start, count));
    }
    size = start + count;
    return start;
  }

  private void grow(int needed) {
    int capacity = Math.clamp(2L * bytes.length, needed, Integer.MAX_VALUE - 8);
    if (capacity >= LARGE_BYTES) {
      Heap.expect(capacity);
    }
    bytes = Arrays.copyOf(bytes, capacity);
  }

  public void put(int value) {
    int at = extend(1);
    bytes[at] = (byte) value;
  }

  public void put(byte[] from) {
    put(from, 0, from.length);
  }

  public void put(byte[] from, int start, int end) {
    int at = extend(end - start);
    System.arraycopy(from, start, bytes, at, end - start);
  }

  /** Puts the bytes of the cell that a reader stands on. */
  public void put(Cells cell) {
    put(cell.bytes(), cell.start(), cell.end());
  }

  /** Puts two small numbers, and then {@linkplain #extend adds} so many bytes. */
  int begin(int first, int second, int count) {
    if ((first | second) > 127) {
      putLength(first);
      putLength(second);
      return extend(count);
    }
    int at = extend(2 + count);
    bytes[at] = (byte) first;
    bytes[at + 1] = (byte) second;
    return at + 2;
  }

  /** Seven bits a byte, the lowest first. */
  private void putLength(int length) {
    int rest = length;
    for (; rest > 127; rest >>>= 7) {
      put(rest | 128);
    }
    put(rest);
  }

  /** A stream that adds to it. */
  public OutputStream appender() {
    return new OutputStream() {
      @Override
      public void write(int next) {
        put(next);
      }

      @Override
      public void write(byte[] from, int start, int length) {
        put(from, start, start + length);
      }
    };
  }

  public byte[] toArray() {
    return Arrays.copyOf(bytes, size);
  }
}
