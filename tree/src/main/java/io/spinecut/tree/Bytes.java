package io.spinecut.tree;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.zip.CRC32C;

/** Little-endian words in arrays and segments, short copies and checksums. */
final class Bytes {
  static final ValueLayout.OfInt INT =
      ValueLayout.JAVA_INT_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);
  static final ValueLayout.OfLong LONG =
      ValueLayout.JAVA_LONG_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);

  /** How far past its end {@link #copy} may write. */
  static final int SLACK = 16;

  private static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final int CHECKSUM_STEP = 1 << 16;

  private Bytes() {}

  static int getInt(byte[] bytes, int at) {
    return (int) INTS.get(bytes, at);
  }

  static void setInt(byte[] bytes, int at, int value) {
    INTS.set(bytes, at, value);
  }

  static long getLong(byte[] bytes, int at) {
    return (long) LONGS.get(bytes, at);
  }

  static void setLong(byte[] bytes, int at, long value) {
    LONGS.set(bytes, at, value);
  }

  /** Up to the first eight of some bytes, padded with zeros. */
  static long head(byte[] bytes, int start, int length) {
    if (start + 8 <= bytes.length) {
      long word = getLong(bytes, start);
      return length >= 8 ? word : word & ((1L << (8 * length)) - 1);
    }
    long word = 0;
    for (int i = 0; i < length; i++) {
      word |= (bytes[start + i] & 0xFFL) << (8 * i);
    }
    return word;
  }

  /** Copies a short value as two words, whatever its length, so that no branch depends on it. */
  static void copy(byte[] source, int start, byte[] target, int at, int length) {
    if (length <= SLACK && start + SLACK <= source.length) {
      setLong(target, at, getLong(source, start));
      setLong(target, at + 8, getLong(source, start + 8));
    } else {
      System.arraycopy(source, start, target, at, length);
    }
  }

  static int checksum(byte[] bytes, int start, int end) {
    CRC32C crc = new CRC32C();
    crc.update(bytes, start, end - start);
    return (int) crc.getValue();
  }

  static int checksum(MemorySegment bytes) {
    CRC32C crc = new CRC32C();
    update(crc, bytes);
    return (int) crc.getValue();
  }

  /**
   * Goes through the heap, because a copy from a mapping whose file has shrunk or whose disk has
   * failed throws, where the checksum intrinsic would bring the process down.
   */
  static void update(CRC32C crc, MemorySegment bytes) {
    byte[] buffer = new byte[(int) Math.min(CHECKSUM_STEP, bytes.byteSize())];
    for (long at = 0; at < bytes.byteSize(); at += CHECKSUM_STEP) {
      int length = (int) Math.min(CHECKSUM_STEP, bytes.byteSize() - at);
      MemorySegment.copy(bytes, ValueLayout.JAVA_BYTE, at, buffer, 0, length);
      crc.update(buffer, 0, length);
    }
  }
}
