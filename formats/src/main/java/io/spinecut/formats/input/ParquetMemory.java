package io.spinecut.formats.input;

import dev.hardwood.internal.metadata.PageHeader;
import dev.hardwood.internal.reader.batch.BatchValueForm;
import dev.hardwood.internal.reader.decode.PageFormatProbe;
import dev.hardwood.internal.reader.memory.WorkingSet;
import dev.hardwood.internal.reader.step.ByteSource;
import dev.hardwood.metadata.ColumnChunk;
import dev.hardwood.metadata.Encoding;
import dev.hardwood.metadata.PhysicalType;
import dev.hardwood.metadata.RowGroup;
import dev.hardwood.schema.ColumnSchema;
import java.io.IOException;
import java.util.List;

/**
 * The heap that the library takes to read some row groups, by the headers of their pages. The
 * footer gives only sums, which say nothing of a few long rows among many short ones. The library
 * decodes a whole page of each column at once, and keeps the column's dictionary.
 */
final class ParquetMemory {
  private static final int MOST_BATCH_ROWS = 512;

  /** One that is read, two that are ready, and one that is being filled. */
  private static final int BATCHES = 4;

  private static final int BYTES_PER_BATCH = 512;
  private static final int BYTES_PER_VALUE = 16;
  private static final int BYTES_PER_DICTIONARY_ENTRY = 8;
  private static final int BYTES_PER_STRING = 48;

  /** What longer batches may cost, since they are faster. */
  private static final long SLACK_BYTES = 4 << 20;

  private final List<Column> columns;

  ParquetMemory(List<ColumnSchema> schema) {
    columns = schema.stream().map(Column::new).toList();
  }

  void add(RowGroup group, ByteSource file) throws IOException {
    for (int i = 0; i < columns.size() && group.numRows() > 0; i++) {
      columns.get(i).add(group.columns().get(i), group.numRows(), file);
    }
  }

  int batchRows() {
    long least = Long.MAX_VALUE;
    int chosen = 1;
    for (int rows = 1; rows <= MOST_BATCH_ROWS; rows *= 2) {
      least = Math.min(least, otherBytes(rows));
      chosen = otherBytes(rows) - least <= SLACK_BYTES ? rows : chosen;
    }
    return chosen;
  }

  /** The part that the library counts itself, before it allocates. */
  long decodedBytes() {
    return (long)
        (columns.stream().mapToDouble(it -> it.dictionary + it.decoded).sum()
            + columns.stream().mapToDouble(it -> it.unpacked).max().orElse(0));
  }

  /**
   * All that a read takes, if the library may count this much. With lists, what it needs beyond the
   * measure may be for long batches, of which it counts only one.
   */
  long heapBytes(long allowedBytes, int batchRows) {
    boolean hasLists = columns.stream().anyMatch(it -> it.schema.maxRepetitionLevel() > 0);
    double unexpected = hasLists ? (double) Math.max(0, allowedBytes - decodedBytes()) : 0;
    double unused = columns.stream().mapToDouble(it -> it.decoded - it.held).sum();
    return (long) (unexpected * (BATCHES - 1) + allowedBytes - unused + otherBytes(batchRows));
  }

  /** The rest: pages as they are stored, batches, and the strings of dictionaries. */
  private long otherBytes(int batchRows) {
    return (long) columns.stream().mapToDouble(it -> it.otherBytes(batchRows, rangeBytes())).sum();
  }

  /** How much of a column to read from the file at once. */
  int rangeBytes() {
    return Math.clamp((4 << 20) / Math.max(1, columns.size()), 16 << 10, 1 << 20);
  }

  /** Each figure is the most that any of its pages needs. */
  private static final class Column {
    private final ColumnSchema schema;
    private double chunk;
    private double stored;
    private double unpacked;
    private double decoded;

    /** What {@link #decoded} really takes, which is less for strings from a dictionary. */
    private double held;

    private double lastPageOfLists;
    private double dictionary;
    private double strings;
    private double rowBytes;
    private double pageRows;
    private double shortPageBytes;
    private double wholeChunk;

    Column(ColumnSchema schema) {
      this.schema = schema;
    }

