package io.spinecut.query.rows;

import io.spinecut.tree.bits.Bytes;
import java.lang.foreign.MemorySegment;
import java.util.List;

/**
 * Rows in the order of their buckets, so that those of any partition lie together. A run is read
 * only by the process that wrote it. A row's words share one record, of the bits that vary in each,
 * since a partition may want only a few rows of a run.
 *
 * <pre>
 * the head, and a part of it for each column: see the constants
 * for each bin, and after the last: its first row, and where that row's bytes start in each
 *   column that has bytes and no list, as ints
 * the records, and a word to spare
 * for each column: its rows' bytes; or if it has few values, a list of their words and their bytes
 * </pre>
 */
public final class BucketRun {
  // The head's ints. The first bin starts with the first row's bucket, and each has 2 to the power
  // of the shift.
  static final int LENGTH = 0;
  static final int INDEX_AT = 4;
  static final int FIRST_BUCKET = 8;
  static final int BIN_SHIFT = 12;
  static final int BINS = 16;
  static final int BIN_BYTES = 20;
  static final int RECORD_BYTES = 24;
  static final int HEAD_BYTES = 28;

  // A column's part. Two longs have the bits of its words or codes that are in the records, and
  // the others. Its bits start at a place in a record, and are all within one of its longs.
  static final int KEPT = 0;
  static final int SHARED = 8;
  static final int FIRST_BIT = 16;
  static final int SHAPE = 20;

  /** Where its list is. Without one, where its int is in a bin's, or 0 if it has no bytes. */
  static final int PLACE = 24;

  static final int LISTED = 28;
  static final int LIST_BYTES = 32;
  static final int COLUMN_BYTES = 36;

  /** So many bytes are handed over at a time, which stay in the cache. */
  private static final int BLOCK_BYTES = 96 << 10;

  private BucketRun() {}

  public static byte[] write(RowBlock block) {
    return write(block, new byte[0]);
  }

  /** The same, at the start of an array if that has room. */
  public static byte[] write(RowBlock block, byte[] room) {
    return new RunWriter(block).write(room);
  }

  /** How much of its array a run takes. */
  public static int length(byte[] run) {
    return Bytes.getInt(run, LENGTH);
  }

  /** Hands over the rows that some runs have in some buckets. */
  public static void read(
      List<MemorySegment> runs, Buckets buckets, boolean withBuckets, RowBlock.Receiver receiver) {
    RowBatches batches = new RowBatches(BLOCK_BYTES, receiver);
    RunReader reader = new RunReader(buckets, withBuckets, batches);
    runs.forEach(reader::read);
    batches.flush();
  }

  /** A run's rows in some buckets, as {@link SentRows}. */
  public static byte[] send(byte[] run, Buckets buckets) {
    return SentRows.of(
        false, receiver -> read(List.of(MemorySegment.ofArray(run)), buckets, true, receiver));
  }
}
