package io.spinecut.tree.bits;

/**
 * Up to eight bits in a row to look for in a plane, of which some may be unknown.
 *
 * <p>The eight places of one byte see only that byte and the next. For each of those four nibbles a
 * table says which of the places each value allows, so a search is four look-ups a byte.
 */
public final class BitPattern {
  /** A table's 16 entries are repeated to fill the widest vector. */
  static final int TABLE_BYTES = 64;

  private static final long ONES = 0x0101010101010101L;

  /** For each of a nibble's lower bits, the entries among eight that have it set. */
  private static final long[] ENTRIES_WITH_BIT = {
    0xFF00FF00FF00FF00L, 0xFFFF0000FFFF0000L, 0xFFFFFFFF00000000L
  };

  private final int wanted;
  private final int known;
  private final byte[] tables = new byte[4 * TABLE_BYTES];

  /** Only the low byte of each counts. */
  public BitPattern(int wanted, int known) {
    this.wanted = wanted & 0xFF;
    this.known = known & 0xFF;
    for (int nibble = 0; nibble < 4; nibble++) {
      long barred = 0;
      for (int bit = 0; bit < 3; bit++) {
        barred |= barredBy(4 * nibble + bit, 1) & ENTRIES_WITH_BIT[bit];
        barred |= barredBy(4 * nibble + bit, 0) & ~ENTRIES_WITH_BIT[bit];
      }
      for (int at = 0; at < TABLE_BYTES; at += 8) {
        long allowed = ~(barred | barredBy(4 * nibble + 3, at / 8 % 2));
        Bytes.setLong(tables, nibble * TABLE_BYTES + at, allowed);
      }
    }
  }

  /** In each byte, the places that can't match if one of the 16 bits has a value. */
  private long barredBy(int bit, int value) {
    int contradicted = known & (wanted ^ -value);
    return (Integer.reverse(contradicted) >>> 31 - bit & 0xFF) * ONES;
  }

  int wanted() {
    return wanted;
  }

  int known() {
    return known;
  }

  byte[] tables() {
    return tables;
  }
}
