package io.spinecut.tree.write;

import io.spinecut.tree.bits.Bytes;
import java.util.Arrays;

/**
 * For a label, the bytes that last led from it to the next value, and the label that they named.
 * Records repeat their names in order, so comparing two words mostly spares finding a name's end
 * and looking it up. A guess holds whatever came before it, since all of its bytes are compared.
 */
public final class Successors {
  /** What {@link #find} returns if the bytes are others. */
  public static final long NONE = 0;

  private static final int LONGEST = 2 * Long.BYTES;
  private static final int SLOTS = 256;

  /** A slot has two words, their masks, and the guess. One of zeros matches anything, as NONE. */
  private static final int STRIDE = 8;

  private final long[] slots = new long[SLOTS * STRIDE];

  Successors() {}

  void clear() {
    Arrays.fill(slots, 0);
  }

  /** The guess for the bytes after a label. The array goes on for 16 bytes. */
  public long find(int previous, byte[] bytes, int at) {
    int slot = (previous & SLOTS - 1) * STRIDE;
    long first = (Bytes.getLong(bytes, at) ^ slots[slot]) & slots[slot + 2];
    long second = (Bytes.getLong(bytes, at + 8) ^ slots[slot + 1]) & slots[slot + 3];
    return (first | second) == 0 ? slots[slot + 4] : NONE;
  }

  /**
   * The guess for so many bytes that name a label, which it keeps if they are few. It is {@link
   * #NONE} for over 65,535.
   */
  public long learn(int previous, byte[] bytes, int at, int length, int label, int nameBytes) {
    long guess =
        length > Character.MAX_VALUE ? NONE : (long) label << 32 | (long) nameBytes << 16 | length;
    if (length <= LONGEST) {
      int slot = (previous & SLOTS - 1) * STRIDE;
      slots[slot] = Bytes.getLong(bytes, at);
      slots[slot + 1] = Bytes.getLong(bytes, at + 8);
      slots[slot + 2] = length >= 8 ? -1L : (1L << 8 * length) - 1;
      slots[slot + 3] = length > 8 ? -1L >>> -8 * length : 0;
      slots[slot + 4] = guess;
    }
    return guess;
  }

  /** How many bytes a guess covers. */
  public static int length(long guess) {
    return (char) guess;
  }

  public static int nameBytes(long guess) {
    return (int) guess >>> 16;
  }

  public static int label(long guess) {
    return (int) (guess >>> 32);
  }
}
