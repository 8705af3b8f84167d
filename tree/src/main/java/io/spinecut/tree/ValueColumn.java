package io.spinecut.tree;

import java.util.function.Predicate;

/**
 * Values on some rows of a {@link Tile}, whose conventions for masks and arrays hold here too.
 * Every value is a string, and those that spell a number can be read as one without touching the
 * text.
 */
public interface ValueColumn {
  /** Writes the mask of the rows that have a value. */
  void present(long[] into);

  /** Writes the mask of the rows whose value is a number. */
  void numeric(long[] into);

  /**
   * Whether every number is {@code unscaled / 10^scale()} with an unscaled magnitude below 2^62. If
   * not, numbers have to be parsed from {@link #read}, and the methods on unscaled numbers may not
   * be called.
   */
  boolean isNarrow();

  /** Zero or more. */
  int scale();

  /** No unscaled number is smaller. */
  long minimum();

  /** No unscaled number is larger. */
  long maximum();

  /** Writes the mask of the rows whose unscaled number lies in the closed range. */
  void between(long low, long high, long[] into);

  /** Writes each row's unscaled number, and 0 for a row without one. */
  void unscaled(long[] into);

  /**
   * Like {@link #unscaled}, but if it is cheaper it leaves out the rows that have no value, writes
   * the mask of the others, and returns true.
   */
  default boolean unscaledPacked(long[] into, long[] present) {
    unscaled(into);
    return false;
  }

  /**
   * The same for a column whose range fits in ints, and the mask may be of every row. If that is no
   * cheaper than longs, it writes nothing and returns false.
   */
  default boolean unscaledPacked(int[] into, long[] present) {
    return false;
  }

  /** The sum of the unscaled numbers on the given rows. The caller knows that it fits. */
  long sum(long[] rows);

  /** Points the slice at a present row's value. The bytes stay valid while the tile is in use. */
  void read(int row, Slice into);

  /** Writes the length in bytes of the value of each given row that has one. */
  void lengths(long[] rows, int[] into);

  /** Writes the length in code points of the value of each given row that has one. */
  void characters(long[] rows, int[] into);

  /** False only if no value lies in the range. It reads the synopsis, and a filter at most. */
  boolean mayHave(TextRange range);

  /** Copies the value of each given row that has one, so that it ends where the next row starts. */
  void copy(long[] rows, int[] starts, byte[] into);

  /**
   * Clears from the mask each row that has no value or whose value fails. The test is pure, so
   * equal values may be tested once, and it keeps no bytes that it is shown. A {@link TextRange} or
   * another {@link WordTest} is answered from the stored form, as far as that goes.
   */
  void retain(Predicate<Slice> test, long[] rows);

  /**
   * If the column has few distinct values, writes each present row's code and returns a bound on
   * the codes; rows with the same code have the same value. Otherwise writes nothing and returns
   * -1.
   */
  int codes(int[] into);
}
