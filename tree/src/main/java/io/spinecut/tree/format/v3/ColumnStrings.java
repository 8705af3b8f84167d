package io.spinecut.tree.format.v3;

import io.spinecut.tree.Numeral;
import io.spinecut.tree.Slice;
import io.spinecut.tree.WordTest;
import io.spinecut.tree.bits.Bits;
import io.spinecut.tree.bits.ByteReader;
import io.spinecut.tree.bits.Planes;
import io.spinecut.tree.bits.Scratch;
import io.spinecut.tree.file.Packing;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The values of a {@link StoredColumn} as strings, by slot: its text, and its numbers spelled. */
final class ColumnStrings {
  private static final int MAX_LONE_READS = 16;

  private final ColumnHeader header;
  private final Scratch scratch;
  private final int slots;
  private final Planes codePlanes;
  private int @Nullable [] codes;
  private int loneReads;

  private final byte[] text;
  private final int[] starts;

  /** Empty unless some value is spelled from its number. Each slot has its own room in digits. */
  private final long[] unscaled;

  private final int[] spellings;
  private final byte[] digits;
  private final boolean hasSpelledNumbers;

  ColumnStrings(ColumnSections sections, ColumnHeader header, Planes numbers) {
    this.header = header;
    scratch = sections.scratch;
    slots = numbers.count();
    Scratch.Pool kept = scratch.kept;
    byte[] section = sections.read(ColumnHeader.TEXT_SECTION, kept);
    codePlanes =
        new Planes(section, 0, slots, header.dictionary() ? Planes.bitsFor(header.texts() - 1) : 0);
    ByteReader in =
        header.texts() == 0
            ? new ByteReader(section, 0)
            : Packing.unpack(section, codePlanes.end(), kept::bytes);
    text = in.array();
    starts = kept.ints(header.texts() + 1);
    in.readSums(header.texts(), starts);
    for (int i = 0; i <= header.texts(); i++) {
      starts[i] += in.position();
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
    int decimals = decimals(slot);
    if (decimals < 0) {
      readText(textOf(slot), into);
    } else {
      int end = (slot + 1) * Numeral.MAX_PLAIN_BYTES;
      into.set(digits, Numeral.format(number(slot, decimals), decimals, digits, end), end);
    }
  }

  int length(int slot) {
    int decimals = decimals(slot);
    if (decimals >= 0) {
      return Numeral.formattedLength(number(slot, decimals), decimals);
    }
    int index = textOf(slot);
    return starts[index + 1] - starts[index];
  }

  /** Writes a value so that it ends at {@code end}. */
  void copy(int slot, byte[] into, int end) {
    int decimals = decimals(slot);
    if (decimals >= 0) {
      var _ = Numeral.format(number(slot, decimals), decimals, into, end);
    } else {
      int index = textOf(slot);
      int length = starts[index + 1] - starts[index];
      System.arraycopy(text, starts[index], into, end - length, length);
    }
  }

  /** How many decimals a slot's number is spelled with, or -1 if it has a text. */
  private int decimals(int slot) {
    return hasSpelledNumbers ? header.lowestSpelling() + spellings[slot] - 1 : -1;
  }

  private long number(int slot, int decimals) {
    return decimals == header.scale()
        ? unscaled[slot]
        : unscaled[slot] / Numeral.powerOfTen(header.scale() - decimals);
  }

  private int textOf(int slot) {
    return header.dictionary() ? codeOf(slot) : slot;
  }

  /** A summary reads a value or two, which isn't worth unpacking every code for. */
  private int codeOf(int slot) {
    if (codes != null || ++loneReads > MAX_LONE_READS) {
      return codes()[slot];
    }
    int code = 0;
    for (int bit = 0; bit < codePlanes.bits(); bit++) {
      code |= (int) (codePlanes.word(bit, slot >>> 6) >>> slot & 1) << bit;
    }
    return code;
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
      if (decimals(slot) >= 0) {
        Bits.set(into, slot);
      }
    }
  }

  private void readText(int index, Slice into) {
    into.set(text, starts[index], starts[index + 1]);
  }
}
