package io.spinecut.formats.input;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.hardwood.InputFile;
import dev.hardwood.metadata.RowGroup;
import dev.hardwood.reader.ParquetFileReader;
import dev.hardwood.reader.RowReader;
import dev.hardwood.schema.SchemaNode;
import io.spinecut.formats.source.ValueBuffer;
import io.spinecut.tree.error.SpinecutException;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongConsumer;
import org.apache.commons.io.IOUtils;
import org.jspecify.annotations.Nullable;

/**
 * Parquet as JSON Lines. Its index is at its end, so a stream is first copied to a temporary file.
 */
final class ParquetRows implements TableRows {
  private static final byte[] SIGNATURE = {'P', 'A', 'R', '1'};
  private static final long LONGEST_STREAM = 4L << 30;

  /** About what the library reads ahead. */
  static final long READ_AHEAD_BYTES = 128 << 20;

  private final InputStream source;
  private final FileChannel channel;
  private final LongConsumer heap;
  private @Nullable ParquetFileReader file;
  private @Nullable RowReader rows;
  private List<String> names = List.of();
  private ParquetValues.Writer writer = (_, _) -> {};

  /** {@code local} is a file that has the source's bytes, before any unpacking. */
  ParquetRows(InputStream source, @Nullable Path local, LongConsumer heap) throws IOException {
    this.source = source;
    this.heap = heap;
    if (!Arrays.equals(source.readNBytes(SIGNATURE.length), SIGNATURE)) {
      throw malformed("it doesn't start with PAR1");
    }
    channel = local != null && isPlain(local) ? FileChannel.open(local) : copy(source);
  }

  private static boolean isPlain(Path file) throws IOException {
    try (InputStream in = Files.newInputStream(file)) {
      return Arrays.equals(in.readNBytes(SIGNATURE.length), SIGNATURE);
    }
  }

  private static FileChannel copy(InputStream rest) throws IOException {
    var copy =
        FileChannel.open(Files.createTempFile("spinecut", ".tmp"), READ, WRITE, DELETE_ON_CLOSE);
    try {
      OutputStream out = Channels.newOutputStream(copy);
      out.write(SIGNATURE);
      IOUtils.copyLarge(rest, out, 0, LONGEST_STREAM, new byte[256 << 10]);
      if (rest.read() >= 0) {
        throw SpinecutException.invalid(
            "TOO_LONG",
            "a stream of Parquet has at most 4 GiB; give the file to 'spinecut ingest'");
      }
      return copy;
    } catch (IOException | RuntimeException e) {
      copy.close();
      throw e;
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
      throw malformed(String.valueOf(e.getMessage()));
    }
    text.appendCodePoint('\n');
    if (!more) {
      // A source can notice that its file has changed only while it is read.
      source.transferTo(OutputStream.nullOutputStream());
    }
    return more;
  }

  @Override
  public List<String> names() {
    return names;
  }

  private boolean writeRow(ValueBuffer text) throws IOException {
    if (rows == null) {
      file = ParquetFileReader.open(new Ranges(channel));
      long largest =
          file.getFileMetaData().rowGroups().stream()
              .mapToLong(RowGroup::totalByteSize)
              .max()
              .orElse(0);
      heap.accept(Math.min(largest, READ_AHEAD_BYTES));
      SchemaNode.GroupNode root = file.getFileSchema().getRootNode();
      names = root.children().stream().map(SchemaNode::name).toList();
      writer = ParquetValues.writer(root, ArrowHint.of(file.getFileMetaData().keyValueMetadata()));
      rows = file.rowReader();
    }
    if (!rows.hasNext()) {
      return false;
    }
    rows.next();
    writer.write(rows, text);
    return true;
  }

  private static SpinecutException malformed(String cause) {
    return SpinecutException.invalid(
        "MALFORMED_PARQUET", "the file can't be read as Parquet: " + cause);
  }

  @Override
  public void close() throws IOException {
    try (channel;
        var _ = file) {
      if (rows != null) {
        rows.close();
      }
    }
  }

  private record Ranges(FileChannel channel) implements InputFile {
    @Override
    public void open() {}

    @Override
    public ByteBuffer readRange(long offset, int length) throws IOException {
      if (offset < 0 || offset + length > channel.size()) {
        throw new EOFException("it ends too soon");
      }
      return channel.map(FileChannel.MapMode.READ_ONLY, offset, length);
    }

    @Override
    public long length() throws IOException {
      return channel.size();
    }

    @Override
    public String name() {
      return "source";
    }

    @Override
    public void close() {}
  }
}
