package io.spinecut.cluster.results;

import io.spinecut.formats.table.JsonCells;
import io.spinecut.results.rows.Buffer;
import io.spinecut.results.rows.CellKind;
import io.spinecut.results.rows.Cells;
import io.spinecut.results.rows.Column;
import io.spinecut.results.rows.NodeParts;
import io.spinecut.tree.Numeral;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.arrow.vector.BigIntVector;
import org.apache.arrow.vector.BitVector;
import org.apache.arrow.vector.DateDayVector;
import org.apache.arrow.vector.DecimalVector;
import org.apache.arrow.vector.FieldVector;
import org.apache.arrow.vector.Float8Vector;
import org.apache.arrow.vector.TimeStampMicroTZVector;
import org.apache.arrow.vector.TimeStampMicroVector;
import org.apache.arrow.vector.VarCharVector;
import org.apache.arrow.vector.types.DateUnit;
import org.apache.arrow.vector.types.FloatingPointPrecision;
import org.apache.arrow.vector.types.TimeUnit;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.apache.arrow.vector.types.pojo.Field;
import org.apache.arrow.vector.types.pojo.FieldType;
import org.jspecify.annotations.Nullable;

/** A column as the Arrow type that loses nothing of it, or else as JSON. */
record ArrowColumn(Field field, boolean isJson, boolean isValues) {
  private static final int DOUBLE_DIGITS = 15;
  private static final Map<String, String> JSON = Map.of("spinecut.encoding", "json");

  /** The Python client of 0.3.0 takes each object for a node if there is no more than the above. */
  private static final Map<String, String> JSON_VALUES =
      Map.of("spinecut.encoding", "json", "spinecut.type", "json");

  /** Sets one row of a vector to the cell that a reader stands on. */
  interface Filler {
    void set(int row, Cells cell);
  }

  static ArrowColumn of(Column column) {
    ArrowType type = typeOf(column);
    FieldType nullable =
        type != null
            ? FieldType.nullable(type)
            : new FieldType(
                true,
                ArrowType.Utf8.INSTANCE,
                null,
                column.type() == Column.Type.JSON ? new TreeMap<>(JSON_VALUES) : JSON);
    return new ArrowColumn(
        new Field(column.name(), nullable, List.of()),
        type == null,
        column.type() != Column.Type.NODE);
  }

  /** As release 0.4.0 wrote it, with whole nodes in a column of mixed items. */
  static ArrowColumn ofEarlierEngine(Column column) {
    ArrowColumn now = of(column);
    return new ArrowColumn(now.field, now.isJson, column.type() == Column.Type.JSON);
  }

  private static @Nullable ArrowType typeOf(Column column) {
    int digits = column.digits() + column.places();
    return switch (column.type()) {
      case EMPTY, STRING -> ArrowType.Utf8.INSTANCE;
      case BOOLEAN -> ArrowType.Bool.INSTANCE;
      case INTEGER -> new ArrowType.Int(Long.SIZE, true);
      case DECIMAL ->
          digits <= Column.DECIMAL_DIGITS
              ? new ArrowType.Decimal(Column.DECIMAL_DIGITS, column.places(), 128)
              : null;
      case NUMBER ->
          digits <= DOUBLE_DIGITS
              ? new ArrowType.FloatingPoint(FloatingPointPrecision.DOUBLE)
              : null;
      case DATE -> new ArrowType.Date(DateUnit.DAY);
      case DATE_TIME -> new ArrowType.Timestamp(TimeUnit.MICROSECOND, null);
      case INSTANT -> new ArrowType.Timestamp(TimeUnit.MICROSECOND, "UTC");
      case NODE, MIXED, JSON -> null;
    };
  }

  /** The vector has room for every row. An empty cell leaves its row null. */
  Filler filler(FieldVector vector) {
    Filler present = isJson ? json((VarCharVector) vector) : values(vector);
    NodeParts node = new NodeParts();
    return (row, cell) -> {
      if (cell.kind() == CellKind.NODE && !isJson) {
        if (node.open(cell).valueKind() != CellKind.EMPTY) {
          present.set(row, node.text);
        }
      } else if (cell.kind() != CellKind.EMPTY) {
        present.set(row, cell);
      }
    };
  }

  private Filler json(VarCharVector vector) {
    Buffer text = new Buffer(256);
    JsonCells json = new JsonCells();
    return (row, cell) -> {
      text.clear();
      if (isValues) {
        json.writeValue(text, cell);
      } else {
        json.writeReference(text, cell);
      }
      vector.setSafe(row, text.bytes(), 0, text.size());
    };
  }

  private static Filler values(FieldVector vector) {
    Numeral numeral = new Numeral();
    return switch (vector) {
      case VarCharVector it ->
          (row, cell) -> it.setSafe(row, cell.bytes(), cell.start(), cell.end() - cell.start());
      case BitVector it -> (row, cell) -> it.set(row, cell.isTrue() ? 1 : 0);
      case BigIntVector it ->
          (row, cell) ->
              it.set(
                  row,
                  scan(numeral, cell) == Numeral.Form.NARROW && numeral.scale() == 0
                      ? numeral.unscaled()
                      : numeral.value().longValueExact());
      case DecimalVector it -> (row, cell) -> it.set(row, decimal(numeral, cell, it.getScale()));
      case Float8Vector it -> (row, cell) -> it.set(row, Double.parseDouble(cell.text()));
      case DateDayVector it ->
          (row, cell) -> it.set(row, (int) LocalDate.parse(cell.text()).toEpochDay());
      case TimeStampMicroVector it ->
          (row, cell) ->
              it.set(row, micros(LocalDateTime.parse(cell.text()).toInstant(ZoneOffset.UTC)));
      case TimeStampMicroTZVector it ->
          (row, cell) -> it.set(row, micros(OffsetDateTime.parse(cell.text()).toInstant()));
      default -> throw new IllegalArgumentException(vector.getField().toString());
    };
  }

  private static Numeral.Form scan(Numeral numeral, Cells cell) {
    return numeral.scan(cell.bytes(), cell.start(), cell.end());
  }

  private static BigDecimal decimal(Numeral numeral, Cells cell, int places) {
    var _ = scan(numeral, cell);
    return numeral.value().setScale(places);
  }

  private static long micros(Instant time) {
    return time.getEpochSecond() * 1_000_000 + time.getNano() / 1_000;
  }
}
