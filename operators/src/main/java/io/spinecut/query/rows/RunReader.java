package io.spinecut.query.rows;

import io.spinecut.tree.bits.Bytes;
import io.spinecut.tree.memory.Heap;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;
import java.util.Arrays;

/** Adds the rows in some buckets to batches, from one {@link BucketRun} after another. */
final class RunReader {
  private static final ValueLayout.OfInt INT =
      ValueLayout.JAVA_INT_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);

  private final Buckets buckets;
  private final boolean withBuckets;
  private final RowBatches batches;

  // Copies of the run's head, of the records of the bins that have the buckets, and of a list.
  private byte[] head = {};
  private byte[] records = {};
  private byte[] list = {};

  private int recordBytes;

  // Which of those records are wanted.
  private int skipped;
  private int count;

  RunReader(Buckets buckets, boolean withBuckets, RowBatches batches) {
    this.buckets = buckets;
    this.withBuckets = withBuckets;
    this.batches = batches;
  }

  void read(MemorySegment run) {
    int indexAt = run.get(INT, BucketRun.INDEX_AT);
    head = copy(run, 0, indexAt, head);
    int firstBinAt = findRecords(run, indexAt);
    if (count == 0) {
      return;
    }
    int[] shapes = new int[(indexAt - BucketRun.HEAD_BYTES) / BucketRun.COLUMN_BYTES];
    for (int at = 0; at < shapes.length; at++) {
      shapes[at] = number(part(at) + BucketRun.SHAPE);
    }
    RowBlock batch = batches.open(shapes);
    for (int at = 0; at < shapes.length; at++) {
      RowColumn column = batch.columns.get(at);
      int part = part(at);
      column.reserveValues(skipped + count);
      long kept = at > 0 || withBuckets ? Bytes.getLong(head, part + BucketRun.KEPT) : 0;
      int place = number(part + BucketRun.PLACE);
      if (RowColumn.isCoded(shapes[at])) {
        unpack(part, kept, skipped, count, column);
        list = copy(run, place, number(part + BucketRun.LIST_BYTES), list);
        addListed(column, batch.rows, number(part + BucketRun.LISTED));
      } else if (place == 0) {
        unpack(part, kept, skipped, count, column);
        column.values += count;
      } else {
        unpack(part, kept, 0, skipped, column);
        int start = run.get(INT, (long) firstBinAt + place) + bytesOfNext(column, skipped);
        unpack(part, kept, skipped, count, column);
        addWithBytes(column, run, start);
      }
    }
    batch.rows += count;
  }

  private static int part(int column) {
    return BucketRun.HEAD_BYTES + BucketRun.COLUMN_BYTES * column;
  }

  private int number(int at) {
    return Bytes.getInt(head, at);
  }

  /** Into an array that has a word to spare, which is the one given if that is long enough. */
  private static byte[] copy(MemorySegment run, int from, int length, byte[] room) {
    byte[] into =
        length + Long.BYTES <= room.length ? room : Heap.bytes(length + length / 4 + Long.BYTES);
    MemorySegment.copy(run, ValueLayout.JAVA_BYTE, from, into, 0, length);
    return into;
  }

  /** Returns where the index has the first bin that they are in. */
  private int findRecords(MemorySegment run, int indexAt) {
    int bins = number(BucketRun.BINS);
    int binBytes = number(BucketRun.BIN_BYTES);
    int firstBinAt = indexAt + binBytes * Math.clamp(bin(buckets.from()), 0, bins);
    int pastBinAt = indexAt + binBytes * Math.clamp(bin(buckets.to() - 1) + 1L, 0, bins);
    int firstRow = run.get(INT, firstBinAt);
    int past = run.get(INT, pastBinAt) - firstRow;
    recordBytes = number(BucketRun.RECORD_BYTES);
    int recordsAt = indexAt + binBytes * (bins + 1);
    records = copy(run, recordsAt + recordBytes * firstRow, recordBytes * past, records);
    skipped = 0;
    while (skipped < past && bucket(skipped) < buckets.from()) {
      skipped++;
    }
    while (past > skipped && bucket(past - 1) >= buckets.to()) {
      past--;
    }
    count = past - skipped;
    return firstBinAt;
  }

  private int bin(int bucket) {
    return bucket - number(BucketRun.FIRST_BUCKET) >> number(BucketRun.BIN_SHIFT);
  }

  private int bucket(int record) {
    return Bytes.getInt(records, recordBytes * record) & Buckets.COUNT - 1;
  }

  /** Writes one field of so many records after a column's values, and doesn't count them yet. */
  private void unpack(int part, long kept, int first, int length, RowColumn column) {
    long[] into = column.words;
    int end = column.values + length;
    long shared = Bytes.getLong(head, part + BucketRun.SHARED);
    if (kept == 0) {
      Arrays.fill(into, column.values, end, shared);
      return;
    }
    int firstBit = number(part + BucketRun.FIRST_BIT);
    byte[] records = this.records;
    int step = recordBytes;
    int from = step * first + Long.BYTES * (firstBit / Long.SIZE);
    for (int at = column.values; at < end; at++, from += step) {
      into[at] = shared | Long.expand(Bytes.getLong(records, from) >>> firstBit, kept);
    }
  }

  private static int bytesOfNext(RowColumn column, int length) {
    long[] words = column.words;
    int sum = 0;
    for (int at = column.values, end = at + length; at < end; at++) {
      sum += RowColumn.lengthOf(words[at]);
    }
    return sum;
  }

  private void addWithBytes(RowColumn column, MemorySegment run, int start) {
    int length = bytesOfNext(column, count);
    column.reserveBytes(length);
    MemorySegment.copy(run, ValueLayout.JAVA_BYTE, start, column.bytes, column.used, length);
    column.used += length;
    column.values += count;
  }

  /** Takes what was unpacked for codes, and adds only those of so many listed values that occur. */
  private void addListed(RowColumn column, int rows, int listed) {
    long[] words = column.words;
    int first = column.values;
    long occurring = 0;
    for (int row = 0; row < count; row++) {
      occurring |= 1L << words[first + row];
    }
    int[] codes = column.reserveCodes(rows, count);
    for (int row = 0; row < count; row++) {
      codes[rows + row] = first + Long.bitCount(occurring & (1L << words[first + row]) - 1);
    }
    for (int code = 0, start = Long.BYTES * listed; code < listed; code++) {
      long word = Bytes.getLong(list, Long.BYTES * code);
      int length = RowColumn.lengthOf(word);
      if ((occurring >>> code & 1) != 0) {
        words[column.values++] = word;
        column.reserveBytes(length);
        FewBytes.copy(list, start, column.bytes, column.used, length);
        column.used += length;
      }
      start += length;
    }
  }
}
