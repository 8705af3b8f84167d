package io.spinecut.tree.bits;

import java.lang.foreign.MemorySegment;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** A growing array of little-endian values and varints, which {@link ByteReader} reads. */
public final class ByteWriter {
  private byte[] bytes = new byte[256];
  private int size;

  public byte[] array() {
    return bytes;
  }

  public int size() {
    return size;
  }

  public void clear() {
    size = 0;
  }

  /** Keeps bytes that the caller wrote into room it reserved, or drops the last ones. */
  public void resize(int newSize) {
    size = newSize;
  }

  public void reserve(int more) {
    if (size + more > bytes.length) {
      bytes = Arrays.copyOf(bytes, size + more + size / 2);
    }
  }

  public void writeBoolean(boolean value) {
    writeVarint(value ? 1 : 0);
  }

  public void writeShort(int value) {
    reserve(2);
    bytes[size++] = (byte) value;
    bytes[size++] = (byte) (value >> 8);
  }

  public void writeInt(int value) {
    reserve(4);
    Bytes.setInt(bytes, size, value);
    size += 4;
  }

  public void writeLong(long value) {
    reserve(8);
    Bytes.setLong(bytes, size, value);
    size += 8;
  }

  public void writeLongs(long[] values, int count) {
    reserve(8 * count);
    MemorySegment.copy(values, 0, MemorySegment.ofArray(bytes), Bytes.LONG, size, count);
    size += 8 * count;
  }

  public void writeVarint(long value) {
    reserve(10);
    size = Bytes.setVarint(bytes, size, value);
  }

  public void write(byte[] source, int start, int end) {
    reserve(end - start + Bytes.SLACK);
    Bytes.copy(source, start, bytes, size, end - start);
    size += end - start;
  }

  /** Writes the length, then the bytes. */
  public void writeSized(byte[] source, int start, int end) {
    writeVarint(end - start);
    write(source, start, end);
  }

  public void writeString(String text) {
    byte[] utf8 = text.getBytes(StandardCharsets.UTF_8);
    writeSized(utf8, 0, utf8.length);
  }

  public byte[] toArray() {
    return Arrays.copyOf(bytes, size);
  }
}
