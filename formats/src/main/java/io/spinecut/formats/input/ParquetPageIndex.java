package io.spinecut.formats.input;

import dev.hardwood.InputFile;
import dev.hardwood.internal.HardwoodContextImpl;
import dev.hardwood.internal.encoding.RleBitPackingHybridDecoder;
import dev.hardwood.internal.metadata.PageHeader;
import dev.hardwood.internal.reader.decode.DataPage;
import dev.hardwood.internal.reader.decode.PageFormatProbe;
import dev.hardwood.internal.reader.step.ByteSource;
import dev.hardwood.internal.thrift.OffsetIndexWriter;
import dev.hardwood.internal.thrift.ThriftCompactWriter;
import dev.hardwood.metadata.ColumnChunk;
import dev.hardwood.metadata.Encoding;
import dev.hardwood.metadata.OffsetIndex;
import dev.hardwood.metadata.PageLocation;
import dev.hardwood.metadata.PageType;
import dev.hardwood.metadata.RowGroup;
import dev.hardwood.schema.ColumnSchema;
import io.spinecut.formats.source.ValueBuffer;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;

/**
 * A Parquet file, followed by the page indexes that its columns of lists lack. Without one the
 * library can't tell which rows a page has, and decodes a whole row group of the column at once.
 */
final class ParquetPageIndex implements InputFile {
  private static final int LEVELS_AT_ONCE = 4_096;

  private final InputFile file;
  private final ByteSource headers;
  private final HardwoodContextImpl context;
  private final LongConsumer heap;
  private final ValueBuffer indexes = new ValueBuffer();

  /** {@code heap} hears what a page takes before it is read, and may throw. */
  ParquetPageIndex(
      InputFile file, ByteSource headers, HardwoodContextImpl context, LongConsumer heap) {
    this.file = file;
    this.headers = headers;
    this.context = context;
    this.heap = heap;
  }

  /** Indexes a group's lists, and returns it as a footer would then describe it. */
  RowGroup add(RowGroup group, List<ColumnSchema> schema) throws IOException {
    List<ColumnChunk> parts = new ArrayList<>(group.columns());
    for (int i = 0; i < schema.size() && group.numRows() > 0; i++) {
      ColumnChunk part = parts.get(i);
      int depth = schema.get(i).maxRepetitionLevel();
      List<PageLocation> pages =
          depth > 0 && part.offsetIndexOffset() == null ? locate(part, depth) : List.of();
      if (!pages.isEmpty()) {
        var writer = new ThriftCompactWriter();
        OffsetIndexWriter.write(writer, new OffsetIndex(pages, null));
        byte[] index = writer.toByteArray();
        parts.set(
            i,
            new ColumnChunk(part.metaData(), length(), index.length, null, null, part.filePath()));
        indexes.append(index, 0, index.length);
      }
    }
    return new RowGroup(parts, group.totalByteSize(), group.numRows());
  }

  boolean isEmpty() {
    return indexes.length() == 0;
  }

  /** Empty if there is only one page, or if one can't be shown to begin a row. */
  private List<PageLocation> locate(ColumnChunk part, int depth) throws IOException {
    List<PageLocation> pages = new ArrayList<>();
    long at = part.chunkStartOffset();
    long end = at + part.metaData().totalCompressedSize();
    for (long row = 0, left = part.metaData().numValues(); left > 0 && at < end; ) {
      var head =
          PageFormatProbe.readHeader(
                  headers,
                  at,
                  end - at,
                  PageFormatProbe.Extent.CHUNK,
                  PageFormatProbe.INITIAL_PEEK_SIZE,
                  "")
              .value();
      long next = PageFormatProbe.pageEnd(head, at, end);
      int values = DataPage.valuesOf(head.header());
      if (values > 0) {
        boolean isAll = values == part.metaData().numValues();
        int rows = isAll ? 0 : rowsBegun(part, depth, head.header(), at + head.length());
        if (rows == 0) {
          return List.of();
        }
        pages.add(new PageLocation(at, Math.toIntExact(next - at), row));
        row += rows;
        left -= values;
      }
      at = next;
    }
    return List.copyOf(pages);
  }

  /** It is 0 for levels in the encoding that the format has given up. */
  private int rowsBegun(ColumnChunk part, int depth, PageHeader page, long body)
      throws IOException {
    heap.accept(2L * page.compressedPageSize() + page.uncompressedPageSize());
    ByteBuffer stored = file.readRange(body, page.compressedPageSize());
    if (page.type() == PageType.DATA_PAGE_V2) {
      byte[] levels =
          new byte
              [Math.min(stored.remaining(), page.dataPageHeaderV2().repetitionLevelsByteLength())];
      stored.get(levels);
      return zeros(levels, 0, depth, DataPage.valuesOf(page));
    }
    if (page.dataPageHeader().repetitionLevelEncoding() != Encoding.RLE) {
      return 0;
    }
    int size = page.uncompressedPageSize();
    var codec = context.decompressorFactory().getDecompressor(part.metaData().codec());
    byte[] unpacked =
        context.decode(buffers -> codec.decompress(stored, size, new byte[size], buffers));
    // The levels follow their length.
    return zeros(unpacked, Integer.BYTES, depth, DataPage.valuesOf(page));
  }

  private static int zeros(byte[] levels, int start, int depth, int count) {
    int bits = Integer.SIZE - Integer.numberOfLeadingZeros(depth);
    var decoder = new RleBitPackingHybridDecoder(levels, start, levels.length - start, bits);
    int[] some = new int[LEVELS_AT_ONCE];
    int zeros = 0;
    for (int left = count; left > 0; left -= some.length) {
      zeros +=
          RleBitPackingHybridDecoder.counted(
              decoder.readLevelsCounting(some, Math.min(left, some.length), 0));
    }
    return zeros;
  }

  @Override
  public ByteBuffer readRange(long offset, int length) throws IOException {
    int inFile = Math.clamp(file.length() - offset, 0, length);
    if (inFile == length || offset + length > length()) {
      return file.readRange(offset, length);
    }
    return ByteBuffer.allocate(length)
        .put(file.readRange(file.length() - inFile, inFile))
        .put(indexes.bytes(), (int) (offset + inFile - file.length()), length - inFile)
        .flip();
  }

  @Override
  public long length() throws IOException {
    return file.length() + indexes.length();
  }

  @Override
  public String name() {
    return file.name();
  }

  @Override
  public void open() {}

  @Override
  public void close() {}
}
