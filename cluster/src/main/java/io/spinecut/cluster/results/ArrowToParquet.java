package io.spinecut.cluster.results;

import dev.hardwood.AbstractOutputFile;
import dev.hardwood.schema.FileSchema;
import dev.hardwood.writer.ParquetFileWriter;
import dev.hardwood.writer.WriterConfig;
import java.io.ByteArrayInputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.WritableByteChannel;
import java.util.Objects;
import org.apache.arrow.flatbuf.MessageHeader;
import org.apache.arrow.vector.VectorLoader;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.ipc.ReadChannel;
import org.apache.arrow.vector.ipc.message.MessageChannelReader;
import org.apache.arrow.vector.ipc.message.MessageResult;
import org.apache.arrow.vector.ipc.message.MessageSerializer;
import org.apache.arrow.vector.types.pojo.Schema;
import org.jspecify.annotations.Nullable;

/**
 * Writes a Parquet file with the rows and types of an {@link ArrowFormat} stream. Each write must
 * hold whole messages. The file has no footer, and so can't pass for whole, if its source fails.
 */
public final class ArrowToParquet extends OutputStream {
  private static final long ROW_GROUP_BYTES = 8 << 20;

  /** About the most that it holds: a row group, plain and encoded. */
  public static final long HEAP_BYTES = 2 * ROW_GROUP_BYTES;

  private final OutputStream out;
  private @Nullable Schema schema;
  private @Nullable ParquetFileWriter writer;

  /** Writes some rows as an Arrow stream. */
  public interface Source {
    void writeTo(OutputStream arrow) throws IOException;
  }

  private ArrowToParquet(OutputStream out) {
    this.out = out;
  }

  public static void convert(OutputStream out, Source rows) throws IOException {
    var file = new ArrowToParquet(out);
    try (Closeable _ = file::endThreads) {
      rows.writeTo(file);
      Objects.requireNonNull(file.writer).close();
    }
  }

  @Override
  public void write(int single) {
    throw new IllegalArgumentException("one byte is no message");
  }

  @Override
  public void write(byte[] bytes, int start, int length) throws IOException {
    var in = new ReadChannel(Channels.newChannel(new ByteArrayInputStream(bytes, start, length)));
    try (var messages = new MessageChannelReader(in, ArrowFormat.MEMORY)) {
      for (MessageResult next = messages.readNext(); next != null; next = messages.readNext()) {
        if (next.getMessage().headerType() == MessageHeader.Schema) {
          begin(MessageSerializer.deserializeSchema(next.getMessage()));
        } else if (next.getBodyBuffer() != null) {
          add(next);
        }
      }
    }
  }

  private void endThreads() throws IOException {
    if (writer != null) {
      writer.abort();
    }
  }

  private void begin(Schema fields) throws IOException {
    schema = fields;
    FileSchema.Builder columns = FileSchema.builder("rows");
    fields.getFields().forEach(field -> ParquetColumns.declare(field, columns));
    WriterConfig config = WriterConfig.builder().rowGroupBufferTargetBytes(ROW_GROUP_BYTES).build();
    writer = ParquetFileWriter.create(new Destination(out), columns.build(), config);
  }

  private void add(MessageResult message) throws IOException {
    try (var batch =
            MessageSerializer.deserializeRecordBatch(
                message.getMessage(), message.getBodyBuffer());
        var rows = VectorSchemaRoot.create(schema, ArrowFormat.MEMORY)) {
      new VectorLoader(rows).load(batch);
      Objects.requireNonNull(writer)
          .columnWriter()
          .writeBatch(columns -> {
            for (int at = 0; at < rows.getFieldVectors().size(); at++) {
              ParquetColumns.copy(rows.getVector(at), columns, at);
            }
          });
    }
  }

  private static final class Destination extends AbstractOutputFile {
    private final WritableByteChannel channel;

    Destination(OutputStream out) {
      super("the rows");
      channel = Channels.newChannel(out);
    }

    @Override
    protected void doWrite(ByteBuffer bytes) throws IOException {
      while (bytes.hasRemaining()) {
        channel.write(bytes);
      }
    }
  }
}
