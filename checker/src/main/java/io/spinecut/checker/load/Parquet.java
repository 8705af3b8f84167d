package io.spinecut.checker.load;

import static dev.hardwood.metadata.RepetitionType.OPTIONAL;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.hardwood.InputFile;
import dev.hardwood.OutputFile;
import dev.hardwood.metadata.LogicalType;
import dev.hardwood.metadata.PhysicalType;
import dev.hardwood.reader.ParquetFileReader;
import dev.hardwood.schema.FileSchema;
import dev.hardwood.writer.ParquetFileWriter;
import io.spinecut.checker.model.Ledger;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Writes and reads Parquet, as a user's program would. */
final class Parquet {
  private Parquet() {}

  static byte[] write(Ledger ledger) {
    List<Ledger.Row> rows = ledger.rows();
    FileSchema.Builder columns = FileSchema.builder("rows");
    columns.primitive("amount", PhysicalType.INT64, OPTIONAL);
    columns.primitive("name", LogicalType.string(), OPTIONAL);
    boolean[] nulls = new boolean[rows.size()];
    var file = OutputFile.inMemory();
    try (var writer = ParquetFileWriter.create(file, columns.build())) {
      writer
          .columnWriter()
          .writeBatch(batch -> {
            batch.longs(0, rows.stream().mapToLong(Ledger.Row::amount).toArray(), nulls);
            batch.bytes(
                1,
                rows.stream().map(row -> row.name().getBytes(UTF_8)).toArray(byte[][]::new),
                nulls);
          });
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    ByteBuffer written = file.buffer();
    byte[] bytes = new byte[written.remaining()];
    written.get(bytes);
    return bytes;
  }

  static List<List<String>> read(byte[] bytes) throws IOException {
    List<List<String>> all = new ArrayList<>();
    try (var file = ParquetFileReader.open(InputFile.of(ByteBuffer.wrap(bytes)));
        var rows = file.rowReader()) {
      while (rows.hasNext()) {
        rows.next();
        all.add(
            IntStream.range(0, rows.getFieldCount())
                .mapToObj(at -> String.valueOf(rows.getValue(at)))
                .toList());
      }
    }
    return all;
  }
}
