package io.spinecut.query.rows;

import io.spinecut.tree.memory.Heap;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * One field of a {@link RowBlock}'s rows. A value is a word. In a column that has any bytes or
 * codes, a negative word stands for as many of them as its lower half says, and they follow those
 * of the values before it. The n-th row has the n-th value, unless codes say which it has.
 */
public final class RowColumn {
  final int tag;
  long[] words;
  int values;
  byte[] bytes;
  int used;
  int @Nullable [] codes;

  /** So many values, with so many bytes. The tag means something only to the column's reader. */
  public RowColumn(int tag, long[] words, int values, byte[] bytes, int used) {
    this.tag = tag;
    this.words = words;
    this.values = values;
    this.bytes = bytes;
    this.used = used;
  }

  public static RowColumn ofNumbers(int tag, long[] numbers, int count) {
    return new RowColumn(tag, numbers, count, new byte[0], 0);
  }

  /** An empty one of a {@link #shape}. */
  static RowColumn ofShape(int shape) {
    RowColumn column = ofNumbers(shape >>> 1, new long[0], 0);
    return isCoded(shape) ? column.codedBy(new int[0]) : column;
  }

  /** The same values, of which each row has the one that its code gives. */
  public RowColumn codedBy(int[] ofRows) {
    RowColumn column = new RowColumn(tag, words, values, bytes, used);
    column.codes = ofRows;
    return column;
  }

  /** The word of a value that is nothing but so many bytes. */
  public static long wordOf(int length) {
    return Long.MIN_VALUE | length;
  }

  public static int lengthOf(long word) {
    return (int) (word & word >> 63);
  }

  public int tag() {
    return tag;
  }

  public long[] words() {
    return words;
  }

  public int values() {
    return values;
  }

  public byte[] bytes() {
    return bytes;
  }

  public boolean hasBytes() {
    return used > 0;
  }

  /** Which value each of so many rows has, in a new array. */
  public int[] places(int rows) {
    Heap.expect((long) Integer.BYTES * rows);
    if (codes != null) {
      return Arrays.copyOf(codes, rows);
    }
    int[] places = new int[rows];
    for (int row = 0; row < rows; row++) {
      places[row] = row;
    }
    return places;
  }

  /** Columns can be joined if they have the same: their tag, and whether they have codes. */
  int shape() {
    return shape(tag, codes != null);
  }

  static int shape(int tag, boolean isCoded) {
    return tag << 1 | (isCoded ? 1 : 0);
  }

  static boolean isCoded(int shape) {
    return (shape & 1) != 0;
  }

  /** Makes room for so many more values. */
  void reserveValues(int more) {
    if (more > words.length - values) {
      words = Arrays.copyOf(words, grown(values, more, Long.BYTES));
    }
  }

  void reserveBytes(long more) {
    if (more > bytes.length - used) {
      bytes = Arrays.copyOf(bytes, grown(used, more + FewBytes.SLACK, 1));
    }
  }

  /** Its codes, with room for more rows after so many. */
  int[] reserveCodes(int rows, int more) {
    int[] own = codes == null ? new int[0] : codes;
    codes = more > own.length - rows ? Arrays.copyOf(own, grown(rows, more, Integer.BYTES)) : own;
    return codes;
  }

  private static int grown(int taken, long more, int bytesEach) {
    int capacity = arrayLength(2L * taken + more + more / 8);
    Heap.expect((long) bytesEach * capacity);
    return capacity;
  }

  static int arrayLength(long wanted) {
    if (wanted > Integer.MAX_VALUE - Long.BYTES) {
      throw Heap.tooLarge();
    }
    return (int) wanted;
  }

  /** Adds so many rows of a column of its shape, after so many of its own. */
  void append(int rows, RowColumn other, int more) {
    if (other.codes instanceof int[] theirs) {
      int[] own = reserveCodes(rows, more);
      for (int row = 0, first = values; row < more; row++) {
        own[rows + row] = first + theirs[row];
      }
    }
    reserveValues(other.values);
    System.arraycopy(other.words, 0, words, values, other.values);
    values += other.values;
    reserveBytes(other.used);
    System.arraycopy(other.bytes, 0, bytes, used, other.used);
    used += other.used;
  }

  /** The bytes of so many rows, all added up. */
  long bytesOfRows(int rows) {
    if (used == 0 || !(codes instanceof int[] own)) {
      return used;
    }
    long sum = 0;
    for (int row = 0; row < rows; row++) {
      sum += lengthOf(words[own[row]]);
    }
    return sum;
  }

  /** The same rows without codes. */
  RowColumn spelledOut(int rows) {
    if (!(codes instanceof int[] own)) {
      return this;
    }
    RowColumn plain = ofNumbers(tag, new long[0], 0);
    plain.reserveValues(rows);
    for (int row = 0; row < rows; row++) {
      plain.words[row] = words[own[row]];
    }
    plain.values = rows;
    if (used > 0) {
      plain.reserveBytes(bytesOfRows(rows));
      plain.used = gatherBytes(own, rows, plain.bytes, 0)[rows];
    }
    return plain;
  }

  /**
   * Copies the bytes of so many values to a place, and spoils what follows them. Returns where each
   * starts there, and where the last ends.
   */
  int[] gatherBytes(int[] chosen, int count, byte[] into, int start) {
    Heap.expect(Integer.BYTES * (values + 2L * count));
    int[] starts = new int[values + 1];
    long[] words = this.words;
    for (int at = 1, end = 0; at < starts.length; at++) {
      end += lengthOf(words[at - 1]);
      starts[at] = end;
    }
    int[] sources = new int[count];
    int[] places = new int[count + 1];
    places[0] = start;
    for (int at = 0, end = start; at < count; at++) {
      int source = starts[chosen[at]];
      end += starts[chosen[at] + 1] - source;
      sources[at] = source;
      places[at + 1] = end;
    }
    copy(bytes, sources, into, places);
    return places;
  }

  private static void copy(byte[] from, int[] sources, byte[] into, int[] places) {
    for (int at = 0; at < sources.length; at++) {
      FewBytes.copy(from, sources[at], into, places[at], places[at + 1] - places[at]);
    }
  }
}
