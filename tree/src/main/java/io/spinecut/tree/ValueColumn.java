package io.spinecut.tree;

import io.spinecut.tree.bits.Bits;
import java.math.BigDecimal;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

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

  /** False if no value is a number. It reads no section, and neither do the next four. */
  boolean mayHaveNumbers();

  /** False if no value is empty or all whitespace. */
  boolean mayHaveBlanks();

  /** False if every value is a number or blank. */
  boolean mayHaveOtherText();

  /** No number is smaller. */
  BigDecimal minimum();

  /** No number is larger. */
  BigDecimal maximum();

  /** False only if no value is this number. It reads a block of a filter at most. */
  boolean mayHaveNumber(BigDecimal number);

  /**
   * Columns whose sum is each row's number. If there are none, the numbers are too unlike each
   * other to be held so, and have to be parsed from {@link #read}.
   */
  List<? extends Limb> limbs();

  /** The values as numbers, if they are stored so and in one form. It reads no section. */
  @Nullable Timestamps timestamps();

  /** True only if every value is an integer as it prints, and fits in a long. */
  default boolean areAllLongs() {
    return false;
  }

  /** The values as instants, if they are stored so. It reads no section. */
  @Nullable ZonedTimes zonedTimes();

  /** Null unless all values are known to be ISO dates. It reads no section. */
  @Nullable TimeSpan timeSpan();

  /** Points the slice at a present row's value. The bytes stay valid while the tile is in use. */
  void read(int row, Slice into);

  /** Writes the length in bytes of the value of each given row that has one. */
  void lengths(long[] rows, int[] into);

  /** The same in code points. It may write those of other rows that have a value. */
  void characters(long[] rows, int[] into);

  /** False only if no value lies in the range. It reads the synopsis, and a filter at most. */
  boolean mayHave(TextRange range);

  /** False only if no value has more than so many bytes. It reads a directory at most. */
  default boolean mayBeLongerThan(int bytes) {
    return true;
  }

  /** Whether it has a word index, and its values' lengths stored apart. It reads no section. */
  default boolean isIndexed() {
    return false;
  }

  /** Whether {@link #characters} spares reading most of the text. It reads no section. */
  default boolean hasStoredLengths() {
    return false;
  }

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

  /** Hands over the values of some rows, each of which has one, in order. */
  default void list(long[] rows, int count, StringSink into) {
    Slice value = new Slice();
    for (int row = Bits.next(rows, 0, count); row >= 0; row = Bits.next(rows, row + 1, count)) {
      read(row, value);
      into.add(value);
    }
  }

  /**
   * If its values lie in several columns on these rows, those. Each may have a dictionary or a
   * clock, which the whole lacks. It reads no section.
   */
  default List<ValueColumn> storedParts() {
    return List.of();
  }

  /** Null unless the values are stored as the codes of one dictionary. It reads no section. */
  default @Nullable Dictionary dictionary() {
    return null;
  }

  /** The distinct values of a column, by code. */
  interface Dictionary {
    int size();

    /** Writes the codes of some rows, each of which has a value, one after another. */
    void pack(long[] rows, int[] into);

    /** Hands over the values of a mask of codes, in order. */
    void list(long[] codes, StringSink into);
  }
}
