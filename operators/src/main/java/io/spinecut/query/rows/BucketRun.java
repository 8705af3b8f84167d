package io.spinecut.query.rows;

import io.spinecut.tree.bits.Bytes;
import io.spinecut.tree.memory.Heap;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;
import java.util.List;

/**
 * {@linkplain RowBytes Rows} in the order of their buckets, so that those of any partition are one
 * slice. A run is read only by the process that wrote it.
 *
 * <pre>
 * int    the first row's bucket, with which the first bin starts
 * int    a bin has 2 to this power of buckets
 * int    how many bins there are
 * int[]  where each bin's rows start, and where the last ends
 * the rows, and a word to spare
 * </pre>
 */
public final class BucketRun {
  static final ValueLayout.OfInt INT =
      ValueLayout.JAVA_INT_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);

  private static final int INDEX = 3 * Integer.BYTES;
  private static final int ROWS_A_BIN = 4;
  private static final int DIGITS = 1 << Byte.SIZE;

  private BucketRun() {}

  /** The run of rows with these buckets, whose contents have these lengths. */
  public static byte[] write(char[] buckets, int[] lengths, RowBytes.Contents contents) {
    return write(buckets, lengths, contents, new byte[0]);
  }

  /** The same, at the start of an array if that has room. */
  public static byte[] write(
      char[] buckets, int[] lengths, RowBytes.Contents contents, byte[] room) {
    int[] order = inOrder(buckets);
    int first = order.length == 0 ? 0 : buckets[order[0]];
    int span = order.length == 0 ? 0 : buckets[order[order.length - 1]] - first;
    int shift = Integer.SIZE - Integer.numberOfLeadingZeros(span / (order.length / ROWS_A_BIN + 1));
    int bins = (span >>> shift) + 1;
    int start = INDEX + Integer.BYTES * (bins + 1);
    long size = (long) start + Long.BYTES;
    Heap.expect((long) Integer.BYTES * bins);
    int[] binBytes = new int[bins + 1];
    for (int row = 0; row < lengths.length; row++) {
      size += RowBytes.size(lengths[row]);
      binBytes[buckets[row] - first >>> shift] += RowBytes.size(lengths[row]);
    }
    byte[] run = size <= room.length ? room : RowBytes.allocate(size);
    Bytes.setInt(run, 0, first);
    Bytes.setInt(run, Integer.BYTES, shift);
    Bytes.setInt(run, 2 * Integer.BYTES, bins);
    for (int bin = 0, at = start; bin <= bins; at += binBytes[bin++]) {
      Bytes.setInt(run, INDEX + Integer.BYTES * bin, at);
    }
    RowBytes.write(order, buckets, lengths, contents, run, start);
    return run;
  }

  /** How much of its array a run takes. */
  public static int length(byte[] run) {
    int bins = Bytes.getInt(run, 2 * Integer.BYTES);
    return Bytes.getInt(run, INDEX + Integer.BYTES * bins) + Long.BYTES;
  }

  /** The run of some rows that are in any order. */
  public static byte[] of(byte[] rows, int length) {
    int count = RowBytes.count(rows, length);
    Heap.expect(10L * count);
    char[] buckets = new char[count];
    int[] starts = new int[count];
    int[] lengths = new int[count];
    for (int row = 0, at = 0; row < count; row++) {
      buckets[row] = (char) RowBytes.bucket(rows, at);
      starts[row] = RowBytes.content(rows, at);
      at = RowBytes.next(rows, at);
      lengths[row] = at - starts[row];
    }
    return write(
        buckets,
        lengths,
        (some, places, taken, run) -> {
          for (int at = 0; at < taken; at++) {
            FewBytes.insert(rows, starts[some[at]], run, places[at], lengths[some[at]]);
          }
        });
  }

  /** Sorts by one byte of the buckets, and then by the other. */
  private static int[] inOrder(char[] buckets) {
    int[] low = new int[DIGITS + 1];
    int[] high = new int[DIGITS + 1];
    for (char bucket : buckets) {
      low[(bucket & DIGITS - 1) + 1]++;
      high[(bucket >>> Byte.SIZE) + 1]++;
    }
    for (int digit = 1; digit < DIGITS; digit++) {
      low[digit] += low[digit - 1];
      high[digit] += high[digit - 1];
    }
    Heap.expect(2L * Integer.BYTES * buckets.length);
    int[] byLow = new int[buckets.length];
    for (int row = 0; row < buckets.length; row++) {
      byLow[low[buckets[row] & DIGITS - 1]++] = row;
    }
    int[] order = new int[buckets.length];
    for (int row : byLow) {
      order[high[buckets[row] >>> Byte.SIZE]++] = row;
    }
    return order;
  }

  /** A copy of a run's rows in some buckets. */
  public static byte[] rows(byte[] run, Buckets buckets) {
    return RowBytes.join(List.of(slice(MemorySegment.ofArray(run), buckets)));
  }

  /** A run's rows in some buckets. */
  public static MemorySegment slice(MemorySegment run, Buckets buckets) {
    int from = seek(run, buckets.from());
    return run.asSlice(from, seek(run, buckets.to()) - from);
  }

  private static int seek(MemorySegment run, int bucket) {
    int bins = run.get(INT, 2 * Integer.BYTES);
    int bin = Math.clamp(bucket - run.get(INT, 0) >> run.get(INT, Integer.BYTES), 0, bins);
    int start = run.get(INT, INDEX + (long) Integer.BYTES * bin);
    return bin == bins
        ? start
        : RowBytes.seek(run, start, run.get(INT, INDEX + Integer.BYTES * (bin + 1L)), bucket);
  }
}
