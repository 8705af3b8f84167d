package io.spinecut.tree.format.v3;

import io.spinecut.tree.Numeral;
import io.spinecut.tree.Slice;
import io.spinecut.tree.bits.Planes;
import io.spinecut.tree.bits.Scratch;

/** The values of a column that have no stored text, because their numbers spell them. By slot. */
final class SpelledNumbers {
  private final ColumnHeader header;
  private final boolean any;
  private final long[] unscaled;
  private final int[] spellings;

  /** Each slot has its own room here. */
  private final byte[] digits;

  SpelledNumbers(ColumnHeader header, Planes numbers, Scratch scratch) {
    this.header = header;
    any = header.lowestSpelling() > 0 || header.spellingBits() > 0;
    int spelled = any ? numbers.count() : 0;
    unscaled = scratch.kept.longs(spelled);
    spellings = scratch.kept.ints(spelled);
    digits = scratch.kept.bytes(spelled * Numeral.MAX_PLAIN_BYTES);
    if (any) {
      numbers.unpack(header.minimum(), unscaled);
      new Planes(numbers.bytes(), numbers.end(), spelled, header.spellingBits())
          .unpack(spellings, scratch.temporary);
    }
  }

  /** Whether any slot is spelled. */
  boolean any() {
    return any;
  }

  boolean has(int slot) {
    return any && decimals(slot) >= 0;
  }

  void read(int slot, Slice into) {
    int end = (slot + 1) * Numeral.MAX_PLAIN_BYTES;
    into.set(digits, Numeral.format(number(slot), decimals(slot), digits, end), end);
  }

  int length(int slot) {
    return Numeral.formattedLength(number(slot), decimals(slot));
  }

  /** Writes a value so that it ends at {@code end}. */
  void copy(int slot, byte[] into, int end) {
    var _ = Numeral.format(number(slot), decimals(slot), into, end);
  }

  private int decimals(int slot) {
    return header.lowestSpelling() + spellings[slot] - 1;
  }

  private long number(int slot) {
    int missing = header.scale() - decimals(slot);
    return missing == 0 ? unscaled[slot] : unscaled[slot] / Numeral.powerOfTen(missing);
  }
}
