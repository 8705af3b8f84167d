package io.spinecut.tree.bits;

import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.zip.CRC32C;

/** Little-endian words in arrays and segments, short copies and checksums. */
public final class Bytes {
  public static final ValueLayout.OfLong LONG =
      ValueLayout.JAVA_LONG_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);

  /** How far past its end {@link #copy} may write. */
  public static final int SLACK = 16;

  private static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private Bytes() {}

  public static int getInt(byte[] bytes, int at) {
    return (int) INTS.get(bytes, at);
  }

  public static void setInt(byte[] bytes, int at, int value) {
    INTS.set(bytes, at, value);
  }

  public static long getLong(byte[] bytes, int at) {
    return (long) LONGS.get(bytes, at);
  }

  public static void setLong(byte[] bytes, int at, long value) {
    LONGS.set(bytes, at, value);
  }

  /** Up to seven bytes as one word, with a 1 above them that gives their length. */
  public static long key(byte[] bytes, int start, int length) {
    long stop = 1L << (8 * length);
    return stop | word(bytes, start) & (stop - 1);
  }

  /** As {@link #getLong}, with zeros past the end of the array. */
  public static long word(byte[] bytes, int start) {
    return start + 8 <= bytes.length ? getLong(bytes, start) : tail(bytes, start);
  }

  /** The place of the next byte that isn't ASCII, or one that is no less than the end. */
  public static int pastAscii(byte[] bytes, int from, int end) {
    for (int at = from; at < end; at += 8) {
      long high = word(bytes, at) & 0x8080808080808080L;
      if (high != 0) {
        return at + Long.numberOfTrailingZeros(high) / 8;
      }
    }
    return end;
  }

  public static int keyLength(long key) {
    return (63 - Long.numberOfLeadingZeros(key)) >>> 3;
  }

  private static long tail(byte[] bytes, int start) {
    long word = 0;
    for (int at = bytes.length - 1; at >= start; at--) {
      word = word << 8 | (bytes[at] & 0xFF);
    }
    return word;
  }

  /** Returns the position after the varint. */
  static int setVarint(byte[] bytes, int at, long value) {
    if ((value & ~0x7FL) != 0) {
      return setLongVarint(bytes, at, value);
    }
    bytes[at] = (byte) value;
    return at + 1;
  }

  private static int setLongVarint(byte[] bytes, int start, long value) {
    int at = start;
    long rest = value;
    for (; (rest & ~0x7FL) != 0; rest >>>= 7) {
      bytes[at++] = (byte) (rest | 0x80);
    }
    bytes[at] = (byte) rest;
    return at + 1;
  }

  /** Copies a short value as two words, whatever its length, so that no branch depends on it. */
  public static void copy(byte[] source, int start, byte[] target, int at, int length) {
    if (length <= SLACK && start + SLACK <= source.length) {
      setLong(target, at, getLong(source, start));
      setLong(target, at + 8, getLong(source, start + 8));
    } else {
      System.arraycopy(source, start, target, at, length);
    }
  }

  public static int checksum(byte[] bytes, int start, int end) {
    CRC32C crc = new CRC32C();
    crc.update(bytes, start, end - start);
    return (int) crc.getValue();
  }
}
