package io.spinecut.tree.bits;

/**
 * Hashes of four bytes in a row, whatever the case of ASCII letters. Those with a space among them
 * get none: they are most of a text's, and say little about a word. Stored filters depend on this.
 */
public final class Grams {
  public static final int BYTES = Integer.BYTES;

  static final int HASH_BITS = 11;
  public static final int HASHES = 1 << HASH_BITS;

  /** These are also the bits that tell the cases apart. */
  static final int SPACES = 0x20202020;

  static final int MULTIPLIER = 0x9E3779B1;
  static final int ONES = 0x01010101;

  private Grams() {}

  /** The hash of four bytes, or -1 if they have none. */
  public static int hash(int gram) {
    int folded = gram & ~SPACES;
    int spaces = folded - ONES & ~folded & ONES << 7;
    return folded * MULTIPLIER >>> Integer.SIZE - HASH_BITS | (spaces | -spaces) >> 31;
  }
}
