package io.spinecut.tree.format.v3;

import io.spinecut.tree.bits.Bits;
import io.spinecut.tree.bits.Scratch;

/** A mask that says in one step how many of its bits come before any one. */
final class RankedMask {
  final long[] mask;
  private final int[] beforeWord;

  RankedMask(long[] mask, int bits, Scratch.Pool pool) {
    this.mask = mask;
    beforeWord = pool.ints(Bits.words(bits));
    for (int word = 0, before = 0; word < Bits.words(bits); word++) {
      beforeWord[word] = before;
      before += Long.bitCount(mask[word]);
    }
  }

  /** The mask of some distinct places. */
  static RankedMask of(int[] places, int count, int bits, Scratch.Pool pool) {
    long[] mask = pool.mask(bits);
    Bits.clearAll(mask, bits);
    for (int i = 0; i < count; i++) {
      Bits.set(mask, places[i]);
    }
    return new RankedMask(mask, bits, pool);
  }

  int before(int bit) {
    return beforeWord[bit >>> 6] + Long.bitCount(mask[bit >>> 6] & ((1L << bit) - 1));
  }

  /** Which of the set bits is the last up to and including this one, or -1. */
  int lastUpTo(int bit) {
    return beforeWord[bit >>> 6] + Long.bitCount(mask[bit >>> 6] << ~bit) - 1;
  }
}