    void add(ColumnChunk part, long rows, ByteSource file) throws IOException {
      long length = part.metaData().totalCompressedSize();
      double valuesPerRow = Math.max(1, (double) part.metaData().numValues() / rows);
      long[] left = {part.metaData().numValues()};
      chunk = Math.max(chunk, (double) length);
      shortPageBytes = 0;
      double[] all = {0};
      var _ =
          PageFormatProbe.walk(
              file,
              part.chunkStartOffset(),
              part.chunkStartOffset() + length,
              page -> {
                int values = add(page, valuesPerRow);
                all[0] += 2.0 * page.uncompressedPageSize() + (double) values * BYTES_PER_VALUE;
                left[0] -= values;
                return left[0] > 0;
              });
      if (schema.maxRepetitionLevel() > 0 && part.offsetIndexOffset() == null) {
        // Nothing says which rows a page has, so the library may decode them all at once.
        wholeChunk = Math.max(wholeChunk, all[0]);
      }
    }

    /** Returns how many of the column's values it has. */
    private int add(PageHeader page, double valuesPerRow) {
      double size = page.uncompressedPageSize();
      stored = Math.max(stored, page.compressedPageSize());
      return switch (page.type()) {
        case DATA_PAGE ->
            addValues(
                size,
                page.dataPageHeader().numValues(),
                page.dataPageHeader().encoding(),
                valuesPerRow);
        case DATA_PAGE_V2 ->
            addValues(
                size,
                page.dataPageHeaderV2().numValues(),
                page.dataPageHeaderV2().encoding(),
                valuesPerRow);
        case DICTIONARY_PAGE -> {
          double entries = page.dictionaryPageHeader().numValues();
          unpacked = Math.max(unpacked, size);
          dictionary = Math.max(dictionary, size + entries * BYTES_PER_DICTIONARY_ENTRY);
          if (schema.type() == PhysicalType.BYTE_ARRAY) {
            strings = Math.max(strings, 2 * size + entries * BYTES_PER_STRING);
          }
          yield 0;
        }
        case INDEX_PAGE, UNKNOWN -> 0;
      };
    }

    private int addValues(double size, int count, Encoding encoding, double valuesPerRow) {
      double values = Math.max(1, count);
      int width =
          BYTES_PER_VALUE
              + (schema.type() == PhysicalType.FIXED_LEN_BYTE_ARRAY ? schema.typeLength() : 0);
      addDecoded(size, count, encoding);
      pageRows = Math.max(pageRows, values / valuesPerRow);
      rowBytes =
          Math.max(rowBytes, (Math.max(size / values, shortPageBytes) + width) * valuesPerRow);
      // Values that share their beginnings may each be as long as the page. That counts where the
      // batches can span many pages, which the last page of a chunk doesn't show.
      boolean sharesBytes = encoding == Encoding.DELTA_BYTE_ARRAY;
      shortPageBytes = sharesBytes && count < MOST_BATCH_ROWS ? size : 0;
      return count;
    }

    private void addDecoded(double size, int count, Encoding encoding) {
      if (schema.maxRepetitionLevel() > 0) {
        double page = (double) WorkingSet.standalone(schema).keptPage(count, (int) size, encoding);
        // A batch of lists keeps both the pages that it lies in.
        decoded = Math.max(decoded, page + lastPageOfLists);
        lastPageOfLists = page;
        held = decoded;
        return;
      }
      unpacked = Math.max(unpacked, size + (double) count * BYTES_PER_VALUE);
      BatchValueForm form = BatchValueForm.of(schema);
      double bytes = (form.isBinary() ? size : 0) + (double) count * form.bytesPerValue();
      boolean isCoded =
          schema.type() == PhysicalType.BYTE_ARRAY
              && (encoding == Encoding.RLE_DICTIONARY || encoding == Encoding.PLAIN_DICTIONARY);
      decoded = Math.max(decoded, bytes);
      held = Math.max(held, isCoded ? (double) count * Integer.BYTES : bytes);
    }

    double otherBytes(int batchRows, int rangeBytes) {
      double batches = BATCHES + pageRows / batchRows;
      return 2 * Math.min(chunk, stored + rangeBytes)
          + strings
          + Math.max(0, wholeChunk - decoded)
          + batches * BYTES_PER_BATCH
          + rowBytes * BATCHES * batchRows;
    }
  }
}
