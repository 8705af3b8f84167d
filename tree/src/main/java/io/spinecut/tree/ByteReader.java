package io.spinecut.tree;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** Reads what a {@link ByteWriter} wrote, once its checksum has been verified. */
final class ByteReader {
  private final byte[] bytes;
  private int position;

  ByteReader(byte[] bytes, int position) {
    this.bytes = bytes;
    this.position = position;
  }

  byte[] array() {
    return bytes;
  }

  int position() {
    return position;
  }

  /** Steps over some bytes, and returns where they start. */
  int skip(int length) {
    position += length;
    return position - length;
  }

  boolean readBoolean() {
    return readVarint() != 0;
  }

  int readInt() {
    return Bytes.getInt(bytes, skip(4));
  }

  long readVarint() {
    byte first = bytes[position++];
    return first >= 0 ? first : readLongVarint(first);
  }

  private long readLongVarint(byte first) {
    byte next = first;
    long value = next & 0x7F;
    for (int shift = 7; next < 0; shift += 7) {
      next = bytes[position++];
      value |= (next & 0x7FL) << shift;
    }
    return value;
  }

  /** A varint that was an int. */
  int readCount() {
    return (int) readVarint();
  }

  byte[] readSized() {
    int start = skip(readCount());
    return Arrays.copyOfRange(bytes, start, position);
  }

  String readString() {
    int length = readCount();
    return new String(bytes, skip(length), length, StandardCharsets.UTF_8);
  }
}
