package io.spinecut.cluster.results;

import static dev.hardwood.metadata.RepetitionType.OPTIONAL;

import dev.hardwood.metadata.LogicalType;
import dev.hardwood.metadata.PhysicalType;
import dev.hardwood.schema.FileSchema;
import dev.hardwood.writer.ColumnBatch;
import java.nio.ByteBuffer;
import java.util.stream.IntStream;
import org.apache.arrow.memory.ArrowBuf;
import org.apache.arrow.vector.BitVector;
import org.apache.arrow.vector.DateDayVector;
import org.apache.arrow.vector.DecimalVector;
import org.apache.arrow.vector.FieldVector;
import org.apache.arrow.vector.Float8Vector;
import org.apache.arrow.vector.VarCharVector;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.apache.arrow.vector.types.pojo.Field;

/** Parquet's counterpart of each type that an {@link ArrowColumn} may have. */
final class ParquetColumns {
  private ParquetColumns() {}

  static void declare(Field field, FileSchema.Builder to) {
    String name = field.getName();
    switch (field.getType()) {
      case ArrowType.Bool _ -> to.primitive(name, PhysicalType.BOOLEAN, OPTIONAL);
      case ArrowType.Int _ -> to.primitive(name, PhysicalType.INT64, OPTIONAL);
      case ArrowType.FloatingPoint _ -> to.primitive(name, PhysicalType.DOUBLE, OPTIONAL);
      default -> to.primitive(name, logicalType(field), OPTIONAL);
    }
  }

  private static LogicalType logicalType(Field field) {
    return switch (field.getType()) {
      case ArrowType.Decimal it -> LogicalType.decimal(it.getPrecision(), it.getScale());
      case ArrowType.Date _ -> LogicalType.date();
      case ArrowType.Timestamp it ->
          LogicalType.timestamp(it.getTimezone() != null, LogicalType.TimeUnit.MICROS);
      default -> LogicalType.string();
    };
  }

  static void copy(FieldVector from, ColumnBatch to, int column) {
    boolean[] nulls = new boolean[from.getValueCount()];
    for (int row = 0; row < nulls.length; row++) {
      nulls[row] = from.isNull(row);
    }
    IntStream rows = IntStream.range(0, nulls.length);
    ArrowBuf data = from.getDataBuffer();
    switch (from) {
      case BitVector it -> {
        boolean[] values = new boolean[nulls.length];
        rows.forEach(row -> values[row] = !nulls[row] && it.get(row) == 1);
        to.booleans(column, values, nulls);
      }
      case VarCharVector it ->
          to.bytes(column, rows.mapToObj(it::get).toArray(byte[][]::new), nulls);
      case DecimalVector _ ->
          to.fixed(
              column, rows.mapToObj(row -> bigEndian(data, row)).toArray(byte[][]::new), nulls);
      case DateDayVector _ ->
          to.ints(column, rows.map(row -> data.getInt(4L * row)).toArray(), nulls);
      case Float8Vector _ ->
          to.doubles(column, rows.mapToDouble(row -> data.getDouble(8L * row)).toArray(), nulls);
      default -> to.longs(column, rows.mapToLong(row -> data.getLong(8L * row)).toArray(), nulls);
    }
  }

  private static byte[] bigEndian(ArrowBuf decimals, int row) {
    long at = (long) DecimalVector.TYPE_WIDTH * row;
    return ByteBuffer.allocate(DecimalVector.TYPE_WIDTH)
        .putLong(decimals.getLong(at + Long.BYTES))
        .putLong(decimals.getLong(at))
        .array();
  }
}
