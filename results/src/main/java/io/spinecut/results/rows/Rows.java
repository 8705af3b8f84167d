package io.spinecut.results.rows;

import java.util.Arrays;

/**
 * Writes rows, and reads them one after another. A row is the lengths of its sort key and of its
 * cells, then the key, then the cells. The key is empty once the rows have their final order.
 */
public final class Rows extends Scanner {
  private static final byte[] NO_KEY = {};

  private int start;
  private int keyStart;
  private int keyEnd;

  public static void write(Buffer out, Buffer key, Buffer cells) {
    write(out, key.bytes(), key.size(), cells.bytes(), 0, cells.size());
  }

  /** Writes a row with no key. */
  public static void write(Buffer out, byte[] cells, int from, int to) {
    write(out, NO_KEY, 0, cells, from, to);
  }

  private static void write(Buffer out, byte[] key, int keyBytes, byte[] cells, int from, int to) {
    int at = out.begin(keyBytes, to - from, keyBytes + to - from);
    System.arraycopy(key, 0, out.bytes(), at, keyBytes);
    System.arraycopy(cells, from, out.bytes(), at + keyBytes, to - from);
  }

  /** Goes to just before the first of some rows. */
  public Rows open(byte[] rows, int from, int to) {
    bytes = rows;
    at = from;
    limit = to;
    return this;
  }

  public boolean hasNext() {
    return at < limit;
  }

  /** Moves on to the next row. */
  public Rows next() {
    start = at;
    int keyBytes = length();
    int cellBytes = length();
    keyStart = at;
    keyEnd = at + keyBytes;
    at = keyEnd + cellBytes;
    return this;
  }

  public int start() {
    return start;
  }

  public int keyStart() {
    return keyStart;
  }

  /** This is where the cells start. */
  public int keyEnd() {
    return keyEnd;
  }

  /** Where the row ends, or before the first, where that starts. */
  public int end() {
    return at;
  }

  /** Puts a reader just before the row's first cell. */
  public Cells cells(Cells reader) {
    return reader.open(bytes, keyEnd, at);
  }

  public int compareKeyTo(Rows other) {
    return Arrays.compareUnsigned(
        bytes, keyStart, keyEnd, other.bytes, other.keyStart, other.keyEnd);
  }

  public int compareKeyTo(byte[] key) {
    return Arrays.compareUnsigned(bytes, keyStart, keyEnd, key, 0, key.length);
  }
}
