package io.spinecut.results.rows;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A column of a whole table.
 *
 * @param digits the most that a number has before its point
 * @param places the most that a number has after it
 * @param hasNodes whether some cell is a node. One that is a JSON scalar has its value's type
 */
public record Column(String name, Type type, int digits, int places, boolean hasNodes) {
  /** The longest decimals that the usual readers of Arrow and Parquet take. */
  public static final int DECIMAL_DIGITS = 38;

  /** What every cell is that isn't empty. */
  public enum Type {
    EMPTY,
    BOOLEAN,
    /** A whole number of 64 bits. */
    INTEGER,
    DECIMAL,
    /**
     * A number or NaN, or one too small or large for a decimal. With no digits, a double holds it.
     */
    NUMBER,
    STRING,
    /** With no time zone. */
    DATE,
    /** The same. */
    DATE_TIME,
    /** A date and time with a zone. */
    INSTANT,
    NODE,
    MIXED,
    /** A JSON array or object, and perhaps plain values beside those. */
    JSON
  }

  /** Columns of which only some rows are known, and whether the first column has nodes. */
  public static List<Column> unknown(List<String> names, boolean hasNodes, Batch some) {
    Type[] types = new Type[names.size()];
    Arrays.fill(types, Type.MIXED);
    Cells cells = new Cells();
    NodeParts node = new NodeParts();
    for (Rows rows = some.rows(); rows.hasNext(); ) {
      rows.next().cells(cells);
      for (int at = 0; cells.hasNext(); at++) {
        if (cells.next().kind() == CellKind.NODE && node.open(cells).isJsonText()) {
          types[at] = Type.JSON;
        }
      }
    }
    return forHeading(
        IntStream.range(0, types.length)
            .mapToObj(at -> new Column(names.get(at), types[at], 0, 0, hasNodes))
            .toList(),
        some.rows().hasNext());
  }

  /** Without rows, only its name shows that a table is a list of nodes. */
  public static List<Column> forHeading(List<Column> columns, boolean hasRows) {
    return !hasRows && names(columns).equals(List.of("node"))
        ? List.of(new Column("node", Type.NODE, 0, 0, true))
        : columns;
  }

  public static List<String> names(List<Column> columns) {
    return columns.stream().map(Column::name).toList();
  }
}
