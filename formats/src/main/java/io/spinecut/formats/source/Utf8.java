package io.spinecut.formats.source;

import io.spinecut.tree.bits.Characters;

/** UTF-8 one character at a time, for loops that have just met a byte outside ASCII. */
public final class Utf8 {
  private Utf8() {}

  /** The length of the well-formed sequence of two to four bytes that starts here, or 0. */
  public static int sequenceLength(byte[] bytes, int at) {
    int lead = bytes[at] & 0xff;
    if (lead < 0xc2 || !Characters.isContinuation(bytes[at + 1])) {
      return 0;
    }
    if (lead < 0xe0) {
      return 2;
    }
    if (!Characters.isContinuation(bytes[at + 2])) {
      return 0;
    }
    int second = bytes[at + 1] & 0xff;
    if (lead < 0xf0) {
      return (lead == 0xe0 && second < 0xa0) || (lead == 0xed && second > 0x9f) ? 0 : 3;
    }
    boolean inRange =
        lead == 0xf0 ? second >= 0x90 : lead < 0xf4 || (lead == 0xf4 && second < 0x90);
    return inRange && Characters.isContinuation(bytes[at + 3]) ? 4 : 0;
  }

  /** Passes over well-formed sequences that start with a byte other than {@code stopAt}. */
  public static int skipSequences(byte[] bytes, int from, int stopAt) {
    int at = from;
    for (int length;
        bytes[at] < 0 && bytes[at] != stopAt && (length = sequenceLength(bytes, at)) > 0; ) {
      at += length;
    }
    return at;
  }

  /** Writes a character, and returns where it ends. */
  public static int write(int codePoint, byte[] bytes, int from) {
    if (codePoint < 0x80) {
      bytes[from] = (byte) codePoint;
      return from + 1;
    }
    int following = codePoint < 0x800 ? 1 : codePoint < 0x10000 ? 2 : 3;
    int at = from;
    bytes[at++] = (byte) (0xff80 >> following | codePoint >> 6 * following);
    while (following-- > 0) {
      bytes[at++] = (byte) (0x80 | codePoint >> 6 * following & 0x3f);
    }
    return at;
  }

  /** Where the first malformed sequence that starts in the range is, or -1. */
  public static int firstMalformed(byte[] bytes, int from, int to) {
    for (int at = from; at < to; ) {
      int length = bytes[at] >= 0 ? 1 : sequenceLength(bytes, at);
      if (length == 0) {
        return at;
      }
      at += length;
    }
    return -1;
  }

  /** The length of the byte-order mark that starts here: 3 or 0. */
  public static int markLength(byte[] bytes, int at) {
    return (Bytes.word(bytes, at) & 0xffffff) == 0xbfbbef ? 3 : 0;
  }
}
