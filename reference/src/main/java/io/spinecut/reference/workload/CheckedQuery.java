package io.spinecut.reference.workload;

/**
 * A query and its right answer.
 *
 * @param expected a scalar as it prints, or the first {@link #ROWS} rows of a table, with a tab
 *     between cells and a newline between rows. A node is "#", and is known by the cells beside it
 */
public record CheckedQuery(Form form, String text, String expected) {
  /** The limit to ask for. */
  public static final int ROWS = 10;

  /** Whether an answer in that form is right. A node's "#" may be followed by its position. */
  public boolean isAnsweredBy(String answer) {
    return answer.replaceAll("#\\d+", "#").equals(expected);
  }
}
