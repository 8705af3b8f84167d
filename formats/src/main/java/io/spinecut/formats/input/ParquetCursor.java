package io.spinecut.formats.input;

import dev.hardwood.InputFile;
import dev.hardwood.metadata.RowGroup;
import dev.hardwood.reader.ParquetReadException;
import dev.hardwood.reader.RowReader;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a Parquet file, read in memory that was reserved. A few row groups at a time are
 * measured, and the library is held to that measure. Where it finds that it needs more, more is
 * reserved, and the read goes on from the same row.
 */
final class ParquetCursor implements Closeable {
  private static final long ROWS_MEASURED_TOGETHER = 100_000;
  private static final int HEAP_PER_FOOTER_BYTE = 16;
  private static final int TRAILER_BYTES = 8;
  private static final long FIRST_AHEAD_BYTES = 8 << 20;
  private static final long SPARE_BYTES = 256 << 10;

  private final InputFile bytes;
  private final LongConsumer heap;
  private final long footerHeap;
  private final ParquetLibrary file;
  private ParquetMemory memory = new ParquetMemory(List.of());
  private @Nullable RowReader rows;
  private final Queue<Long> groupEnds = new ArrayDeque<>();
  private int nextGroup;
  private long groupStart;
  private long row;
  private long measuredRows;
  private long decodedBytes;
  private long aheadBytes = FIRST_AHEAD_BYTES;
  private int batchRows;

  /** {@code heap} hears all that it is about to hold, and may throw. */
  ParquetCursor(InputFile bytes, LongConsumer heap) throws IOException {
    this.bytes = bytes;
    this.heap = heap;
    footerHeap = HEAP_PER_FOOTER_BYTE * footerBytes(bytes);
    heap.accept(footerHeap);
    file = new ParquetLibrary(bytes);
  }

  /** It is 0 where the library will find the file damaged. */
  private static long footerBytes(InputFile bytes) throws IOException {
    ByteBuffer trailer = bytes.readRange(bytes.length() - TRAILER_BYTES, TRAILER_BYTES);
    long length = Integer.toUnsignedLong(trailer.order(ByteOrder.LITTLE_ENDIAN).getInt());
    boolean endsWithSignature = trailer.equals(bytes.readRange(0, trailer.remaining()));
    return endsWithSignature && length < bytes.length() ? length : 0;
  }

  ParquetLibrary file() {
    return file;
  }

  /** The next row, or null after the last. */
  @Nullable RowReader next() throws IOException {
    while (row < measuredRows || measureMore()) {
      try {
        rows = rows == null ? open() : rows;
        if (!rows.hasNext()) {
          throw new IOException("it has fewer rows than its footer says");
        }
        rows.next();
        row++;
        dropAtBatchEnd();
        return rows;
      } catch (ParquetReadException e) {
        if (!ParquetLibrary.needsMore(e) || decodedBytes > Runtime.getRuntime().maxMemory()) {
          throw e;
        }
        closeRows();
        decodedBytes += decodedBytes / 2;
        batchRows = Math.max(1, batchRows / 16);
      } catch (IllegalStateException e) {
        if (!ParquetLibrary.hasStalled(e) || aheadBytes > bytes.length()) {
          throw e;
        }
        closeRows();
        aheadBytes *= 2;
      }
    }
    return null;
  }

  private void dropAtBatchEnd() {
    if (row % batchRows == 0) {
      file.dropUsedBatches();
    }
    while (!groupEnds.isEmpty() && groupEnds.element() <= row) {
      groupStart = groupEnds.remove();
      file.dropUsedBatches();
    }
  }

  private boolean measureMore() throws IOException {
    closeRows();
    List<RowGroup> groups = file.footer().rowGroups();
    memory = new ParquetMemory(file.schema().getColumns());
    int firstGroup = nextGroup;
    while (nextGroup < groups.size() && measuredRows - row < ROWS_MEASURED_TOGETHER) {
      measuredRows += groups.get(nextGroup++).numRows();
      groupEnds.add(measuredRows);
    }
    List<RowGroup> next = groups.subList(firstGroup, nextGroup);
    for (RowGroup group :
        file.prepare(row, next, this::readHeader, page -> heap.accept(footerHeap + page))) {
      memory.add(group, this::readHeader);
    }
    decodedBytes = memory.decodedBytes() + SPARE_BYTES;
    batchRows = memory.batchRows();
    return row < measuredRows;
  }

  private ByteBuffer readHeader(long offset, int length) throws IOException {
    heap.accept(footerHeap + 3L * length);
    return bytes.readRange(offset, length);
  }

  private RowReader open() throws IOException {
    int batch = (int) Math.min(batchRows, measuredRows - row);
    heap.accept(
        Math.addExact(
            footerHeap + Math.min(aheadBytes, bytes.length()),
            memory.heapBytes(decodedBytes, batch)));
    return file.rows(
        groupStart,
        row,
        measuredRows,
        new ParquetLibrary.Limits(decodedBytes, batch, memory.rangeBytes(), aheadBytes));
  }

  private void closeRows() throws IOException {
    try (var _ = rows) {
      rows = null;
    }
  }

  @Override
  public void close() throws IOException {
    try (file) {
      closeRows();
    }
  }
}
