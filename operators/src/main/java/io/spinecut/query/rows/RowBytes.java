package io.spinecut.query.rows;

import io.spinecut.tree.bits.Bytes;
import io.spinecut.tree.memory.Heap;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.List;

/**
 * Rows, one after another. Each can be read without the others, so they are moved by copying bytes.
 *
 * <pre>
 * short  its bucket
 * short  its content's length, or 65535 if an int with that follows
 * byte[] its content
 * </pre>
 */
public final class RowBytes {
  private static final int LONG = 0xFFFF;

  /** So many bytes are handed over at a time, which stay in the cache. */
  static final int BLOCK_BYTES = 32 << 10;

  private static final int BLOCK_ROWS = 256;

  /** Takes whole rows. It must not keep or change the array. */
  @FunctionalInterface
  public interface Receiver {
    void add(byte[] rows, int length);
  }

  /** Writes the content of rows. */
  @FunctionalInterface
  public interface Contents {
    /**
     * Writes so many, at some ascending places. It may spoil those places, and the bytes after each
     * content, which are at least eight after the last.
     */
    void write(int[] rows, int[] places, int count, byte[] into);
  }

  private RowBytes() {}

  /** Hands over rows that are yet to be written, a few at a time. */
  public static void write(char[] buckets, int[] lengths, Contents contents, Receiver receiver) {
    byte[] block = {};
    for (int first = 0; first < lengths.length; first += BLOCK_ROWS) {
      int[] rows = new int[Math.min(BLOCK_ROWS, lengths.length - first)];
      long size = 0;
      for (int row = 0; row < rows.length; row++) {
        rows[row] = first + row;
        size += size(lengths[first + row]);
      }
      if (size + Long.BYTES > block.length) {
        block = allocate(size + BLOCK_BYTES);
      }
      write(rows, buckets, lengths, contents, block, 0);
      receiver.add(block, (int) size);
    }
  }

  /** Writes rows in an order from a place on, given their buckets and their contents' lengths. */
  static void write(
      int[] order, char[] buckets, int[] lengths, Contents contents, byte[] into, int start) {
    int[] rows = new int[Math.min(BLOCK_ROWS, order.length)];
    int[] places = new int[rows.length];
    int[] heads = new int[rows.length];
    for (int first = 0, at = start; first < order.length; first += rows.length) {
      int count = Math.min(rows.length, order.length - first);
      System.arraycopy(order, first, rows, 0, count);
      for (int row = 0, end = at; row < count; row++) {
        int length = lengths[rows[row]];
        heads[row] = Math.min(length, LONG) << Short.SIZE | buckets[rows[row]];
        end += size(length);
        places[row] = end - length;
      }
      contents.write(rows, places, count, into);
      for (int row = 0; row < count; row++) {
        Bytes.setInt(into, at, heads[row]);
        int length = heads[row] >>> Short.SIZE;
        if (length == LONG) {
          length = lengths[rows[row]];
          Bytes.setInt(into, at + Integer.BYTES, length);
        }
        at += size(length);
      }
    }
  }

  /** The bytes of a row whose content has this length. */
  static int size(int length) {
    return (length < LONG ? Integer.BYTES : 2 * Integer.BYTES) + length;
  }

  public static int bucket(byte[] rows, int at) {
    return Bytes.getInt(rows, at) & LONG;
  }

  /** Where the content of the row at a place starts. */
  public static int content(byte[] rows, int at) {
    return at + (Bytes.getInt(rows, at) >>> Short.SIZE < LONG ? Integer.BYTES : 2 * Integer.BYTES);
  }

  /** Where the row after it starts. */
  public static int next(byte[] rows, int at) {
    int length = Bytes.getInt(rows, at) >>> Short.SIZE;
    return at + size(length < LONG ? length : Bytes.getInt(rows, at + Integer.BYTES));
  }

  public static int count(byte[] rows, int length) {
    int count = 0;
    for (int at = 0; at < length; at = next(rows, at)) {
      count++;
    }
    return count;
  }

  /** Where the most rows from a place end that take up to so many bytes. */
  static int endWithin(byte[] rows, int from, int end, int bytes) {
    if (end - from <= bytes) {
      return end;
    }
    int at = from;
    while (next(rows, at) - from <= bytes) {
      at = next(rows, at);
    }
    return at;
  }

  static void clearBuckets(byte[] rows, int length) {
    for (int at = 0; at < length; ) {
      int next = next(rows, at);
      Bytes.setInt(rows, at, Bytes.getInt(rows, at) & ~LONG);
      at = next;
    }
  }

  /** The place of the first row, from one up to an end, whose bucket is at least this. */
  static int seek(MemorySegment rows, int from, int end, int bucket) {
    int at = from;
    while (at < end) {
      int head = rows.get(BucketRun.INT, at);
      if ((head & LONG) >= bucket) {
        break;
      }
      int length = head >>> Short.SIZE;
      at += size(length < LONG ? length : rows.get(BucketRun.INT, at + Integer.BYTES));
    }
    return at;
  }

  /** All the rows of some slices. */
  public static byte[] join(List<MemorySegment> slices) {
    long length = 0;
    for (MemorySegment slice : slices) {
      length += slice.byteSize();
    }
    byte[] rows = allocate(length);
    int at = 0;
    for (MemorySegment slice : slices) {
      at = append(slice, rows, at);
    }
    return rows;
  }

  /** Hands over the same, a few slices at a time. */
  public static void read(List<MemorySegment> slices, Receiver receiver) {
    byte[] block = {};
    int used = 0;
    for (MemorySegment slice : slices) {
      if (used + slice.byteSize() > block.length) {
        receiver.add(block, used);
        used = 0;
        if (slice.byteSize() > block.length) {
          block = allocate(slice.byteSize() + BLOCK_BYTES);
        }
      }
      used = append(slice, block, used);
    }
    receiver.add(block, used);
  }

  private static int append(MemorySegment slice, byte[] rows, int at) {
    int length = (int) slice.byteSize();
    MemorySegment.copy(slice, ValueLayout.JAVA_BYTE, 0, rows, at, length);
    return at + length;
  }

  static byte[] allocate(long length) {
    if (length > Integer.MAX_VALUE - Long.BYTES) {
      throw Heap.tooLarge();
    }
    return Heap.bytes((int) length);
  }
}
