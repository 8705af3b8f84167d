package io.spinecut.query.group;

import io.spinecut.query.operator.item.NumberCombiner;

/**
 * A total, for each row, of the rows of its class in a range of positions.
 *
 * @param column which of the rows' numbers is totalled
 */
public record WindowFrame(NumberCombiner kind, int column, End first, End last) {
  /** In place of a column: 1 on every row that is totalled, and 0 at an end. */
  public static final int NO_COLUMN = -1;

  /** The row's own position, as the count of the rows up to it. */
  public static final WindowFrame POSITION =
      new WindowFrame(
          NumberCombiner.SUM, NO_COLUMN, new End(false, 1, NO_COLUMN), new End(true, 0, NO_COLUMN));

  /**
   * A position, which is a constant plus the whole number that the row has in a column. Without
   * that number the row's range is empty.
   *
   * @param isRelative whether the row's own position is added too
   */
  public record End(boolean isRelative, int constant, int column) {}
}
