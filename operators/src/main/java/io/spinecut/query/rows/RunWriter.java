package io.spinecut.query.rows;

import io.spinecut.tree.bits.Bytes;
import io.spinecut.tree.memory.Heap;
import java.util.ArrayList;
import java.util.List;

/** Makes one {@link BucketRun}. */
final class RunWriter {
  private static final int ROWS_A_BIN = 4;
  private static final int DIGITS = 1 << Byte.SIZE;

  /** A list is copied for each partition, and a long says which of its values that has. */
  private static final int MOST_LISTED = Long.SIZE;

  private static final int MOST_LISTED_BYTES = 2 << 10;

  /** A column, and which bits of its words or codes are where in a record. */
  private record Field(RowColumn column, boolean isListed, long kept, long shared, int firstBit) {
    boolean hasRowBytes() {
      return !isListed && column.hasBytes();
    }

    int listBytes() {
      return isListed ? Long.BYTES * column.values + column.used : 0;
    }
  }

  private final int rows;
  private final long[] buckets;
  private final int[] order;
  private final List<Field> fields = new ArrayList<>();
  private int recordBits;

  RunWriter(RowBlock block) {
    rows = block.rows;
    buckets = block.buckets();
    order = inOrder(buckets, rows);
    place(block.columns.getFirst(), false, Buckets.COUNT - 1, 0);
    for (RowColumn column : block.fields()) {
      if (column.codes != null
          && column.values <= Math.min(MOST_LISTED, rows / 2)
          && column.used <= MOST_LISTED_BYTES) {
        place(column, true, MOST_LISTED - 1, 0);
      } else {
        long kept = PackedLongs.varying(column.words, 0, column.values);
        place(column, false, kept, column.values == 0 ? 0 : column.words[0] & ~kept);
      }
    }
  }

  private void place(RowColumn column, boolean isListed, long kept, long shared) {
    if (recordBits % Long.SIZE + Long.bitCount(kept) > Long.SIZE) {
      recordBits = Long.SIZE * Math.ceilDiv(recordBits, Long.SIZE);
    }
    fields.add(new Field(column, isListed, kept, shared, recordBits));
    recordBits += Long.bitCount(kept);
  }

  /** Sorts by one byte of the buckets, and then by the other. */
  private static int[] inOrder(long[] buckets, int rows) {
    int[] low = new int[DIGITS + 1];
    int[] high = new int[DIGITS + 1];
    for (int row = 0; row < rows; row++) {
      int bucket = (int) buckets[row];
      low[(bucket & DIGITS - 1) + 1]++;
      high[(bucket >>> Byte.SIZE & DIGITS - 1) + 1]++;
    }
    for (int digit = 1; digit < DIGITS; digit++) {
      low[digit] += low[digit - 1];
      high[digit] += high[digit - 1];
    }
    Heap.expect(2L * Integer.BYTES * rows);
    int[] byLow = new int[rows];
    for (int row = 0; row < rows; row++) {
      byLow[low[(int) buckets[row] & DIGITS - 1]++] = row;
    }
    int[] order = new int[rows];
    for (int row : byLow) {
      order[high[(int) buckets[row] >>> Byte.SIZE & DIGITS - 1]++] = row;
    }
    return order;
  }

  byte[] write(byte[] room) {
    int first = rows == 0 ? 0 : (int) buckets[order[0]];
    int span = rows == 0 ? 0 : (int) buckets[order[rows - 1]] - first;
    int shift = Integer.SIZE - Integer.numberOfLeadingZeros(span / (rows / ROWS_A_BIN + 1));
    int[] firstRows = firstRows(first, shift, (span >>> shift) + 1);
    int binBytes = Integer.BYTES;
    long tailBytes = 0;
    for (Field field : fields) {
      binBytes += field.hasRowBytes() ? Integer.BYTES : 0;
      tailBytes += field.isListed ? field.listBytes() : field.column.bytesOfRows(rows);
    }
    int recordBytes = Math.ceilDiv(recordBits, Byte.SIZE);
    int indexAt = BucketRun.HEAD_BYTES + BucketRun.COLUMN_BYTES * fields.size();
    int recordsAt = indexAt + binBytes * firstRows.length;
    long tailAt = recordsAt + (long) recordBytes * rows + Long.BYTES;
    int length = RowColumn.arrayLength(tailAt + tailBytes);
    byte[] run = length <= room.length ? room : Heap.bytes(length);
    Bytes.setInt(run, BucketRun.LENGTH, length);
    Bytes.setInt(run, BucketRun.INDEX_AT, indexAt);
    Bytes.setInt(run, BucketRun.FIRST_BUCKET, first);
    Bytes.setInt(run, BucketRun.BIN_SHIFT, shift);
    Bytes.setInt(run, BucketRun.BINS, firstRows.length - 1);
    Bytes.setInt(run, BucketRun.BIN_BYTES, binBytes);
    Bytes.setInt(run, BucketRun.RECORD_BYTES, recordBytes);
    for (int bin = 0; bin < firstRows.length; bin++) {
      Bytes.setInt(run, indexAt + binBytes * bin, firstRows[bin]);
    }
    writeRecords(run, recordsAt, recordBytes);
    writeColumns(run, firstRows, (int) tailAt);
    return run;
  }

