package io.spinecut.tree.bits;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** Reads what a {@link ByteWriter} wrote, once its checksum has been verified. */
public final class ByteReader {
  private final byte[] bytes;
  private int position;

  public ByteReader(byte[] bytes, int position) {
    this.bytes = bytes;
    this.position = position;
  }

  public byte[] array() {
    return bytes;
  }

  public int position() {
    return position;
  }

  /** Steps over some bytes, and returns where they start. */
  public int skip(int length) {
    position += length;
    return position - length;
  }

  public boolean readBoolean() {
    return readVarint() != 0;
  }

  public int readInt() {
    return Bytes.getInt(bytes, skip(4));
  }

  public long readVarint() {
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
  public int readCount() {
    return (int) readVarint();
  }

  /**
   * Reads so many counts, and writes 0 and then their running sums. Whether one takes a second byte
   * is often a toss-up, so nothing branches on that. The array has a byte to spare after them.
   */
  public void readSums(int count, int[] into) {
    int at = position;
    into[0] = 0;
    for (int i = 0, sum = 0; i < count; i++) {
      int first = bytes[at];
      int second = bytes[at + 1] & first >> 7;
      if (second < 0) {
        position = at;
        sum += readCount();
        at = position;
      } else {
        sum += (first & 0x7F) | second << 7;
        at += 1 + (first >>> 31);
      }
      into[i + 1] = sum;
    }
    position = at;
  }

  public byte[] readSized() {
    int start = skip(readCount());
    return Arrays.copyOfRange(bytes, start, position);
  }

  public String readString() {
    int length = readCount();
    return new String(bytes, skip(length), length, StandardCharsets.UTF_8);
  }
}
