package io.spinecut.formats.input;

import dev.hardwood.metadata.FileMetaData;
import dev.hardwood.reader.RowReader;
import dev.hardwood.schema.SchemaNode;
import io.spinecut.formats.source.ValueBuffer;
import io.spinecut.tree.CsvColumns;
import io.spinecut.tree.error.SpinecutException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Parquet as JSON Lines. Its index is at its end, so a stream is first copied to a temporary file.
 */
final class ParquetRows implements TableRows {
  private static final byte[] SIGNATURE = {'P', 'A', 'R', '1'};

  /** What most files take at most. */
  static final long USUAL_HEAP_BYTES = 128 << 20;

  /** A row's text is copied once, and its strings are decoded on the way. */
  private static final int HEAP_PER_ROW_BYTE = 5;

  private final InputStream source;
  private final ParquetBytes bytes;
  private final LongConsumer heap;
  private final ValueBuffer line = new ValueBuffer(this::holdForRow);
  private long fileHeap;
  private long rowHeap;
  private long written;
  private @Nullable ParquetCursor rows;
  private ArrowHint hint = ArrowHint.of(Map.of());
  private List<String> names = List.of();
  private ParquetValues.Writer writer = (_, _) -> {};

  /** {@code local} is a file that has the source's bytes, before any unpacking. */
  ParquetRows(InputStream source, @Nullable Path local, LongConsumer heap) throws IOException {
    this.source = source;
    this.heap = heap;
    if (!Arrays.equals(source.readNBytes(SIGNATURE.length), SIGNATURE)) {
      throw malformed("it doesn't start with PAR1");
    }
    bytes =
        local != null && isPlain(local)
            ? ParquetBytes.of(local)
            : ParquetBytes.copyOf(SIGNATURE, source);
  }

  private static boolean isPlain(Path file) throws IOException {
    try (InputStream in = Files.newInputStream(file)) {
      return Arrays.equals(in.readNBytes(SIGNATURE.length), SIGNATURE);
    }
  }

  @Override
  public boolean step(ValueBuffer text) throws IOException {
    boolean more;
    try {
      more = writeRow(text);
    } catch (SpinecutException e) {
      throw e;
    } catch (IOException | RuntimeException e) {
      requireUnchanged();
      throw malformed(String.valueOf(e.getMessage()));
    }
    text.appendCodePoint('\n');
    if (!more) {
      requireUnchanged();
    }
    return more;
  }

  /** A source can notice that its file has changed only while it is read. */
  private void requireUnchanged() throws IOException {
    source.transferTo(OutputStream.nullOutputStream());
  }

  @Override
  public CsvColumns untypedColumns() {
    Map<String, CsvColumns.Content> durations = new HashMap<>();
    for (int at = 0; at < names.size(); at++) {
      if (hint.child(at).hasDurations()) {
        durations.put(names.get(at), CsvColumns.Content.SECONDS);
      }
    }
    return new CsvColumns(durations);
  }

  @Override
  public List<String> names() {
    return names;
  }

  private boolean writeRow(ValueBuffer text) throws IOException {
    if (rows == null) {
      rows = new ParquetCursor(bytes, this::holdForFile);
      SchemaNode.GroupNode root = rows.file().schema().getRootNode();
      names = root.children().stream().map(SchemaNode::name).toList();
      hint = ArrowHint.of(rows.file().footer().keyValueMetadata());
      writer = ParquetValues.writer(root, hint);
      addIndex(rows.file().footer());
    }
    RowReader row = rows.next();
    if (row == null) {
      return false;
    }
    line.truncate(0);
    writer.write(row, line);
    written++;
    text.append(line.bytes(), 0, line.length());
    return true;
  }

  private void addIndex(FileMetaData footer) {
    PandasIndex.of(footer.keyValueMetadata(), footer.numRows())
        .ifPresent(index -> {
          names = Stream.concat(names.stream(), Stream.of(index.name())).toList();
          String key = ColumnNames.distinct(names).getLast();
          ParquetValues.Writer columns = writer;
          writer =
              (row, text) -> {
                columns.write(row, text);
                index.addTo(text, key, written);
              };
        });
  }

  private void holdForFile(long heapBytes) {
    fileHeap = heapBytes;
    hold();
  }

  private void holdForRow(long textBytes) {
    rowHeap = HEAP_PER_ROW_BYTE * textBytes;
    hold();
  }

  private void hold() {
    long needed = fileHeap + rowHeap;
    if (fileHeap > Runtime.getRuntime().maxMemory() - rowHeap) {
      throw tooLong(needed);
    }
    try {
      heap.accept(needed);
    } catch (SpinecutException e) {
      throw e.code().equals("TOO_LONG") ? tooLong(needed) : e;
    }
  }

  private static SpinecutException tooLong(long needed) {
    return SpinecutException.invalid(
        "TOO_LONG",
        "reading this file takes at least "
            + (needed >> 20)
            + " MiB of memory, which is more than can be spared here; write it with a page index, or smaller row groups, pages"
            + " and rows, or give it to 'spinecut ingest' on a machine with more");
  }

  private static SpinecutException malformed(String cause) {
    return SpinecutException.invalid(
        "MALFORMED_PARQUET", "the file can't be read as Parquet: " + cause);
  }

  @Override
  public void close() throws IOException {
    try (bytes) {
      if (rows != null) {
        rows.close();
      }
    }
  }
}
