package io.spinecut.formats.input;

import dev.hardwood.InputFile;
import dev.hardwood.internal.HardwoodContextImpl;
import dev.hardwood.internal.reader.batch.BatchExchange;
import dev.hardwood.internal.reader.batch.NestedLevelComputer;
import dev.hardwood.internal.reader.engine.PreparedRead;
import dev.hardwood.internal.reader.engine.ReadEngine;
import dev.hardwood.internal.reader.fetch.CoalescingPolicy;
import dev.hardwood.internal.reader.footer.FileFooter;
import dev.hardwood.internal.reader.memory.ReadAheadBuffer;
import dev.hardwood.internal.reader.memory.WorkingSet;
import dev.hardwood.internal.reader.plan.FileMetadataCache;
import dev.hardwood.internal.reader.row.RowReaderImpl;
import dev.hardwood.internal.reader.step.ByteSource;
import dev.hardwood.internal.schema.ProjectedSchema;
import dev.hardwood.internal.schema.ReadProjection;
import dev.hardwood.internal.thrift.FileMetaDataReader;
import dev.hardwood.internal.thrift.FileMetaDataWriter;
import dev.hardwood.internal.thrift.ThriftCompactReader;
import dev.hardwood.internal.thrift.ThriftCompactWriter;
import dev.hardwood.metadata.FileMetaData;
import dev.hardwood.metadata.RowGroup;
import dev.hardwood.reader.ParquetReadException;
import dev.hardwood.reader.RowReader;
import dev.hardwood.schema.ColumnProjection;
import dev.hardwood.schema.FileSchema;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;

/**
 * A file that is open in Hardwood. It uses the library's inner classes, since its public row reader
 * takes no limit on its batches, or on how far it decodes ahead.
 */
final class ParquetLibrary implements AutoCloseable {
  /** {@code aheadBytes} of the file may be read early. {@link ParquetMemory} explains the rest. */
  record Limits(long decodedBytes, int batchRows, int rangeBytes, long aheadBytes) {}

  static {
    // Each read has its own limit. At this shared one, a read could wait for ever.
    System.setProperty(ReadAheadBuffer.READ_AHEAD_BYTES_PROPERTY, Long.toString(1L << 60));
  }

  /** Hears of each read. The caller of {@link #rows} closes it. */
  private final class Reads implements PreparedRead.Tracking {
    @Override
    public void started(PreparedRead read, ReadEngine engine) {
      columns = engine.exchanges();
    }

    @Override
    public void closed(PreparedRead read) {
      columns = List.of();
    }
  }

  /** Each thread would have buffers of its own, so the reader's does the decoding. */
  private final HardwoodContextImpl context = HardwoodContextImpl.create(0);

  private final InputFile bytes;
  private final FileMetadataCache footer;

  /** The whole file, or the row groups that were given indexes, as a file of their own. */
  private FileMetadataCache part;

  private long partStart;

  private List<BatchExchange> columns = List.of();

  ParquetLibrary(InputFile bytes) {
    this.bytes = bytes;
    footer = new FileMetadataCache(List.of(bytes), context);
    part = footer;
  }

  FileMetaData footer() throws IOException {
    return footer.getFileMetaData(0);
  }

  FileSchema schema() throws IOException {
    return footer.getFile(0).schema();
  }

  /**
   * Readies the groups that begin at a row for {@link #rows}. Returns them with the indexes that
   * {@link ParquetPageIndex} adds.
   */
  List<RowGroup> prepare(long row, List<RowGroup> groups, ByteSource headers, LongConsumer heap)
      throws IOException {
    var file = new ParquetPageIndex(bytes, headers, context, heap);
    List<RowGroup> indexed = new ArrayList<>();
    for (RowGroup group : groups) {
      indexed.add(file.add(group, schema().getColumns()));
    }
    part = file.isEmpty() ? footer : describe(file, indexed);
    partStart = file.isEmpty() ? 0 : row;
    return indexed;
  }

  /** The library takes only a footer that it has parsed itself. */
  private FileMetadataCache describe(InputFile file, List<RowGroup> groups) throws IOException {
    FileMetaData all = footer();
    long rows = groups.stream().mapToLong(RowGroup::numRows).sum();
    var writer = new ThriftCompactWriter();
    FileMetaDataWriter.write(
        writer,
        new FileMetaData(
            all.version(),
            all.schema(),
            rows,
            groups,
            all.keyValueMetadata(),
            all.createdBy(),
            List.of()));
    var parsed =
        FileMetaDataReader.readFooter(
            new ThriftCompactReader(ByteBuffer.wrap(writer.toByteArray())));
    return new FileMetadataCache(
        List.of(file),
        file,
        new FileFooter(parsed, schema(), footer.getFile(0).unreadableGroups(), 0, file.length()),
        context);
  }

  /**
   * {@code groupStart} is the first row of the group that has row {@code first}. The library stalls
   * if it skips into a group by the page index, so the rows between are decoded and dropped.
   */
  RowReader rows(long groupStart, long first, long end, Limits limits) throws IOException {
    FileSchema schema = schema();
    var all = ReadProjection.of(ProjectedSchema.create(schema, ColumnProjection.all()));
    var layers = NestedLevelComputer.computeLayers(schema);
    // It has these only as system properties, which it reads as a read begins.
    Map<String, Number> properties =
        Map.of(
            WorkingSet.MAX_WORKING_SET_BYTES_PROPERTY, limits.decodedBytes,
            ReadEngine.FETCH_AHEAD_BYTES_PROPERTY, limits.aheadBytes,
            CoalescingPolicy.MAX_SPAN_BYTES_PROPERTY, limits.rangeBytes);
    synchronized (ParquetLibrary.class) {
      properties.forEach((name, value) -> System.setProperty(name, value.toString()));
      try {
        var read =
            PreparedRead.prepare(
                part,
                context,
                new Reads(),
                schema,
                null,
                all,
                null,
                true,
                end - groupStart,
                groupStart - partStart);
        return RowReaderImpl.create(
            read,
            schema,
            layers,
            all,
            true,
            null,
            first - groupStart,
            Long.MAX_VALUE,
            limits.batchRows,
            1);
      } finally {
        properties.keySet().forEach(System::clearProperty);
      }
    }
  }

  /**
   * Takes one used batch of each column away. The library keeps them all for reuse, each with the
   * most bytes that it ever held.
   */
  void dropUsedBatches() {
    for (BatchExchange column : columns) {
      var _ = column.newBatch();
    }
  }

  /** Whether a read failed for want of {@link Limits#decodedBytes}. */
  static boolean needsMore(ParquetReadException failure) {
    return String.valueOf(failure.getMessage()).contains(WorkingSet.MAX_WORKING_SET_BYTES_PROPERTY);
  }

  /**
   * Whether one failed for want of {@link Limits#aheadBytes}. Without a page index the library only
   * guesses which rows a range has, so the next that it needs may count as early.
   */
  static boolean hasStalled(IllegalStateException failure) {
    return String.valueOf(failure.getMessage()).contains(" stalled: ");
  }

  @Override
  public void close() {
    try (context) {
      footer.close();
    }
  }
}
