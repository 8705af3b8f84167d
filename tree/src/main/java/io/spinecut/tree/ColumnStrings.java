package io.spinecut.tree;

import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The values of a {@link StoredColumn} as strings, by slot: its text, and its numbers spelled. */
final class ColumnStrings {
  private final ColumnHeader header;
  private final Scratch scratch;
  private final int slots;
  private final Planes codePlanes;
  private int @Nullable [] codes;

  private final byte[] text;
  private final int[] starts;

  /** Empty unless some value is spelled from its number. Each slot has its own room in digits. */
  private final long[] unscaled;

  private final int[] spellings;
  private final byte[] digits;
  private final boolean hasSpelledNumbers;

  ColumnStrings(TileSections sections, int column, ColumnHeader header, Planes numbers) {
    this.header = header;
    scratch = sections.scratch;
    slots = numbers.count();
    Scratch.Pool kept = scratch.kept;
    byte[] section = sections.read(TileHeader.textSection(column), kept);
    codePlanes =
        new Planes(section, 0, slots, header.dictionary() ? Planes.bitsFor(header.texts() - 1) : 0);
    ByteReader in =
        header.texts() == 0
            ? new ByteReader(section, 0)
            : Packing.unpack(section, codePlanes.end(), kept::bytes);
    text = in.array();
    starts = kept.ints(header.texts() + 1);
    for (int i = 0; i < header.texts(); i++) {
      starts[i + 1] = in.readCount();
    }
    starts[0] = in.position();
    for (int i = 0; i < header.texts(); i++) {
      starts[i + 1] += starts[i];
    }

    hasSpelledNumbers = header.lowestSpelling() > 0 || header.spellingBits() > 0;
    int spelled = hasSpelledNumbers ? slots : 0;
    unscaled = kept.longs(spelled);
    spellings = kept.ints(spelled);
    digits = kept.bytes(spelled * Numeral.MAX_PLAIN_BYTES);
    if (hasSpelledNumbers) {
      numbers.unpack(header.minimum(), unscaled);
      new Planes(numbers.bytes(), numbers.end(), slots, header.spellingBits())
          .unpack(spellings, scratch.temporary);
    }
  }

  void read(int slot, Slice into) {
    int spelling = hasSpelledNumbers ? header.lowestSpelling() + spellings[slot] : 0;
    if (spelling == 0) {
      readText(header.dictionary() ? codes()[slot] : slot, into);
      return;
    }
    int decimals = spelling - 1;
    long number =
        decimals == header.scale()
            ? unscaled[slot]
            : unscaled[slot] / Numeral.powerOfTen(header.scale() - decimals);
    int end = (slot + 1) * Numeral.MAX_PLAIN_BYTES;
    into.set(digits, Numeral.format(number, decimals, digits, end), end);
  }

  /** Each slot's code in the dictionary. */
  int[] codes() {
    if (codes == null) {
      codes = scratch.kept.ints(slots);
      codePlanes.unpack(codes, scratch.temporary);
    }
    return codes;
  }

  /** Tests each string of the dictionary once, and writes the mask of the slots that pass. */
  void select(Predicate<Slice> test, long[] into) {
    int mark = scratch.temporary.mark();
    long[] passing = scratch.temporary.mask(header.texts());
    Bits.clearAll(passing, header.texts());
    Slice value = new Slice();
    for (int code = 0; code < header.texts(); code++) {
      readText(code, value);
      if (test.test(value)) {
        Bits.set(passing, code);
      }
    }
    codePlanes.select(passing, header.texts(), into, scratch.temporary);
    scratch.temporary.release(mark);
  }

  /**
   * Writes a mask of the slots in which a word may be: all whose text has one, and those that are
   * spelled from their numbers. The column has no dictionary.
   */
  void selectWith(List<? extends WordTest.Word> words, long[] into) {
    Bits.clearAll(into, slots);
    int end = starts[header.texts()];
    for (WordTest.Word word : words) {
      int slot = 0;
      for (int at = word.find(text, starts[0], end);
          at >= 0;
          at = word.find(text, starts[slot + 1], end)) {
        while (starts[slot + 1] <= at) {
          slot++;
        }
        Bits.set(into, slot);
      }
    }
    for (int slot = 0; hasSpelledNumbers && slot < slots; slot++) {
      if (header.lowestSpelling() + spellings[slot] > 0) {
        Bits.set(into, slot);
      }
    }
  }

  private void readText(int index, Slice into) {
    into.set(text, starts[index], starts[index + 1]);
  }
}
