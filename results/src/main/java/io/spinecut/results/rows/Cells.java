package io.spinecut.results.rows;

import static java.nio.charset.StandardCharsets.UTF_8;

/** Writes cells, and reads them one after another. A cell is its kind, a length, and its bytes. */
public final class Cells extends Scanner {
  private CellKind kind = CellKind.EMPTY;
  private int start;

  public static void write(Buffer out, CellKind kind, byte[] from, int start, int end) {
    int at = begin(out, kind, end - start);
    System.arraycopy(from, start, out.bytes(), at, end - start);
  }

  public static void write(Buffer out, CellKind kind, String text) {
    byte[] encoded = text.getBytes(UTF_8);
    write(out, kind, encoded, 0, encoded.length);
  }

  /** Starts a cell, and returns where in the buffer the caller is to put its bytes. */
  public static int begin(Buffer out, CellKind kind, int length) {
    return out.begin(kind.ordinal(), length, length);
  }

  /** Goes to just before the first of some cells. */
  public Cells open(byte[] cells, int from, int to) {
    bytes = cells;
    at = from;
    limit = to;
    return this;
  }

  public Cells open(Buffer cells) {
    return open(cells.bytes(), 0, cells.size());
  }

  public boolean hasNext() {
    return at < limit;
  }

  /** Moves on to the next cell. */
  public Cells next() {
    kind = CellKind.ALL[bytes[at++]];
    int length = length();
    start = at;
    at += length;
    return this;
  }

  public CellKind kind() {
    return kind;
  }

  public int start() {
    return start;
  }

  public int end() {
    return at;
  }

  public String text() {
    return new String(bytes, start, at - start, UTF_8);
  }

  /** Whether it has no bytes. */
  public boolean isBlank() {
    return start == at;
  }

  /** Writes the same cell. */
  public void copyTo(Buffer out) {
    write(out, kind, bytes, start, at);
  }

  /** For a Boolean. */
  public boolean isTrue() {
    return bytes[start] == 't';
  }

  /** For a number. */
  public boolean isNaN() {
    return bytes[start] == 'N';
  }
}
