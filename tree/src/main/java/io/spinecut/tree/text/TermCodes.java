package io.spinecut.tree.text;

/**
 * A code of one to three bytes for each term of a vocabulary, by its rank. The first byte says how
 * many more there are. A string's first bytes run forward from its start and the others backward
 * from its end, so that decoding a term never waits for the last one's length.
 */
final class TermCodes {
  /** At most so many first bytes begin a code of two. */
  private static final int MOST_OF_TWO = 160;

  /** How many terms have a code of one byte. */
  final int shortest;

  private final int ofTwo;

  TermCodes(int terms) {
    ofTwo = Math.min(Math.ceilDiv(terms, 256), MOST_OF_TWO);
    shortest = 256 - ofTwo - Math.ceilDiv(Math.max(0, terms - 256 * ofTwo), 1 << 16);
  }

  /** How many bytes follow a first one. */
  int furtherBytes(int first) {
    return first < shortest ? 0 : first < shortest + ofTwo ? 1 : 2;
  }

  /** The lowest rank whose code has a first byte. The further bytes are added to it. */
  int firstRank(int first) {
    int pairs = Math.clamp(first - shortest, 0, ofTwo);
    return Math.min(first, shortest) + (pairs << 8) + (Math.max(0, first - shortest - ofTwo) << 16);
  }
}
