package io.spinecut.cluster.results;

import io.spinecut.formats.table.TableFormat;
import io.spinecut.results.rows.Batch;
import io.spinecut.results.rows.Buffer;
import io.spinecut.results.rows.Cells;
import io.spinecut.results.rows.Column;
import io.spinecut.results.rows.Rows;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.WritableByteChannel;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.memory.RootAllocator;
import org.apache.arrow.vector.FieldVector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.VectorUnloader;
import org.apache.arrow.vector.ipc.ArrowStreamWriter;
import org.apache.arrow.vector.ipc.WriteChannel;
import org.apache.arrow.vector.ipc.message.ArrowRecordBatch;
import org.apache.arrow.vector.ipc.message.IpcOption;
import org.apache.arrow.vector.ipc.message.MessageSerializer;
import org.apache.arrow.vector.types.pojo.Schema;

/** Apache Arrow's streaming format: the schema, a record batch for each batch, and the end mark. */
public final class ArrowFormat implements TableFormat {
  static final BufferAllocator MEMORY = new RootAllocator();

  private final List<ArrowColumn> columns;
  private final Schema schema;

  private interface Message {
    void writeTo(WriteChannel out) throws IOException;
  }

  public ArrowFormat(List<Column> columns) {
    this(columns, false);
  }

  /** An earlier engine's rows keep its form, since a download may have begun before the upgrade. */
  public ArrowFormat(List<Column> columns, boolean isOfEarlierEngine) {
    this.columns =
        columns.stream()
            .map(isOfEarlierEngine ? ArrowColumn::ofEarlierEngine : ArrowColumn::of)
            .toList();
    this.schema = new Schema(this.columns.stream().map(ArrowColumn::field).toList());
  }

  @Override
  public String mediaType() {
    return "application/vnd.apache.arrow.stream";
  }

  @Override
  public byte[] heading() {
    return bytes(0, out -> MessageSerializer.serialize(out, schema)).toArray();
  }

  @Override
  public byte[] ending() {
    return bytes(0, out -> ArrowStreamWriter.writeEndOfStream(out, IpcOption.DEFAULT)).toArray();
  }

  @Override
  public Buffer rows(Batch batch) {
    try (VectorSchemaRoot root = VectorSchemaRoot.create(schema, MEMORY)) {
      for (FieldVector vector : root.getFieldVectors()) {
        vector.setInitialCapacity(batch.count());
        vector.allocateNew();
      }
      ArrowColumn.Filler[] fillers =
          IntStream.range(0, columns.size())
              .mapToObj(at -> columns.get(at).filler(root.getVector(at)))
              .toArray(ArrowColumn.Filler[]::new);
      Cells cells = new Cells();
      Rows rows = batch.rows();
      for (int row = 0; row < batch.count(); row++) {
        rows.next().cells(cells);
        for (ArrowColumn.Filler filler : fillers) {
          filler.set(row, cells.next());
        }
      }
      root.setRowCount(batch.count());
      try (ArrowRecordBatch records = new VectorUnloader(root).getRecordBatch()) {
        return bytes(
            Math.toIntExact(records.computeBodyLength()),
            out -> MessageSerializer.serialize(out, records));
      }
    }
  }

  private static Buffer bytes(int bodyBytes, Message message) {
    Buffer out = new Buffer(bodyBytes + 1024);
    try {
      message.writeTo(new WriteChannel(new BufferChannel(out)));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return out;
  }

  private record BufferChannel(Buffer out) implements WritableByteChannel {
    @Override
    public int write(ByteBuffer source) {
      int count = source.remaining();
      int at = out.extend(count);
      source.get(out.bytes(), at, count);
      return count;
    }

    @Override
    public boolean isOpen() {
      return true;
    }

    @Override
    public void close() {}
  }
}
