package io.spinecut.reference.workload;

/**
 * A query and its right answer.
 *
 * @param expected a scalar as it prints, or the first {@link #ROWS} rows of a table, with a tab
 *     between cells and a newline between rows
 */
public record CheckedQuery(QueryClass queryClass, String text, String expected) {
  /** The limit to ask for. Only {@link QueryClass#GROUP} gives a table. */
  public static final int ROWS = 10;
}
