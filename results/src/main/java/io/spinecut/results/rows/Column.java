package io.spinecut.results.rows;

import java.util.List;

/**
 * A column of a whole table.
 *
 * @param digits the most that a number has before its point
 * @param places the most that a number has after it
 * @param hasNodes whether some cell is a node. One that is a JSON scalar has its value's type
 */
public record Column(String name, Type type, int digits, int places, boolean hasNodes) {
  /** What every cell is that isn't empty. */
  public enum Type {
    EMPTY,
    BOOLEAN,
    /** A whole number of 64 bits. */
    INTEGER,
    DECIMAL,
    /** A number or NaN. */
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

  /** Columns of which only a page is known, and whether that has nodes in its first. */
  public static List<Column> unknown(List<String> names, boolean hasNodes) {
    return names.stream().map(name -> new Column(name, Type.MIXED, 0, 0, hasNodes)).toList();
  }

  public static List<String> names(List<Column> columns) {
    return columns.stream().map(Column::name).toList();
  }
}
