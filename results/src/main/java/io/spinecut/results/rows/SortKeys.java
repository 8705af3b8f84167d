package io.spinecut.results.rows;

/**
 * Writes values so that their bytes, compared as unsigned, have the values' order: the empty
 * sequence, NaN, numbers, Booleans, strings by code point, and nodes. No value's bytes start
 * another's, so several make one key.
 */
public final class SortKeys {
  private static final int EMPTY = 1;
  private static final int NAN = 2;
  private static final int NEGATIVE = 3;
  private static final int ZERO = 4;
  private static final int POSITIVE = 5;
  private static final int FALSE = 6;
  private static final int TRUE = 7;
  private static final int STRING = 8;
  private static final int NODE = 9;
  private static final int GREATEST_NAN = 10;
  private static final int GREATEST_EMPTY = 11;

  /** An exponent within this of zero takes one byte, and any other five. */
  private static final int SMALL_EXPONENT = 126;

  private SortKeys() {}

  /** Adds the cell that a reader stands on. */
  public static void add(Buffer key, Cells cell, boolean descending, boolean emptyGreatest) {
    int start = key.size();
    switch (cell.kind()) {
      case EMPTY -> key.put(emptyGreatest ? GREATEST_EMPTY : EMPTY);
      case BOOLEAN -> key.put(cell.isTrue() ? TRUE : FALSE);
      case NUMBER -> {
        if (cell.isNaN()) {
          key.put(emptyGreatest ? GREATEST_NAN : NAN);
        } else {
          addNumber(key, cell.bytes(), cell.start(), cell.end());
        }
      }
      case STRING, DATE, DATE_TIME -> addString(key, cell.bytes(), cell.start(), cell.end());
      case NODE -> {
        key.put(NODE);
        addPosition(key, NodeCell.positionOf(cell));
      }
    }
    if (descending) {
      invert(key, start);
    }
  }

  /** Adds a number that isn't negative: how many bytes it has, and then those. */
  public static void addPosition(Buffer key, long position) {
    int count = (Long.SIZE + 7 - Long.numberOfLeadingZeros(position)) / 8;
    int at = key.extend(count + 1);
    byte[] bytes = key.bytes();
    bytes[at] = (byte) count;
    for (int left = count - 1; left >= 0; left--) {
      bytes[++at] = (byte) (position >>> 8 * left);
    }
  }

  /** UTF-8 has no byte above 0xF4, so each is raised by one to make room for an end mark. */
  private static void addString(Buffer key, byte[] text, int start, int end) {
    int at = key.extend(end - start + 2);
    byte[] bytes = key.bytes();
    bytes[at++] = STRING;
    for (int from = start; from < end; from++) {
      bytes[at++] = (byte) (text[from] + 1);
    }
    bytes[at] = 0;
  }

  /** Fills a buffer with the string that a key begins with, or empties it if there is none. */
  static void readString(byte[] key, int start, Buffer text) {
    text.clear();
    if (key[start] != STRING) {
      return;
    }
    int length = 0;
    while (key[start + 1 + length] != 0) {
      length++;
    }
    var _ = text.extend(length);
    byte[] bytes = text.bytes();
    for (int at = 0; at < length; at++) {
      bytes[at] = (byte) (key[start + 1 + at] - 1);
    }
  }

  /** The sign, the place of the first digit, and the digits. */
  private static void addNumber(Buffer key, byte[] text, int start, int end) {
    boolean negative = text[start] == '-';
    int first = negative ? start + 1 : start;
    int point = first;
    while (point < end && text[point] != '.') {
      point++;
    }
    while (first < end && text[first] <= '0') {
      first++;
    }
    if (first == end) {
      key.put(ZERO);
      return;
    }
    key.put(negative ? NEGATIVE : POSITIVE);
    int magnitude = key.size();
    addExponent(key, first < point ? point - first : point + 1 - first);
    addDigits(key, text, first, end);
    if (negative) {
      invert(key, magnitude);
    }
  }

  private static void addExponent(Buffer key, int exponent) {
    if (Math.abs(exponent) <= SMALL_EXPONENT) {
      key.put(128 + exponent);
      return;
    }
    key.put(exponent < 0 ? 0 : 255);
    for (int shift = 24; shift >= 0; shift -= 8) {
      key.put(exponent >> shift);
    }
  }

  /** Two digits a byte, whose lowest bit says whether more follow. */
  private static void addDigits(Buffer key, byte[] text, int first, int end) {
    int last = end - 1;
    while (text[last] <= '0') {
      last--;
    }
    for (int at = first; at <= last; ) {
      at += text[at] == '.' ? 1 : 0;
      int pair = 10 * (text[at++] - '0');
      if (at <= last) {
        at += text[at] == '.' ? 1 : 0;
        pair += text[at++] - '0';
      }
      key.put(2 * pair + (at <= last ? 1 : 0));
    }
  }

  private static void invert(Buffer key, int from) {
    byte[] bytes = key.bytes();
    for (int at = from; at < key.size(); at++) {
      bytes[at] = (byte) ~bytes[at];
    }
  }
}