  /** Of each bin, and after the last. */
  private int[] firstRows(int first, int shift, int bins) {
    Heap.expect((long) Integer.BYTES * bins);
    int[] firstRows = new int[bins + 1];
    long[] buckets = this.buckets;
    for (int row = 0; row < rows; row++) {
      firstRows[((int) buckets[row] - first >>> shift) + 1]++;
    }
    for (int bin = 1, sum = 0; bin <= bins; bin++) {
      sum += firstRows[bin];
      firstRows[bin] = sum;
    }
    return firstRows;
  }

  /** A record's last long may reach into the next record, so those are written first. */
  private void writeRecords(byte[] run, int recordsAt, int recordBytes) {
    for (int lane = (recordBits - 1) / Long.SIZE; lane >= 0; lane--) {
      Heap.expect((long) Long.BYTES * rows);
      long[] packed = new long[rows];
      for (Field field : fields) {
        if (field.firstBit / Long.SIZE == lane && field.kept != 0) {
          pack(field, packed);
        }
      }
      gather(packed, order, run, recordsAt + Long.BYTES * lane, recordBytes);
    }
  }

  private static void gather(long[] packed, int[] order, byte[] run, int start, int step) {
    for (int row = 0, at = start; row < order.length; row++, at += step) {
      Bytes.setLong(run, at, packed[order[row]]);
    }
  }

  private static void pack(Field field, long[] packed) {
    long[] words = field.column.words;
    long kept = field.kept;
    int shift = field.firstBit % Long.SIZE;
    if (!(field.column.codes instanceof int[] codes)) {
      for (int row = 0; row < packed.length; row++) {
        packed[row] |= Long.compress(words[row], kept) << shift;
      }
    } else if (field.isListed) {
      for (int row = 0; row < packed.length; row++) {
        packed[row] |= (long) codes[row] << shift;
      }
    } else {
      for (int row = 0; row < packed.length; row++) {
        packed[row] |= Long.compress(words[codes[row]], kept) << shift;
      }
    }
  }

  /** Writes each column's part of the head, and from a place on its bytes or its list. */
  private void writeColumns(byte[] run, int[] firstRows, int tailAt) {
    int part = BucketRun.HEAD_BYTES;
    int inBin = 0;
    int end = tailAt;
    for (Field field : fields) {
      RowColumn column = field.column;
      int place = 0;
      if (field.isListed) {
        place = end;
        end = writeList(column, run, end);
      } else if (field.hasRowBytes()) {
        inBin += Integer.BYTES;
        place = inBin;
        end = writeBytes(column, run, end, firstRows, inBin);
      }
      Bytes.setLong(run, part + BucketRun.KEPT, field.kept);
      Bytes.setLong(run, part + BucketRun.SHARED, field.shared);
      Bytes.setInt(run, part + BucketRun.FIRST_BIT, field.firstBit);
      Bytes.setInt(run, part + BucketRun.SHAPE, RowColumn.shape(column.tag, field.isListed));
      Bytes.setInt(run, part + BucketRun.PLACE, place);
      Bytes.setInt(run, part + BucketRun.LISTED, column.values);
      Bytes.setInt(run, part + BucketRun.LIST_BYTES, field.listBytes());
      part += BucketRun.COLUMN_BYTES;
    }
  }

  private static int writeList(RowColumn column, byte[] run, int start) {
    int at = start;
    for (int value = 0; value < column.values; value++, at += Long.BYTES) {
      Bytes.setLong(run, at, column.words[value]);
    }
    System.arraycopy(column.bytes, 0, run, at, column.used);
    return at + column.used;
  }

  private int writeBytes(RowColumn column, byte[] run, int start, int[] firstRows, int inBin) {
    int[] chosen = order;
    if (column.codes instanceof int[] codes) {
      Heap.expect((long) Integer.BYTES * rows);
      chosen = new int[rows];
      for (int row = 0; row < rows; row++) {
        chosen[row] = codes[order[row]];
      }
    }
    int[] starts = column.gatherBytes(chosen, rows, run, start);
    int at = Bytes.getInt(run, BucketRun.INDEX_AT) + inBin;
    int binBytes = Bytes.getInt(run, BucketRun.BIN_BYTES);
    for (int bin = 0; bin < firstRows.length; bin++, at += binBytes) {
      Bytes.setInt(run, at, starts[firstRows[bin]]);
    }
    return starts[rows];
  }
}
