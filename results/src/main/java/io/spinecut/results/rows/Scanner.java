package io.spinecut.results.rows;

/** A place in some bytes that moves forward. */
abstract class Scanner {
  byte[] bytes = {};
  int at;
  int limit;

  /** The array that every offset is into. */
  public final byte[] bytes() {
    return bytes;
  }

  /** Reads a number that {@link Buffer#begin} wrote. */
  final int length() {
    int next = bytes[at++];
    int length = next & 127;
    for (int shift = 7; next < 0; shift += 7) {
      next = bytes[at++];
      length |= (next & 127) << shift;
    }
    return length;
  }
}
